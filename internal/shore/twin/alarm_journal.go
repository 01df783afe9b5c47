package twin

import (
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// maxAlarmScanCount limits the events and index rows that one page reads.
	maxAlarmScanCount = 200_000
	// alarmSeekCost is the cost of one seek in the Store, in scanned events.
	alarmSeekCost = 8
)

// saveAlarmEvents writes the entry's events to the journal.
func (i *ingester) saveAlarmEvents() []alarm.Event {
	events, w := i.alarms.TakeEvents(i.timeMs), i.workers[0]
	for index := range events {
		w.buffer = events[index].Append(w.buffer[:0])
		w.writer.WriteAlarmEvent(events[index].Sequence, w.buffer)
	}
	return events
}

// rollBackAlarms starts the journal of a new epoch. The Store can hold events that the state does not include, and
// the new sequences will not overwrite them.
func (c *controller) rollBackAlarms() {
	c.workers[0].writer.DiscardAlarmEvents(c.published.GetAlarms().Sequence)
	c.alarms.RecordRollback(c.timeMs)
}

// scanAlarmEvents calls visit with the stored events from first through last, until it returns false.
func (q *querier) scanAlarmEvents(first, last uint64, visit func(*alarm.Event) bool) error {
	var event alarm.Event
	return q.archive.ReadAlarmEvents(first, last, func(reader *wire.Reader) bool {
		event = alarm.ReadEvent(reader)
		return reader.Err() == nil && visit(&event)
	})
}

// findAlarmEvent returns a sequence from first through last+1, before which the stored events in that range were saved
// before cluster time fromMs, and from which on they were not.
func (q *querier) findAlarmEvent(first, last uint64, fromMs int64) (sequence uint64, err error) {
	// Times ascend with sequences. The search reads the next stored event in place of a missing one.
	for end := last + 1; first < end && err == nil; {
		middle, isBefore := first+(end-first)/2, false
		err = q.scanAlarmEvents(middle, end-1, func(event *alarm.Event) bool {
			if isBefore = event.TimeMs < fromMs; isBefore {
				first = event.Sequence + 1
			}
			return false
		})
		if !isBefore {
			end = middle
		}
	}
	return first, err
}

// deleteExpiredAlarmEvents deletes the journal's events before the horizon of Options.AlarmRetention.
func (m *maintainer) deleteExpiredAlarmEvents() error {
	m.stateMutex.Lock()
	last, horizonMs := m.GetAlarms().Sequence, m.alarmRetention.horizonMs
	m.stateMutex.Unlock()
	end, err := m.findAlarmEvent(1, last, horizonMs)
	if err != nil {
		return err
	}
	return m.archive.DeleteAlarmEvents(end)
}

// indexAlarmEvents indexes the journal's complete blocks by stream, until ctx ends or a round's time is used. A read
// scans the blocks that lack an index, so no answer depends on it.
func (m *maintainer) indexAlarmEvents(ctx context.Context) error {
	last, deadline := m.GetAlarms().Sequence, time.Now().Add(maintenanceInterval)
	for next := uint64(1); ctx.Err() == nil && time.Now().Before(deadline); {
		first, err := m.archive.FindAlarmEvent(next, last)
		if next = history.GetAlarmBlockEnd(first) + 1; err != nil || next > last {
			return err
		}
		isIndexed, err := m.archive.IsAlarmBlockIndexed(first)
		if err == nil && !isIndexed {
			start := time.Now()
			err = m.indexAlarmBlock(first, last)
			clock.Sleep(ctx, time.Since(start)*maintenancePauseFactor)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// indexAlarmBlock indexes the block of first. last is the journal's newest sequence.
func (m *maintainer) indexAlarmBlock(first, last uint64) error {
	sequences, isComplete := map[history.AlarmStream][]uint64{}, false
	err := m.scanAlarmEvents(first-first%history.AlarmBlockSize, last, func(event *alarm.Event) bool {
		// A snapshot can replace the Store meanwhile, so only a later event shows that the block is complete.
		if isComplete = event.Sequence > history.GetAlarmBlockEnd(first); !isComplete {
			stream := history.AlarmStream{Device: event.Alarm.Device, Channel: event.Alarm.Channel}
			sequences[stream] = append(sequences[stream], event.Sequence)
		}
		return !isComplete
	})
	if err != nil || !isComplete {
		return err
	}
	return m.archive.WriteAlarmIndex(first, sequences)
}

// AlarmQuery selects events of the journal.
type AlarmQuery struct {
	Selection     alarm.Selection
	AfterSequence uint64
	// FromMs, inclusive, and ToMs, exclusive, limit the cluster time at which an event was saved.
	FromMs, ToMs int64
}

// alarmSearch is the progress of one SearchAlarmEvents.
type alarmSearch struct {
	querier   *querier
	selection alarm.Selection
	// devices holds the selection's devices and the site, or is nil if one has a wildcard.
	devices []string
	visit   func(*alarm.Event) bool
	cost    int
	// refusedSequence is that of the event for which visit returned false, or 0.
	refusedSequence uint64
}

// SearchAlarmEvents calls visit with the events of query, in order, until it returns false or the page's work is done.
// The event is valid only during the call. nextAfterSequence is the AfterSequence of the next page, which starts
// with the event that visit has refused, or 0 if there is none.
func (q *querier) SearchAlarmEvents(
	query AlarmQuery, visit func(*alarm.Event) bool,
) (nextAfterSequence uint64, err error) {
	last := q.GetAlarms().Sequence
	first, err := q.findAlarmEvent(min(query.AfterSequence, last)+1, last, query.FromMs)
	if err != nil {
		return 0, err
	}
	end, err := q.findAlarmEvent(first, last, query.ToMs)
	search := alarmSearch{
		querier: q, selection: query.Selection, devices: listAlarmDevices(query.Selection), visit: visit,
	}
	for last = end - 1; err == nil; first = history.GetAlarmBlockEnd(first) + 1 {
		if first, err = q.archive.FindAlarmEvent(first, last); err != nil || first > last {
			break
		}
		if search.cost > maxAlarmScanCount {
			return first - 1, nil
		}
		err = search.readBlock(first, min(last, history.GetAlarmBlockEnd(first)))
		if search.refusedSequence != 0 {
			return search.refusedSequence - 1, err
		}
	}
	return 0, err
}

func listAlarmDevices(selection alarm.Selection) []string {
	devices := []string{""}
	for _, p := range selection {
		if !p.Device.IsLiteral() {
			return nil
		}
		devices = append(devices, string(p.Device))
	}
	slices.Sort(devices)
	return slices.Compact(devices)
}

// readBlock visits the selected events from first through last, which are in one block.
func (a *alarmSearch) readBlock(first, last uint64) error {
	archive := a.querier.archive
	isIndexed, err := archive.IsAlarmBlockIndexed(first)
	if err != nil {
		return err
	}
	if !isIndexed || a.selection.CoversAll("") {
		return a.querier.scanAlarmEvents(first, last, a.addEvent)
	}
	sequences, rowCount, err := archive.ReadAlarmIndex(first, a.devices, a.selection.Includes)
	a.cost += rowCount + alarmSeekCost*(2+len(a.devices))
	if err == nil && len(sequences)*alarmSeekCost > history.AlarmBlockSize {
		return a.querier.scanAlarmEvents(first, last, a.addEvent)
	}
	for _, sequence := range sequences {
		if err == nil && a.refusedSequence == 0 && first <= sequence && sequence <= last {
			a.cost += alarmSeekCost
			err = a.querier.scanAlarmEvents(sequence, sequence, a.addEvent)
		}
	}
	return err
}

func (a *alarmSearch) addEvent(event *alarm.Event) bool {
	a.cost++
	if a.selection.Includes(event.Alarm.Device, event.Alarm.Channel) && !a.visit(event) {
		a.refusedSequence = event.Sequence
	}
	return a.refusedSequence == 0
}

// ReadAlarmEvents calls visit with the events after afterSequence that were saved from cluster time fromMs on,
// in order, until it returns false. The event is valid only during the call.
func (q *querier) ReadAlarmEvents(afterSequence uint64, fromMs int64, visit func(*alarm.Event) bool) error {
	last := q.GetAlarms().Sequence
	first, err := q.findAlarmEvent(min(afterSequence, last)+1, last, fromMs)
	if err != nil {
		return err
	}
	return q.scanAlarmEvents(first, last, visit)
}
