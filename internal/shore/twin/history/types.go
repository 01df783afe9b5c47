// Package history stores a site's frames with decoder checkpoints, and reads them back as
// samples, gaps and window statistics. docs/storage.md describes the formats.
package history

import "twinsync.example/twinsync/internal/schema"

// Query selects channels of one device from FromMs, inclusive, to ToMs, exclusive.
type Query struct {
	Device       string
	Channels     []string
	FromMs, ToMs int64
}

// Sample is one saved reading. If Quality is Good, the reading lies within Bound of Value.
type Sample struct {
	TimeMs  int64
	Value   schema.Value
	Bound   float64
	Quality schema.Quality
	// Kind interprets Value. It can change within a stream, with the device's channel list.
	Kind schema.Kind
	// The rest is set only while a scan merges the sample. origin is the segment's series, plus the
	// spool index of a row that isTagged.
	isBackfill, isTagged bool
	origin               uint32
}

// GapReason states why a time range has no samples.
type GapReason uint8

const (
	// GapNoData means that nothing is saved: the channel was not sampled, or backfill is pending.
	GapNoData GapReason = iota
	// GapLost means that the device's spool dropped readings of the range.
	GapLost
	// GapBeyondRetention means that the range is older than the retention window.
	GapBeyondRetention
)

func (r GapReason) String() string { return [...]string{"no_data", "lost", "beyond_retention"}[r] }

// Gap is a range without samples from FromMs, inclusive, to ToMs, exclusive.
type Gap struct {
	FromMs, ToMs int64
	Reason       GapReason
}

// Page is the next part of one channel's history. Samples and Gaps each ascend in time, and
// follow those of the channel's previous Page. Samples have equal times if the device's caller gave
// several readings one timestamp. The slices are valid only during the callback.
type Page struct {
	// Channel is an index into Query.Channels.
	Channel int
	Samples []Sample
	Gaps    []Gap
}

// Estimate is a number whose true value lies within Bound of Value.
type Estimate struct {
	Value, Bound float64
}

// Window holds the statistics of one channel from FromMs, inclusive, to ToMs, exclusive.
type Window struct {
	FromMs, ToMs int64
	// GoodCount counts the samples with a number and BadCount all others.
	GoodCount, BadCount uint64
	// Mean, Minimum and Maximum cover the good samples. They are zero if GoodCount is 0.
	Mean, Minimum, Maximum Estimate
	// Completeness is the share of the window, from 0 to 1, that is not in a gap.
	Completeness float64
}
