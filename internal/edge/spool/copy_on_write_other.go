//go:build !linux

package spool

import (
	"errors"
)

func disableCopyOnWrite(string) error { return errors.ErrUnsupported }
