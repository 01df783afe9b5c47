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
	linkRank                     uint8
	queryCount                   int
	abandonReason                string
	// frameAge is that of the device's oldest unsaved frame while this gateway is active. An unsent row has waited
	// for rowWait.
	frameAge, rowWait, inputAge, saveDelay                  time.Duration
	isDisturbed, dropsFullPackets, hasPassedTrial, isFaster bool
	shedsLow, isTrialRequested                              bool
	// A trial passes from trialStart + fakeTrialTime on, for 5 s.
	trialStart time.Duration
}

const fakeTrialTime = 2 * lan.HeartbeatInterval

func (g *fakeGateway) runTrial(now time.Duration) {
	const validity = 5 * time.Second
	if g.isTrialRequested && now >= g.trialStart+validity {
		g.trialStart = now
	}
	if g.isTrialRequested = false; g.trialStart > 0 {
		g.hasPassedTrial = now >= g.trialStart+fakeTrialTime && now < g.trialStart+validity
	}
}

func (g *fakeGateway) Send(data []byte) {
	if message, _, _ := new(lan.Decoder).Decode(data); message != nil {
		if query, isQuery := message.(*lan.LinkQuery); isQuery {
			g.isTrialRequested = g.isTrialRequested || !g.dropsFullPackets && *query != lan.LinkQuery{}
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
				heartbeat := lan.Heartbeat{LinkUp: g.isLinkUp, DeviceCount: max(g.deviceCount, 1), InputAge: g.inputAge}
				heartbeat.LinkRank = g.linkRank
				heartbeat.Allocations[schema.Low].Shed = g.shedsLow
				high := &f.sender.lanes[schema.High]
				high.live = &segment{unsaved: []unsavedFrame{{sentAt: f.now - g.frameAge}}}
				high.sentAt, high.buffer.infos = f.now-g.rowWait, make([]rowInfo, 1)
				expect.Must(0, f.HandleMessage(f.now, 1, g, &heartbeat))
			}
			for g.runTrial(f.now); !g.isPaused && g.queryCount > 0; g.queryCount-- {
				answer := lan.LinkAnswer{
					LinkUp: g.isLinkUp, DeviceCount: g.deviceCount, SaveDelay: g.saveDelay, IsDisturbed: g.isDisturbed,
					HasPassedTrial: g.hasPassedTrial, IsFaster: g.hasPassedTrial && g.isFaster, LinkRank: g.linkRank,
				}
				expect.Must(0, f.HandleMessage(f.now, 1, g, &answer))
			}
		}
		f.Poll(f.now)
		f.Flush()
	}
}

// flapFirst makes frames late for two heartbeats, count times.
func (f *selectorFixture) flapFirst(count int, pause time.Duration) {
	for range count {
		f.first.frameAge = 3 * time.Second
		f.run(2 * lan.HeartbeatInterval)
		f.first.frameAge = 0
		f.run(pause)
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
		"only the active one is on a backup link": {func(f *selectorFixture) {
			f.first.linkRank = 1
			f.run(maxQueryInterval)
		}, true},
		"both are on a backup link": {func(f *selectorFixture) {
			f.first.linkRank, f.second.linkRank = 1, 1
			f.run(maxQueryInterval)
		}, false},
		"a larger standby is on a backup link": {func(f *selectorFixture) {
			f.second.linkRank, f.second.deviceCount = 1, 400
			f.run(maxQueryInterval)
		}, false},
		"only the standby is cut off": {func(f *selectorFixture) { f.second.isLinkUp = false }, false},
		"frames are late":             {func(f *selectorFixture) { f.first.frameAge = 3 * time.Second }, true},
		"frames are late, and the standby is disturbed": {
			func(f *selectorFixture) { f.first.frameAge, f.second.isDisturbed = 3*time.Second, true }, false,
		},
		"frames are late, and the standby fails its trial": {
			func(f *selectorFixture) { f.first.frameAge, f.second.dropsFullPackets = 3*time.Second, true }, false,
		},
		"frames are late, and the standby is about as slow": {
			func(f *selectorFixture) { f.first.frameAge, f.second.saveDelay = 3*time.Second, 2500*time.Millisecond },
			false,
		},
		"rows wait for requests": {func(f *selectorFixture) { f.first.rowWait = 3 * time.Second }, false},
		"rows wait for requests, and the standby is faster": {
			func(f *selectorFixture) { f.first.rowWait, f.second.isFaster = 3*time.Second, true }, true,
		},
		"a lane is shed": {func(f *selectorFixture) { f.first.shedsLow = true }, false},
		"a lane is shed, and the standby is faster": {
			func(f *selectorFixture) { f.first.shedsLow, f.second.isFaster = true, true }, true,
		},
		"rows are on time, and the standby is faster": {func(f *selectorFixture) {
			f.first.rowWait, f.second.isFaster, f.second.hasPassedTrial = time.Second, true, true
		}, false},
		"the active one is cut off, and the standby is disturbed": {
			func(f *selectorFixture) { f.first.isLinkUp, f.second.isDisturbed = false, true }, true,
		},
		"frames do not reach the active one": {
			func(f *selectorFixture) { f.first.frameAge, f.first.inputAge = time.Second, 1100*time.Millisecond }, true,
		},
		"the device has sent nothing since its frame": {
			func(f *selectorFixture) { f.first.frameAge, f.first.inputAge = time.Second, 990*time.Millisecond }, false,
		},
		"a fifth has left for a standby that passed a trial": {func(f *selectorFixture) {
			f.first.deviceCount, f.second.deviceCount, f.second.hasPassedTrial = 240, 60, true
		}, true},
		"a fifth has left without a trial": {
			func(f *selectorFixture) { f.first.deviceCount, f.second.deviceCount = 240, 60 }, false,
		},
		"short faults follow each other": {func(f *selectorFixture) { f.flapFirst(3, 600*time.Millisecond) }, true},
		"short faults are far apart":     {func(f *selectorFixture) { f.flapFirst(3, 10*time.Second) }, false},
		"short outages follow each other": {func(f *selectorFixture) {
			for range 3 {
				f.first.isLinkUp = false
				f.run(2 * lan.HeartbeatInterval)
				f.first.isLinkUp = true
				f.run(600 * time.Millisecond)
			}
		}, true},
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

func TestDeviceDoesNotReturnOverALossyLAN(t *testing.T) {
	f := newSelectorFixture(t)
	f.first.isPaused = true
	f.run(time.Second)
	f.AddConnection(f.now, f.first)
	for range 20 {
		f.first.isPaused = true
		f.run(400 * time.Millisecond)
		f.first.isPaused = false
		f.run(2 * time.Second)
	}
	expect.Equal(t, "switches", f.GetSwitchCount(), 1)
	f.run(minHoldTime + maxQueryInterval)
	expect.Equal(t, "the first gateway is active", f.GetActive() == f.first, true)
}

func TestSwitchesThatDoNotHelpBecomeRare(t *testing.T) {
	f := newSelectorFixture(t)
	f.first.deviceCount, f.first.frameAge, f.second.frameAge = 0, 3*time.Second, 3*time.Second
	for range 300 {
		previous := f.GetActive()
		f.run(time.Second)
		if f.GetActive() != previous {
			f.AddConnection(f.now, previous)
		}
	}
	// The holds last 10, 20, 40, 80 and 160 s.
	expect.Equal(t, "switches", f.GetSwitchCount(), 5)
}

// The gateways fail in turn, each for 15 s, and a former fault disturbs the standby for 10 s more.
func TestSwitchThatHelpsDoesNotLengthenTheNextHold(t *testing.T) {
	f := newSelectorFixture(t)
	f.first.deviceCount = 0
	for index := range uint64(6) {
		impaired := f.GetActive().(*fakeGateway)
		impaired.frameAge, impaired.isDisturbed = 3*time.Second, true
		f.run(time.Second)
		if count := f.GetSwitchCount(); count != index+1 {
			t.Fatalf("%d switches a second after fault %d, expected one per fault", count, index+1)
		}
		f.AddConnection(f.now, impaired)
		impaired.frameAge = 0
		f.run(24 * time.Second)
		impaired.isDisturbed = false
		f.run(5 * time.Second)
	}
}
