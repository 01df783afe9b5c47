package source

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/schema"
)

// deviceSink is a Sink whose clock is monotonic and starts at the device's own time. Times on it
// therefore reach the twin unchanged, unless the device has to correct its clock.
type deviceSink struct {
	*device.Device
	start, startTimestamp time.Time
	// setupMutex guards setup, whose source is the running one, between that source and a reload.
	setupMutex sync.Mutex
	setup      *nodeSetup
	// durableLostCount is the number of lost rows at the end of the last WaitUntilDurable.
	durableLostCount atomic.Uint64
}

func openSink(setup *nodeSetup) (*deviceSink, error) {
	opened, err := device.Open(setup.device)
	if err != nil {
		return nil, err
	}
	session.SetDeviceSampledInOrder(opened, setup.source.tags == nil)
	start := time.Now()
	return &deviceSink{
		Device: opened, setup: setup, start: start, startTimestamp: opened.GetTimestamp(start),
	}, nil
}

// reconnect applies all of next but its channels and source, for which the source need not stop.
func (s *deviceSink) reconnect(next *nodeSetup) error {
	s.setupMutex.Lock()
	defer s.setupMutex.Unlock()
	setup := *s.setup
	setup.device = next.device
	setup.device.Channels = s.setup.device.Channels
	return s.applySetup(setup, nil)
}

// replaceSource applies next while no source is running.
func (s *deviceSink) replaceSource(next *nodeSetup) error {
	if err := s.Reconfigure(next.device); err != nil {
		return err
	}
	s.setup = next
	session.SetDeviceSampledInOrder(s.Device, next.source.tags == nil)
	s.SetSourceError(nil)
	s.SetResolutionAdvice(0, 0)
	return nil
}

// keepSource applies next, whose source reads the same as the running one, and reports whether it does.
func (s *deviceSink) keepSource(next *nodeSetup) (isKept bool, _ error) {
	s.setupMutex.Lock()
	defer s.setupMutex.Unlock()
	if !s.setup.source.reconnects || !s.setup.inputs.isEqual(&next.inputs) {
		return false, nil
	}
	next.source = s.setup.source
	return true, s.applySetup(*next, s.setup.device.Channels)
}

// SetChannels implements Sink. The spool keeps the earlier rows with their own channel list.
func (s *deviceSink) SetChannels(channels []schema.Channel) error {
	s.setupMutex.Lock()
	defer s.setupMutex.Unlock()
	if source := s.setup.source; source.saveAdaptations(source.directory, source.listed) != nil {
		source.hasUnsavedAdaptations = true // The source repeats the attempt, and reports its error.
	}
	return s.applySetup(*s.setup, channels)
}

// applySetup gives the channels of setup the types and intervals of learned.
func (s *deviceSink) applySetup(setup nodeSetup, learned []schema.Channel) error {
	setup.device.Channels = slices.Clone(setup.device.Channels)
	for index := range learned {
		if !learned[index].IsComputed() {
			channel := &setup.device.Channels[index]
			channel.Kind, channel.Interval = learned[index].Kind, learned[index].Interval
		}
	}
	err := s.Reconfigure(setup.device)
	if err == nil {
		s.setup = &setup
	}
	return err
}

func (s *deviceSink) Now() time.Time { return s.startTimestamp.Add(time.Since(s.start)) }

func (s *deviceSink) WriteScan(scan *assembler.Scan, isPeerTime bool) error {
	if isPeerTime {
		return s.WriteRows(&scan.RowTable)
	}
	if count := scan.CountDisputes(); count > 0 {
		s.AddCorrectedSamples(count)
	}
	return s.WriteRowsSampled(s.start, s.startTimestamp.UnixMilli(), &scan.RowTable)
}

func (s *deviceSink) SkipSample(channel int, quality schema.Quality, value schema.Value) bool {
	return session.SkipDeviceSample(s.Device, channel, quality, value)
}

func (s *deviceSink) SetWithheld(channel int, isWithheld bool) {
	session.SetDeviceWithheld(s.Device, channel, isWithheld)
}

func (s *deviceSink) GetTimestampMs(timeMs int64) int64 {
	return s.GetTimestamp(s.start.Add(time.UnixMilli(timeMs).Sub(s.startTimestamp))).UnixMilli()
}
