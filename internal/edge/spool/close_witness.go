package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// A snapshot that is rolled back under a running host keeps the boot ID and the ID of the close stamp. So a symbolic
// link outside the spool's file system holds the close ID too, from Close to the next Open. Others can write its
// directory, and a symbolic link is created and read without following one of theirs.

// GetCloseWitnessPath returns the Options.CloseWitnessPath for the directory, in a file system in memory.
func (d *DiskDirectory) GetCloseWitnessPath() string {
	path, _ := filepath.Abs(d.handle.Name()) // A shared witness only makes stops uncertain.
	return fmt.Sprintf("/dev/shm/twinsync-spool-%d-%016x", os.Getuid(), xxhash.Sum64String(path))
}

// createCloseWitness stores closeID at path, unless that is empty.
func createCloseWitness(path string, closeID uint64) error {
	if path == "" {
		return nil
	} else if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.Symlink(strconv.FormatUint(closeID, 16), path)
}

// takeCloseWitness deletes the witness at path, and reports whether it had closeID, or path is empty.
func takeCloseWitness(path string, closeID uint64) bool {
	if path == "" {
		return true
	}
	stored, err := os.Readlink(path)
	return errors.Join(err, os.Remove(path)) == nil && stored == strconv.FormatUint(closeID, 16)
}
