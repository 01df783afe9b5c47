package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAlarmFollowsNewLagLimits(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.advance(4000)
	for revision, limit := range []time.Duration{time.Minute, time.Second} {
		o.commitConfig(SiteConfig{Revision: uint64(revision), LagLimits: schema.LagLimits{limit, limit, limit}})
		expect.Equal(t, "stale", o.getAlarm("a", "overspeed").Cause == alarm.CauseStale, limit == time.Second)
	}
}

func TestJournaledAlarmsLackACauseThatNoEventWouldEnd(t *testing.T) {
	o := newOrderFixture(t, 0)
	o.executeAlarmCommand(alarm.Command{Action: alarm.Suppress, Streams: []string{"site/a/speed"}})
	o.advance(3000)
	expect.Equal(t, "listed cause", o.getAlarm("a", "overspeed").Cause, alarm.CauseStale)
	expect.Equal(t, "events", o.listEventTimes("undetermined"), nil)
	expect.Equal(t, "cause", o.site.GetAlarms().ListJournaledAlarms(alarm.SelectAll())[0].Cause, alarm.CauseNone)
}
