package workload

import (
	"errors"
	"os"
)

type weather struct{}

func (*weather) addFront(float64) {}

type farm struct{ weather weather }

func (*farm) newSource(int, int64) Source { return nil }

type trace struct{ file *os.File }

func (*trace) newSource(int, []Device, int64) Source { return nil }

func openBuiltIn(Options) (*Workload, error) { return nil, errors.ErrUnsupported }
func openTrace(Options) (*Workload, error)   { return nil, errors.ErrUnsupported }

// ListNames returns the names of the built-in workloads.
func ListNames() []string { return nil }
