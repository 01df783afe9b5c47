// Package twin is the deterministic replicated state machine of one site. It turns committed
// frames into live values, announcements and history. docs/storage.md describes its state.
//
// Apply has four stages. It routes messages to devices and handles control messages, in order.
// It decodes in parallel by device, and earlier if frames share a checksum. It gathers the results in message
// order, so that they do not depend on the parallelism. Last, it publishes them to readers.
package twin

import (
	"cmp"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// defaultRetention applies without Options.Retention. A node always passes its configured one.
	defaultRetention      = 30 * 24 * time.Hour
	maxDefaultParallelism = 8
	// A frame costs about as much as frameOverheadBytes of payload. An entry gets one worker per
	// defaultWorkerBytes, about 1 ms of decoding, because waking a thread costs tens of microseconds.
	frameOverheadBytes = 8
	defaultWorkerBytes = 1024
	// tasksPerWorker gives a task about 16 devices with live frames, or one with backfill.
	tasksPerWorker = 4
	// maxUptimeStepMs and maxTrafficStepMs limit what one entry adds to the clocks of that name.
	maxUptimeStepMs  = 60_000
	maxTrafficStepMs = 1000
	sweepIntervalMs  = 1000
)

// Options configures a Site. The zero value selects the defaults. No option affects an Output or
// a Batch, so replicas may differ.
type Options struct {
	// Retention is how long history is kept at least.
	Retention time.Duration
	// AlarmRetention is the same for the alarm journal. If it is 0, the journal does not expire.
	AlarmRetention time.Duration
	// Parallelism limits the goroutines that decode an entry. With 1, the Site starts none.
	Parallelism int
	// Limiter bounds history reads. Sites on one node should share one. The default lets reads
	// decode on half of the cores.
	Limiter *history.Limiter
}

// state is what a snapshot holds.
type state struct {
	epoch  protocol.Epoch
	era    clock.Era
	index  uint64
	timeMs int64
	// uptimeMs advances with cluster time, but not across its steps or the cluster's downtime.
	uptimeMs int64
	// trafficMs advances only while messages arrive, so a link outage is no device's silence.
	trafficMs, lastTrafficUptimeMs int64
	// lastLossMs is the cluster time at which a device last reported lost readings, or 0.
	lastLossMs int64
	counters   Counters
	// skippedSequenceCount counts the announcement sequences that rollbacks have left out.
	skippedSequenceCount uint64
	schemas              map[schema.Hash]*schema.Schema
	// devices is in order of creation. It includes those that were never accepted.
	devices      []*deviceState
	deviceByName map[string]*deviceState
	nextDeviceID uint32
	gateways     []Gateway
	leases       []*Lease
	results      resultLog
	// retention is that of history.
	retention, alarmRetention retentionClock
	removal                   Removal
	models                    modelState
	alarms                    *alarm.Engine
}

func newState() state {
	return state{
		schemas: map[schema.Hash]*schema.Schema{}, deviceByName: map[string]*deviceState{},
		results: resultLog{byKey: map[resultKey]Result{}}, alarms: alarm.NewEngine(),
	}
}

// Site is the state of one site. Apply, Snapshot and Restore must not overlap; every other
// method may run concurrently with them.
type Site struct {
	name                          string
	retentionMs, alarmRetentionMs int64
	workerBytes                   int
	archive                       *history.Archive

	// stateMutex guards the fields up to viewMutex. Apply holds it throughout.
	stateMutex sync.Mutex
	state
	// err is the Store failure that left the state incomplete.
	err          error
	localRepairs uint64
	// sharedGroupCount counts the groups of frames with a shared checksum that this process was asked to verify.
	sharedGroupCount uint64
	workers          []*worker
	entry            entry

	// viewMutex guards what live readers see. Apply holds it only to publish.
	viewMutex sync.RWMutex
	view      View
	ring      ring
	// alarmView needs no lock. It is at least as new as view.
	alarmView atomic.Pointer[alarm.View]
}

// entry holds the progress of one Apply.
type entry struct {
	Input
	output   Output
	isNewEra bool
	// hasRemoval means that a device left the plan or returned to it.
	hasRemoval bool
	// outcomes has one element per message.
	outcomes []outcome
	// touched holds the devices with frames or a new channel list, and workBytes the cost of their queues.
	touched                     []*deviceState
	workBytes                   int
	newDevices, replacedDevices []*Device
	spareDecoders               []spareDecoder
}

// outcome is the effect of one message.
type outcome struct {
	isRejected    bool
	announcements []Announcement
	// update has no Device unless the message was a live frame.
	update LaneUpdate
	// isRestated means that the lane of update belongs in Batch.Restated.
	isRestated bool
	// expired is the result of expireSupersededValues.
	expired []Stream
}

// New returns the empty state of the site called name, whose history is in siteStore.
func New(name string, siteStore store.Store, options Options) *Site {
	parallelism := cmp.Or(max(options.Parallelism, 0), min(runtime.GOMAXPROCS(0), maxDefaultParallelism))
	if options.Limiter == nil {
		options.Limiter = history.NewLimiter(min(parallelism, runtime.GOMAXPROCS(0)/2))
	}
	site := &Site{
		name: name, retentionMs: cmp.Or(max(options.Retention, 0), defaultRetention).Milliseconds(),
		alarmRetentionMs: options.AlarmRetention.Milliseconds(),
		archive:          history.NewArchive(siteStore, options.Limiter), workerBytes: defaultWorkerBytes,
		state: newState(),
	}
	for range parallelism {
		writer := site.archive.NewWriter()
		writer.ResolveModel = site.resolveModel
		site.workers = append(site.workers, &worker{site: site, writer: writer})
	}
	site.resetView()
	return site
}

// Name returns the site's name.
func (s *Site) Name() string { return s.name }

// Apply applies one log entry. It keeps no reference to input's slices, but Output.Rejected
// shares them. An error means that the Store failed: the Site is unusable until Restore.
func (s *Site) Apply(input Input) (Output, error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.err != nil {
		return Output{}, s.err
	}
	s.startEntry(input)
	defer s.resetEntry()
	if input.ReadLink != nil {
		input.Messages, input.Gateways = input.ReadLink(s.verifyFrames)
	}
	s.routeMessages(input.Messages)
	s.applyQueues()
	s.advanceAlarms()
	s.applyGatewayReports(input.Gateways)
	s.expireLeases()
	s.revokeLeasesOnDegradation()
	for _, command := range input.Commands {
		s.applyCommand(command)
	}
	for _, removal := range input.Removals {
		s.applyRemoval(removal)
	}
	for _, command := range input.ModelCommands {
		s.applyModelCommand(command)
	}
	batch := s.gatherBatch()
	s.hideRemovedDevices(batch)
	for _, w := range s.workers {
		s.err = errors.Join(s.err, w.finishEntry())
	}
	if s.err != nil {
		return Output{}, s.err
	}
	s.publishBatch(batch)
	s.buildSpareDecoders()
	return s.entry.output, nil
}

// startEntry advances the clocks and does the work that they make due.
func (s *Site) startEntry(input Input) {
	s.entry.Input = input
	previousUptimeMs := s.uptimeMs
	s.uptimeMs += min(max(input.TimeMs-s.timeMs, 0), maxUptimeStepMs)
	s.index, s.timeMs = input.Index, max(s.timeMs, input.TimeMs)
	if input.IsRollback && input.Epoch != s.epoch {
		s.skipLostAnnouncements()
	}
	s.startEpoch(&input)
	s.startEra(input.Era)
	if s.uptimeMs/sweepIntervalMs == previousUptimeMs/sweepIntervalMs {
		return
	}
	for _, device := range s.devices {
		s.workers[0].expireSegments(device)
	}
	if input.HasPartialUpload == nil || !input.HasPartialUpload(input.TimeMs) {
		s.repeatSchemaRequests()
	}
	s.results.expire(s.timeMs)
	s.retention.advance(s.uptimeMs, s.timeMs, s.retentionMs)
	if s.alarmRetentionMs > 0 {
		s.alarmRetention.advance(s.uptimeMs, s.timeMs, s.alarmRetentionMs)
	}
	s.expireModels()
}

// routeMessages routes those of messages, the entry's so far, that are not routed yet.
func (s *Site) routeMessages(messages []protocol.Message) {
	s.entry.Messages = messages
	if len(messages) > 0 {
		s.trafficMs += min(s.uptimeMs-s.lastTrafficUptimeMs, maxTrafficStepMs)
		s.lastTrafficUptimeMs = s.uptimeMs
	}
	for index := len(s.entry.outcomes); index < len(messages); index++ {
		s.entry.outcomes = append(s.entry.outcomes, outcome{})
		s.routeMessage(index)
	}
}

// commitWriters separates two stages: a worker that rebuilds a decoder sees only the Store and its own writes.
func (s *Site) commitWriters() {
	for _, w := range s.workers {
		w.err = cmp.Or(w.err, w.writer.Commit())
	}
}

// resetEntry keeps the entry's storage but no reference to its data.
func (s *Site) resetEntry() {
	for _, device := range s.entry.touched {
		device.isTouched = false
	}
	for _, w := range s.workers {
		w.arena.reset()
	}
	clear(s.entry.outcomes)
	s.entry = entry{outcomes: s.entry.outcomes[:0], touched: s.entry.touched[:0]}
}

func (s *Site) markTouched(device *deviceState) {
	if !device.isTouched {
		device.isTouched = true
		s.entry.touched = append(s.entry.touched, device)
	}
}

// applyQueues applies the queued frames of all devices.
func (s *Site) applyQueues() {
	s.commitWriters()
	touched, workBytes := s.entry.touched, s.entry.workBytes
	s.entry.workBytes = 0
	taskCount := min(len(touched), 1+tasksPerWorker*workBytes/s.workerBytes)
	s.runParallel(taskCount, 1+workBytes/s.workerBytes, func(w *worker, index int) {
		devices := touched[index*len(touched)/taskCount : (index+1)*len(touched)/taskCount]
		w.prefetchDevices(devices)
		for _, device := range devices {
			w.applyQueue(device)
		}
	})
}

// runParallel calls task once for each index below taskCount, on at most workerCount workers.
func (s *Site) runParallel(taskCount, workerCount int, task func(w *worker, index int)) {
	// It waits for the tasks, not the goroutines: on a busy node, one can start long after the last task has ended.
	var tasks sync.WaitGroup
	tasks.Add(taskCount)
	var nextIndex atomic.Int64
	var failure taskPanic
	runTasks := func(w *worker) {
		for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
			failure.runTask(task, w, index)
			tasks.Done()
			// Go preempts only after 10 ms, and the sites of a node decode at the same time, on all processors.
			// Timers, reads and Raft's messages would wait for that; see journal/fleet-stalls.md.
			if len(s.workers) > 1 {
				runtime.Gosched()
			}
		}
	}
	for _, w := range s.workers[1:max(min(workerCount, taskCount, len(s.workers)), 1)] {
		go runTasks(w)
	}
	runTasks(s.workers[0])
	tasks.Wait()
	failure.propagatePanic()
}

// iterateUpdates yields the entry's live frames in message order, except those of removed devices.
func (s *Site) iterateUpdates(yield func(*LaneUpdate) bool) {
	for index := range s.entry.outcomes {
		update := &s.entry.outcomes[index].update
		if update.Device == nil || len(s.removal.Devices) > 0 && s.deviceByName[update.Device.Name].isRemoved {
			continue
		}
		if !yield(update) {
			return
		}
	}
}

// gatherBatch collects the outcomes in message order and stores the announcements.
func (s *Site) gatherBatch() *Batch {
	batch := &Batch{
		Index: s.index, TimeMs: s.timeMs, Devices: s.entry.newDevices, Replaced: s.entry.replacedDevices,
		Updates: packUpdates(s.iterateUpdates), AlarmEvents: s.saveAlarmEvents(),
	}
	for index := range s.entry.outcomes {
		result := &s.entry.outcomes[index]
		if result.isRejected {
			s.counters.RejectedFrames++
			s.entry.output.Rejected = append(s.entry.output.Rejected, s.entry.Messages[index])
		}
		for _, announcement := range result.announcements {
			s.counters.Announcements++
			announcement.Sequence, announcement.TimeMs = s.getLastAnnouncementSequence(), s.timeMs
			s.deviceByName[announcement.Device.Name].lanes[announcement.Priority].recordCause(&announcement)
			batch.Announcements = append(batch.Announcements, announcement)
		}
		if result.isRestated {
			batch.Restated = append(batch.Restated,
				s.deviceByName[result.update.Device.Name].copyLaneValues(result.update.Priority))
		}
		s.addExpiredValues(batch, result.expired)
	}
	for _, device := range batch.Devices {
		for priority := range schema.Priority(schema.PriorityCount) {
			batch.Restated = append(batch.Restated, s.deviceByName[device.Name].copyLaneValues(priority))
		}
	}
	if len(batch.Announcements) > 0 {
		s.workers[0].writer.WriteAnnouncements(s.timeMs, s.index,
			appendList(nil, batch.Announcements, appendAnnouncement))
	}
	return batch
}
