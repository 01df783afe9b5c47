package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol"
)

const (
	// healthBytesPerSecond is 0.8 kbps, which leaves a fifth of 1 kbps to repairs and framing.
	healthBytesPerSecond = 100
	// overloadCostFactor slows routine changes down while the link has no spare capacity.
	overloadCostFactor = 4
	// deviceSilenceTimeout is the silence after which a device with an open connection counts as disconnected.
	deviceSilenceTimeout = 10 * time.Second

	// A smaller difference from what shore was told is no change.
	minSpoolFillStep   = 10
	minRowsPendingStep = 100
	minClockSkewStepS  = 2
	minSavingStep      = 10
	// CorrectedSampleCount and SourceLossCount are sent again once they have changed by a tenth.
	correctionStepDivisor = 10
	// lossSettleTime is how long RowsLost must be constant before its exact value is sent.
	lossSettleTime = 10 * time.Second

	urgentFields = protocol.FieldSourceError | protocol.FieldClockSkew | protocol.FieldSpoolFill |
		protocol.FieldRowsLost
)

// healthReporter chooses the changes of the devices' health that go to shore, within healthBytesPerSecond for
// all of them. It queues no change, so a value that changes again before its turn is sent once.
// See journal/decisions/fleet-health.md.
type healthReporter struct {
	// isStarted means that shore was told to forget this gateway's earlier connections.
	isStarted bool
	entries   map[string]*healthEntry
	// creditBytes is negative after a change that was larger than it.
	creditBytes float64
	creditTime  time.Duration
}

// healthEntry compares a device's health with what shore was told.
type healthEntry struct {
	name              string
	current, reported protocol.Health
	connection        ConnectionID
	// isReported means that shore takes the device for connected, and isNew that it was told nothing of this
	// connection. Another gateway may have reported the device in between.
	isReported, isNew                   bool
	observedTime, lossTime, changedTime time.Duration
	// change is due since changedTime, if hasChange.
	change    protocol.HealthChange
	hasChange bool
}

// observe notes the health of a device that is connected at time now.
func (r *healthReporter) observe(now time.Duration, name string, id ConnectionID, health *protocol.Health) {
	entry := r.entries[name]
	if entry == nil {
		if r.entries == nil {
			r.entries = map[string]*healthEntry{}
		}
		entry = &healthEntry{name: name, isNew: true}
		r.entries[name] = entry
	}
	if id != entry.connection {
		entry.connection, entry.isNew = id, true
	}
	if health.RowsLost != entry.current.RowsLost {
		entry.lossTime = now
	}
	entry.current, entry.observedTime = *health, now
}

// observeEnd notes the last health of a connection that has ended.
func (r *healthReporter) observeEnd(name string, id ConnectionID, health *protocol.Health) {
	if entry := r.entries[name]; entry != nil && entry.connection == id {
		entry.current = *health
	}
}

// takeChanges returns the changes to send at time now: the urgent ones first, and otherwise the oldest. A
// device that was not observed at now has disconnected.
func (r *healthReporter) takeChanges(now time.Duration, hasSpareCapacity bool) (changes []protocol.HealthChange) {
	if !r.isStarted {
		r.isStarted, changes = true, []protocol.HealthChange{{}}
	}
	r.creditBytes = min(r.creditBytes+(now-r.creditTime).Seconds()*healthBytesPerSecond, healthBytesPerSecond)
	r.creditTime = now
	maps.DeleteFunc(r.entries, func(_ string, e *healthEntry) bool { return e.observedTime != now && !e.isReported })
	var due []*healthEntry
	for _, entry := range r.entries {
		entry.updateChange(now)
		if entry.hasChange {
			due = append(due, entry)
		}
	}
	slices.SortFunc(due, func(a, b *healthEntry) int {
		return cmp.Or(a.getRank()-b.getRank(), cmp.Compare(a.changedTime, b.changedTime), cmp.Compare(a.name, b.name))
	})
	for _, entry := range due {
		if r.creditBytes <= 0 {
			break
		}
		cost := len(entry.change.Append(nil))
		if entry.getRank() > 0 && !hasSpareCapacity {
			cost *= overloadCostFactor
		}
		r.creditBytes -= float64(cost)
		changes = append(changes, entry.change)
		entry.markReported()
	}
	return changes
}

// getRank returns 0 for an urgent change and 1 for a routine one.
func (e *healthEntry) getRank() int {
	if e.change.Fields == 0 || e.change.Fields&urgentFields != 0 {
		return 0
	}
	return 1
}

func (e *healthEntry) updateChange(now time.Duration) {
	if !e.hasChange {
		e.changedTime = now
	}
	e.change, e.hasChange = protocol.HealthChange{Device: e.name}, true
	if e.observedTime != now {
		// Shore keeps the values of a disconnected device, which can have ended as soon as its rows were saved.
		if !e.isNew && e.current.RowsPending == 0 && e.reported.RowsPending != 0 {
			e.change.Fields = protocol.FieldRowsPending
		}
		return
	}
	if e.isNew {
		e.change.Fields, e.reported = protocol.FieldConnection, protocol.Health{}
	}
	e.change.Fields |= e.findChangedFields(now)
	e.change.Health, e.hasChange = e.current, e.change.Fields != 0
}

func (e *healthEntry) markReported() {
	e.isReported, e.hasChange = e.change.Fields != 0, false
	e.isNew = !e.isReported
	e.reported.Merge(&e.current, e.change.Fields)
}

func (e *healthEntry) findChangedFields(now time.Duration) (fields protocol.HealthFields) {
	current, reported := &e.current, &e.reported
	isLossSettled := now-e.lossTime >= lossSettleTime
	for index, isChanged := range [...]bool{
		current.Version != reported.Version,
		current.SourceError != reported.SourceError,
		differsByStep(current.ClockSkewS, reported.ClockSkewS, minClockSkewStepS),
		differsByStep(current.SpoolFillPercent, reported.SpoolFillPercent, minSpoolFillStep),
		differsByStep(current.RowsPending, reported.RowsPending,
			max(min(current.RowsPending, reported.RowsPending), minRowsPendingStep)),
		differsByStep(current.RowsLost, reported.RowsLost, max(reported.RowsLost, 1)) ||
			isLossSettled && current.RowsLost != reported.RowsLost,
	} {
		if isChanged {
			fields |= 1 << index
		}
	}
	if differsByStep(current.CorrectedSampleCount, reported.CorrectedSampleCount,
		max(reported.CorrectedSampleCount/correctionStepDivisor, 1)) ||
		differsByStep(current.SourceLossCount, reported.SourceLossCount,
			max(reported.SourceLossCount/correctionStepDivisor, 1)) ||
		current.AdvisedResolutionMs != reported.AdvisedResolutionMs ||
		differsByStep(current.ResolutionSavingPercent, reported.ResolutionSavingPercent, minSavingStep) {
		fields |= protocol.FieldSampling
	}
	return fields
}

// differsByStep reports whether current is at least step away from reported, or has returned to 0.
func differsByStep[T int64 | uint64](current, reported, step T) bool {
	return max(current, reported)-min(current, reported) >= step || current == 0 && reported != 0
}

func (d *device) isSilent(now time.Duration) bool { return now-d.heardTime >= deviceSilenceTimeout }

// takeHealthChanges returns the changes for the status at time now.
func (c *Core) takeHealthChanges(now time.Duration) []protocol.HealthChange {
	if !c.isLinkUp {
		return nil
	}
	for _, d := range c.devices {
		if !d.isSilent(now) && d.status.Health.Version != "" {
			c.health.observe(now, d.name, d.id, &d.status.Health)
		}
	}
	return c.health.takeChanges(now, c.allocation.AllowsLeases)
}
