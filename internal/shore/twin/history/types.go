// Package history stores a site's frames with decoder checkpoints, and reads them back as
// samples, gaps and window statistics. docs/format/storage.md has the formats.
package history

import (
	"math"

	"twinsync.example/twinsync/internal/schema"
)

// Query selects channels of one device from FromMs, inclusive, to ToMs, exclusive.
type Query struct {
	Device       string
	Channels     []string
	FromMs, ToMs int64
}

// Sample is one saved reading. If Quality.IsGood, the reading lies within Bound of Value.
type Sample struct {
	TimeMs  int64
	Value   schema.Value
	Bound   float64
	Quality schema.Quality
	// Kind interprets Value. It can change within a stream, with the device's channel list.
	Kind schema.Kind
	// IsTimeEstimated means that the device lost power before it had measured the clock of TimeMs, or took
	// TimeMs from a cluster time that it knew to be wrong.
	IsTimeEstimated bool
	// The next three are set only while a scan merges the sample. origin is the segment's scope, plus the
	// spool index of a row that is tagged.
	source sampleSource
	origin uint32
	// correctionIndex is a correction's spool index, big-endian. 48 bits last 89 years at 100,000 rows a second.
	correctionIndex [6]byte
	// schemaIndex selects the sample's element of Reader.definitions.
	schemaIndex uint16
}

// sampleSource holds the flags that decide how a Sample is merged.
type sampleSource uint8

const (
	sourceBackfill sampleSource = 1 << iota
	sourceTagged
	// sourceCorrection replaces the untagged samples of its scope and time. It has their identity, and no tag.
	sourceCorrection
)

func (s *Sample) isBackfill() bool { return s.source&sourceBackfill != 0 }

func (s *Sample) isTagged() bool { return s.source&sourceTagged != 0 }

func (s *Sample) isCorrection() bool { return s.source&sourceCorrection != 0 }

// GapReason states why a time range has no samples.
type GapReason uint8

const (
	// GapNoData means that nothing is saved: the channel was not sampled, or its device not heard since.
	GapNoData GapReason = iota
	// GapLost means that the device's spool dropped readings of the range.
	GapLost
	// GapBeyondRetention means that the range is older than the retention window.
	GapBeyondRetention
	// GapPending means that the device has rows of the range that it has not sent yet.
	GapPending
)

func (r GapReason) String() string {
	return [...]string{"no_data", "lost", "beyond_retention", "pending"}[r]
}

// Gap is a range in which no sample holds, from FromMs, inclusive, to ToMs, exclusive.
type Gap struct {
	FromMs, ToMs int64
	Reason       GapReason
	// IsUncertain means that the gap spans a crash, a replaced spool or a restore. Those can destroy readings together
	// with the evidence of them, so Reason is only the likelier of GapNoData and GapLost.
	IsUncertain bool
}

// Page is the next part of one channel's history. Samples and Gaps each ascend in time, and
// follow those of the channel's previous Page. Samples have equal times if the device's caller gave
// several readings one timestamp. The slices are valid only during the callback.
type Page struct {
	// Channel is an index into Query.Channels.
	Channel int
	// Definition has the unit, the kind and the time resolution that Samples were written with.
	Definition *schema.Channel
	Samples    []Sample
	Gaps       []Gap
}

// Estimate is a number whose true value lies within Bound of Value.
type Estimate struct {
	Value, Bound float64
}

func (e Estimate) isFinite() bool {
	return !math.IsInf(e.Value+e.Bound, 0) && !math.IsNaN(e.Value+e.Bound)
}

// StateTime is the time for which a code holds in a Window.
type StateTime struct {
	Code       float64
	DurationMs int64
	// Numbering is the schema.Channel.States that the samples were written under. If their rollup does not state it,
	// it can also be any of OtherNumberings, or any at all if IsNumberingUnknown.
	Numbering          string
	OtherNumberings    []string
	IsNumberingUnknown bool
}

// MeanStatus states how a Window's mean was computed, or why it has none.
type MeanStatus uint8

const (
	// MeanNoValue means that no good sample holds in the window.
	MeanNoValue MeanStatus = iota
	// MeanLinear means that the bound holds under plain subtraction.
	MeanLinear
	// MeanCircular means that the values were unwrapped, so the bound holds modulo the period.
	MeanCircular
	// MeanDispersed means that the values fit in no half circle, so they have no mean.
	MeanDispersed
	// MeanCode means that the values are codes, so they have no mean.
	MeanCode
)

// HasMean reports whether a Window with the status has a mean.
func (s MeanStatus) HasMean() bool { return s == MeanLinear || s == MeanCircular }

// Window holds the statistics of one channel from FromMs, inclusive, to ToMs, exclusive.
type Window struct {
	FromMs, ToMs int64
	// GoodCount counts the window's samples with a number and BadCount all others.
	GoodCount, BadCount uint64
	// Minimum and Maximum cover the same samples as Mean. They are zero with MeanNoValue.
	Minimum, Maximum Estimate
	// Mean weights each good sample by how long it holds in the window, so it includes one from
	// before FromMs that still holds.
	Mean       Estimate
	MeanStatus MeanStatus
	// Deviation is the standard deviation of the same samples with the same weights, if HasDeviation.
	// Increase is that of a counter, from its value at FromMs to that at ToMs, if HasIncrease.
	HasDeviation, HasIncrease bool
	Deviation, Increase       Estimate
	// States is set for a code, in ascending order of the codes, each once per Numbering. The rest of the window can
	// be in any state.
	States []StateTime
	// Completeness is the share of the window, from 0 to 1, that has passed and is not in a gap.
	Completeness float64
	// IsTimeEstimated means that a sample in the window, or one that holds in it, has that flag.
	IsTimeEstimated bool
}

// WindowSeries holds the windows of those samples of a channel that have one unit, kind, period and resolution.
type WindowSeries struct {
	// Channel is an index into Query.Channels.
	Channel    int
	Definition *schema.Channel
	Windows    []Window
}
