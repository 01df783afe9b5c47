package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// listCSVFiles returns the paths of the .csv files in directory. It fails if there are none.
func listCSVFiles(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("a trace directory holds channels.csv and devices/NAME.csv: %w", err)
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.EqualFold(filepath.Ext(name), ".csv") && !IsCompanionFile(name) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no .csv file", directory)
	}
	return paths, nil
}

// IsCompanionFile reports whether name is one of the hidden files that office programs and macOS leave beside others.
func IsCompanionFile(name string) bool { return name[0] == '.' || strings.HasPrefix(name, "~$") }

// ReadFormat returns the settings for the text of the recordings in directory.
func ReadFormat(directory string) (table.Format, error) {
	return readFormat(filepath.Join(directory, formatName))
}
