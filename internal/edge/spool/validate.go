package spool

import (
	"cmp"
	"fmt"
	"time"
)

// Validate reports limits that Open refuses. Zero selects the default.
func (o Options) Validate() error {
	if retention := cmp.Or(o.Retention, DefaultRetention); retention < time.Second {
		return fmt.Errorf("the spool's retention %v (spool_retention) must be at least 1s", retention)
	}
	if maxBytes := cmp.Or(o.MaxBytes, DefaultMaxBytes); maxBytes < MinMaxBytes {
		return fmt.Errorf("the spool's size limit %d (spool_max_bytes) must be at least %d bytes", maxBytes,
			MinMaxBytes)
	}
	return nil
}

func (o Options) withDefaults() Options {
	o.Retention, o.MaxBytes = cmp.Or(o.Retention, DefaultRetention), cmp.Or(o.MaxBytes, DefaultMaxBytes)
	o.SavedMaxBytes = cmp.Or(o.SavedMaxBytes, o.MaxBytes)
	return o
}
