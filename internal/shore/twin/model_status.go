package twin

import (
	"bytes"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// ModelStatus describes the model of one channel list that devices have registered.
type ModelStatus struct {
	Schema *schema.Schema
	// Devices holds the names of the devices with Schema, in order of creation.
	Devices []string
	// Hash is 0, and so are Size, SavedMs and Origin, if the channel list has no model.
	Hash    codec.ModelHash
	Size    int
	SavedMs int64
	Origin  ModelOrigin
	// Training has no Node until the trainer has reported.
	Training Training
	// Sources has no Devices unless the trainer is collecting rows.
	Sources TrainingSources
	// LaneCount counts the lanes with a live segment, and ModelLaneCount those whose last frame used the model.
	LaneCount, ModelLaneCount int
}

// ListModels returns one element per channel list, ordered by its hash.
func (q *querier) ListModels() (models []ModelStatus) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	indexes := map[*schema.Schema]int{}
	for _, device := range q.devices {
		if device.info == nil || device.isRemoved {
			continue
		}
		channels := device.info.Schema
		if _, found := indexes[channels]; !found {
			indexes[channels] = len(models)
			models = append(models, q.models.describeModel(channels))
		}
		models[indexes[channels]].addDevice(device)
	}
	slices.SortFunc(models, func(a, b ModelStatus) int { return bytes.Compare(a.Schema.Hash[:], b.Schema.Hash[:]) })
	return models
}

func (m *modelState) describeModel(channels *schema.Schema) ModelStatus {
	status := ModelStatus{Schema: channels, Sources: m.getSources(channels.Hash)}
	if record := m.findCurrent(channels.Hash); record != nil {
		status.Hash, status.Size = record.hash, record.size
		status.SavedMs, status.Origin = record.savedMs, record.origin
	}
	for _, training := range m.trainings {
		if training.SchemaHash == channels.Hash {
			status.Training = training
		}
	}
	return status
}

func (m *ModelStatus) addDevice(device *deviceState) {
	m.Devices = append(m.Devices, device.name)
	for _, candidate := range device.segments {
		if candidate.decoder == nil || !device.isLive(candidate) {
			continue
		}
		m.LaneCount++
		if candidate.decoder.GainsFromModel(m.Hash) {
			m.ModelLaneCount++
		}
	}
}

// ListFormerModels returns the models of the channel lists that devices have ever had, the newest first. Only
// Schema, and the fields that describe the model, are set.
func (q *querier) ListFormerModels() (models []ModelStatus) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	for _, record := range slices.Backward(q.models.records) {
		if channels := q.schemas[record.schemaHash]; channels != nil && record.stage == modelCurrent {
			models = append(models, q.models.describeModel(channels))
		}
	}
	return models
}

// NeedsImport reports whether upload, which is from a file, should become the channel list's model. It
// never replaces one that the site has trained.
func (m *ModelStatus) NeedsImport(upload *ModelUpload) bool {
	return m.Schema.Hash == upload.SchemaHash && m.Hash != upload.Hash && (m.Hash == 0 || m.Origin.IsImported)
}

// FindNeededImport returns an element of uploads that one of models should import, or nil.
func FindNeededImport(models []ModelStatus, uploads []*ModelUpload) *ModelUpload {
	for _, model := range models {
		if index := slices.IndexFunc(uploads, model.NeedsImport); index >= 0 {
			return uploads[index]
		}
	}
	return nil
}
