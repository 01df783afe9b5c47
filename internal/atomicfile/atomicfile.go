// Package atomicfile replaces files so that a reader or a crash never sees part of one.
package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// Write replaces the file at path with data, at mode 0600, and creates its directory.
func Write(path string, data []byte) error {
	return Stream(path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// Stream is Write for data that write produces. If write fails, the file at path is unchanged.
func Stream(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}
