// Package trained is the predictor whose parameters come from a site's history. It is a Kalman filter
// with fixed gains over all bounded channels of a lane, so each correction also informs the other
// channels, and a small network that predicts each residual's distribution.
package trained

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/codec/internal/slow"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// MaxChannelCount limits the bounded channels of a lane that has a model, whose size grows with their square.
	MaxChannelCount = 128
	// MaxExpertCount limits the experts of a lane.
	MaxExpertCount = 1 << expertIndexBits
	// MaxHiddenCount limits the hidden units of a network.
	MaxHiddenCount  = 64
	expertIndexBits = 6

	// changeInputCount is the number of past changes that a filter aims for.
	changeInputCount = 160
	// DeviationDecay makes a deviation remember about 20 rows.
	DeviationDecay = 0.95
	// DriveRowCount is the number of later rows whose innovations a correction can anticipate.
	DriveRowCount = 3
)

// The first rows of a filter. Each has one number per channel, in units. Changes are followed by
// DriveRowCount rows that are added to the next predicted changes.
const (
	// OffsetRow holds the distance of the estimate from the previous row's. As an input of Dynamics
	// it holds that from the lane's center instead.
	OffsetRow = iota
	// DeviationRow holds the distance of the estimate from its recent mean.
	DeviationRow
	// ChangeRow is the newest of the rows of changes.
	ChangeRow
)

// Layout holds the dimensions of a lane's filter, which follow from its number of channels.
type Layout struct {
	// Width is ChannelCount rounded up to whole vectors.
	ChannelCount, Width, ChangeRowCount int
}

// NewLayout gives a narrow lane more rows of changes, since it has fewer other inputs.
func NewLayout(channelCount int) Layout {
	width := numeric.RoundUpToVector(channelCount)
	return Layout{channelCount, width, min(max(changeInputCount/max(width, 1), 3), 12)}
}

// GetInputCount returns the length of the part of a filter that Dynamics reads.
func (l Layout) GetInputCount() int { return (ChangeRow + l.ChangeRowCount) * l.Width }

// GetFilterLength returns the length of a filter.
func (l Layout) GetFilterLength() int { return l.GetInputCount() + DriveRowCount*l.Width }

// GetRow returns one row of a filter, or of any other table with Width columns.
func (l Layout) GetRow(table []float32, row int) []float32 { return table[row*l.Width:][:l.Width] }

// Lane is the model of one lane.
type Lane struct {
	Layout
	// Centers holds a typical value of each channel.
	Centers []float64
	// ReferenceCenters holds the same for the lane that Dynamics may refer to, in reference levels.
	ReferenceCenters []float64
	Dynamics         []*Dynamics
	Experts          []*Expert
	// candidates is derived by Parse; see GetCandidates.
	candidates [schema.MaxLevel + 1][2][2][]int
}

// GetCandidates returns the indexes of the experts that can code a frame: those for its rate and the nearest
// level. A nil Lane has none.
func (l *Lane) GetCandidates(level uint8, isDecimated, hasReference bool) []int {
	if l == nil {
		return nil
	}
	return l.candidates[level][numeric.ToInt(isDecimated)][numeric.ToInt(hasReference)]
}

func (l *Lane) listCandidates(level int, isDecimated, hasReference bool) (indexes []int) {
	bestDistance := math.MaxInt
	for index, expert := range l.Experts {
		if expert.IsDecimated != isDecimated || expert.HasReference() && !hasReference {
			continue
		}
		// An expert of a wider level is a little farther, and one that ignores the reference too.
		difference := int(expert.Level) - level
		distance := 4*max(difference, -difference) + 2*numeric.ToInt(difference > 0) +
			numeric.ToInt(!expert.HasReference())
		if distance < bestDistance {
			indexes, bestDistance = nil, distance
		}
		if distance == bestDistance {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (l *Lane) indexCandidates() {
	for level := range l.candidates {
		for rate := range 2 {
			for reference := range 2 {
				l.candidates[level][rate][reference] = l.listCandidates(level, rate == 1, reference == 1)
			}
		}
	}
}

// Dynamics is a vector autoregression that predicts a row's changes.
type Dynamics struct {
	// Weights has a row for each input from the filter. ReferenceWeights has one for each input
	// from the reference lane, or is empty.
	Biases, Weights, ReferenceWeights []float32
}

// Expert holds everything that codes one kind of weather at one bound level.
type Expert struct {
	// Either Dynamics or Forecaster is nil. A Forecaster also replaces Overlap, Gains and Network.
	Dynamics    *Dynamics
	Forecaster  *Forecaster
	Level       uint8
	IsDecimated bool
	Overlap     residual.Overlap
	// Order holds the channels in the order in which a scan codes them.
	Order []uint8
	// Steps holds each channel's step at Level, in units, and Magnitudes its mean residual, in steps.
	Steps, Magnitudes []float32
	// Gains holds, for each channel, what an innovation of one unit adds to the filter.
	Gains     []float32
	Network   Network
	Residuals residual.Model

	// responses is derived when an encoder first needs it; see getResponses.
	responses     []float32
	responsesOnce sync.Once
}

// HasReference reports whether the expert needs rows of the reference lane.
func (e *Expert) HasReference() bool {
	return e.Dynamics != nil && len(e.Dynamics.ReferenceWeights) > 0
}

// modelVisitor visits the fields of a model that has version.
type modelVisitor struct {
	*entropy.StateVisitor
	version uint8
}

// visit writes the lane, or reads it into a zero Lane.
func (l *Lane) visit(v modelVisitor) {
	entropy.VisitLength(v.StateVisitor, &l.Centers, MaxChannelCount)
	entropy.VisitLength(v.StateVisitor, &l.ReferenceCenters, MaxChannelCount)
	if len(l.Centers) == 0 {
		return
	}
	l.Layout = NewLayout(len(l.Centers))
	for _, centers := range [][]float64{l.Centers, l.ReferenceCenters} {
		for index := range centers {
			v.VisitFloat64(&centers[index])
			if v.Reader != nil && !numeric.IsFinite(centers[index]) {
				v.Reader.Fail(errors.New("a center is not finite"))
			}
		}
	}
	visitList(v, &l.Dynamics, func(d *Dynamics) { l.visitDynamics(v, d) })
	visitList(v, &l.Experts, func(e *Expert) { l.visitExpert(v, e) })
}

// visitList stops reading at the first error, so that a short input cannot demand much memory.
func visitList[T any](v modelVisitor, list *[]*T, visit func(*T)) {
	entropy.VisitLength(v.StateVisitor, list, MaxExpertCount)
	if v.Reader != nil && len(*list) == 0 {
		v.Reader.Fail(errors.New("a lane has no dynamics or no expert"))
	}
	for index := range *list {
		if v.Reader != nil {
			if v.Reader.Err() != nil {
				return
			}
			(*list)[index] = new(T)
		}
		visit((*list)[index])
	}
}

func (l *Lane) visitDynamics(v modelVisitor, d *Dynamics) {
	hasReference := len(d.ReferenceWeights) > 0
	v.VisitBool(&hasReference)
	visitNumbers(v, &d.Biases, l.Width)
	v.visitWeights(&d.Weights, l.GetInputCount(), l.Width, dynamicsPrecision)
	if hasReference {
		v.visitWeights(&d.ReferenceWeights, GetReferenceInputCount(len(l.ReferenceCenters)), l.Width,
			dynamicsPrecision)
	}
}

func (l *Lane) visitExpert(v modelVisitor, e *Expert) {
	index := slices.Index(l.Dynamics, e.Dynamics)
	if e.Forecaster != nil {
		index = len(l.Dynamics)
	}
	entropy.VisitUnsigned(v.StateVisitor, &index, len(l.Dynamics))
	if index < len(l.Dynamics) {
		e.Dynamics = l.Dynamics[index]
	} else if v.Reader != nil {
		e.Forecaster = new(Forecaster)
	}
	entropy.VisitUnsigned(v.StateVisitor, &e.Level, schema.MaxLevel)
	v.VisitBool(&e.IsDecimated)
	v.VisitNumbers((*float32)(&e.Overlap))
	if v.Reader != nil {
		e.Order = make([]uint8, l.ChannelCount)
	}
	for position := range e.Order {
		entropy.VisitUnsigned(v.StateVisitor, &e.Order[position], uint8(l.ChannelCount-1))
		if v.Reader != nil && slices.Contains(e.Order[:position], e.Order[position]) {
			v.Reader.Fail(errors.New("an expert's order repeats a channel"))
		}
	}
	visitNumbers(v, &e.Steps, l.ChannelCount)
	visitNumbers(v, &e.Magnitudes, l.ChannelCount)
	if v.Reader != nil &&
		!(e.Overlap >= 0 && e.Overlap <= 0.5 && slices.Min(e.Steps) >= 1 && slices.Min(e.Magnitudes) >= 0) {
		v.Reader.Fail(errors.New("an expert's overlap, step or magnitude is out of range"))
	}
	if e.Forecaster == nil {
		v.visitWeights(&e.Gains, l.ChannelCount*l.GetFilterLength()/l.Width, l.Width, gainPrecision)
		e.Network.visit(v, l.ChannelCount, l.GetNetworkInputCount(e))
	} else {
		if v.Reader != nil && (!e.IsDecimated || e.Overlap != 0) {
			v.Reader.Fail(errors.New("an expert with a forecaster is not decimated, or has an overlap"))
		}
		l.visitForecaster(v, e.Forecaster)
	}
	if v.Reader != nil {
		e.Residuals = residual.NewModel()
	}
	e.Residuals.VisitState(v.StateVisitor)
}

func visitNumbers(v modelVisitor, numbers *[]float32, count int) {
	if v.Reader != nil {
		*numbers = make([]float32, count)
	}
	v.VisitSparseNumbers(*numbers)
	if v.Reader != nil && slices.ContainsFunc(*numbers, isOutOfRange) {
		v.Reader.Fail(errWeight)
	}
}

// MaxModelSize limits a model's encoding.
const MaxModelSize = 8 << 20

// modelVersion is the first byte of a model's encoding. Version 1 has no Forecaster and no Priors, and plain weights.
const modelVersion = 2

// Model holds the lanes of one channel list. A lane without a model has no channels.
type Model struct {
	SchemaHash schema.Hash
	Lanes      [schema.PriorityCount]Lane
	// Priors holds those of the slow lanes, which have no experts.
	Priors [schema.PriorityCount]slow.Prior
}

// Append appends the encoding of m, in which weights are rounded.
func (m *Model) Append(dst []byte) []byte {
	visitor := entropy.StateVisitor{Data: append(append(dst, modelVersion), m.SchemaHash[:]...)}
	for priority := range m.Lanes {
		m.Lanes[priority].visit(modelVisitor{&visitor, modelVersion})
		m.Priors[priority].Visit(&visitor)
	}
	return visitor.Data
}

// Parse reads what Append wrote into a zero Model.
func (m *Model) Parse(data []byte) error {
	if len(data) > MaxModelSize {
		return fmt.Errorf("its %d bytes exceed the limit of %d", len(data), MaxModelSize)
	}
	reader := wire.NewReader(data)
	version := reader.ReadVersion("model", 1, modelVersion)
	m.SchemaHash = schema.ReadHash(reader)
	for priority := range m.Lanes {
		m.Lanes[priority].visit(modelVisitor{&entropy.StateVisitor{Reader: reader}, version})
		if version > 1 {
			m.Priors[priority].Visit(&entropy.StateVisitor{Reader: reader})
		}
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	for priority := range m.Lanes {
		m.Lanes[priority].indexCandidates()
	}
	return nil
}
