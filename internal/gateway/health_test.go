package gateway

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// healthFixture runs a healthReporter and keeps what shore would know.
type healthFixture struct {
	reporter       healthReporter
	now            time.Duration
	connection     ConnectionID
	devices, shore map[string]*protocol.Health
}

func newHealthFixture(deviceCount int) *healthFixture {
	f := &healthFixture{devices: map[string]*protocol.Health{}, shore: map[string]*protocol.Health{}}
	for index := range deviceCount {
		f.devices[fmt.Sprintf("wtg%04d", index)] = &protocol.Health{Version: "0123456789ab"}
	}
	return f
}

// run returns the mean rate in bits per second. update, if set, changes each device every second.
func (f *healthFixture) run(seconds int, hasSpareCapacity bool, update func(*protocol.Health)) int {
	var sent []byte
	for range seconds {
		f.now += time.Second
		for name, health := range f.devices {
			if update != nil {
				update(health)
			}
			f.reporter.observe(f.now, name, f.connection, health)
		}
		for _, change := range f.reporter.takeChanges(f.now, hasSpareCapacity) {
			sent = change.Append(sent)
			if change.Fields&protocol.FieldConnection != 0 {
				f.shore[change.Device] = &protocol.Health{}
			}
			if change.Fields == 0 {
				delete(f.shore, change.Device)
			} else {
				f.shore[change.Device].Merge(&change.Health, change.Fields)
			}
		}
	}
	return 8 * len(sent) / seconds
}

func TestHealthStaysWithinItsRateAndConverges(t *testing.T) {
	f := newHealthFixture(600)
	rate := f.run(300, false, func(health *protocol.Health) {
		health.SourceError = fmt.Sprintf("attempt at %v: connection refused", f.now)
		health.RowsLost += 10
	})
	if rate < 700 || rate > 810 {
		t.Errorf("rate is %d bits per second while all devices change, expected 700 to 810", rate)
	}
	expect.Equal(t, "devices that had a turn", len(f.shore) > 450, true)
	f.run(600, true, nil)
	expect.Equal(t, "shore's state", f.shore, f.devices)
	expect.Equal(t, "rate without changes", f.run(60, true, nil), 0)
}

func TestUrgentHealthPassesRoutineChangesUnderOverload(t *testing.T) {
	f := newHealthFixture(600)
	rate := f.run(120, false, func(health *protocol.Health) { health.RowsPending += 10 })
	if rate > 210 {
		t.Errorf("routine changes take %d bits per second under overload, expected at most 210", rate)
	}
	f.devices["wtg0599"].SourceError = "connection refused"
	delete(f.devices, "wtg0000")
	f.run(3, false, nil)
	expect.Equal(t, "source error", f.shore["wtg0599"].SourceError, "connection refused")
	expect.Equal(t, "disconnected device", f.shore["wtg0000"] == nil, true)
}

func TestHealthIsSentAgainAfterAReconnection(t *testing.T) {
	f := newHealthFixture(1)
	f.run(2, true, nil)
	// The device visits another gateway between two reports.
	clear(f.shore)
	f.connection++
	f.run(1, true, nil)
	expect.Equal(t, "shore's state", f.shore, f.devices)
}

func TestStatusCountsUnsavedRowsAndNoSilentDevice(t *testing.T) {
	s := newTestSite(t, makeConditions(4000), 1, 2)
	s.startBackfill()
	core := s.devices[0].core
	s.now += deviceSilenceTimeout
	core.HandleMessage(s.now, s.devices[0].id, &lan.Status{BackfillPending: 2, Health: protocol.Health{RowsPending: 7}})
	status := core.measureStatus(s.now)
	expect.Equal(t, "devices and pending rows", [2]uint64{status.DeviceCount, status.BackfillPending}, [2]uint64{1, 7})
}

func TestEachSamplingValueReachesShore(t *testing.T) {
	f := newHealthFixture(1)
	health := f.devices["wtg0000"]
	for _, value := range []*uint64{
		&health.CorrectedSampleCount, &health.AdvisedResolutionMs, &health.ResolutionSavingPercent,
		&health.SourceLossCount,
	} {
		*value = 50
		f.run(2, true, nil)
		expect.Equal(t, "shore's state", f.shore, f.devices)
	}
}

func TestEndOfABacklogIsReportedBeforeTheDisconnection(t *testing.T) {
	f := newHealthFixture(1)
	f.run(5, true, func(health *protocol.Health) { health.RowsPending = 5000 })
	f.reporter.observeEnd("wtg0000", f.connection, &protocol.Health{Version: "0123456789ab"})
	clear(f.devices)
	f.run(1, true, nil)
	expect.Equal(t, "pending rows", f.shore["wtg0000"].RowsPending, 0)
	f.run(1, true, nil)
	expect.Equal(t, "connected devices", len(f.shore), 0)
}
