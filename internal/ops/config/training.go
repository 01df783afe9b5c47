package config

import (
	"cmp"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/codec/train"
)

const (
	// DefaultMinHistory holds more rows than the trainer uses, for a site of ten turbines or more.
	DefaultMinHistory = time.Hour
	minMinHistory     = 10 * time.Second
	maxMinHistory     = 365 * 24 * time.Hour
)

// Training configures how a twin trains codec models for the sites that it leads.
type Training struct {
	// Disabled stops new models. The sites keep those that they have.
	Disabled bool `yaml:"disabled,omitempty"`
	// MinHistory is the history that a channel list's first model needs, and the least time between two models.
	MinHistory time.Duration `yaml:"min_history,omitempty"`
	// Effort scales the CPU time of a training. The default is train.MaxEffort.
	Effort float64 `yaml:"effort,omitempty"`
}

// complete fills in the defaults and validates t.
func (t *Training) complete() error {
	t.MinHistory, t.Effort = cmp.Or(t.MinHistory, DefaultMinHistory), cmp.Or(t.Effort, train.MaxEffort)
	if t.MinHistory < minMinHistory || t.MinHistory > maxMinHistory {
		return fmt.Errorf("training.min_history is %v; expected %v to 365d", t.MinHistory, minMinHistory)
	}
	if !(t.Effort > 0 && t.Effort <= train.MaxEffort) {
		return fmt.Errorf("training.effort is %v; expected above 0 and at most %d", t.Effort, train.MaxEffort)
	}
	return nil
}
