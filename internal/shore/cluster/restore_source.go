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

// damagedSourcesName lists in the same way the files of those directories that have failed their verification.
const damagedSourcesName = "restore-damaged"

func readRestoreSources(dataDirectory string) ([]string, error) {
	return readPathList(filepath.Join(dataDirectory, restoreSourcesName))
}

func readPathList(listPath string) (paths []string, _ error) {
	text, err := os.ReadFile(listPath)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return strings.FieldsFunc(string(text), func(character rune) bool { return character == '\n' }), err
}

// addRestoreSource makes the node in dataDirectory fetch the files that it lacks from the backup directory at path.
func addRestoreSource(dataDirectory, path string) error {
	return appendToPathList(filepath.Join(dataDirectory, restoreSourcesName), path)
}

func appendToPathList(listPath, path string) error {
	paths, err := readPathList(listPath)
	path, pathErr := filepath.Abs(path)
	if err := errors.Join(err, pathErr); err != nil || slices.Contains(paths, path) {
		return err
	}
	text := strings.Join(append(paths, path), "\n") + "\n"
	return atomicfile.Write(listPath, []byte(text))
}

func removeRestoreSources(dataDirectory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dataDirectory, damagedSourcesName)),
		os.Remove(filepath.Join(dataDirectory, restoreSourcesName)))
}
