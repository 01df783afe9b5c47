package storage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/shore/cluster/clustertime"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func openTestDisk(test testing.TB, fs vfs.FS) *Disk {
	test.Helper()
	disk, err := Open(Options{
		FS: fs, Directory: "/a/data", MemoryBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler),
		OnFatal: func(err error) { panic(err) },
	})
	expect.NoError(test, err)
	test.Cleanup(func() { expect.NoError(test, disk.Close()) })
	return disk
}

// requireEntries compares log with expected, whose first element is the entry after the truncation point.
func requireEntries(test *testing.T, log *Log, expected []*raftpb.Entry, maxSize uint64) {
	test.Helper()
	var actual []*raftpb.Entry
	for next := log.Truncated.Index + 1; next <= log.Last.Index; {
		entries, err := log.Entries(next, log.Last.Index+1, maxSize)
		expect.NoError(test, err)
		if term, err := log.Term(next); err != nil || term != entries[0].GetTerm() {
			test.Fatalf("Term(%d) = %d, %v; expected %d", next, term, err, entries[0].GetTerm())
		}
		actual, next = append(actual, entries...), next+uint64(len(entries))
	}
	if !slices.EqualFunc(actual, expected, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
		test.Fatalf("the log's %d entries differ from the %d expected", len(actual), len(expected))
	}
}

// The entries are large enough to leave the cache, and are replaced while a write is in flight.
func TestLogMatchesModelAndSurvivesPowerLoss(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	disk := openTestDisk(t, fs)
	log := disk.CreateLog("north")
	var model, sealed, durable []*raftpb.Entry
	var write *Write
	for step := range uint64(400) {
		switch random.IntN(5) {
		case 0, 1:
			model = slices.Clip(model[:max(len(model)-random.IntN(3)*random.IntN(4), 0)])
			start := len(model)
			for range 1 + random.IntN(5) {
				model = append(model, &raftpb.Entry{
					Index: new(log.Truncated.Index + 1 + uint64(len(model))),
					Term:  new(step),
					Type:  raftpb.EntryNormal.Enum(),
					Data:  bytes.Repeat([]byte{byte(step)}, 1+random.IntN(400_000)),
				})
			}
			log.Append(model[start:])
		case 2:
			count := max(len(model)-25, 0)
			expect.NoError(t, log.Truncate(log.Truncated.Index+uint64(count)))
			model = model[count:]
		default:
			if write == nil {
				write, sealed = new(disk.Seal(clustertime.State{FloorMs: 7})), model
				continue
			}
			expect.NoError(t, write.Commit())
			write.Finish()
			write, durable = nil, sealed
		}
		requireEntries(t, log, model, []uint64{0, 500_000, math.MaxUint64}[step%3])
	}
	reopened := openTestDisk(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	requireEntries(t, reopened.FindLog("north"), durable, math.MaxUint64)
	if reopened.Clock.FloorMs != 7 {
		t.Errorf("the stored clock is %+v", reopened.Clock)
	}
}

func writeTestState(test testing.TB, disk *Disk, state []byte) uint64 {
	fileID, err := disk.WriteState(Agreement{}, func(writer io.Writer) error {
		_, err := writer.Write(state)
		return err
	})
	expect.NoError(test, err)
	return fileID
}

func TestCorruptSnapshotFileIsNeverRestored(t *testing.T) {
	fs := vfs.NewMem()
	disk := openTestDisk(t, fs)
	fileID := writeTestState(t, disk, []byte("state"))
	file, err := fs.OpenReadWrite(disk.getPath(fileID), vfs.WriteCategoryUnspecified)
	expect.NoError(t, err)
	_, err = file.WriteAt([]byte("S"), 1)
	expect.NoError(t, err)
	_, err = disk.ReadState(fileID, func(io.Reader) error {
		t.Error("the state was read")
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), "checksum mismatch") {
		t.Errorf("the error is %v", err)
	}
}

func readStore(test *testing.T, disk *Disk, site string) map[string]string {
	pairs := map[string]string{}
	expect.NoError(test, scanPrefix(disk.db, disk.GetStore(site).Prefix, nil, func(key, value []byte) (bool, error) {
		pairs[string(key)] = string(value)
		return true, nil
	}))
	return pairs
}

func exportChunks(test testing.TB, pairs map[string]string, state []byte) [][]byte {
	disk := openTestDisk(test, vfs.NewMem())
	for key, value := range pairs {
		expect.NoError(test, disk.db.Set(disk.GetStore("north").NewKey([]byte(key)...), []byte(value), pebble.NoSync))
	}
	export, err := disk.BeginExport("north")
	expect.NoError(test, err)
	expect.NoError(test, disk.db.Set(disk.GetStore("north").NewKey('z'), []byte("written too late"), pebble.NoSync))
	return readExport(test, export, state)
}

func readExport(test testing.TB, export *Export, state []byte) (chunks [][]byte) {
	expect.NoError(test,
		export.Attach(Snapshot{
			Position: Position{Term: 2, Index: 9}, FileID: writeTestState(test, export.disk, state),
		}))
	for last := false; !last; {
		chunk, isLast, err := export.ReadChunk()
		expect.NoError(test, err)
		chunks, last = append(chunks, chunk), isLast
	}
	return chunks
}

func installChunks(test *testing.T, disk *Disk, chunks [][]byte) {
	staged := disk.BeginImport()
	for _, chunk := range chunks {
		_, err := staged.WriteChunk(chunk)
		expect.NoError(test, err)
	}
	expect.NoError(test, staged.Install())
}

// A follower can install its leader's snapshot while a slow backup of it is still being read.
func TestExportIsCompleteAfterAnInstall(t *testing.T) {
	expected := map[string]string{"a": "1", "b": "2"}
	source, restored := openTestDisk(t, vfs.NewMem()), openTestDisk(t, vfs.NewMem())
	installChunks(t, source, exportChunks(t, expected, nil))
	export, err := source.BeginExport("north")
	expect.NoError(t, err)
	installChunks(t, source, exportChunks(t, map[string]string{"c": "3"}, nil))
	expect.NoError(t, source.db.Flush())
	installChunks(t, restored, readExport(t, export, nil))
	if actual := readStore(t, restored, "north"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the export holds %v, expected %v", actual, expected)
	}
}

func TestImportReplacesOneStoreAtomically(t *testing.T) {
	large := strings.Repeat("x", chunkBytes)
	for name, pairs := range map[string]map[string]string{
		"empty": {}, "several chunks": {"": "a", "b": large, "c": large, "\xff": ""},
	} {
		t.Run(name, func(t *testing.T) {
			fs, old := vfs.NewCrashableMem(), map[string]string{"old": "value"}
			disk := openTestDisk(t, fs)
			for _, site := range []string{"north", "north2"} {
				expect.NoError(t,
					disk.db.Set(disk.GetStore(site).NewKey([]byte("old")...), []byte("value"), pebble.Sync))
			}
			staged, chunks := disk.BeginImport(), exportChunks(t, pairs, []byte(large+large))
			for index, chunk := range chunks {
				if complete, err := staged.WriteChunk(chunk); err != nil || complete != (index == len(chunks)-1) {
					t.Fatalf("chunk %d: complete = %v, %v", index, complete, err)
				}
			}
			before := fs.CrashClone(vfs.CrashCloneCfg{})
			if !reflect.DeepEqual(readStore(t, openTestDisk(t, before), "north"), old) {
				t.Error("the store changed before Install")
			}
			if names, err := before.List(disk.snapshotDirectory); err != nil || len(names) > 0 {
				t.Errorf("a restart left the staged files %q, %v", names, err)
			}
			expect.NoError(t, staged.Install())
			after := openTestDisk(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			if !reflect.DeepEqual(readStore(t, after, "north"), pairs) ||
				!reflect.DeepEqual(readStore(t, after, "north2"), old) {
				t.Error("after Install and a power loss, a store is wrong")
			}
			_, err := disk.ReadState(staged.Snapshot.FileID, func(reader io.Reader) error {
				state, err := io.ReadAll(reader)
				if string(state) != large+large {
					t.Errorf("the state has %d bytes", len(state))
				}
				return err
			})
			expect.NoError(t, err)
		})
	}
}

// FuzzImport replaces one chunk, with a valid checksum. An import is never complete early.
func FuzzImport(f *testing.F) {
	chunks := exportChunks(f, map[string]string{"a": "1", "b": "2"}, []byte("state"))
	for index, chunk := range chunks {
		f.Add(uint8(index), chunk[:len(chunk)-crc32.Size])
		f.Add(uint8(index+1), chunk[:len(chunk)-crc32.Size])
	}
	disk := openTestDisk(f, vfs.NewMem())
	f.Fuzz(func(t *testing.T, replacedIndex uint8, body []byte) {
		staged := disk.BeginImport()
		defer func() { expect.NoError(t, staged.Close()) }()
		for index, chunk := range chunks {
			if index == int(replacedIndex) {
				chunk = binary.LittleEndian.AppendUint32(slices.Clone(body), crc32.Checksum(body, castagnoli))
			}
			complete, err := staged.WriteChunk(chunk)
			if complete && index != len(chunks)-1 {
				t.Errorf("the import was complete after chunk %d", index)
			}
			if err != nil {
				return
			}
		}
	})
}

func FuzzMetadata(f *testing.F) {
	example := Metadata{
		MemberID: 1, Lineage: Lineage{2, 3}, CurrentTerm: 4, Vote: 5, Commit: 6, Truncated: Position{1, 2},
		Last: Position{4, 9}, LastChangeIndex: 7,
		Snapshot: Snapshot{
			Position: Position{3, 5}, TimeMs: 8, Membership: Membership{Index: 2, Voters: []uint64{1}}, FileID: 9,
		},
	}
	if parsed, err := parseMetadata(example.encode()); err != nil || !reflect.DeepEqual(parsed, example) {
		f.Fatalf("parsed %+v, %v", parsed, err)
	}
	f.Add(example.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if metadata, err := parseMetadata(data); err == nil {
			if again, err := parseMetadata(metadata.encode()); err != nil || !reflect.DeepEqual(again, metadata) {
				t.Errorf("%+v became %+v, %v", metadata, again, err)
			}
		}
	})
}
