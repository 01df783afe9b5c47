package session

import (
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol/lan"
)

// modelRetryDelay follows a complete download, in case that the ModelCache refuses it.
const modelRetryDelay = time.Minute

// savingPeriod covers a few frames of every lane.
const savingPeriod = 20 * time.Second

// ModelCache holds codec models. It may lose any of them. Its methods must not block.
type ModelCache interface {
	// Find returns the model with hash, or nil. isLoading means that a later call may find it.
	Find(hash codec.ModelHash) (model *codec.Model, isLoading bool)
	// Add takes the downloaded encoding of the model with hash, which it must verify.
	Add(hash codec.ModelHash, data []byte)
}

// modelState is part of a registration, so it ends with the epoch.
type modelState struct {
	// model is nil, or a directive has named it. It stays in use until its successor has arrived.
	model *codec.Model
	// download holds the first bytes of the model with downloadHash, which is requested from retryAt.
	downloadHash codec.ModelHash
	download     []byte
	retryAt      time.Duration
	savingMeter  savingMeter
}

// savingMeter sums the savings of live frames over consecutive periods of savingPeriod.
type savingMeter struct {
	endTime       time.Duration
	current, last codec.Saving
}

func (m *savingMeter) add(now time.Duration, saving codec.Saving) {
	if now >= m.endTime {
		*m = savingMeter{endTime: now + savingPeriod, last: m.current}
	}
	m.current.CodedBits += saving.CodedBits
	m.current.AdaptiveBits += saving.AdaptiveBits
}

// updateModel adopts the directive's model, or requests its next part.
func (s *Sender) updateModel(now time.Duration) {
	m, hash := &s.control.modelState, codec.ModelHash(s.control.directive.ModelHash)
	if s.control.directive.RegisterSequence < s.control.listSequence {
		hash = 0
	}
	if hash != m.downloadHash {
		*m = modelState{model: m.model, downloadHash: hash}
	}
	var request lan.ModelRequest
	switch {
	case hash == 0 || s.models == nil:
		m.model = nil
	case !s.hasCurrentModel():
		if model, isLoading := s.models.Find(hash); model != nil {
			m.model, m.download = model, nil
		} else if !isLoading && now >= m.retryAt {
			request = lan.ModelRequest{Hash: uint64(hash), Offset: uint32(len(m.download))}
		}
	}
	if request != s.modelRequest {
		s.modelRequest = request
		s.send(&request)
	}
}

func (s *Sender) hasCurrentModel() bool {
	model := s.control.model
	return model != nil && uint64(model.GetHash()) == s.control.directive.ModelHash
}

// handleModelPart ignores the answer to a request that was replaced.
func (s *Sender) handleModelPart(now time.Duration, part *lan.ModelPart) {
	if part.Hash == 0 || part.ModelRequest != s.modelRequest {
		return
	}
	m := &s.control.modelState
	m.download, s.modelRequest = append(m.download, part.Data...), lan.ModelRequest{}
	if len(m.download) >= int(min(part.Size, codec.MaxModelSize)) {
		s.models.Add(m.downloadHash, m.download)
		m.download, m.retryAt = nil, now+modelRetryDelay
	}
}

// dropReplacedModel follows a rejection, whose cause can be that shore has retired the model.
func (s *Sender) dropReplacedModel() {
	if !s.hasCurrentModel() {
		s.control.model = nil
	}
}

// offerModel gives the segment's encoder the model, if that was trained for the segment's channel list.
func (s *Sender) offerModel(g *segment) {
	model := s.control.model
	if model != nil && (g.header.Backfill && g.schemaHash != model.GetSchemaHash() ||
		!g.header.Backfill && g.schemaHash != s.spool.Schema().Hash) {
		model = nil
	}
	g.encoder.SetModel(model)
	g.encoder.SetPathCount(s.pathCount)
}
