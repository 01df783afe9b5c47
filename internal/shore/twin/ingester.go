package twin

import (
	"cmp"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A frame costs about as much as frameOverheadBytes of payload. An entry gets one worker per
	// defaultWorkerBytes, about 1 ms of decoding, because waking a thread costs tens of microseconds.
	frameOverheadBytes = 8
	defaultWorkerBytes = 1024
	// tasksPerWorker gives a task about 16 devices with live frames, or one with backfill.
	tasksPerWorker = 4
	// maxTrafficStepMs limits what one entry adds to trafficMs.
	maxTrafficStepMs = 1000
)

// ingester applies the devices' messages of an entry, and answers them. Its callers hold stateMutex.
type ingester struct {
	*sharedState
	// published is read only, for the alarms as of the previous entry.
	published   *publisher
	workers     []*worker
	workerBytes int
	scheduler   *Scheduler
	// The first worker yields its processor at the monotonic time sliceEnd, and its slot at turnEnd.
	sliceEnd, turnEnd time.Duration
	turns             turnMeter
	// turnEntryCount counts the entries since Site.BeginTurn.
	turnEntryCount int
	entry          entry
	rebuilds       rebuildLimiter
}

// entry holds the progress of one Apply.
type entry struct {
	Input
	output   Output
	isNewEra bool
	// previousUptimeMs is the uptime before the entry.
	previousUptimeMs int64
	// changed holds devices whose record has changed without a message of their own. It can repeat one.
	changed []*deviceState
	// resetsView means that a device left the plan or returned to it, or that the lag limits changed.
	resetsView bool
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

func newIngester(shared *sharedState, published *publisher, workerCount int) *ingester {
	i := &ingester{sharedState: shared, published: published, workerBytes: defaultWorkerBytes}
	for range workerCount {
		writer := shared.archive.NewWriter()
		writer.ResolveModel, writer.Recorder = shared.resolveModel, shared.recorder
		i.workers = append(i.workers, &worker{ingester: i, writer: writer})
	}
	return i
}

// routeMessages routes those of messages, the entry's so far, that are not routed yet.
func (i *ingester) routeMessages(messages []protocol.Message) {
	i.entry.Messages = messages
	if len(messages) > 0 {
		i.trafficMs += min(i.uptimeMs-i.lastTrafficUptimeMs, maxTrafficStepMs)
		i.lastTrafficUptimeMs = i.uptimeMs
	}
	for index := len(i.entry.outcomes); index < len(messages); index++ {
		i.entry.outcomes = append(i.entry.outcomes, outcome{})
		i.routeMessage(index)
	}
}

// commitWriters separates two stages: a worker that rebuilds a decoder sees only the Store and its own writes.
func (i *ingester) commitWriters() {
	for _, w := range i.workers {
		w.err = cmp.Or(w.err, w.writer.Commit())
	}
}

// resetEntry keeps the entry's storage but no reference to its data.
func (i *ingester) resetEntry() {
	for _, device := range i.entry.touched {
		device.isTouched = false
	}
	for _, w := range i.workers {
		w.releaseArena()
	}
	clear(i.entry.outcomes)
	i.entry = entry{outcomes: i.entry.outcomes[:0], touched: i.entry.touched[:0]}
}

// markTouched follows a change of the device's lanes that no frame has caused.
func (i *ingester) markTouched(device *deviceState) {
	i.entry.changed = append(i.entry.changed, device)
	i.addTouchedDevice(device)
}

func (i *ingester) addTouchedDevice(device *deviceState) {
	if !device.isTouched {
		device.isTouched = true
		i.entry.touched = append(i.entry.touched, device)
	}
}

// applyQueues applies the queued frames of all devices.
func (i *ingester) applyQueues() {
	i.commitWriters()
	touched, workBytes := i.entry.touched, i.entry.workBytes
	i.entry.workBytes = 0
	taskCount := min(len(touched), 1+tasksPerWorker*workBytes/i.workerBytes)
	i.runParallel(taskCount, i.selectWorkerCount(1+workBytes/i.workerBytes), func(w *worker, index int) {
		devices := touched[index*len(touched)/taskCount : (index+1)*len(touched)/taskCount]
		w.prefetchDevices(devices)
		for _, device := range devices {
			w.applyQueue(device)
		}
	})
}

// iterateUpdates yields the entry's live frames in message order, except those of removed devices.
func (i *ingester) iterateUpdates(yield func(*LaneUpdate) bool) {
	for index := range i.entry.outcomes {
		update := &i.entry.outcomes[index].update
		if update.Device == nil || len(i.config.RemovedDevices) > 0 && i.deviceByName[update.Device.Name].isRemoved {
			continue
		}
		if !yield(update) {
			return
		}
	}
}

// gatherBatch collects the outcomes in message order and stores the announcements.
func (i *ingester) gatherBatch() *Batch {
	batch := &Batch{
		Index: i.index, TimeMs: i.timeMs, Devices: i.entry.newDevices, Replaced: i.entry.replacedDevices,
		Updates: packUpdates(i.iterateUpdates), AlarmEvents: i.saveAlarmEvents(),
	}
	for index := range i.entry.outcomes {
		result := &i.entry.outcomes[index]
		if result.isRejected {
			i.counters.RejectedFrames++
			i.entry.output.Rejected = append(i.entry.output.Rejected, i.entry.Messages[index])
		}
		for _, announcement := range result.announcements {
			i.counters.Announcements++
			announcement.Sequence, announcement.TimeMs = i.getLastAnnouncementSequence(), i.timeMs
			i.deviceByName[announcement.Device.Name].lanes[announcement.Priority].recordCause(&announcement)
			batch.Announcements = append(batch.Announcements, announcement)
		}
		if result.isRestated {
			batch.Restated = append(batch.Restated,
				i.deviceByName[result.update.Device.Name].copyLaneValues(result.update.Priority))
		}
		i.addExpiredValues(batch, result.expired)
	}
	for _, device := range batch.Devices {
		for priority := range schema.Priority(schema.PriorityCount) {
			batch.Restated = append(batch.Restated, i.deviceByName[device.Name].copyLaneValues(priority))
		}
	}
	if len(batch.Announcements) > 0 {
		i.workers[0].writer.WriteAnnouncements(i.timeMs, i.index,
			appendList(nil, batch.Announcements, appendAnnouncement))
	}
	return batch
}
