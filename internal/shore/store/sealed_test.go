package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/testutil/expect"
)

const testName = "a.sst"

// newTestFiles returns files whose manifest lists testName.
func newTestFiles(t *testing.T) (*SealedFiles, *pebble.DB) {
	fs := vfs.NewMem()
	db := expect.Must(pebble.Open("db", &pebble.Options{FS: fs}))
	t.Cleanup(func() { expect.NoError(t, db.Close()) })
	files := NewSealedFiles(SealedOptions{
		DB: db, Prefix: []byte("site/"), SealedDirectory: SealedDirectory{FS: fs, Directory: "sealed/site"},
	})
	expect.NoError(t, errors.Join(db.Set(files.GetManifestKey(testName), nil, nil), files.Refresh()))
	return files, db
}

func writeValue(files *SealedFiles, value []byte) error {
	return files.Write(testName, func(add func(key, value []byte) error) error { return add([]byte("key"), value) })
}

func TestCopyWithAnyByteChangedOrMissingIsRefused(t *testing.T) {
	source, _ := newTestFiles(t)
	expect.NoError(t, writeValue(source, []byte("value")))
	data := expect.Must(source.ReadPart(testName, 0))
	files, _ := newTestFiles(t)
	for index := range data {
		damaged := bytes.Clone(data)
		damaged[index] ^= 1
		for _, part := range [][]byte{damaged, bytes.Clone(data[:index])} {
			if _, err := files.WritePart(testName, 0, part); err == nil {
				t.Fatalf("%d bytes with damage at byte %d of %d were accepted", len(part), index, len(data))
			}
		}
	}
	_, err := files.WritePart("other.sst", 0, bytes.Clone(data))
	expect.Equal(t, "a file of another name is refused", err != nil, true)
	_, err = source.ReadPart("../site/"+testName, 0)
	expect.Equal(t, "a path is refused", err != nil, true)
	expect.Equal(t, "lacking files", files.ListLacking(), []string{testName})
}

func TestFetchResumes(t *testing.T) {
	source, _ := newTestFiles(t)
	value := bytes.Repeat([]byte("value"), PartBytes/2)
	expect.NoError(t, writeValue(source, value))
	files, _ := newTestFiles(t)
	var offsets []int64
	readPart := func(name string, offset int64) ([]byte, error) {
		if offsets = append(offsets, offset/PartBytes); len(offsets) == 2 {
			return nil, errors.New("the connection is lost")
		}
		return source.ReadPart(name, offset)
	}
	expect.Equal(t, "the first attempt has failed", files.Fetch(testName, readPart) != nil, true)
	expect.NoError(t, errors.Join(files.RemoveUnlisted(0, nil), files.Fetch(testName, readPart)))
	expect.Equal(t, "requested parts", offsets, []int64{0, 1, 1, 2})
	_, fetched, err := files.Seek(testName, []byte("k"))
	expect.NoError(t, err)
	expect.Equal(t, "the value is equal", bytes.Equal(fetched, value), true)
}

func TestUnlistedFileStaysForEarlierPinsAlone(t *testing.T) {
	files, db := newTestFiles(t)
	expect.NoError(t, writeValue(files, nil))
	countFiles := func() int {
		expect.NoError(t, files.RemoveUnlisted(0, func() error { return nil }))
		return len(expect.Must(files.ListDirectory()))
	}
	expect.Equal(t, "file count while it is listed", countFiles(), 1)
	release := files.Pin()
	expect.NoError(t, db.Delete(files.GetManifestKey(testName), nil))
	expect.Equal(t, "file count while it is pinned", countFiles(), 1)
	defer files.Pin()()
	release()
	expect.Equal(t, "file count", countFiles(), 0)
}

type nearlyFullFS struct{ vfs.FS }

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 99}, nil
}

func TestNoFileIsWrittenBelowMinFreeBytes(t *testing.T) {
	files, _ := newTestFiles(t)
	files.FS, files.MinFreeBytes = nearlyFullFS{files.FS}, 100
	_, partErr := files.WritePart(testName, 0, nil)
	for _, err := range []error{writeValue(files, nil), partErr} {
		expect.Equal(t, "the error is ErrNoSpace", errors.Is(err, ErrNoSpace), true)
	}
}
