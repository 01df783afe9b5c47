package workload

import (
	"errors"
	"os"
)

type trace struct{ file *os.File }

func (*trace) newSource(int, []Device, int64) Source { return nil }

func openTrace(Options) (*Workload, error) { return nil, errors.ErrUnsupported }
