package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// restoreSourcesName is the file in a data directory that lists, one per line, the backup directories from which a
// restore has left sealed files to be copied.
const restoreSourcesName = "restore-sources"

func readRestoreSources(dataDirectory string) (paths []string, _ error) {
	text, err := os.ReadFile(filepath.Join(dataDirectory, restoreSourcesName))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return strings.FieldsFunc(string(text), func(character rune) bool { return character == '\n' }), err
}

// addRestoreSource makes the node in dataDirectory fetch the files that it lacks from the backup directory at path.
func addRestoreSource(dataDirectory, path string) error {
	paths, err := readRestoreSources(dataDirectory)
	path, pathErr := filepath.Abs(path)
	if err := errors.Join(err, pathErr); err != nil || slices.Contains(paths, path) {
		return err
	}
	text := strings.Join(append(paths, path), "\n") + "\n"
	return atomicfile.Write(filepath.Join(dataDirectory, restoreSourcesName), []byte(text))
}

func removeRestoreSources(dataDirectory string) error {
	return os.Remove(filepath.Join(dataDirectory, restoreSourcesName))
}
