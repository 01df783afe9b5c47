package source

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// scriptedBroker is a session with the data directory of a device, whose messages the test delivers.
type scriptedBroker struct {
	*Recorder
	t       *testing.T
	session *mqttSession
	// clockErrorMs is how far the device's clock is behind cluster time, which it knows if hasClusterTime.
	clockErrorMs                      int64
	hasClusterTime, areTimesEstimated bool
}

func (b *scriptedBroker) HasClusterTime() bool { return b.hasClusterTime }

func (b *scriptedBroker) GetTimestampMs(timeMs int64) int64 { return timeMs + b.clockErrorMs }

func (b *scriptedBroker) SetTimesEstimated(isEstimated bool) { b.areTimesEstimated = isEstimated }

func startScriptedBroker(t *testing.T, directory string, settings config.Source, channels string) *scriptedBroker {
	settings.URL = "mqtt://127.0.0.1"
	s, r := newSource(t, Options{Settings: settings}, channels)
	expect.NoError(t, s.loadAdaptations(directory))
	b := &scriptedBroker{Recorder: r, t: t}
	writer := newRowWriter(s, b)
	b.session = &mqttSession{mqttAdapter: s.adapter.(*mqttAdapter), persistent: &mqtt.Client{}, clean: &mqtt.Client{}}
	b.session.openState(writer)
	b.session.scans = newScanWriter(writer, 0)
	b.commit()
	return b
}

func (b *scriptedBroker) commit() {
	for s := b.session; ; {
		s.rereadBeforeDeferredRecords()
		s.scans.drain()
		if s.startCommit(b.t.Context()); s.running == nil {
			return
		}
		expect.NoError(b.t, s.finishCommit(<-s.running))
	}
}

func (b *scriptedBroker) deliver(topic, payload string) {
	b.session.addMessages(b.session.clean, mqtt.Message{Topic: topic, Payload: []byte(payload), Arrival: time.Now()})
	b.commit()
}

func formatWind(timeMs int64, members string) string {
	return fmt.Sprintf(`{"time": %d, %s}`, noonMs+timeMs, members)
}

func TestDeadLetterDoesNotTakeOverAnEditedChannel(t *testing.T) {
	for _, row := range []string{"speed,0,0,high,wind", "speed,0,0,high,Wind"} {
		directory, settings := t.TempDir(), config.Source{Topic: "t1/#"}
		b := startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
		b.deliver("t1/data", formatWind(0, `"wind": 7`))
		b.deliver("t1/forecast", formatWind(100, `"wind": 99`))
		b = startScriptedBroker(t, directory, settings, ",address\n"+row)
		b.deliver("t1/data", formatWind(200, `"wind": 8`))
		b.checkSamples(t, "speed", sample{noonMs + 200, "8"})
	}
}

func TestDeadLetterWaitsUntilALiveMessageHasChosenTheMachine(t *testing.T) {
	directory, settings := t.TempDir(), config.Source{Topic: "park"}
	b := startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
	b.deliver("park", formatWind(0, `"rack": "b", "wind": 26`))
	b.deliver("park", formatWind(100, `"rack": "a", "wind": 6`))
	settings.Mapping = table.Mapping{table.RoleIdentity: {"rack"}}
	startScriptedBroker(t, directory, settings, "\nwind,0,0,high").checkSamples(t, "wind")
	b = startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
	b.deliver("park", formatWind(200, `"rack": "a", "wind": 7`))
	b.checkSamples(t, "wind", sample{noonMs + 100, "6"}, sample{noonMs + 200, "7"})
}

func TestDeadLetterHasClusterTimeOrIsEstimated(t *testing.T) {
	for hasClusterTime, clockErrorMs := range map[bool]int64{true: 600_000, false: 0} {
		directory, settings := t.TempDir(), config.Source{Topic: "t1"}
		b := startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
		b.hasClusterTime, b.clockErrorMs = hasClusterTime, clockErrorMs
		startMs := time.Now().UnixMilli()
		b.deliver("t1", `{"note": "automatic", "wind": 7}`)
		settings.Mapping = table.Mapping{table.RoleIgnore: {"note"}}
		b = startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
		expect.Equal(t, "whether the time is corrected", b.getLatest("wind").timeMs >= startMs+clockErrorMs-1, true)
		expect.Equal(t, "areTimesEstimated", b.areTimesEstimated, !hasClusterTime)
	}
}

func TestBacklogIsDecodedInBatches(t *testing.T) {
	b := startScriptedBroker(t, t.TempDir(), config.Source{Topic: "t1"}, "\nwind,0,0,high")
	messages := make(chan mqtt.Message, 8)
	for timeMs := range int64(cap(messages)) {
		payload := formatWind(100*timeMs, `"wind": 7`) + strings.Repeat(" ", maxBatchSize/2)
		messages <- mqtt.Message{Topic: "t1", Payload: []byte(payload)}
	}
	b.session.clean.Messages = messages
	expect.Equal(t, "the size of a batch", b.session.addMessages(b.session.clean, <-messages), 2)
	b.session.addLastMessages(t.Context(), b.session.clean, len(messages))
	b.commit()
	expect.Equal(t, "the number of samples", len(b.getSamples("wind")), cap(messages))
}

func TestAllFilesOfDeadLettersPrecedeTheMessageThatReleasesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, settings := t.TempDir(), config.Source{Topic: "t1/#"}
		for index := range int64(3) { // Each start begins a file.
			b := startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
			b.deliver("t1/data", formatWind(100*index, `"note": "automatic", "wind": 7`))
		}
		settings.Mapping = table.Mapping{table.RoleIgnore: {"note"}}
		b := startScriptedBroker(t, directory, settings, "\nwind,0,0,high")
		b.deliver("t1/data", formatWind(300, `"wind": 8`))
		b.checkSamples(t, "wind",
			sample{noonMs, "7"}, sample{noonMs + 100, "7"}, sample{noonMs + 200, "7"}, sample{noonMs + 300, "8"})
	})
}

func TestClientIDOutlastsOnlyAReplacedAuthority(t *testing.T) {
	directory := t.TempDir()
	getClientID := func(deviceID string, followsRenewal bool) string {
		s, r := newSource(t, Options{Settings: config.Source{URL: "mqtt://127.0.0.1/park"}}, "\nwind,0,0,high")
		s.directory, s.deviceID, s.followsRenewal = directory, deviceID, followsRenewal
		a := s.adapter.(*mqttAdapter)
		a.openState(newRowWriter(s, r))
		expect.NoError(t, a.storeCommit(&commit{origins: a.encodeOrigins()}))
		return a.getPersistentClientID()
	}
	first := getClientID("01/plant/t1/", false)
	expect.Equal(t, "the ID with a new authority", getClientID("02/plant/t1/", true), first)
	expect.Equal(t, "the ID after a further renewal", getClientID("02/plant/t1/", false), first)
	expect.Equal(t, "whether another deployment has it", getClientID("03/plant/t1/", false) == first, false)
}

func TestDeadLetterWritesOnlyTheSamplesThatWereInvalid(t *testing.T) {
	directory, settings := t.TempDir(), config.Source{Topic: "t1"}
	const channels = ",unit,type,scale\nwind,0,0,high,m/s,float,%s\npower,0,0,high,kW,float,%s"
	deliver := func(b *scriptedBroker, timeMs int64) {
		b.session.addMessages(b.session.persistent, mqtt.Message{Topic: "t1", Payload: fmt.Appendf(nil,
			"time,tag,value,unit\n%d,wind,5,m/s\n%[1]d,power,2000,W\n", noonMs+timeMs)})
		b.commit()
	}
	b := startScriptedBroker(t, directory, settings, fmt.Sprintf(channels, "", ""))
	deliver(b, 0)
	b.checkSamples(t, "wind", sample{noonMs, "5"})
	b = startScriptedBroker(t, directory, settings, fmt.Sprintf(channels, "2", "0.001"))
	deliver(b, 100)
	b.checkSamples(t, "wind", sample{noonMs + 100, "10"})
	b.checkSamples(t, "power", sample{noonMs, "2"}, sample{noonMs + 100, "2"})
}
