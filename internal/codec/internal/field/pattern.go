package field

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/schema"
)

// SamplingPattern predicts a channel's quality: it repeats the last quality after as many Absent
// rows as preceded that sample.
type SamplingPattern struct {
	absentCount, previousAbsentCount uint16
	quality                          schema.Quality
	// Misses has one bit for each recent irregular row, set if this channel was mispredicted.
	Misses uint8
}

// NewSamplingPatterns returns channelCount patterns that predict Good in every row.
func NewSamplingPatterns(channelCount int) []SamplingPattern {
	return slices.Repeat([]SamplingPattern{{quality: schema.Good}}, channelCount)
}

// PredictQuality returns the expected quality in the next row.
func (p *SamplingPattern) PredictQuality() schema.Quality {
	if p.absentCount == p.previousAbsentCount {
		return p.quality
	}
	return schema.Absent
}

// Update records the quality in one row.
func (p *SamplingPattern) Update(quality schema.Quality) {
	if quality != schema.Absent {
		p.quality = quality
		p.previousAbsentCount, p.absentCount = p.absentCount, 0
	} else if p.absentCount < math.MaxUint16 {
		p.absentCount++
	}
}

// IsSteadyAt reports whether p predicts quality, and Update would leave it as it is.
func (p *SamplingPattern) IsSteadyAt(quality schema.Quality) bool {
	return quality != schema.Absent && p.quality == quality && p.absentCount|p.previousAbsentCount == 0
}

// VisitState visits every field.
func (p *SamplingPattern) VisitState(v *entropy.StateVisitor) {
	entropy.VisitUnsigned(v, &p.absentCount, math.MaxUint16)
	entropy.VisitUnsigned(v, &p.previousAbsentCount, math.MaxUint16)
	entropy.VisitUnsigned(v, &p.quality, schema.NoData)
	entropy.VisitUnsigned(v, &p.Misses, math.MaxUint8)
}
