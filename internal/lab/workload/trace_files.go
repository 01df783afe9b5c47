package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// ListCSVFiles returns the paths of the .csv files in directory. It fails if there are none.
func ListCSVFiles(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("a trace directory holds channels.csv and devices/NAME.csv: %w", err)
	}
	for _, entry := range entries {
		// Office programs and macOS leave hidden companions of the files that they open or copy.
		if name := entry.Name(); strings.EqualFold(filepath.Ext(name), ".csv") && name[0] != '.' &&
			!strings.HasPrefix(name, "~$") {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s holds no .csv file", directory)
	}
	return paths, nil
}

// ReadFormat returns the settings for the text of the recordings in directory.
func ReadFormat(directory string) (table.Format, error) {
	return readFormat(filepath.Join(directory, formatName))
}
