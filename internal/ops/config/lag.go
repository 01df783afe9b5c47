package config

import (
	"cmp"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// LagLimits configures the lanes below high, whose limit is a promise. Zero selects the default.
type LagLimits struct {
	Normal time.Duration `yaml:"normal,omitempty"`
	Low    time.Duration `yaml:"low,omitempty"`
}

// Resolve returns the limit of every priority.
func (l LagLimits) Resolve() schema.LagLimits {
	limits := schema.DefaultLagLimits()
	limits[schema.Normal] = cmp.Or(l.Normal, limits[schema.Normal])
	limits[schema.Low] = cmp.Or(l.Low, limits[schema.Low])
	return limits
}

func (l LagLimits) validate() error {
	limits := l.Resolve()
	for priority, limit := range limits {
		if limit < limits[schema.High] {
			return fmt.Errorf("lag_limits.%v is %v; the minimum is %v", schema.Priority(priority), limit,
				limits[schema.High])
		}
	}
	return nil
}
