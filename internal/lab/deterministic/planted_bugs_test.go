package deterministic

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// plantedBug replaces the text correct in file, which is relative to internal/, by planted.
type plantedBug struct{ file, correct, planted string }

var plantedBugs = map[string]plantedBug{
	"acknowledge before fsync": {
		"shore/cluster/storage/disk.go", "w.batch.Commit(pebble.Sync)", "w.batch.Commit(pebble.NoSync)",
	},
	"skip the sequence check":  {"shore/twin/segment.go", "message.Sequence != target.nextSequence", "false"},
	"skip the shared checksum": {"shore/twin/shared_checksum.go", "actual == expected", "true"},
	"read without the barrier": {
		"shore/cluster/core/barrier.go", "b.waiting = append(b.waiting, &barrier{",
		"callback(nil); _ = append(b.waiting, &barrier{",
	},
	"leave refused rows untagged": {"edge/session/write.go", "s.markRefused(isFuture)", ""},
	"keep sessions across epochs": {"shore/machine.go", "m.Demux.DropSessions()", ""},
	"refill nothing":              {"edge/spool/epoch.go", "s.markAllLanesPending(s.refilledRows)", ""},
	"keep values across epochs":   {"shore/twin/epoch.go", "device.lanes[priority].clearValues()", "_ = priority"},
	"vote after rollback":         {"shore/cluster/core/replica.go", "r.recovery.becomeAwaitingAnswers()", ""},
	"keep ages across eras":       {"shore/twin/age.go", "device.clearOrigins()", ""},
	"keep the mapping across eras": {
		"edge/session/timeline.go", "h.era, h.interval = heartbeat.Era, clock.Interval{}", "h.era = heartbeat.Era",
	},
	"add the stored clock error": {
		"shore/cluster/clustertime/clock.go", "now, time.Duration(timeMs)",
		"now, time.Duration(timeMs+c.state.ErrorMs)",
	},
	"refuse skew only on shore": {
		"shore/twin/live.go", "clock.IsFuture(timeMs, w.ingester.timeMs)", "timeMs > w.ingester.timeMs+100",
	},
	"decimate an event": {
		"edge/session/decimation.go", "l.Channels[column].IsEvent(previous, current, guards)",
		"l.Channels[column].IsEvent(previous, current, guards) && false",
	},
	"leave a skip unstated":        {"edge/session/lane.go", "= rows.skip, rows", "= schema.SkipNone, rows"},
	"leave decimation unannounced": {"shore/twin/bounds.go", "announcer.changeDecimation()", ""},
	"never clear pending rows": {
		"shore/twin/ledger/lane.go", "l.missing = slices.Delete(l.missing, first, end)", "_, _ = first, end",
	},
	"hide pending rows": {
		"shore/twin/queries.go", "stream.Missing = q.listMissingTimes(device, stream.Channel)", "",
	},
	"ignore backfill in alarms": {
		"shore/twin/alarms.go", "device.alarms.AddFrame(&frame)", "if frame.IsLive { device.alarms.AddFrame(&frame) }",
	},
	"raise a live alarm again": {"shore/twin/alarm/decision.go", "added.isRaised = change.isActive", ""},
	"raise no late alarm": {
		"shore/twin/alarm/edit_raise.go", "e.raiseLate(first)", "",
	},
	"correct a raise to another time": {
		"shore/twin/alarm/recorder.go", "record(p, EventCorrected, change.timeMs,",
		"record(p, EventCorrected, change.timeMs-1000,",
	},
	"correct a raise to another value": {
		"shore/twin/alarm/recorder.go", "shown.Bound = change.timeMs, change.value, change.bound",
		"shown.Bound = change.timeMs, shown.Value, change.bound",
	},
	"raise an edit's excursion again": {
		"shore/twin/alarm/edit_raise.go", "canContinue := e.canContinueEditRaise(index)", "canContinue := false",
	},
	"hide an excursion in an edit's raise": {
		"shore/twin/alarm/edit_raise.go", "raise.endMs = min(raise.endMs, sample.TimeMs)", "",
	},
	"give an edit's raise to two excursions": {
		"shore/twin/alarm/edit_raise.go", "e.editRaise, first.reportedSeverity = nil,", "first.reportedSeverity =",
	},
	"time a clock step": {"shore/twin/alarm/run.go", "return 0, true", "return max(distanceMs, 0), true"},
	"drop the alarm of a removed channel": {
		"shore/twin/alarm/binding.go", "case d.retirePoint(", "case false && d.retirePoint(",
	},
	"ignore a loss":                  {"shore/twin/ledger/lane.go", "l.lost.Add(lost)", "_ = lost"},
	"ignore a checkpoint":            {"shore/twin/rows.go", "device.ledger.AddCheckpoint(end)", ""},
	"store a saved row again":        {"shore/twin/rows.go", "if !hasRepeat {", "if true {"},
	"leave estimated times unmarked": {"edge/spool/time_shift.go", ", shifts[index].isEstimate", ", false"},

	"keep the parity across sessions": {"link/send/sender.go", "u.parity = parityEncoder{}", ""},
	"expire by the node's retention": {
		"shore/twin/retention.go", "s.getRetentionPeriods(), retentionMark", "s.policy.own, retentionMark",
	},
	"trust a former voter": {
		"shore/cluster/core/recovery.go", " || slices.ContainsFunc(voters, c.isFormerVoter)", "",
	},
}

// plantedCompanions holds, for a bug that a second defence would hide, the edit that removes that defence.
var plantedCompanions = map[string]plantedBug{
	"keep the parity across sessions": {
		"link/receive/parity.go", "} else if body.Parity != nil {", "}\nif body.Parity != nil {",
	},
}

// readSource returns the path and the text of b.file, and asserts that b.correct occurs in it once.
func (b plantedBug) readSource(t *testing.T) (path, source string) {
	path = filepath.Join("..", "..", b.file)
	data, err := os.ReadFile(path)
	if count := strings.Count(string(data), b.correct); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q, expected 1 to replace by %q: %v", path, count, b.correct, b.planted, err)
	}
	return path, string(data)
}

// The search for the bugs takes minutes, so it has a build tag. This keeps the table current between its runs.
func TestPlantedBugsMatchTheSource(t *testing.T) {
	for name, bug := range plantedBugs {
		t.Run(name, func(t *testing.T) { bug.readSource(t) })
	}
	for _, companion := range plantedCompanions {
		companion.readSource(t)
	}
}
