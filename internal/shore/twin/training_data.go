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
func (s *Site) AppendSourcesCommand(dst []byte, sources TrainingSources) ([]byte, bool) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return appendTrainingSources(append(dst, modelCommandVersion, kindTrainingSources), sources),
		!slices.Equal(s.models.getSources(sources.SchemaHash).Devices, sources.Devices)
}

// GetCollectionTime returns for how long the site has had sources, which are from a ModelStatus.
func (s *Site) GetCollectionTime(sources TrainingSources) time.Duration {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return time.Duration(s.uptimeMs-sources.startUptimeMs) * time.Millisecond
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
func (s *Site) setTrainingSources(sources TrainingSources) {
	m := &s.models
	previous := m.getSources(sources.SchemaHash).Devices
	if slices.Equal(previous, sources.Devices) {
		return
	}
	m.sources = slices.DeleteFunc(m.sources, func(other TrainingSources) bool {
		return other.SchemaHash == sources.SchemaHash
	})
	if len(sources.Devices) > 0 {
		sources.startUptimeMs = s.uptimeMs
		m.sources = append(m.sources, sources)
	}
	for _, device := range s.devices {
		isChanged := slices.Contains(previous, device.name) != slices.Contains(sources.Devices, device.name)
		if isChanged && device.info != nil && device.owner.incarnation != noIncarnation {
			s.sendControls(device)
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
func (s *Site) ReadRegimeSample(layout schema.Hash) ([]byte, error) {
	return s.archive.ReadRegimeSample(layout)
}

// HasRegimeSample reports whether the site has saved a regime sample for layout.
func (s *Site) HasRegimeSample(layout schema.Hash) bool {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return slices.ContainsFunc(s.models.samples, func(r sampleRecord) bool { return r.layout == layout })
}

func (s *Site) saveRegimeSample(hash codec.ModelHash, data []byte) {
	reader := wire.NewReader(data)
	layout := schema.ReadHash(reader)
	if reader.Err() != nil || codec.HashModel(data) != hash {
		s.counters.MalformedMessages++
		return
	}
	s.workers[0].writer.WriteRegimeSample(layout, reader.ReadRest())
	s.models.samples = append(slices.DeleteFunc(s.models.samples, func(r sampleRecord) bool {
		return r.layout == layout
	}), sampleRecord{layout, hash})
}

func appendSampleRecord(dst []byte, record sampleRecord) []byte {
	return appendModelHash(append(dst, record.layout[:]...), record.hash)
}

func readSampleRecord(reader *wire.Reader) sampleRecord {
	return sampleRecord{schema.ReadHash(reader), readModelHash(reader)}
}
