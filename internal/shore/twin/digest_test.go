package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) listDigests(log []Input, disturb func()) (digests []uint64) {
	for _, input := range log {
		f.nowMs = input.TimeMs
		f.applyInput(input)
		digests = append(digests, f.site.GetDigest())
		disturb()
	}
	return digests
}

func TestDigestDoesNotDependOnOptionsRestartsOrLocalRepairs(t *testing.T) {
	log := generateLog(t, 1)
	expected := newFixture(t, Options{Parallelism: 1}).listDigests(log, func() {})
	f := newFixture(t, Options{Parallelism: 4, Retention: time.Minute, AlarmRetention: time.Minute})
	expect.Equal(t, "digests", f.listDigests(log, func() {
		switch f.index % 20 {
		case 5:
			f.restoreSnapshot(f.takeSnapshot())
		case 15:
			_ = f.site.InjectDivergence("device4") // It fails while the device has no live segment.
		}
	}), expected)
}

func TestDigestShowsEachKindOfDifference(t *testing.T) {
	reference := newFixture(t, Options{})
	live := reference.addDevice("a").startSegment(schema.High, false)
	reference.addDevice("idle")
	reference.runLive(live, 2000)
	commonLog := reference.log
	reference.runLive(live, 2000)
	nextLog := reference.log[len(commonLog):]
	expected := newFixture(t, Options{}).listDigests(reference.log, func() {})[len(commonLog):]
	getLane := func(s *Site, device string) *lane { return &s.deviceByName[device].lanes[schema.High] }
	for name, test := range map[string]struct {
		plant func(*Site)
		// entryCount is the number of entries within which the digest must differ.
		entryCount int
	}{
		"window summary": {func(s *Site) { getLane(s, "a").summaries[0] = getLane(s, "idle").summaries[0] }, 1},
		"ledger":         {func(s *Site) { s.deviceByName["a"].ledger.AddCheckpoint(position.Position{Index: 1}) }, 1},
		"live value":     {func(s *Site) { getLane(s, "a").values[0].AsOfMs += hourMs }, 1},
		"history write":  {func(s *Site) { s.ingester.workers[0].writer.WriteAnnouncements(0, 0, nil) }, 1},
		"reply":          {func(s *Site) { s.ingester.entry.output.Replies = make([]protocol.Reply, 1) }, 1},
		"idle value":     {func(s *Site) { getLane(s, "idle").values[0].Value++ }, 2},
		"alarm": {func(s *Site) {
			s.controller.executeAlarmCommand(&alarm.Command{
				Action: alarm.SetRules,
				Rules:  []alarmrule.Rule{{Name: "fast", Condition: "speed > -1000"}},
			})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			f.replayLog(commonLog)
			test.plant(f.site)
			if digests := f.listDigests(nextLog[:test.entryCount], func() {}); slices.Equal(digests,
				expected[:test.entryCount]) {
				t.Errorf("the next %d digests equal those of an intact replica", test.entryCount)
			}
		})
	}
}

func TestAuditReachesEveryStreamOfAWideDevice(t *testing.T) {
	channels := make([]schema.Channel, 2*auditStreamCount+1)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprintf("tag%03d", index), Priority: schema.High}
	}
	f := newFixture(t, Options{})
	f.addDevice("wide", channels...)
	listAudits := func() (audits []byte) {
		for f.site.index = 0; f.site.index < 3; f.site.index++ {
			audits = f.site.appendAuditedState(audits, false)
		}
		return audits
	}
	expected := listAudits()
	for column := range channels {
		value := &f.site.deviceByName["wide"].lanes[schema.High].values[column]
		original := *value
		value.Quality, value.Value = schema.Good, 1
		expect.Equal(t, fmt.Sprint("the audits miss column ", column), slices.Equal(listAudits(), expected), false)
		*value = original
	}
}
