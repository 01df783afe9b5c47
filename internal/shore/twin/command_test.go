package twin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var speedStream = Stream{Device: "a", Channel: "speed"}

// execute applies command, with a new RequestID and the present time unless it has them.
func (f *fixture) execute(command *Command) (Result, Output) {
	f.t.Helper()
	if command.RequestID == "" {
		command.RequestID, command.IssuedMs = fmt.Sprint("request-", f.index), f.nowMs
	}
	output := f.applyInput(Input{Commands: [][]byte{command.Append(nil)}})
	result, err := f.site.WaitForResult(f.t.Context(), command)
	expect.NoError(f.t, err)
	expect.Equal(f.t, "stream count", int(result.StreamCount), len(command.Streams))
	result.StreamCount = 0
	return result, output
}

func (f *fixture) reportCapacity(hasSpareCapacity bool) Output {
	return f.applyInput(Input{
		Gateways: []protocol.GatewayStatus{
			{Name: "standby"}, {Name: "active", DeviceCount: 1, LeasesAllowed: hasSpareCapacity},
		},
	})
}

func TestGuardReachesEveryIncarnation(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	counterStream := Stream{Device: "a", Channel: "counter"}
	result, output := f.execute(&Command{
		Operation: SetGuard, Streams: []Stream{speedStream, counterStream}, Threshold: 13.2,
	})
	expect.Equal(t, "result", result, Result{})
	controls := []protocol.ChannelControl{{Channel: 0, Guards: []float64{13.2}}}
	expect.Equal(t, "controls", parseDirective(t, output.Replies[0]).Controls, controls)
	expect.Equal(t, "guards", f.site.ListGuards(), []Guard{
		{counterStream, 13.2, true, nil}, {speedStream, 13.2, false, nil},
	})

	f.restoreSnapshot(f.takeSnapshot())
	device = device.restart(t, newTestChannels())
	expect.Equal(t, "controls after restarts", f.register(device).Controls, controls)
	segment := device.startSegment(schema.High, false)
	segment.parameters.Overrides = []schema.Override{{Channel: 0, Guards: []float64{13.2}}}
	f.runLive(segment, 1000)
	expect.Equal(t, "applied", f.site.ListGuards()[1].Applied, true)
	expect.Equal(t, "announcements", f.getLastBatch().Announcements, nil)
}

func TestDuplicateCommandHasNoEffect(t *testing.T) {
	f := newFixture(t, Options{})
	f.addDevice("a")
	set := Command{Operation: SetGuard, Streams: []Stream{speedStream}, Threshold: 1}
	f.execute(&set)
	f.execute(&Command{Operation: RemoveGuard, Streams: set.Streams, Threshold: 1})
	for range 30 {
		f.restoreSnapshot(f.takeSnapshot())
		expect.Equal(t, "replies", f.applyInput(Input{Commands: [][]byte{set.Append(nil)}}).Replies, nil)
		f.advance(60_000)
	}
	expect.Equal(t, "guards", f.site.ListGuards(), nil)
	expect.Equal(t, "remembered results", len(f.site.results.byKey), 0)
}

func TestResultKeepsItsIssuerAndHashInASnapshot(t *testing.T) {
	f := newFixture(t, Options{})
	f.addDevice("a")
	first := Command{Issuer: "x", RequestID: "1", RequestHash: 7, IssuedMs: f.nowMs, Streams: []Stream{speedStream}}
	f.execute(&first)
	f.restoreSnapshot(f.takeSnapshot())
	second := first
	second.RequestHash, second.Threshold = 8, 1
	result, _ := f.execute(&second)
	expect.Equal(t, "hash for the same issuer", result.RequestHash, 7)
	second.Issuer = "y"
	result, _ = f.execute(&second)
	expect.Equal(t, "hash for another issuer", result.RequestHash, 8)
	expect.Equal(t, "guard count", len(f.site.ListGuards()), 2)
}

func TestCommandOfVersion1IsRead(t *testing.T) {
	// SetGuard with the request ID "r", issued at 1 ms, for the stream a/b and the threshold 2.
	data := "\x01\x00\x01r\x02\x01\x01a\x01b" + "\x00\x00\x00\x00\x00\x00\x00\x40" + strings.Repeat("\x00", 10)
	expected := Command{RequestID: "r", IssuedMs: 1, Streams: []Stream{{"a", "b"}}, Threshold: 2}
	expect.Equal(t, "command", expect.Must(parseCommand([]byte(data))), expected)
}

func TestRequestIDWithoutIssuerHasNoEffectAgain(t *testing.T) {
	f := newFixture(t, Options{})
	f.addDevice("a")
	set := Command{Operation: SetGuard, Streams: []Stream{speedStream}, Threshold: 1}
	f.execute(&set)
	f.execute(&Command{Operation: RemoveGuard, Streams: set.Streams, Threshold: 1})
	set.Issuer, set.RequestHash = "x", 7
	result, _ := f.execute(&set)
	expect.Equal(t, "result", result, Result{RequestHash: 7})
	expect.Equal(t, "guards", f.site.ListGuards(), nil)
}

func TestChannelThatBecameExactKeepsGuardsForBackfill(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.execute(&Command{Operation: SetGuard, Streams: []Stream{speedStream}, Threshold: 1})
	channels := newTestChannels()
	channels[0].Bound, channels[0].MaxBound = 0, 0
	expect.Equal(t, "controls", f.register(device.restart(t, channels)).Controls,
		[]protocol.ChannelControl{{Channel: 0, Guards: []float64{1}}})
}

func TestFailedCommandChangesNothing(t *testing.T) {
	f := newFixture(t, Options{})
	f.addDevice("a")
	for threshold := range schema.MaxGuardCount {
		f.execute(&Command{Operation: SetGuard, Streams: []Stream{speedStream}, Threshold: float64(threshold)})
	}
	powerStream := Stream{Device: "a", Channel: "power"}
	for _, test := range []struct {
		command  Command
		expected Outcome
	}{
		{Command{Operation: SetGuard, Streams: []Stream{powerStream, speedStream}, Threshold: -1}, Exhausted},
		{Command{Operation: SetGuard, Streams: []Stream{powerStream, {"a", "missing"}}}, NotFound},
		{Command{Operation: RemoveGuard, Streams: []Stream{speedStream, {"missing", "speed"}}}, NotFound},
		{Command{Operation: SetGuard}, Invalid},
		{Command{Operation: RequestLease, Streams: []Stream{speedStream}, Bound: 0.02, Duration: time.Minute}, Invalid},
		{
			Command{Operation: RequestLease, Streams: []Stream{speedStream}, Bound: 0.01, Duration: time.Minute},
			Exhausted,
		},
		{Command{Operation: ReleaseLease, LeaseID: "missing"}, NotFound},
	} {
		result, output := f.execute(&test.command)
		if result.Outcome != test.expected || result.Message == "" || len(output.Replies) > 0 {
			t.Errorf("command %+v gave %+v and %d replies, expected outcome %d", test.command, result,
				len(output.Replies), test.expected)
		}
	}
	expect.Equal(t, "guard count", len(f.site.ListGuards()), schema.MaxGuardCount)
}

func TestLeaseLifecycle(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a").startSegment(schema.High, false)
	requestLease := func(bound float64, duration time.Duration) (Result, Output) {
		return f.execute(&Command{
			Operation: RequestLease, Streams: []Stream{speedStream}, Bound: bound, Duration: duration,
		})
	}
	expectLease := func(output Output, bound float64, expiryMs int64) {
		t.Helper()
		expect.Equal(t, "controls", parseDirective(t, output.Replies[0]).Controls,
			[]protocol.ChannelControl{{LeaseBound: bound, LeaseExpiryMs: expiryMs}})
	}
	f.reportCapacity(true)
	requestLease(0.01, time.Minute)
	requestLease(0.005, time.Minute)
	result, output := requestLease(0.001, time.Second)
	expectLease(output, 0.001, result.ExpiryMs)
	segment.parameters.Overrides = []schema.Override{{LeaseBound: 0.001}}
	f.runLive(segment, 500)
	announcement := f.getLastBatch().Announcements[0]
	expect.Equal(t, "kind", announcement.Kind, LeaseStart)
	expect.Equal(t, "changes", announcement.Changes, []BoundChange{{0, 0.02, 0.001}})

	f.restoreSnapshot(f.takeSnapshot())
	f.nowMs += 500
	expectLease(f.apply(), 0.005, startMs+60_000)
	_, output = f.execute(&Command{Operation: ReleaseLease, LeaseID: f.site.ListLeases()[1].ID})
	expectLease(output, 0.01, startMs+60_000)
	expect.Equal(t, "controls under overload", parseDirective(t, f.reportCapacity(false).Replies[0]).Controls, nil)
	result, _ = requestLease(0.01, time.Minute)
	expect.Equal(t, "outcome under overload", result.Outcome, Exhausted)
	for index, state := range []LeaseState{LeaseRevoked, LeaseReleased, LeaseExpired} {
		expect.Equal(t, "state", f.site.ListLeases()[index].State, state)
	}
	segment.parameters = schema.Parameters{Level: 1}
	f.runLive(segment, 500)
	expect.Equal(t, "kinds", listKinds(f.getLastBatch().Announcements), []AnnouncementKind{LeaseEnd, Widen})
}
