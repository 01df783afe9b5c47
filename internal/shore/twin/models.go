package twin

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// modelGraceMs is the uptime for which new frames may still start to use a replaced model. It covers the
// delivery of its successor.
const modelGraceMs = 3600_000

// modelStage says what may use a model. The stages follow each other in this order.
type modelStage uint8

const (
	// modelCurrent is the model that directives name for its channel list.
	modelCurrent modelStage = iota
	// modelReplaced still decodes new frames.
	modelReplaced
	// modelRetired serves only closed spans. Replicas with different retention delete it at different
	// times, so it counts as unknown to new frames.
	modelRetired
)

// modelRecord describes a model in the Store.
type modelRecord struct {
	hash       codec.ModelHash
	schemaHash schema.Hash
	size       int
	origin     ModelOrigin
	savedMs    int64
	stage      modelStage
	// stageUptimeMs is the uptime at which stage began.
	stageUptimeMs int64
	// newestRowMs is the latest history.Span.GetExpiryMs of the closed spans that need the model.
	newestRowMs int64
	// parsed spares the first frames a second parse. It is nil after a Restore, and once retired.
	parsed *codec.Model
}

// modelState is the replicated state of a site's codec models.
type modelState struct {
	records []*modelRecord
	// partialData holds the first bytes of the upload with partialHash. It is only appended to or replaced.
	partialHash codec.ModelHash
	partialData []byte
	// trainings holds the newest report on each channel list.
	trainings []Training
	// sources has an element for each channel list whose rows the trainer is collecting.
	sources []TrainingSources
	// samples describes the regime samples in the Store.
	samples []sampleRecord
}

// modelUse states that a closed span that expires after newestRowMs needs the model with hash.
type modelUse struct {
	hash        codec.ModelHash
	newestRowMs int64
}

func (m *modelState) findRecord(isMatch func(*modelRecord) bool) *modelRecord {
	if index := slices.IndexFunc(m.records, isMatch); index >= 0 {
		return m.records[index]
	}
	return nil
}

func (m *modelState) findByHash(hash codec.ModelHash) *modelRecord {
	return m.findRecord(func(r *modelRecord) bool { return r.hash == hash })
}

func (m *modelState) findCurrent(schemaHash schema.Hash) *modelRecord {
	return m.findRecord(func(r *modelRecord) bool { return r.schemaHash == schemaHash && r.stage == modelCurrent })
}

// getCurrentHash returns the hash of a channel list's model, or 0.
func (m *modelState) getCurrentHash(schemaHash schema.Hash) codec.ModelHash {
	if record := m.findCurrent(schemaHash); record != nil {
		return record.hash
	}
	return 0
}

func (m *modelState) isCurrent(hash codec.ModelHash) bool {
	record := m.findByHash(hash)
	return record != nil && record.stage == modelCurrent
}

// checkUsable returns an error unless a new frame may use the model with hash. It depends on the log alone.
func (m *modelState) checkUsable(hash codec.ModelHash) error {
	if record := m.findByHash(hash); record == nil || record.stage == modelRetired {
		return fmt.Errorf("%w: %v", codec.ErrModelUnknown, hash)
	}
	return nil
}

func (m *modelState) setTraining(training Training) {
	m.trainings = append(slices.DeleteFunc(m.trainings, func(other Training) bool {
		return other.SchemaHash == training.SchemaHash
	}), training)
}

// isSaved reports whether hash names a current model or regime sample.
func (m *modelState) isSaved(hash codec.ModelHash) bool {
	return m.isCurrent(hash) || slices.ContainsFunc(m.samples, func(r sampleRecord) bool { return r.hash == hash })
}

// applyModelPart continues the partial upload, or starts another.
func (c *controller) applyModelPart(part *modelPart, isSample bool) {
	m := &c.models
	if m.isSaved(part.hash) {
		return
	}
	if part.offset == 0 && part.hash != m.partialHash {
		m.partialHash, m.partialData = part.hash, nil
	}
	if part.hash != m.partialHash || part.offset != len(m.partialData) {
		return
	}
	m.partialData = append(m.partialData, part.data...)
	switch {
	case len(m.partialData) < part.size:
		return
	case isSample:
		c.saveRegimeSample(part.hash, m.partialData)
	default:
		c.saveModel(part.hash, m.partialData, part.origin)
	}
	m.partialHash, m.partialData = 0, nil
}

// saveModel makes data the model of its channel list, and tells the devices.
func (c *controller) saveModel(hash codec.ModelHash, data []byte, origin ModelOrigin) {
	parsed, err := c.workers[0].writer.WriteModel(hash, data)
	if err != nil {
		c.counters.MalformedMessages++
		return
	}
	saved := &modelRecord{
		hash: hash, schemaHash: parsed.GetSchemaHash(), size: len(data), origin: origin, savedMs: c.timeMs,
		stageUptimeMs: c.uptimeMs, newestRowMs: math.MinInt64, parsed: parsed,
	}
	if current := c.models.findCurrent(saved.schemaHash); current != nil {
		current.stage, current.stageUptimeMs = modelReplaced, c.uptimeMs
	}
	if earlier := c.models.findByHash(hash); earlier != nil {
		saved.newestRowMs = earlier.newestRowMs
		c.models.records = slices.DeleteFunc(c.models.records, func(r *modelRecord) bool { return r == earlier })
	}
	c.models.records = append(c.models.records, saved)
	for _, device := range c.devices {
		if device.info != nil && device.info.Schema.Hash == saved.schemaHash &&
			device.owner.incarnation != noIncarnation {
			c.sendControls(device)
		}
	}
}

// resolveModel is the codec.ModelResolver of new frames.
func (s *sharedState) resolveModel(hash codec.ModelHash) (*codec.Model, error) {
	if err := s.models.checkUsable(hash); err != nil {
		return nil, err
	}
	return s.archive.LoadModel(hash)
}

// recordModel adds the model that the last frame left in use to those of the segment's span. A decoder that
// has kept a retired model does not call resolveModel, and must fail like one that has not.
func (w *worker) recordModel(target *segment) error {
	hash, isUsed := target.decoder.GetModelHash()
	if !isUsed || slices.Contains(target.models, hash) {
		return nil
	}
	if err := w.ingester.models.checkUsable(hash); err != nil {
		return errors.Join(history.ErrFrameInvalid, err)
	}
	target.models = append(target.models, hash)
	return nil
}

// continueSpan replaces the segment's closed span by the next. decoder has decoded all frames so far.
func (w *worker) continueSpan(target *segment, spanID history.SpanID, decoder *codec.Decoder) {
	target.span, target.models = w.writer.ContinueSpan(spanID, &target.span, decoder), nil
	if hash, isUsed := decoder.GetModelHash(); isUsed {
		target.models = append(target.models, hash)
	}
}

// recordModelUses follows the closing of the segment's span. Workers run in parallel, so the records
// change only in commitModelUses.
func (w *worker) recordModelUses(target *segment) {
	for _, hash := range target.models {
		w.modelUses = append(w.modelUses, modelUse{hash, target.span.GetExpiryMs()})
	}
}

func (w *worker) commitModelUses() {
	for _, use := range w.modelUses {
		if record := w.ingester.models.findByHash(use.hash); record != nil {
			record.newestRowMs = max(record.newestRowMs, use.newestRowMs)
		}
	}
	w.modelUses = w.modelUses[:0]
}

// expireModels retires the replaced models that no segment needs, and deletes the retired ones whose
// spans are all beyond retention. The delay covers a log that is applied again after a restart.
func (c *controller) expireModels() {
	c.models.records = slices.DeleteFunc(c.models.records, func(record *modelRecord) bool {
		switch ageMs := c.uptimeMs - record.stageUptimeMs; {
		case record.stage == modelReplaced && ageMs >= modelGraceMs && !c.isModelInSegment(record.hash):
			record.stage, record.stageUptimeMs = modelRetired, c.uptimeMs
			record.parsed = nil
		case record.stage == modelRetired && ageMs >= deletionDelayMs &&
			(record.newestRowMs < c.retention.horizonMs || record.stageUptimeMs < c.getExpiredUptimeMs()):
			c.workers[0].writer.DeleteModel(record.hash)
			return true
		}
		return false
	})
}

func (s *state) isModelInSegment(hash codec.ModelHash) bool {
	return slices.ContainsFunc(s.devices, func(device *deviceState) bool {
		return slices.ContainsFunc(device.segments, func(g *segment) bool { return slices.Contains(g.models, hash) })
	})
}

// ReadModel returns the encoding of a model in the Store. It never waits for Apply.
func (q *querier) ReadModel(hash codec.ModelHash) ([]byte, error) { return q.archive.ReadModel(hash) }

func appendModelHash(dst []byte, hash codec.ModelHash) []byte {
	return wire.AppendUint64(dst, uint64(hash))
}

func readModelHash(reader *wire.Reader) codec.ModelHash { return codec.ModelHash(reader.ReadUint64()) }

func (m *modelState) appendState(dst []byte) []byte {
	dst = appendList(dst, m.records, func(dst []byte, r *modelRecord) []byte {
		dst = binary.AppendUvarint(append(appendModelHash(dst, r.hash), r.schemaHash[:]...), uint64(r.size))
		dst = append(appendModelOrigin(dst, r.origin), byte(r.stage))
		return appendTimes(dst, r.savedMs, r.stageUptimeMs, r.newestRowMs)
	})
	dst = wire.AppendBytes(appendModelHash(dst, m.partialHash), m.partialData)
	dst = appendList(appendList(dst, m.trainings, appendTraining), m.sources, appendTrainingSources)
	return appendList(dst, m.samples, appendSampleRecord)
}

func (m *modelState) readState(reader *wire.Reader, version uint8) {
	m.records = readList(reader, func(reader *wire.Reader) *modelRecord {
		r := &modelRecord{
			hash: readModelHash(reader), schemaHash: schema.ReadHash(reader),
			size: int(reader.ReadUvarintMax(codec.MaxModelSize)), origin: readModelOrigin(reader),
			stage: modelStage(reader.ReadUvarintMax(uint64(modelRetired))),
		}
		readTimes(reader, &r.savedMs, &r.stageUptimeMs, &r.newestRowMs)
		return r
	})
	m.partialHash, m.partialData = readModelHash(reader), slices.Clone(reader.ReadBytes())
	m.trainings = readList(reader, readTraining)
	if version > secondReleaseVersion {
		m.sources, m.samples = readList(reader, readTrainingSources), readList(reader, readSampleRecord)
	}
}
