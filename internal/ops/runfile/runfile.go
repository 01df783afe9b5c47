// Package runfile reads and writes run.json, through which scripts and the CLI find a running demo.
package runfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// Name is the file's name in the demo's data directory.
const Name = "run.json"

// TimeLayout formats Run.StartTime, in UTC.
const TimeLayout = "2006-01-02T15:04:05.000Z"

// Run describes a running demo.
type Run struct {
	StartTime string `json:"start_time"`
	Site      string `json:"site"`
	// Sites lists every site. Site is the first.
	Sites     []string  `json:"sites,omitempty"`
	Token     string    `json:"token"`
	API       []string  `json:"api"`
	Processes []Process `json:"processes"`
}

// Process is one of the demo's nodes.
type Process struct {
	Name          string   `json:"name"`
	Role          string   `json:"role"`
	PID           int      `json:"pid"`
	Command       []string `json:"command"`
	DataDirectory string   `json:"data_dir"`
	// Running is false once the process with PID has exited.
	Running bool `json:"running"`
}

// Write replaces run.json in dataDirectory.
func Write(dataDirectory string, run *Run) error {
	text, err := json.MarshalIndent(run, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(dataDirectory, Name), append(text, '\n'))
}

// Read reads run.json in dataDirectory.
func Read(dataDirectory string) (*Run, error) {
	path := filepath.Join(dataDirectory, Name)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	run := &Run{}
	if err := json.Unmarshal(text, run); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return run, nil
}

// getPointerPath returns the per-user file that names the newest demo's data directory.
func getPointerPath() (string, error) {
	directory, err := os.UserCacheDir()
	return filepath.Join(directory, "twinsync", "demo"), err
}

// SetCurrent makes dataDirectory the one that ReadCurrent reads.
func SetCurrent(dataDirectory string) error {
	pointer, pointerErr := getPointerPath()
	absolute, err := filepath.Abs(dataDirectory)
	if err = errors.Join(pointerErr, err); err != nil {
		return err
	}
	return atomicfile.Write(pointer, []byte(absolute))
}

// ReadCurrent reads the run.json of the demo that this user started last.
func ReadCurrent() (*Run, error) {
	pointer, err := getPointerPath()
	if err != nil {
		return nil, err
	}
	directory, err := os.ReadFile(pointer)
	if err != nil {
		return nil, err
	}
	return Read(string(directory))
}
