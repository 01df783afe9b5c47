package subscription

import (
	"encoding/binary"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

// maxAlarmEventCount ends a message of WatchAlarms at the next log entry.
const maxAlarmEventCount = 1000

// alarmFeed is the feed of WatchAlarms.
type alarmFeed struct {
	site      *Site
	selection alarm.Selection
	// sequence is that of the last event that the subscriber's state includes. A snapshot can be newer than
	// the session's position.
	sequence uint64
	alarms   []*apiv1.Alarm
	events   []*apiv1.AlarmEvent
}

// NewAlarmFeed returns the feed of a WatchAlarms call on the streams of t.
func NewAlarmFeed(site *Site, t *selection.Target) Feed[apiv1.WatchAlarmsResponse] {
	return &alarmFeed{site: site, selection: t.Patterns}
}

func (f *alarmFeed) close() {}

func (f *alarmFeed) resume(previous *cursor, isHeld bool) bool {
	reader := wire.NewReader(previous.state)
	f.sequence = reader.ReadUvarint()
	return isHeld && reader.Finish() == nil
}

func (f *alarmFeed) dependsOnTimers() bool { return true }

// checkLag never fails, because an event of the journal stays true, however late it is.
func (f *alarmFeed) checkLag(_, _ int64) error { return nil }

func (f *alarmFeed) addSnapshot(*live.Snapshot) error {
	view := f.site.Twin.GetAlarms()
	f.alarms = convert.Alarms(f.site.Name, view.ListJournaledAlarms(f.selection))
	f.sequence = view.Sequence
	return nil
}

func (f *alarmFeed) addBatches(batches []*twin.Batch) (count int, hasChanges bool, err error) {
	for ; count < len(batches) && len(f.events) < maxAlarmEventCount; count++ {
		for index := range batches[count].AlarmEvents {
			event := &batches[count].AlarmEvents[index]
			if event.Sequence > f.sequence && f.selection.Includes(event.Alarm.Device, event.Alarm.Channel) {
				f.events = append(f.events, convert.AlarmEvent(f.site.Name, event))
			}
			f.sequence = max(f.sequence, event.Sequence)
		}
	}
	return count, len(f.events) > 0, nil
}

func (f *alarmFeed) flush(progress *apiv1.Progress) (*apiv1.WatchAlarmsResponse, []byte) {
	message := &apiv1.WatchAlarmsResponse{Progress: progress, Alarms: f.alarms, Events: f.events, Sequence: f.sequence}
	f.alarms, f.events = nil, nil
	return message, binary.AppendUvarint(nil, f.sequence)
}
