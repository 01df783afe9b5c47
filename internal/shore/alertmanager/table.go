package alertmanager

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	// alertLifetime is how long an alert fires without a post. It outlasts an outage of the site, which says nothing of
	// its alarms. The leader resolves each alert explicitly.
	alertLifetime = 7 * 24 * time.Hour
	// supersededLifetime is how long the alert of an earlier raise still fires. Alertmanager drops an alert that ends
	// before its group is due, by default within 5 minutes, so frequent raises would otherwise notify of none.
	supersededLifetime = 10 * time.Minute
)

// unknownSource is that of an alert that only a listing has shown. A post can have resolved it since, so no refresh
// repeats it.
var unknownSource = new(alarm.Alarm)

// entry is an alert that fires, or whose end Alertmanager has yet to confirm.
type entry struct {
	alert
	// source is the alarm as of the alert's last change.
	source     *alarm.Alarm
	isResolved bool
	// isNew means that the alert awaits a successful post, and mayBePosted that Alertmanager may have it.
	isNew, mayBePosted bool
	// isPosting keeps the entry out of other posts, which could overtake this one.
	isPosting bool
}

func (e *entry) isNewRaise() bool { return e.isNew && !e.isResolved && e.source.IsUnacknowledged }

func (e *entry) isCritical() bool { return e.isNewRaise() && e.source.Severity == alarmrule.Critical }

// compareUrgency puts new raises first.
func compareUrgency(a, b *entry) int {
	if a.isNewRaise() != b.isNewRaise() {
		if a.isNewRaise() {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(b.source.Severity, a.source.Severity),
		cmp.Compare(b.source.NoticeSequence, a.source.NoticeSequence))
}

// deviceAlerts holds the present alert of each alarm in view that has one.
type deviceAlerts struct {
	view    *alarm.DeviceView
	entries map[alarmID]*entry
}

// table holds what one Alertmanager should have of a site, and what remains to be posted. It lasts for one leadership.
type table struct {
	site    string
	labels  *label.Site
	view    *alarm.View
	devices map[string]deviceAlerts
	entries map[labels]*entry
	// superseded holds the entries of earlier raises, with the times at which they end.
	superseded map[*entry]time.Time
	// changed holds the entries that Alertmanager lacks in their present form.
	changed map[*entry]bool
	// refresh holds the rest of the round that posts every alert again, the most urgent first.
	refresh []*entry
	journal journalReader
	// firstListingAt is the start of the leader's first listing. isFirstListing holds until its end.
	firstListingAt time.Time
	isFirstListing bool
	// replay reads the older raises that this listing shows to be unposted. It is nil before and afterwards.
	replay *journalReader
}

func newTable(site string, siteLabels *label.Site) *table {
	return &table{
		site: site, labels: siteLabels, entries: map[labels]*entry{}, superseded: map[*entry]time.Time{},
		changed: map[*entry]bool{},
	}
}

// update adopts view. Its cost follows from the devices whose alarms have changed.
func (t *table) update(view *alarm.View) {
	if view == t.view {
		return
	}
	previous, isFirst := t.devices, t.view == nil
	t.view, t.devices = view, make(map[string]deviceAlerts, len(view.Devices))
	for _, device := range view.Devices {
		alerts := previous[device.Name]
		if alerts.view != device {
			alerts = deviceAlerts{device, t.updateDevice(alerts.entries, device.Alarms)}
		}
		t.devices[device.Name] = alerts
		delete(previous, device.Name)
	}
	for _, removed := range previous {
		t.updateDevice(removed.entries, nil)
	}
	if isFirst {
		// The former leader has posted most of these, so they must not delay a change.
		for e := range t.changed {
			e.mayBePosted = true
		}
		clear(t.changed)
		t.startRefresh()
	}
}

// updateDevice returns the entries of alarms, and consumes previous.
func (t *table) updateDevice(previous map[alarmID]*entry, alarms []*alarm.Alarm) map[alarmID]*entry {
	entries := make(map[alarmID]*entry, len(alarms))
	for _, source := range alarms {
		if source.IsSilenced() {
			continue
		}
		id := getAlarmID(source)
		old, e := previous[id], previous[id]
		if old == nil || old.source != source {
			e = t.setFiring(source)
		}
		if old != nil && old != e {
			t.supersede(old, source)
		}
		entries[id] = e
		delete(previous, id)
	}
	for _, ended := range previous {
		t.resolve(ended)
	}
	return entries
}

func (t *table) setFiring(source *alarm.Alarm) *entry {
	a := t.convertAlarm(source)
	e := t.entries[a.Labels]
	if e == nil {
		e = &entry{alert: a, isNew: true}
		t.entries[a.Labels] = e
	}
	if e.isNew || e.isResolved || e.Annotations != a.Annotations {
		t.changed[e] = true
	}
	e.source, e.Annotations, e.isResolved = source, a.Annotations, false
	delete(t.superseded, e)
	return e
}

// supersede ends an entry that is not the present one of its alarm, which is nil if it has no alert.
func (t *table) supersede(e *entry, present *alarm.Alarm) {
	if present != nil && present.IsUnacknowledged && e.Labels.Name == alarmName {
		t.superseded[e] = time.Now().Add(supersededLifetime)
	} else {
		t.resolve(e)
	}
}

func (t *table) resolve(e *entry) {
	e.isResolved, t.changed[e] = true, true
	delete(t.superseded, e)
	if !e.mayBePosted {
		t.remove(e)
	}
}

func (t *table) remove(e *entry) {
	delete(t.entries, e.Labels)
	delete(t.changed, e)
}

// findPresentAlarm returns the alarm with id, or nil if it has no alert.
func (t *table) findPresentAlarm(id alarmID) *alarm.Alarm {
	if e := t.devices[id.Device].entries[id]; e != nil {
		return e.source
	}
	return nil
}

// resolveSuperseded ends the alerts of earlier raises that have expired, or whose alarm is acknowledged.
func (t *table) resolveSuperseded() {
	now := time.Now()
	for e, endsAt := range t.superseded {
		present := t.findPresentAlarm(e.Labels.alarmID)
		if present == nil || !present.IsUnacknowledged || !e.isNew && !now.Before(endsAt) {
			t.resolve(e)
		}
	}
}

// renewSuperseded follows a failed post. Alertmanager can have lost the earlier raises before it notified of them, so
// their lifetime starts again with their next post.
func (t *table) renewSuperseded() {
	for e := range t.superseded {
		e.isNew = e.source != unknownSource
	}
}

// reconcile ends the alerts that Alertmanager has and the table lacks, such as those of a former leader or epoch. The
// table's view must be newer than firing.
func (t *table) reconcile(firing []alert) {
	for _, a := range firing {
		if t.entries[a.Labels] == nil {
			e := &entry{alert: a, source: unknownSource, mayBePosted: true}
			t.entries[a.Labels] = e
			t.supersede(e, t.findPresentAlarm(a.Labels.alarmID))
		}
	}
}

func (t *table) startRefresh() { t.refresh = slices.SortedFunc(maps.Values(t.entries), compareUrgency) }

// takeChanges returns up to limit changed entries, the most urgent first.
func (t *table) takeChanges(limit int, isCriticalOnly bool) (batch []*entry) {
	for e := range t.changed {
		if !e.isPosting && (!isCriticalOnly || e.isCritical()) {
			batch = append(batch, e)
		}
	}
	slices.SortFunc(batch, compareUrgency)
	return slices.Clone(batch[:min(len(batch), limit)])
}

// takeRefresh returns the next entries of the round, up to limit.
func (t *table) takeRefresh(limit int) (batch []*entry) {
	for ; len(t.refresh) > 0 && len(batch) < limit; t.refresh = t.refresh[1:] {
		if e := t.refresh[0]; !e.isPosting && !e.isResolved && e.source != unknownSource {
			batch = append(batch, e)
		}
	}
	return batch
}

// startPost returns the alerts of batch, with times on Alertmanager's clock.
func (t *table) startPost(batch []*entry, clock serverClock) []alert {
	earliest, latest := clock.getRange()
	alerts := make([]alert, len(batch))
	for index, e := range batch {
		e.isPosting, e.mayBePosted = true, true
		delete(t.changed, e)
		if e.StartsAt.IsZero() || e.StartsAt.After(latest) {
			e.StartsAt = earliest
		}
		// Alertmanager ignores an end that is in its future, and before the one that it has. It does take an end that
		// equals the start, which is at most a second away.
		switch {
		case !e.isResolved:
			e.EndsAt = earliest.Add(alertLifetime)
		case e.StartsAt.Before(earliest):
			e.EndsAt = earliest
		default:
			e.EndsAt = e.StartsAt
		}
		alerts[index] = e.alert
	}
	return alerts
}

// finishPost follows startPost. A failed entry of a refresh returns to its round.
func (t *table) finishPost(batch []*entry, isRefresh, hasSucceeded bool) {
	for _, e := range batch {
		// The lifetime starts when Alertmanager has the alert.
		if _, isSuperseded := t.superseded[e]; isSuperseded && e.isNew {
			t.superseded[e] = time.Now().Add(supersededLifetime)
		}
		e.isPosting, e.isNew = false, e.isNew && !hasSucceeded
		if !hasSucceeded && !isRefresh {
			t.changed[e] = true
		} else if e.isResolved && !t.changed[e] {
			t.remove(e)
		}
	}
	if !hasSucceeded && isRefresh {
		t.refresh = slices.Concat(batch, t.refresh)
	}
}
