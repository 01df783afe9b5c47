package spool

import (
	"cmp"
	"fmt"
	"time"
)

// Validate reports limits that Open refuses. Zero selects the default.
func (o Options) Validate() error {
	if retention := cmp.Or(o.Retention, DefaultRetention); retention < time.Second {
		return fmt.Errorf("spool_retention is %v; the minimum is 1s", retention)
	}
	if maxBytes := cmp.Or(o.MaxBytes, DefaultMaxBytes); maxBytes < MinMaxBytes {
		return fmt.Errorf("spool_max_bytes is %d; the minimum is %d", maxBytes, MinMaxBytes)
	}
	return nil
}
