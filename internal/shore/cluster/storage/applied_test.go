package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestMarkOfADiscardedLogConfirmsNoEntry(t *testing.T) {
	log := openTestDisk(t, vfs.NewMem()).CreateLog("north")
	expect.NoError(t, log.MarkApplied(1000, 0))
	log.Reset(Snapshot{Position: Position{Term: 1, Index: 10}})
	log.ClearAppliedMark()
	for index := uint64(11); index <= 13; index++ {
		log.Append([]*raftpb.Entry{{Term: new(uint64(2)), Index: new(index)}})
	}
	expect.NoError(t, log.MarkApplied(11, 0), log.DiscardUnconfirmed())
	expect.Equal(t, "last index", log.Last.Index, 11)
}
