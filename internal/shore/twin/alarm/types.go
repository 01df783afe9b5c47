// Package alarm is the deterministic alarm state machine of one site. It takes frames, commands and cluster
// time as arguments, and returns the events of the journal. docs/alarms.md describes its behaviour.
//
// A point is one rule on one stream. Its live samples drive a detector. While backfill has yet to bring samples
// that this detector has missed, a replay follows it in order and raises the late alarms.
package alarm

import (
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// Frame holds decoded rows of one lane. Bounds must be set in Rows.
type Frame struct {
	Schema     *schema.Schema
	Priority   schema.Priority
	Rows       *schema.RowTable
	Parameters *schema.Parameters
	// TimestampScope changes with each start of the device.
	TimestampScope uint32
	// IsBackfill, InstallationID and Tags matter only in a historic frame.
	IsBackfill     bool
	InstallationID uint64
	Tags           []protocol.RowTag
	// TimeMs is the cluster time of the log entry.
	TimeMs int64
}

// Sample is one reading of a stream.
type Sample struct {
	TimeMs  int64
	Value   schema.Value
	Bound   float64
	Quality schema.Quality
	// scope is the TimestampScope of the frame.
	scope uint32
}
