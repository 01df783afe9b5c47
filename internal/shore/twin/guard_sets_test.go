package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestKeyframeNamesItsGuardsUntilTheyAreForgotten(t *testing.T) { testNamedGuards(t, 0, 1) }

// Without a downlink, each frame is a keyframe that names the guards of the last directive that arrived.
func TestKeyframeNamesTheGuardsOfTheLastFrameAfterAnyChanges(t *testing.T) {
	testNamedGuards(t, capability.LastingGuardSets, 0)
}

func testNamedGuards(t *testing.T, active capability.Set, rejectedCount int) {
	f := newFixture(t, Options{})
	f.applyInput(Input{Capabilities: active})
	channels := newTestChannels()[:1]
	streams := []Stream{speedStream}
	for _, name := range []string{"b", "c", "d"} {
		channels, streams = append(channels, channels[0]), append(streams, Stream{"a", name})
		channels[len(channels)-1].Name = name
	}
	device := f.addDevice("a", channels...)
	const threshold = 1.0 / 3
	f.execute(&Command{Operation: SetGuard, Streams: streams, Threshold: threshold})
	startSegment := func(namesGuards bool) *testSegment {
		started := device.startSegment(schema.High, false)
		for column := range channels {
			started.parameters.Overrides = append(started.parameters.Overrides,
				schema.Override{Channel: column, Guards: []float64{threshold}})
		}
		started.encoder.AllowGuardSet(namesGuards)
		return started
	}
	spelledSize := len(startSegment(false).encodeTimes().Payload)
	if namedSize := len(startSegment(true).encodeTimes().Payload); namedSize > spelledSize-4 {
		t.Errorf("a keyframe takes %d bytes with named guards, and %d without", namedSize, spelledSize)
	}
	f.restoreSnapshot(f.takeSnapshot())
	fromMs := f.nowMs
	f.runLive(startSegment(true), 1000)
	expect.Equal(t, "applied", f.site.ListGuards()[0].Applied, true)

	for index := range maxGuardSetCount {
		f.execute(&Command{Operation: SetGuard, Streams: streams, Threshold: float64(index)})
	}
	f.expectCompleteHistory(fromMs, fromMs+1000, channels[0].Bound)
	expect.Equal(t, "rejected frames", len(f.apply(startSegment(true).encodeTimes(f.nowMs)).Rejected), rejectedCount)
	expect.Equal(t, "divergences", f.site.counters.Divergences, 0)
	f.advance(tickMs)
	f.save(startSegment(false).encodeTimes(f.nowMs))
}
