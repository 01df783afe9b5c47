package twin

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
)

// TrainingSources names the devices of one channel list that stay at nominal bounds to supply a model's rows.
type TrainingSources struct {
	SchemaHash schema.Hash
	Devices    []string
	// startUptimeMs is the uptime at which the site applied them.
	startUptimeMs int64
}

// AppendSourcesCommand appends the element of Input.ModelCommands that replaces a channel list's sources. It reports
// false if the site has them.
func (q *querier) AppendSourcesCommand(dst []byte, sources TrainingSources) ([]byte, bool) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return appendTrainingSources(append(dst, modelCommandVersion, kindTrainingSources), sources),
		!slices.Equal(q.models.getSources(sources.SchemaHash).Devices, sources.Devices)
}

// GetCollectionTime returns for how long the site has had sources, which are from a ModelStatus.
func (q *querier) GetCollectionTime(sources TrainingSources) time.Duration {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return time.Duration(q.uptimeMs-sources.startUptimeMs) * time.Millisecond
}

func (m *modelState) getSources(schemaHash schema.Hash) TrainingSources {
	for _, sources := range m.sources {
		if sources.SchemaHash == schemaHash {
			return sources
		}
	}
	return TrainingSources{}
}

// setTrainingSources tells the devices that become a source, or cease to be one.
func (c *controller) setTrainingSources(sources TrainingSources) {
	m := &c.models
	previous := m.getSources(sources.SchemaHash).Devices
	if slices.Equal(previous, sources.Devices) {
		return
	}
	m.sources = slices.DeleteFunc(m.sources, func(other TrainingSources) bool {
		return other.SchemaHash == sources.SchemaHash
	})
	if len(sources.Devices) > 0 {
		sources.startUptimeMs = c.uptimeMs
		m.sources = append(m.sources, sources)
	}
	for _, device := range c.devices {
		isChanged := slices.Contains(previous, device.name) != slices.Contains(sources.Devices, device.name)
		if isChanged && device.info != nil && device.owner.incarnation != noIncarnation {
			c.sendControls(device)
		}
	}
}

func appendTrainingSources(dst []byte, sources TrainingSources) []byte {
	dst = appendList(append(dst, sources.SchemaHash[:]...), sources.Devices, wire.AppendString)
	return appendTimes(dst, sources.startUptimeMs)
}

func readTrainingSources(reader *wire.Reader) TrainingSources {
	sources := TrainingSources{SchemaHash: schema.ReadHash(reader)}
	sources.Devices = readList(reader, (*wire.Reader).ReadString)
	readTimes(reader, &sources.startUptimeMs)
	return sources
}

// sampleRecord describes the regime sample of the channel lists with layout: rows of each weather that the site has
// met, in an encoding that only the trainer reads.
type sampleRecord struct {
	layout schema.Hash
	hash   codec.ModelHash
}

// MaxRegimeSampleSize limits the data of NewSampleUpload.
const MaxRegimeSampleSize = codec.MaxModelSize - len(schema.Hash{})

// NewSampleUpload returns the upload that replaces the regime sample of layout by data.
func NewSampleUpload(layout schema.Hash, data []byte) *ModelUpload {
	data = slices.Concat(layout[:], data)
	return &ModelUpload{Hash: codec.HashModel(data), data: data, kind: kindSamplePart}
}

// ReadRegimeSample returns the data of the last saved NewSampleUpload for layout, or nil. It never waits for Apply.
func (q *querier) ReadRegimeSample(layout schema.Hash) ([]byte, error) {
	return q.archive.ReadRegimeSample(layout)
}

// HasRegimeSample reports whether the site has saved a regime sample for layout.
func (q *querier) HasRegimeSample(layout schema.Hash) bool {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return slices.ContainsFunc(q.models.samples, func(r sampleRecord) bool { return r.layout == layout })
}

func (c *controller) saveRegimeSample(hash codec.ModelHash, data []byte) {
	reader := wire.NewReader(data)
	layout := schema.ReadHash(reader)
	if reader.Err() != nil || codec.HashModel(data) != hash {
		c.counters.MalformedMessages++
		return
	}
	c.workers[0].writer.WriteRegimeSample(layout, reader.ReadRest())
	c.models.samples = append(slices.DeleteFunc(c.models.samples, func(r sampleRecord) bool {
		return r.layout == layout
	}), sampleRecord{layout, hash})
}

func appendSampleRecord(dst []byte, record sampleRecord) []byte {
	return appendModelHash(append(dst, record.layout[:]...), record.hash)
}

func readSampleRecord(reader *wire.Reader) sampleRecord {
	return sampleRecord{schema.ReadHash(reader), readModelHash(reader)}
}
