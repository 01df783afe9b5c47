package alarm

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The model's rule raises its alarm above 90, and clears it at 80 or below. Its sensor is faulty at faultValue.
const clearValue, deadbandValue, alarmValue, faultValue = 70, 85, 95, 0

type modelSample struct {
	timeMs int64
	value  float64
	scope  uint32
}

// modelExcursion is a time in which the alarm is active. toMs is 0 if it does not end.
type modelExcursion struct{ fromMs, toMs int64 }

// listModelExcursions is the specification: it evaluates the complete readings one millisecond at a time.
func listModelExcursions(samples []modelSample, rule alarmrule.Rule, staleAfterMs int64) (list []modelExcursion) {
	isActive, heldMs := false, int64(0)
	for index, sample := range samples {
		endMs, isBroken := sample.timeMs+1, true
		if index+1 < len(samples) && samples[index+1].timeMs-sample.timeMs <= staleAfterMs {
			endMs, isBroken = samples[index+1].timeMs, false
		}
		for timeMs := sample.timeMs; timeMs < endMs; timeMs++ {
			heldMs++
			switch {
			case !isActive && sample.value != alarmValue || isActive && sample.value != clearValue:
				heldMs = 0
			case !isActive && heldMs > rule.OnDelay.Milliseconds():
				list = append(list, modelExcursion{fromMs: timeMs})
				isActive, heldMs = true, 0
			case isActive && heldMs > rule.OffDelay.Milliseconds():
				list[len(list)-1].toMs = timeMs
				isActive, heldMs = false, 0
			}
		}
		if isBroken {
			heldMs = 0
		}
	}
	return list
}

// modelDevice sends samples by the rules of the device protocol, and records the events.
type modelDevice struct {
	scenario
	samples []modelSample
	// isPending marks the samples that backfill has to bring. Those below writtenCount exist.
	isPending    []bool
	writtenCount int
	hasSkipped   bool
	events       []Event
}

func (m *modelDevice) sendFrame(t *rapid.T, samples []modelSample, parameters schema.Parameters, isBackfill bool) {
	rows := schema.RowTable{Width: 1}
	for _, sample := range samples {
		qualities, values := rows.AppendRow(sample.timeMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(sample.value)
		if sample.value == faultValue {
			qualities[0] = schema.SensorFault
		}
		// Level 2 has a bound that straddles thresholds.
		rows.Bounds = append(rows.Bounds, []float64{0.1, 1, 7}[parameters.Level])
	}
	frame := Frame{Schema: m.schema, Rows: &rows, Parameters: &parameters, IsBackfill: isBackfill, TimeMs: m.nowMs}
	if len(samples) > 0 {
		frame.TimestampScope = samples[0].scope
	}
	add := (*Device).AddLiveFrame
	if isBackfill {
		add = (*Device).AddHistoricFrame
	}
	m.addFrame([]string{"a"}, frame, add)
	m.events = append(m.events, m.engine.TakeEvents(m.nowMs)...)
	if rapid.Bool().Draw(t, "restores") {
		if err := m.restoreEngine(); err != nil {
			t.Fatal(err)
		}
	}
}

// writeSamples takes the next samples, and skips them or sends them in one live frame.
func (m *modelDevice) writeSamples(t *rapid.T) {
	start := m.writtenCount
	m.writtenCount = min(start+rapid.IntRange(1, 6).Draw(t, "count"), len(m.samples))
	m.nowMs = m.samples[m.writtenCount-1].timeMs
	mode := rapid.SampledFrom([]string{
		"nominal", "nominal", "skipped", "skipped", "delayed", "widened", "straddling", "guarded", "unguarded",
	}).Draw(t, "mode")
	for index := start; index < m.writtenCount; index++ {
		m.isPending[index] = mode != "nominal" || m.hasSkipped
	}
	if mode == "skipped" {
		m.hasSkipped = true
		return
	}
	parameters := schema.Parameters{
		Level:     map[string]uint8{"widened": 1, "straddling": 2}[mode],
		Decimated: mode == "guarded" || mode == "unguarded",
	}
	if m.hasSkipped {
		parameters.Skip, m.hasSkipped = schema.SkipInterruption, false
	}
	if mode == "guarded" {
		parameters.Overrides = []schema.Override{{Guards: []float64{80, 90}}}
	}
	var sent []modelSample
	for index := start; index < m.writtenCount; index++ {
		isEvent := mode == "guarded" && (index == 0 || m.samples[index].value != m.samples[index-1].value)
		if !parameters.Decimated || isEvent || index == m.writtenCount-1 {
			sent = append(sent, m.samples[index])
		}
	}
	if mode == "delayed" {
		m.sendBackfill(t, len(m.samples))
	}
	m.sendFrame(t, sent, parameters, false)
}

// sendBackfill sends the oldest pending samples of one scope.
func (m *modelDevice) sendBackfill(t *rapid.T, maxCount int) {
	var sent []modelSample
	for index := 0; index < m.writtenCount && len(sent) < maxCount; index++ {
		if m.isPending[index] && (len(sent) == 0 || sent[0].scope == m.samples[index].scope) {
			sent, m.isPending[index] = append(sent, m.samples[index]), false
		}
	}
	m.sendFrame(t, sent, schema.Parameters{}, true)
}

func newModelDevice(t *rapid.T, rule alarmrule.Rule) *modelDevice {
	channels := expect.Must(schema.New([]schema.Channel{
		{Name: "temp", Bound: 0.1, MaxBound: 8, Interval: 10 * time.Millisecond},
	}))
	m := &modelDevice{scenario: scenario{
		engine: NewEngine(), schema: channels, devices: []DeviceInfo{{Name: "a", Schema: channels}}, nowMs: startMs,
	}}
	expect.Must(m.engine.Execute(m, &Command{
		Action: SetRules, Rules: []alarmrule.Rule{rule}, LagLimits: schema.LagLimits{50e6, 50e6, 50e6},
	}, m.nowMs))
	timeMs := m.nowMs
	for range rapid.IntRange(1, 40).Draw(t, "run count") {
		value := rapid.SampledFrom([]float64{clearValue, alarmValue, deadbandValue, faultValue}).Draw(t, "value")
		for range rapid.IntRange(1, 6).Draw(t, "run length") {
			timeMs += rapid.SampledFrom([]int64{10, 10, 10, 10, 10, 1, 25, 40, 1000}).Draw(t, "distance")
			m.samples = append(m.samples, modelSample{timeMs: timeMs, value: value})
		}
	}
	m.isPending = make([]bool, len(m.samples))
	return m
}

func TestEveryInterleavingRaisesEachExcursionOnce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		delays := rapid.SampledFrom([]time.Duration{0, 10e6, 25e6, 60e6})
		rule := alarmrule.Rule{
			Name: "hot", Condition: "temp > 90", Deadband: 10,
			OnDelay: delays.Draw(t, "on delay"), OffDelay: delays.Draw(t, "off delay"),
		}
		m := newModelDevice(t, rule)
		backfillPercent := rapid.SampledFrom([]int{0, 20, 60}).Draw(t, "backfill percent")
		for m.writtenCount < len(m.samples) {
			m.writeSamples(t)
			if rapid.IntRange(1, 100).Draw(t, "percentile") > backfillPercent {
				continue
			}
			// After a lost acknowledgement or a restore, the device repeats saved samples.
			repeatCount := rapid.SampledFrom([]int{0, 0, 0, 3, 30}).Draw(t, "repeat count")
			for index := max(m.writtenCount-repeatCount, 0); index < m.writtenCount; index++ {
				m.isPending[index] = true
			}
			m.sendBackfill(t, rapid.IntRange(1, 12).Draw(t, "backfill count"))
		}
		for slices.Contains(m.isPending, true) {
			m.sendBackfill(t, rapid.IntRange(1, 12).Draw(t, "backfill count"))
		}
		p := m.engine.GetDevice("a").points[0]
		excursions := listModelExcursions(m.samples, rule, p.staleAfterMs)
		checkModelEvents(t, m.events, excursions)
		m.checkFinalState(t, excursions)
	})
}

func (m *modelDevice) checkFinalState(t *rapid.T, excursions []modelExcursion) {
	p := m.engine.GetDevice("a").points[0]
	isActive := len(excursions) > 0 && excursions[len(excursions)-1].toMs == 0
	if p.replay != nil || p.status.IsActive != isActive {
		t.Fatalf("replay is %v and IsActive %t, expected nil and %t", p.replay, p.status.IsActive, isActive)
	}
}

// checkModelEvents requires one raise within each excursion, and no other raise or clear within one.
func checkModelEvents(t *rapid.T, events []Event, excursions []modelExcursion) {
	raiseCounts := make([]int, len(excursions))
	for _, event := range events {
		index := slices.IndexFunc(excursions, func(e modelExcursion) bool {
			return e.fromMs <= event.EffectiveMs && (e.toMs == 0 || event.EffectiveMs < e.toMs)
		})
		if event.Kind == EventRaised && index < 0 || event.Kind == EventCleared && index >= 0 {
			t.Fatalf("%v at %d contradicts the excursions %v", event.Kind, event.EffectiveMs, excursions)
		}
		if event.Kind == EventRaised {
			raiseCounts[index]++
		}
	}
	for index, count := range raiseCounts {
		if count != 1 {
			t.Fatalf("excursion %v has %d alarms, expected 1", excursions[index], count)
		}
	}
}
