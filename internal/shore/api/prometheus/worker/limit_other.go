//go:build !linux

package worker

import "os"

func getExecutable() (string, error) { return os.Executable() }

// limitMemory sets no limit, because other systems serve for development only.
func limitMemory() error { return nil }
