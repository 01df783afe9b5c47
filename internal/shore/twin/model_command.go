package twin

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

const (
	modelCommandVersion = 1
	// modelPartSize is about the frames of one entry on a link of 25 Mbps.
	modelPartSize = 32 << 10
)

const (
	kindModelPart = iota
	kindTraining
	kindSamplePart
	kindTrainingSources
)

// ModelOrigin describes the data of a model.
type ModelOrigin struct {
	// IsImported means that the model came from a file. The other fields are then 0.
	IsImported bool
	// HistoryRowCount and PeakBytesPerSecond are those of the history from which it was trained.
	HistoryRowCount    uint64
	PeakBytesPerSecond float64
}

// ModelUpload is a model, or a regime sample, on its way into the log.
type ModelUpload struct {
	Hash       codec.ModelHash
	SchemaHash schema.Hash
	Origin     ModelOrigin
	data       []byte
	// kind is kindModelPart or kindSamplePart.
	kind uint8
}

// NewModelUpload validates the encoding of a model, and keeps it.
func NewModelUpload(data []byte, origin ModelOrigin) (*ModelUpload, error) {
	model, err := codec.ParseModel(data)
	if err != nil {
		return nil, err
	}
	return &ModelUpload{Hash: model.GetHash(), SchemaHash: model.GetSchemaHash(), Origin: origin, data: data}, nil
}

// AppendNextModelPart appends, as an element of Input.ModelCommands, the part of upload that the site needs
// next. It reports false if the site has saved upload. The site ignores a part that it does not
// need, so the caller proposes the result periodically, through any loss, failover or rollback.
func (q *querier) AppendNextModelPart(dst []byte, upload *ModelUpload) ([]byte, bool) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	if q.models.isSaved(upload.Hash) {
		return dst, false
	}
	offset := 0
	if q.models.partialHash == upload.Hash && len(q.models.partialData) < len(upload.data) {
		offset = len(q.models.partialData)
	}
	dst = wire.AppendUint64(append(dst, modelCommandVersion, upload.kind), uint64(upload.Hash))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(len(upload.data))), uint64(offset))
	end := min(offset+modelPartSize, len(upload.data))
	return append(appendModelOrigin(dst, upload.Origin), upload.data[offset:end]...), true
}

// modelPart holds consecutive bytes of a model's encoding, which has size bytes.
type modelPart struct {
	hash         codec.ModelHash
	size, offset int
	origin       ModelOrigin
	data         []byte
}

func readModelPart(reader *wire.Reader) modelPart {
	return modelPart{
		hash: codec.ModelHash(reader.ReadUint64()), size: int(reader.ReadUvarintMax(codec.MaxModelSize)),
		offset: int(reader.ReadUvarintMax(codec.MaxModelSize)), origin: readModelOrigin(reader),
		data: reader.ReadRest(),
	}
}

func appendModelOrigin(dst []byte, origin ModelOrigin) []byte {
	dst = binary.AppendUvarint(wire.AppendBool(dst, origin.IsImported), origin.HistoryRowCount)
	return wire.AppendFloat64(dst, origin.PeakBytesPerSecond)
}

func readModelOrigin(reader *wire.Reader) ModelOrigin {
	return ModelOrigin{
		IsImported: reader.ReadBool(), HistoryRowCount: reader.ReadUvarint(), PeakBytesPerSecond: reader.ReadFloat64(),
	}
}

// TrainingState is what the trainer does for one channel list.
type TrainingState uint8

const (
	// TrainingWaiting means that the channel list has too little history, or that rows are being collected.
	TrainingWaiting TrainingState = iota
	// TrainingRunning lasts from the choice of data until the model is saved.
	TrainingRunning
	// TrainingIdle means that history has nothing new for the present model.
	TrainingIdle
	// TrainingFailed lasts until the next attempt.
	TrainingFailed
	// TrainingDisabled means that the leader's configuration forbids training.
	TrainingDisabled
)

// Training is the trainer's report on one channel list. It is in the log so that every replica can show it.
type Training struct {
	SchemaHash schema.Hash
	State      TrainingState
	// Node is the trainer's. Reason explains State.
	Node, Reason string
}

// Append appends the encoding that Input.ModelCommands holds.
func (t Training) Append(dst []byte) []byte {
	return appendTraining(append(dst, modelCommandVersion, kindTraining), t)
}

func appendTraining(dst []byte, training Training) []byte {
	dst = append(append(dst, training.SchemaHash[:]...), byte(training.State))
	return wire.AppendString(wire.AppendString(dst, training.Node), training.Reason)
}

func readTraining(reader *wire.Reader) Training {
	return Training{
		SchemaHash: schema.ReadHash(reader), State: TrainingState(reader.ReadUvarintMax(uint64(TrainingDisabled))),
		Node: reader.ReadString(), Reason: reader.ReadString(),
	}
}

// applyModelCommand applies one element of Input.ModelCommands.
func (c *controller) applyModelCommand(data []byte) {
	reader := wire.NewReader(data)
	reader.ExpectVersion("model command", modelCommandVersion)
	switch kind := reader.ReadUint8(); kind {
	case kindModelPart, kindSamplePart:
		if part := readModelPart(reader); reader.Finish() == nil {
			c.applyModelPart(&part, kind == kindSamplePart)
		}
	case kindTraining:
		if training := readTraining(reader); reader.Finish() == nil {
			c.models.setTraining(training)
		}
	case kindTrainingSources:
		if sources := readTrainingSources(reader); reader.Finish() == nil {
			c.setTrainingSources(sources)
		}
	default:
		reader.Fail(fmt.Errorf("kind %d is unknown", kind))
	}
	if reader.Finish() != nil {
		c.counters.MalformedMessages++
	}
}
