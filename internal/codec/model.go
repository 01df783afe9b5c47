package codec

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"twinsync.example/twinsync/internal/codec/internal/lookahead"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

// MaxModelSize limits a model's encoding.
const MaxModelSize = trained.MaxModelSize

// ErrModelUnknown means that a frame names a model that its decoder cannot get.
var ErrModelUnknown = errors.New("model is unknown")

// ModelHash names a model: the first eight bytes of the SHA-256 of its encoding. It is never 0.
type ModelHash uint64

const modelHashBits = 64

func (h ModelHash) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// HashModel returns the hash of the model that data encodes.
func HashModel(data []byte) ModelHash {
	sum := sha256.Sum256(data)
	return max(ModelHash(binary.BigEndian.Uint64(sum[:])), 1)
}

// Model holds the predictor parameters that package train made for one channel list. It is safe for concurrent use.
type Model struct {
	hash       ModelHash
	parameters trained.Model
}

// ParseModel decodes and validates the result of train.Train. It keeps no reference to data.
func ParseModel(data []byte) (*Model, error) {
	model := &Model{hash: HashModel(data)}
	if err := model.parameters.Parse(data); err != nil {
		return nil, fmt.Errorf("parse model: %w", err)
	}
	return model, nil
}

// GetHash returns the name by which frames refer to m.
func (m *Model) GetHash() ModelHash { return m.hash }

// GetSchemaHash returns the hash of the channel list that m was trained for.
func (m *Model) GetSchemaHash() schema.Hash { return m.parameters.SchemaHash }

func (l *lane) mayHaveExperts() bool { return l.predictors.slow == nil && len(l.bounds.Columns) > 0 }

// findLane returns the part of m, which may be nil, that fits l, or nil.
func (m *Model) findLane(l *lane) *trained.Lane {
	if m == nil || !l.mayHaveExperts() || l.channels[0].Priority >= schema.PriorityCount {
		return nil
	}
	if part := &m.parameters.Lanes[l.channels[0].Priority]; part.ChannelCount == len(l.bounds.Columns) {
		return part
	}
	return nil
}

// refersToHigh reports whether m, which may be nil, has an expert that takes the high lane as an input.
func (m *Model) refersToHigh() bool {
	return m != nil &&
		len(m.parameters.Lanes[schema.Normal].ReferenceCenters)+len(m.parameters.Lanes[schema.Low].ReferenceCenters) > 0
}

// ModelResolver returns the model with hash, or an error that wraps ErrModelUnknown if there is none.
type ModelResolver func(hash ModelHash) (*Model, error)

// SetModelResolver tells d where to get the models that frames name.
func (d *Decoder) SetModelResolver(resolve ModelResolver) { d.predictors.resolve = resolve }

// GetModelHash returns the model that the last frame left in use, or false if that is the adaptive
// predictor. A frame needs no other models than those in use before and after it.
func (l *lane) GetModelHash() (ModelHash, bool) {
	if !l.predictors.selection.isTrained {
		return 0, false
	}
	return l.predictors.selection.hash, true
}

// SetModel offers model to e from the next frame on, or withdraws the last one if it is nil. e uses
// it while it needs fewer bits than the adaptive predictor. The decoder must be able to resolve it.
func (e *Encoder) SetModel(model *Model) {
	part := model.findLane(&e.lane)
	if part == nil && model.findPrior(&e.lane) == nil {
		model = nil
	}
	e.chooser.setModel(model, part)
}

// DefaultPathCount is the look-ahead of a new Encoder.
const DefaultPathCount = 32

// SetPathCount sets how many sequences of corrections e compares in a widened frame, from 1 to 64.
// More take more time, and save bits.
func (e *Encoder) SetPathCount(count int) {
	e.chooser.pathCount = min(max(count, 1), lookahead.MaxPathCount)
}
