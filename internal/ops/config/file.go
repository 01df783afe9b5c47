// Package config defines and validates the YAML configuration of each kind of node.
// A node's name and site come from its credential, never from its configuration.
package config

import (
	"fmt"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v4"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// File is the content of one configuration file.
type File interface {
	// Complete fills in defaults, resolves relative paths against directory, and validates.
	Complete(directory string) error
}

// Load reads the YAML file at path into file and completes it. An unknown key is an error. A NodeFile also gets its
// part of the highest revision on the node's disk.
func Load(path string, file File) error {
	if node, isNode := file.(NodeFile); isNode {
		return loadNode(path, node)
	}
	if _, err := readFile(path, file); err != nil {
		return err
	}
	return completeFile(path, file)
}

func readFile(path string, file File) (text []byte, err error) {
	if text, err = os.ReadFile(path); err != nil {
		return nil, fmt.Errorf("read configuration: %w", err)
	}
	if err := decode(text, file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

func completeFile(path string, file File) error {
	if err := file.Complete(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Update sets the fields of file that the YAML in text has.
func Update(file File, text string) error { return decode([]byte(text), file) }

// Encode returns file as YAML.
func Encode(file any) ([]byte, error) { return yaml.Dump(file, yaml.WithIndent(2)) }

// Save writes file to path as YAML.
func Save(path string, file any) error {
	text, err := Encode(file)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.Write(path, text)
}

// ResolvePath makes the required path in the named field relative to directory.
func ResolvePath(field string, path *string, directory string) error {
	if *path == "" {
		return fmt.Errorf("%s is required", field)
	}
	if !filepath.IsAbs(*path) {
		*path = filepath.Join(directory, *path)
	}
	return nil
}
