package alertmanager

import (
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	// maxReadCount limits the events of one read, which delays the posts of new raises.
	maxReadCount = 5000
	// maxEarlierRaiseCount limits the earlier raises in memory. Further ones wait in the journal.
	maxEarlierRaiseCount = 100_000
)

// journalReader finds the raises that a later raise of their alarm has replaced before any view could show them.
type journalReader struct {
	// sequence is that of the last event that was read.
	sequence uint64
	// hasStarted is false until the first read, which covers what a former leader may have left unposted.
	hasStarted bool
	// raises holds those that no event up to sequence has acknowledged, and raiseCount at least their number.
	raises     map[alarmID][]*alarm.Alarm
	raiseCount int
	// postedSequences is nil, or limits the reader to these alarms' raises after these sequences.
	postedSequences map[alarmID]uint64
}

// outageTracker derives from one replica's posts since when those of any leader can have failed. A follower's posts
// are the tests of its connection.
type outageTracker struct {
	// reachedAt is the time of the last successful post outside an outage, and failedAt that of the last failed one.
	reachedAt, failedAt time.Time
}

// hasOutage includes the time that a leader gets to post what has accumulated.
func (o *outageTracker) hasOutage() bool { return time.Since(o.failedAt) < 2*refreshInterval }

func (o *outageTracker) recordPost(err error) {
	if err != nil {
		o.failedAt = time.Now()
	} else if !o.hasOutage() {
		o.reachedAt = time.Now()
	}
}

// getMaxRaiseAge returns the age beyond which a former leader's raises have notified, or 0 if that is unknown.
func (o *outageTracker) getMaxRaiseAge() time.Duration {
	switch {
	case !o.hasOutage():
		return supersededLifetime
	case o.reachedAt.IsZero():
		return 0
	}
	return time.Since(o.reachedAt) + supersededLifetime
}

// startReplay takes what Alertmanager had before this leader's first refresh. If that lacks an alarm's present raise,
// former leaders can have failed to post any raise after the last that it has, however old.
func (t *table) startReplay(firing []alert) {
	listedSequences, postedSequences := map[alarmID]uint64{}, map[alarmID]uint64{}
	for _, a := range firing {
		sequence, _ := strconv.ParseUint(a.Labels.Sequence, 10, 64)
		listedSequences[a.Labels.alarmID] = max(listedSequences[a.Labels.alarmID], sequence)
	}
	afterSequence := t.view.Sequence
	for _, device := range t.devices {
		for id, e := range device.entries {
			if sequence := listedSequences[id]; e.source.IsUnacknowledged && sequence < e.source.NoticeSequence {
				postedSequences[id], afterSequence = sequence, min(afterSequence, sequence)
			}
		}
	}
	t.replay = &journalReader{
		sequence: afterSequence, hasStarted: true, raises: map[alarmID][]*alarm.Alarm{},
		postedSequences: postedSequences,
	}
}

// readJournal gives an alert to each unacknowledged raise before the present one of its alarm. The first read
// covers firstMaxAge, or the whole journal if that is 0.
func (t *table) readJournal(source Source, firstMaxAge time.Duration) error {
	err := t.readEvents(&t.journal, source, firstMaxAge)
	if err == nil && t.replay != nil {
		if err = t.readEvents(t.replay, source, 0); err == nil && t.replay.sequence >= t.view.Sequence {
			t.replay = nil
		}
	}
	return err
}

func (t *table) readEvents(j *journalReader, source Source, firstMaxAge time.Duration) error {
	maxAge, readCount := time.Duration(0), 0
	if j.sequence >= t.view.Sequence && j.hasStarted || len(t.superseded) >= maxEarlierRaiseCount {
		return nil
	}
	if !j.hasStarted {
		maxAge, j.raises = firstMaxAge, map[alarmID][]*alarm.Alarm{}
	}
	err := source.ReadAlarmEvents(j.sequence, maxAge, func(event *alarm.Event) bool {
		if event.Sequence > t.view.Sequence {
			return false
		}
		t.addEvent(j, event)
		readCount++
		return readCount < maxReadCount
	})
	if err != nil {
		return err
	}
	if j.hasStarted = true; readCount < maxReadCount {
		j.sequence = t.view.Sequence
	}
	if j.sequence < t.view.Sequence && j.raiseCount < maxEarlierRaiseCount {
		return nil
	}
	for id, raises := range j.raises {
		for _, raise := range raises {
			if t.entries[t.convertAlarm(raise).Labels] == nil {
				t.supersede(t.setFiring(raise), t.findPresentAlarm(id))
			}
		}
	}
	clear(j.raises)
	j.raiseCount = 0
	return nil
}

func (t *table) addEvent(j *journalReader, event *alarm.Event) {
	id := getAlarmID(&event.Alarm)
	j.sequence = event.Sequence
	if posted, found := j.postedSequences[id]; j.postedSequences != nil && (!found || event.Sequence <= posted) {
		return
	}
	switch present := t.findPresentAlarm(id); {
	case !event.Alarm.IsUnacknowledged:
		delete(j.raises, id)
	case event.Alarm.NoticeSequence != event.Sequence || present == nil:
	// An active alarm keeps its severity, although a late raise of a former revision can have a higher one.
	case event.Sequence < present.NoticeSequence || event.Alarm.Severity > present.Severity:
		j.raises[id], j.raiseCount = append(j.raises[id], new(event.Alarm)), j.raiseCount+1
	}
}
