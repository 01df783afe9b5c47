package alertmanager

import (
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEachRaiseBetweenTwoViewsGetsAnAlert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFakeServer(t)
		notifier, acknowledged := server.startNotifier(), newRaise(1, 0)
		server.expectFiring(time.Second)
		acknowledged.IsUnacknowledged = false
		notifier.setJournal(newRaise(1, 0), acknowledged, newRaise(3, 0), newRaise(4, 0), newRaise(5, 0))
		server.expectFiring(time.Second, "wtg0 3", "wtg0 4", "wtg0 5")
		server.expectFiring(supersededLifetime+time.Second, "wtg0 5")
	})
}

func TestEachRaiseOutlastsALongOutageOfAlertmanager(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFakeServer(t)
		notifier := server.startNotifier()
		server.expectFiring(time.Second)
		server.setDown(true)
		notifier.setJournal(newRaise(1, 0))
		server.expectFiring(time.Minute)
		notifier.setJournal(newRaise(1, 0), newRaise(2, 0))
		server.expectFiring(2 * supersededLifetime)
		server.setDown(false)
		server.expectFiring(supersededLifetime/2, "wtg0 1", "wtg0 2")
		server.expectFiring(supersededLifetime, "wtg0 2")
	})
}

func TestEarlierRaiseIsPostedAgainAfterARestartOfAlertmanager(t *testing.T) {
	for _, downtime := range []time.Duration{0, 2 * supersededLifetime} {
		synctest.Test(t, func(t *testing.T) {
			server := newFakeServer(t)
			server.startNotifier().setJournal(newRaise(1, 0), newRaise(2, 0))
			server.expectFiring(time.Second, "wtg0 1", "wtg0 2")
			server.setDown(true)
			server.expectFiring(downtime)
			server.setDown(false)
			server.expectFiring(supersededLifetime/2, "wtg0 1", "wtg0 2")
			server.expectFiring(supersededLifetime, "wtg0 2")
		})
	}
}

func TestNewLeaderPostsTheRaisesOfAnOutageOfAlertmanager(t *testing.T) {
	for _, startsInOutage := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			server := newFakeServer(t)
			server.setDown(startsInOutage)
			notifier, expected := server.startNotifier(), []string{"wtg0 1", "wtg0 2", "wtg0 3"}
			if !startsInOutage {
				expected = expected[1:]
			}
			notifier.isFollower.Store(true)
			server.expectFiring(time.Hour)
			server.setDown(true)
			notifier.setJournal(newRaise(1, -time.Hour), newRaise(2, 0), newRaise(3, 0))
			server.expectFiring(time.Hour)
			notifier.isFollower.Store(false)
			server.expectFiring(time.Hour)
			server.setDown(false)
			server.expectFiring(time.Minute, expected...)
			server.expectFiring(supersededLifetime, "wtg0 3")
			// A later change of leader repeats nothing.
			for _, isFollower := range []bool{true, false} {
				notifier.isFollower.Store(isFollower)
				server.expectFiring(time.Minute, "wtg0 3")
			}
		})
	}
}

func TestAlertDoesNotRoundItsValueOrBound(t *testing.T) {
	for expected, raise := range map[string]alarm.Raise{
		"1152921504606846976 ± 128 kW": {Value: 1 << 60, Bound: 128},
		"1000000000001 ± 0 kW":         {Value: 1e12 + 1},
		"90.25 ± 0.12345 kW":           {Value: 90.25, Bound: 0.12345},
	} {
		source := alarm.Alarm{Channel: "power", Unit: "kW", Status: alarm.Status{IsActive: true, Raise: raise}}
		expect.Equal(t, "value", convertAlarm(testSite, &source).Annotations.Value, expected)
	}
}

func TestNewLeaderPostsTheRaisesOfAnOutageThatItHasNotSeen(t *testing.T) {
	for postedCount, expected := range [][]string{
		{"wtg0 1", "wtg0 2", "wtg0 3", "wtg0 4"},
		{"wtg0 1", "wtg0 2", "wtg0 3", "wtg0 4"},
		{"wtg0 2", "wtg0 3", "wtg0 4"},
		{"wtg0 3", "wtg0 4"},
		{"wtg0 4"},
	} {
		synctest.Test(t, func(t *testing.T) {
			server := newFakeServer(t)
			raises := []alarm.Status{newRaise(1, 0), newRaise(2, 0), newRaise(3, 0), newRaise(4, 0)}
			former := server.startNotifier()
			former.setJournal(raises[:postedCount]...)
			server.listFiringAfter(supersededLifetime + time.Minute)
			former.lacksQuorum.Store(true)
			former.setJournal(raises...)
			server.listFiringAfter(supersededLifetime)
			former.stop()
			next := server.startNotifier()
			next.isFollower.Store(true)
			server.listFiringAfter(time.Second)
			next.setJournal(raises...)
			next.isFollower.Store(false)
			server.expectFiring(time.Minute, expected...)
			server.expectFiring(supersededLifetime, "wtg0 4")
		})
	}
}

func TestLateRaiseOfAHigherSeverityGetsAnAlertBesideTheActiveAlarm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFakeServer(t)
		notifier := server.startNotifier()
		server.expectFiring(time.Second)
		late := newDeviceView(0, alarmrule.Critical, newRaise(1, -time.Minute)).Alarms[0]
		notifier.events.Store(&[]alarm.Event{{Sequence: 1, Alarm: *late}})
		notifier.view.Store(&alarm.View{
			Sequence: 1, Devices: []*alarm.DeviceView{newDeviceView(0, alarmrule.Low, newRaise(1, 0))},
		})
		server.expectFiring(time.Second, "wtg0 1", "wtg0 1")
		server.expectFiring(supersededLifetime+time.Second, "wtg0 1")
	})
}
