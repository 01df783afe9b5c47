// Package atomicfile replaces files so that a reader or a crash never sees part of one.
package atomicfile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// syncFile is a variable so that a test can record the order of syncs.
var syncFile = (*os.File).Sync

// CreateDirectory is os.MkdirAll with mode 0700, after which a power loss cannot remove a new directory.
func CreateDirectory(path string) error {
	parentPath := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || parentPath == path {
		return os.MkdirAll(path, 0o700)
	}
	if err := CreateDirectory(parentPath); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	parent, err := os.Open(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(syncFile(parent), parent.Close())
}

// Write replaces the file at path with data, at mode 0600, and creates its directory.
func Write(path string, data []byte) error {
	if err := CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return Stream(path, 0o600, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// Stream durably replaces the regular file at path with what write produces. The umask applies to
// mode. If write fails, the file at path is unchanged.
func Stream(path string, mode os.FileMode, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { _ = directory.Close() }()
	file, err := os.OpenFile(filepath.Join(directory.Name(), "."+filepath.Base(path)+"-"+rand.Text()),
		os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), syncFile(file), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncFile(directory)
}
