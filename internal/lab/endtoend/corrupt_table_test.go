//go:build faults

package endtoend_test

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/deploy"
)

func TestP3ReplicaWithACorruptTableExitsAndRejoins(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	s.waitUntilPlaced()
	// The newest frames are in snapshots, so it takes this many rows to fill several blocks of the database.
	for index := range 200_000 {
		p.writeRow(s.start.Add(time.Duration(index)*10*time.Millisecond), float64(index*index%1601))
	}
	readings := p.finish()

	// A twin that has copied its peers holds the site's history in tables of their own.
	twin := s.plan.Twins[1]
	s.stopNode(twin.Name, syscall.SIGTERM)
	s.requireSuccess(os.RemoveAll(s.getPath(twin.Name, "data")))
	s.startTwin(twin.Name)
	s.waitUntilPlaced()
	s.stopNode(twin.Name, syscall.SIGTERM)
	tables, err := filepath.Glob(s.getPath(twin.Name, "data", "db", "*.sst"))
	s.requireSuccess(err)
	for _, path := range tables {
		content, err := os.ReadFile(path)
		s.requireSuccess(err)
		if bytes.Contains(content, []byte("s"+siteName+"\x00")) {
			// The first block has keys that the first log entry reads, and only a read of history reaches the middle.
			copy(content[len(content)/2:], bytes.Repeat([]byte{0xa5}, 16))
			s.requireSuccess(os.WriteFile(path, content, 0o600))
		}
	}

	s.startTwin(twin.Name)
	s.waitUntilReady(twin)
	query := client.Query{Patterns: []string{speedStream}, From: s.start}
	if s.newClient(twin).ReadHistory(t.Context(), query, func(*client.Series) error { return nil }) == nil {
		t.Fatal("a read of the corrupt table succeeded")
	}
	s.expectFailure(twin.Name, "the database is damaged")
	s.startTwin(twin.Name)
	s.waitUntilPlaced()
	s.expectHistory(speedStream, readings)
}
