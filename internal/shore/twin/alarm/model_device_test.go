package alarm

import (
	"slices"
	"time"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// modelDevice sends rows by the rules of the device protocol, and records the events.
type modelDevice struct {
	scenario
	t    *rapid.T
	rule alarmrule.Rule
	// schemas holds the channel list for each priority of the channel.
	schemas [schema.PriorityCount]*schema.Schema
	rows    []modelRow
	// isPending marks the rows that backfill has to bring. Those below writtenCount exist.
	isPending    []bool
	writtenCount int
	hasSkipped   bool
	events       []Event
}

// newModelDevice draws a rule, and rows of one start whose timestamps ascend.
func newModelDevice(t *rapid.T, values ...float64) *modelDevice {
	delays := rapid.SampledFrom([]time.Duration{0, 10e6, 25e6, 60e6})
	m := &modelDevice{t: t, rule: alarmrule.Rule{
		Name: "hot", Condition: "temp > 90", Deadband: 10,
		OnDelay: delays.Draw(t, "on delay"), OffDelay: delays.Draw(t, "off delay"),
	}}
	for priority := range m.schemas {
		m.schemas[priority] = expect.Must(schema.New([]schema.Channel{{
			Name: "temp", Bound: 0.1, MaxBound: 8, Interval: modelIntervalMs * time.Millisecond,
			Priority: schema.Priority(priority),
		}}))
	}
	m.scenario = scenario{
		engine: NewEngine(), schema: m.schemas[0], devices: []DeviceInfo{{Name: "a", Schema: m.schemas[0]}},
		nowMs: startMs,
	}
	m.setRule()
	// A step back of the clock stays after the rule's creation.
	timeMs := m.nowMs + 1_000_000
	values = append(values, clearValue, alarmValue, deadbandValue, faultValue)
	for range rapid.IntRange(3, 40).Draw(t, "run count") {
		value := rapid.SampledFrom(values).Draw(t, "value")
		for range rapid.IntRange(1, 6).Draw(t, "run length") {
			timeMs += rapid.SampledFrom([]int64{10, 10, 10, 10, 10, 1, 25, 40, 1000}).Draw(t, "distance")
			m.rows = append(m.rows, modelRow{
				Position: position.Position{Lineage: 1, BootCount: 1, Index: uint64(len(m.rows))},
				timeMs:   timeMs, value: value,
			})
		}
	}
	m.isPending = make([]bool, len(m.rows))
	return m
}

// setRule puts m.rule in force, without a limit on chatter.
func (m *modelDevice) setRule() {
	m.engine.lagLimits = schema.LagLimits{50e6, 50e6, 50e6}
	m.engine.ActivateEpisodes(m, m.nowMs)
	expect.Must(m.engine.Execute(m, &Command{Action: SetRules, Rules: []alarmrule.Rule{m.rule}}, m.nowMs))
	m.engine.released.limitsChatter = false
}

func (m *modelDevice) getPoint() *point { return m.engine.GetDevice("a").points[0] }

// changeRows applies change to the rows from index on.
func (m *modelDevice) changeRows(index int, change func(*modelRow)) {
	for ; index < len(m.rows); index++ {
		change(&m.rows[index])
	}
}

// markRefusedRows refuses each timestamp that does not follow the last accepted one of its scope.
func (m *modelDevice) markRefusedRows() {
	var acceptedMs int64
	for index := range m.rows {
		row := &m.rows[index]
		if index > 0 && row.scope != m.rows[index-1].scope {
			acceptedMs = 0
		}
		row.isRefused = row.value != absentValue && (row.isRefused || row.timeMs <= acceptedMs)
		if !row.isRefused && row.value != absentValue {
			acceptedMs = row.timeMs
		}
	}
}

// sendFrame sends a frame that covers the rows from start up to end, with those that isSent selects.
func (m *modelDevice) sendFrame(start, end int, frame Frame, isSent func(index int) bool) {
	last := &m.rows[end-1]
	frame.Schema, frame.Priority, frame.TimestampScope = m.schemas[last.priority], last.priority, last.scope
	frame.Rows, frame.TimeMs = &schema.RowTable{Width: 1}, m.nowMs
	frame.Positions.Range = position.Range{Start: m.rows[start].Position, End: last.WithIndex(last.Index + 1)}
	for index := start; index < end; index++ {
		row := &m.rows[index]
		if row.value == absentValue || !isSent(index) {
			continue
		}
		if row.isRefused {
			frame.Tags = append(frame.Tags, protocol.RowTag{
				Row: uint64(len(frame.Rows.Times)), Index: row.Index, AcceptedMs: row.acceptedMs,
			})
		}
		qualities, values := frame.Rows.AppendRow(row.timeMs)
		qualities[0], values[0] = schema.Good, schema.FloatValue(getRowValue(m.rows, index))
		if row.value == faultValue {
			qualities[0] = schema.SensorFault
		}
		// Level 2 has a bound that straddles thresholds.
		frame.Rows.Bounds = append(frame.Rows.Bounds, []float64{0.1, 1, 7}[frame.Parameters.Level])
	}
	if frame.IsLive && m.schema != frame.Schema {
		m.schema = frame.Schema
		m.engine.BindDevices(m, []DeviceInfo{{Name: "a", Schema: m.schema}}, m.nowMs)
	}
	m.addFrame("a", frame)
	m.finishStep()
}

func (m *modelDevice) finishStep() {
	m.events = append(m.events, m.engine.TakeEvents(m.nowMs)...)
	if rapid.Bool().Draw(m.t, "restores") {
		if err := m.restoreEngine(); err != nil {
			m.t.Fatal(err)
		}
	}
}

// findEnd returns the end of at most maxCount rows from start on, which have one scope and satisfy test.
func (m *modelDevice) findEnd(start, maxCount int, test func(index int) bool) (end int) {
	for end = start; end < min(start+maxCount, len(m.rows)) && m.rows[end].scope == m.rows[start].scope && test(end); {
		end++
	}
	return end
}

// writeRows takes the next rows, and skips them or sends them in one live frame as mode says.
func (m *modelDevice) writeRows(maxCount int, mode string) {
	start := m.writtenCount
	end := m.findEnd(start, maxCount, func(int) bool { return true })
	hasRefused := slices.ContainsFunc(m.rows[start:end], func(row modelRow) bool { return row.isRefused })
	parameters := schema.Parameters{
		Level:     map[string]uint8{"widened": 1, "straddling": 2}[mode],
		Decimated: mode == "guarded" || mode == "unguarded",
		Rows:      schema.FrameRows{LacksSamples: hasRefused},
	}
	if m.hasSkipped || start > 0 && m.rows[start].scope != m.rows[start-1].scope {
		parameters.Skip = schema.SkipInterruption
	}
	if mode == "guarded" {
		parameters.Overrides = []schema.Override{{Guards: []float64{80, 90}}}
	}
	frame := Frame{Parameters: &parameters, IsLive: mode != "replaced"}
	frame.Positions.IsComplete = !parameters.Decimated && parameters.Skip == schema.SkipNone && !hasRefused
	frame.Positions.IsNominal = frame.Positions.IsComplete && parameters.Level == 0
	m.writtenCount, m.hasSkipped = end, mode == "skipped" || mode == "lost"
	for index := start; index < end; index++ {
		m.rows[index].isLost = mode == "lost"
		m.isPending[index] = mode == "skipped" || mode == "repeated" || mode != "lost" && !frame.Positions.IsNominal
		if !m.rows[index].isRefused {
			m.nowMs = max(m.nowMs, m.rows[index].timeMs)
		}
	}
	if m.hasSkipped {
		return
	}
	// A paused gateway delivers a frame that backfill has repeated meanwhile.
	if mode == "delayed" || mode == "replaced" {
		for index := start; index < end; index++ {
			m.isPending[index] = true
		}
		m.sendBackfill(len(m.rows))
	}
	m.sendFrame(start, end, frame, func(index int) bool {
		return !m.rows[index].isRefused && (!parameters.Decimated || m.isLastSample(index, end) ||
			mode == "guarded" && m.isEvent(index))
	})
}

func (m *modelDevice) isLastSample(index, end int) bool {
	return !slices.ContainsFunc(m.rows[index+1:end], func(row modelRow) bool {
		return row.value != absentValue && !row.isRefused
	})
}

// isEvent reports whether the row's value differs from the previous accepted one.
func (m *modelDevice) isEvent(index int) bool {
	for _, row := range slices.Backward(m.rows[:index]) {
		if row.value != absentValue && !row.isRefused {
			return row.value != m.rows[index].value
		}
	}
	return true
}

// sendBackfill sends the oldest pending rows of one lane and spool, and sometimes a checkpoint.
func (m *modelDevice) sendBackfill(maxCount int) {
	var starts []int
	for index, row := range m.rows[:m.writtenCount] {
		if m.isPending[index] && !slices.ContainsFunc(starts, func(start int) bool {
			return m.rows[start].priority == row.priority && m.rows[start].Lineage == row.Lineage
		}) {
			starts = append(starts, index)
		}
	}
	if len(starts) == 0 {
		return
	}
	start := rapid.SampledFrom(starts).Draw(m.t, "backfill start")
	end := m.findEnd(start, maxCount, func(index int) bool { return m.isPending[index] })
	clear(m.isPending[start:end])
	frame := Frame{Parameters: &schema.Parameters{}}
	frame.Positions = position.Frame{IsComplete: true, IsNominal: true, IsBackfill: true}
	m.reportLosses()
	m.sendFrame(start, end, frame, func(int) bool { return true })
	if rapid.IntRange(0, 4).Draw(m.t, "checkpoint") == 0 {
		m.sendCheckpoint(m.rows[start].Lineage)
	}
}

func (m *modelDevice) reportLosses() {
	for _, row := range m.rows[:m.writtenCount] {
		if row.isLost {
			lost := position.Range{Start: row.Position, End: row.WithIndex(row.Index + 1)}
			m.getLedger("a", row.priority).AddLoss(lost)
		}
	}
}

// sendCheckpoint states the first pending row of a spool, or its end.
func (m *modelDevice) sendCheckpoint(lineage uint32) {
	var settled position.Position
	for index, row := range m.rows[:m.writtenCount] {
		if row.Lineage == lineage && m.isPending[index] {
			settled = row.Position
			break
		} else if row.Lineage == lineage {
			settled = row.WithIndex(row.Index + 1)
		}
	}
	m.reportLosses()
	m.addCheckpoint("a", settled)
	m.finishStep()
}

// finishAndCheck sends all pending rows, and compares the journal and the final state with the specification.
func (m *modelDevice) finishAndCheck() {
	for slices.Contains(m.isPending, true) {
		m.sendBackfill(rapid.IntRange(1, 12).Draw(m.t, "backfill count"))
	}
	for lineage := range m.rows[len(m.rows)-1].Lineage {
		m.sendCheckpoint(lineage + 1)
	}
	p := m.getPoint()
	instants := evaluateRows(m.rows, m.rule, p.staleAfterMs)
	checkEvents(m.t, m.events, instants)
	if isActive := len(instants) > 0 && instants[len(instants)-1].isActive; p.status.IsActive != isActive {
		m.t.Fatalf("IsActive is %t, expected %t", p.status.IsActive, isActive)
	}
	// Only a replaced spool can still bring rows.
	if p.timeline != nil && m.rows[len(m.rows)-1].Lineage == 1 {
		m.t.Fatalf("timeline is %+v, expected nil", p.timeline)
	}
}
