package session

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// fakeGateway sends heartbeats while it is active, and answers queries, unless it is paused.
type fakeGateway struct {
	isPaused, isLinkUp, hasInput bool
	deviceCount                  uint32
	queryCount                   int
	abandonReason                string
}

func (g *fakeGateway) Send(data []byte) {
	if message, _, _ := new(lan.Decoder).Decode(data); message != nil {
		if _, isQuery := message.(*lan.LinkQuery); isQuery {
			g.queryCount++
		}
	}
}

func (g *fakeGateway) Abandon(reason string) { g.abandonReason = reason }

func (g *fakeGateway) HasInputAfter(time.Duration) bool { return g.hasInput }

type selectorFixture struct {
	*GatewaySelector
	now           time.Duration
	first, second *fakeGateway
}

func newSelectorFixture(t *testing.T) *selectorFixture {
	channels := expect.Must(schema.New([]schema.Channel{{Name: "speed", Bound: 1, MaxBound: 1, Interval: time.Second}}))
	directory := expect.Must(spool.OpenDiskDirectory(t.TempDir()))
	rows := expect.Must(spool.Open(directory, channels, spool.Options{}, 0))
	t.Cleanup(func() { _, _ = rows.Close(0), directory.Close() })
	f := &selectorFixture{
		GatewaySelector: NewGatewaySelector(New(Options{Name: "wtg1", Spool: rows}, 0, 1), 0),
		first:           &fakeGateway{isLinkUp: true, deviceCount: 300}, second: &fakeGateway{isLinkUp: true},
	}
	f.AddConnection(0, f.first)
	f.AddConnection(0, f.second)
	f.run(time.Minute)
	return f
}

func (f *selectorFixture) run(duration time.Duration) {
	const step = 10 * time.Millisecond
	for end := f.now + duration; f.now < end; f.now += step {
		for _, g := range []*fakeGateway{f.first, f.second} {
			if !g.isPaused && f.GetActive() == g && f.now%lan.HeartbeatInterval == 0 {
				heartbeat := lan.Heartbeat{LinkUp: g.isLinkUp, DeviceCount: max(g.deviceCount, 1)}
				expect.Must(0, f.HandleMessage(f.now, 1, g, &heartbeat))
			}
			for ; !g.isPaused && g.queryCount > 0; g.queryCount-- {
				answer := lan.LinkAnswer{LinkUp: g.isLinkUp, DeviceCount: g.deviceCount}
				expect.Must(0, f.HandleMessage(f.now, 1, g, &answer))
			}
		}
		f.Poll(f.now)
		f.Flush()
	}
}

func TestGatewayChoice(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(f *selectorFixture)
		expectsSwitch bool
	}{
		"the active one is silent": {func(f *selectorFixture) { f.first.isPaused = true }, true},
		"the device was not scheduled": {
			func(f *selectorFixture) { f.first.isPaused, f.first.hasInput = true, true }, false,
		},
		"only the active one is cut off": {func(f *selectorFixture) { f.first.isLinkUp = false }, true},
		"only the standby is cut off":    {func(f *selectorFixture) { f.second.isLinkUp = false }, false},
		"the standby is paused": {
			func(f *selectorFixture) { f.first.isLinkUp, f.second.isPaused = false, true }, false,
		},
		"the standby notices an outage later": {func(f *selectorFixture) {
			f.first.isLinkUp = false
			f.run(300 * time.Millisecond)
			f.second.isLinkUp = false
		}, false},
		"the standby has fewer devices": {func(f *selectorFixture) {
			f.second.deviceCount = 299
			f.run(maxQueryInterval)
		}, false},
		"the standby has as many devices": {func(f *selectorFixture) {
			f.second.deviceCount = 300
			f.run(maxQueryInterval)
		}, true},
		"the standby has more devices and is cut off": {func(f *selectorFixture) {
			f.second.deviceCount, f.second.isLinkUp = 500, false
			f.run(maxQueryInterval)
		}, false},
		"only the standby returns from an outage": {func(f *selectorFixture) {
			f.first.isLinkUp, f.second.isLinkUp = false, false
			f.run(time.Hour)
			f.second.isLinkUp = true
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSelectorFixture(t)
			test.change(f)
			f.run(700 * time.Millisecond)
			expect.Equal(t, "the standby is active", f.GetActive() == f.second, test.expectsSwitch)
			expect.Equal(t, "the first is abandoned", f.first.abandonReason != "", test.expectsSwitch)
		})
	}
}

func TestFailoverIsNotUndoneAtOnce(t *testing.T) {
	f := newSelectorFixture(t)
	f.first.isPaused = true
	f.run(time.Second)
	f.first.isPaused = false
	f.AddConnection(f.now, f.first)
	f.run(maxQueryInterval - time.Second)
	expect.Equal(t, "the second gateway is active", f.GetActive() == f.second, true)
	f.run(maxQueryInterval)
	expect.Equal(t, "the first gateway is active", f.GetActive() == f.first, true)
}
