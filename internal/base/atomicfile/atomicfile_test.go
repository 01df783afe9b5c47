package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestFailedWriteLeavesOnlyTheOldFile(t *testing.T) {
	path, failure := filepath.Join(t.TempDir(), "new-directory", "file"), errors.New("disk full")
	expect.NoError(t, Write(path, []byte("old")))
	err := Stream(path, 0o600, func(writer io.Writer) error {
		_, err := io.WriteString(writer, "partial")
		return errors.Join(err, failure)
	})
	expect.Equal(t, "reports the failure", errors.Is(err, failure), true)
	expect.Equal(t, "content", string(expect.Must(os.ReadFile(path))), "old")
	expect.Equal(t, "file count", len(expect.Must(os.ReadDir(filepath.Dir(path)))), 1)
}

func TestNamedPipeIsNotReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	expect.NoError(t, syscall.Mkfifo(path, 0o600))
	if err := Write(path, nil); err == nil {
		t.Error("Write replaced a named pipe")
	}
}

func TestWriteSyncsTheFileAndEveryNewDirectoryEntry(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "site", "node", "file")
	var durable []string
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	syncFile = func(file *os.File) error {
		if !expect.Must(file.Stat()).IsDir() {
			_, err := os.Stat(path)
			expect.Equal(t, "the content's sync precedes the rename", errors.Is(err, os.ErrNotExist), true)
			durable = append(durable, string(expect.Must(os.ReadFile(file.Name()))))
			return nil
		}
		for _, entry := range expect.Must(os.ReadDir(file.Name())) {
			durable = append(durable, entry.Name())
		}
		return nil
	}
	expect.NoError(t, Write(path, []byte("content")))
	expect.Equal(t, "durable names and content", durable, []string{"site", "node", "content", "file"})
}
