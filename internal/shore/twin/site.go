// Package twin is the deterministic replicated state machine of one site. It turns committed
// frames into live values, announcements and history. docs/format/storage.md describes its state.
//
// A Site has five parts. The ingester applies devices' messages, and the controller everything else in an entry.
// The publisher holds what live readers see, the querier answers other reads, and the maintainer keeps the Store.
//
// Apply has four stages. It routes messages to devices and handles control messages, in order.
// It decodes in parallel by device, and earlier if frames share a checksum. It gathers the results in message
// order, so that they do not depend on the parallelism. Last, it publishes them to readers.
package twin

import (
	"cmp"
	"errors"
	"runtime"
	"time"

	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// defaultRetention applies without Options.Retention. A node always passes its configured one.
	defaultRetention      = 30 * 24 * time.Hour
	maxDefaultParallelism = 8
	// maxUptimeStepMs limits what one entry adds to uptimeMs.
	maxUptimeStepMs = 60_000
	sweepIntervalMs = 1000
)

// Options configures a Site. The zero value selects the defaults. No option affects an Output,
// a Batch or GetDigest, so replicas may differ.
type Options struct {
	// Retention is how long history is kept at least.
	Retention time.Duration
	// RollupRetention is the same for the statistics of 10 minutes, if the Store has sealed files. It defaults to
	// Retention, which is also its minimum.
	RollupRetention time.Duration
	// AlarmRetention is the same for the alarm journal. If it is 0, the journal does not expire.
	AlarmRetention time.Duration
	// RetentionSource makes the three retentions subject to the revision that the site has committed. With nil, they
	// apply as they are.
	RetentionSource *RetentionSource
	// PartitionLength is the uptime that one sealed file covers. Replicas share files only if they have the same.
	PartitionLength time.Duration
	// Parallelism limits the goroutines that decode an entry. With 1, the Site starts none.
	Parallelism int
	// Limiter bounds history reads. Sites on one node should share one. The default lets reads
	// decode on half of the cores.
	Limiter *history.Limiter
	// Scheduler, which may be nil, is shared by the sites of a node. With one, Apply requires BeginTurn.
	Scheduler *Scheduler
	// Capabilities holds those of the build. It has all that an Input activates.
	Capabilities capability.Registry
	// RecordsWrites promises a call of TakeWrites after each Apply.
	RecordsWrites bool
}

// Site is the state of one site. Apply, Snapshot and Restore must not overlap; every other
// method may run concurrently with them.
type Site struct {
	*sharedState
	ingester   *ingester
	controller *controller
	*publisher
	*querier
	*maintainer
	// digest is that of the last entry.
	digest uint64
	replay replayMeter
}

// New returns the empty state of the site called name, whose history is in siteStore.
func New(name string, siteStore store.Store, options Options) *Site {
	parallelism := cmp.Or(max(options.Parallelism, 0), min(runtime.GOMAXPROCS(0), maxDefaultParallelism))
	if options.Limiter == nil {
		options.Limiter = history.NewLimiter(min(parallelism, runtime.GOMAXPROCS(0)/2))
	}
	shared := &sharedState{
		name: name, archive: history.NewArchive(siteStore, options.Limiter), state: newState(),
		registry: options.Capabilities, hasSealedFiles: siteStore.Sealed != nil,
	}
	if options.RecordsWrites {
		shared.recorder = new(history.WriteRecorder)
	}
	site := &Site{sharedState: shared, publisher: &publisher{}}
	site.SetRetention(options.Retention, options.RollupRetention, options.AlarmRetention, options.RetentionSource)
	site.ingester = newIngester(shared, site.publisher, parallelism)
	site.ingester.scheduler = options.Scheduler
	site.controller = &controller{site.ingester}
	site.querier = &querier{shared, site.publisher}
	site.maintainer = &maintainer{querier: site.querier}
	if siteStore.Sealed != nil {
		shared.storeGeneration = shared.archive.GetStoreGeneration()
		site.sealer = shared.archive.NewSealer(cmp.Or(options.PartitionLength, history.DefaultPartitionLength),
			sealedDevices{site.maintainer})
	}
	site.resetView(&site.state)
	return site
}

// Apply applies one log entry. It keeps no reference to input's slices, but Output.Rejected
// shares them. An error means that the Store failed: the Site is unusable until Restore.
func (s *Site) Apply(input Input) (Output, error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.err == nil {
		s.err = s.loadExpiryLimits()
	}
	if s.err != nil {
		return Output{}, s.err
	}
	isSweep := s.startEntry(input)
	defer s.ingester.resetEntry()
	if input.ReadLink != nil {
		input.Messages, input.Gateways = input.ReadLink(s.ingester.verifyFrames)
	}
	s.ingester.routeMessages(input.Messages)
	s.ingester.applyQueues()
	s.ingester.advanceAlarms()
	s.controller.applyGatewayReports(input.Gateways)
	s.controller.expireLeases()
	s.controller.revokeLeasesOnDegradation()
	for _, command := range input.Commands {
		s.controller.applyCommand(command)
	}
	for _, removal := range input.ReleasedRemovals {
		s.controller.applyReleasedRemoval(removal)
	}
	for _, config := range input.Configs {
		s.controller.applyConfig(config)
	}
	for _, command := range input.ModelCommands {
		s.controller.applyModelCommand(command)
	}
	batch := s.ingester.gatherBatch()
	s.ingester.hideRemovedDevices(batch)
	for _, w := range s.ingester.workers {
		s.err = errors.Join(s.err, w.finishEntry())
	}
	if s.err != nil {
		return Output{}, s.err
	}
	s.digest = s.ingester.computeDigest(batch, isSweep)
	s.publishBatch(&s.state, &s.ingester.entry, batch)
	s.ingester.buildSpareDecoders()
	s.replay.addEntry(&s.state, isSweep)
	if isSweep {
		s.ingester.turns.update(s.counters.Readings, s.uptimeMs)
	}
	return s.ingester.entry.output, nil
}

// startEntry advances the clocks and does the work that they make due. It reports whether there was any.
func (s *Site) startEntry(input Input) (isSweep bool) {
	s.ingester.entry.Input = input
	s.ingester.turnEntryCount++
	previousUptimeMs := s.uptimeMs
	s.ingester.entry.previousUptimeMs = previousUptimeMs
	s.uptimeMs += min(max(input.TimeMs-s.timeMs, 0), maxUptimeStepMs)
	s.index, s.timeMs = input.Index, max(s.timeMs, input.TimeMs)
	if input.IsRollback && input.Epoch != s.epoch {
		s.skipLostAnnouncements()
		s.keepRetentionOfBackup()
	}
	s.controller.startEpoch(&input)
	s.controller.startEra(input.Era)
	s.controller.setCapabilities(input.Capabilities)
	if s.uptimeMs/sweepIntervalMs == previousUptimeMs/sweepIntervalMs {
		return false
	}
	for _, device := range s.devices {
		s.ingester.workers[0].expireSegments(device)
		s.sweepChannelLists(device)
	}
	if input.HasPartialUpload == nil || !input.HasPartialUpload(input.TimeMs) {
		s.ingester.repeatSchemaRequests()
	}
	s.results.expire(s.timeMs)
	s.advanceHorizons()
	s.controller.expireModels()
	return true
}
