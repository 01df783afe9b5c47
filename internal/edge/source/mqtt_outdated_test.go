package source

import (
	"fmt"
	"testing"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const slowChannels = ",interval\nlimit,0,0,low,10m\nmode,0,0,low,10m"

// skipRecorder is a Sink whose channels have their newest samples at newestMs.
type skipRecorder struct {
	*Recorder
	newestMs int64
	skipped  []string
}

func (r *skipRecorder) GetNewestTimeMs(int) int64 { return r.newestMs }

func (r *skipRecorder) SkipSample(channel int, quality schema.Quality, _ schema.Value) bool {
	r.skipped = append(r.skipped, fmt.Sprint(channel, " ", quality))
	return true
}

func recordSkips(b *scriptedBroker) *skipRecorder {
	r := &skipRecorder{Recorder: b.Recorder, newestMs: noonMs}
	b.session.scans.sink = r
	return r
}

func TestCopyOfALiveMessageIsNoSkippedSample(t *testing.T) {
	b := startScriptedBroker(t, t.TempDir(), config.Source{Topic: "t1"}, slowChannels)
	s, message := b.session, mqtt.Message{Topic: "t1", Payload: []byte(`{"limit": 400}`)}
	b.deliver("t1", `{"limit": 400}`)
	b.deliver("t1", `{"limit": 500}`)
	s.addMessages(s.persistent, message)
	expect.Equal(t, "the number of skipped samples", b.skippedCount.Load(), 0)
	s.resetTopics()
	s.addMessages(s.persistent, message)
	expect.Equal(t, "that number in the next session", b.skippedCount.Load(), 1)
}

func TestOutageLosesTheSamplesThatNoBrokerQueues(t *testing.T) {
	b := startScriptedBroker(t, t.TempDir(), config.Source{Topic: "t1"}, slowChannels)
	s, r := b.session, recordSkips(b)
	s.addMessages(s.persistent, mqtt.Message{Topic: "t1", Payload: []byte(formatWind(0, `"limit": 1`)), PacketID: 1})
	s.addMessages(s.persistent, mqtt.Message{Topic: "t1", Payload: []byte(formatWind(0, `"mode": 1`))})
	s.skipLostSamples(true, s.scans.rowWriter)
	expect.Equal(t, "the samples with a queue", r.skipped, []string{"1 absent"})
	r.skipped = nil
	s.skipLostSamples(false, s.scans.rowWriter)
	expect.Equal(t, "the samples without one", r.skipped, []string{"0 absent", "1 absent"})
}

func TestRestartRepeatsTheSkippedSamplesThatNoSampleHasFollowed(t *testing.T) {
	directory, settings := t.TempDir(), config.Source{Topic: "t1"}
	b := startScriptedBroker(t, directory, settings, slowChannels)
	s := b.session
	recordSkips(b)
	s.skipLostSamples(false, s.scans.rowWriter)
	s.addMessages(s.persistent, mqtt.Message{Topic: "t1", Payload: []byte(`{"limit": 500}`)})
	b.commit()
	for newestMs, expected := range map[int64][]string{noonMs: {"0 no_data", "1 absent"}, noonMs + 1: nil} {
		settings.URL = "mqtt://127.0.0.1"
		next, recorder := newSource(t, Options{Settings: settings}, slowChannels)
		expect.NoError(t, next.loadAdaptations(directory))
		r := &skipRecorder{Recorder: recorder, newestMs: newestMs}
		next.adapter.(*mqttAdapter).openState(newRowWriter(next, r))
		expect.Equal(t, "the skipped samples", r.skipped, expected)
	}
}

func TestOutageAfterARestartLosesTheSamplesOfQoS0(t *testing.T) {
	directory, settings := t.TempDir(), config.Source{Topic: "t1"}
	b := startScriptedBroker(t, directory, settings, slowChannels)
	for _, packetID := range []uint16{1, 0} {
		payload := []byte(formatWind(int64(1-packetID), `"mode": 1`))
		b.session.addMessages(b.session.persistent, mqtt.Message{Topic: "t1", Payload: payload, PacketID: packetID})
		b.commit()
	}
	b = startScriptedBroker(t, directory, settings, slowChannels)
	r := recordSkips(b)
	b.session.skipLostSamples(true, b.session.scans.rowWriter)
	expect.Equal(t, "the lost samples", r.skipped, []string{"1 absent"})
}
