package source

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRepeatedRetainedValueIsTakenFromItsThirdMessage(t *testing.T) {
	s, _ := newSource(t, Options{Settings: config.Source{URL: "mqtt://127.0.0.1/brake"}}, "\nbrake,0,0,low")
	a := s.adapter.(*mqttAdapter)
	listTakenTimes := func(timesMs ...int64) (takenMs []int64) {
		for _, timeMs := range timesMs {
			message := mqtt.Message{Payload: []byte("1"), IsRetained: true, Arrival: time.UnixMilli(noonMs + timeMs)}
			if !a.mayBeRetained(message, "5") {
				takenMs = append(takenMs, timeMs)
			}
		}
		return takenMs
	}
	expect.Equal(t, "the times", listTakenTimes(0, 1000, 2000, 3000, 9000, 9100, 9200), []int64{2000, 3000, 9200})
	for timeMs := int64(9500); timeMs < 12_000; timeMs += 500 {
		a.resetTopics()
		expect.Equal(t, "the number of stored messages taken in a new session", len(listTakenTimes(timeMs)), 0)
	}
}

func TestSinkLearnsOfEachSkippedSampleWithoutATimestamp(t *testing.T) {
	b := startScriptedBroker(t, t.TempDir(), config.Source{Topic: "limit"}, "\nlimit,0,0,low")
	s, payload := b.session, []byte(`{"limit": 500}`)
	s.addMessages(s.persistent, mqtt.Message{Topic: "limit", Payload: payload})
	s.addMessages(s.clean, mqtt.Message{Topic: "limit", Payload: payload, IsRetained: true, Arrival: time.Now()})
	s.addMessages(s.clean, mqtt.Message{Topic: "limit", Payload: payload, Delay: time.Minute})
	b.deliver("limit", string(payload))
	expect.Equal(t, "the number of skipped samples", b.skippedCount.Load(), 3)
}
