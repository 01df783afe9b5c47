package alarm

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/legacy"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// BenchmarkSiteSecond evaluates one second of 600 devices with 80 channels at 10 Hz, and a rule on each stream.
func BenchmarkSiteSecond(b *testing.B) {
	b.Run("Nominal", func(b *testing.B) { runSiteSeconds(b, 0, false) })
	b.Run("Widened", func(b *testing.B) { runSiteSeconds(b, 1, false) })
	b.Run("AfterGap", func(b *testing.B) { runSiteSeconds(b, 0, true) })
}

// runSiteSeconds sends live frames at level. With hasGap, earlier rows wait for backfill.
func runSiteSeconds(b *testing.B, level uint8, hasGap bool) {
	const deviceCount, channelCount, rowCount = 600, 80, 5
	channels := make([]schema.Channel, channelCount)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprint("c", index), Interval: 100 * time.Millisecond}
	}
	s := &scenario{engine: NewEngine(), schema: expect.Must(schema.New(channels)), nowMs: startMs}
	for index := range deviceCount {
		s.devices = append(s.devices, DeviceInfo{Name: fmt.Sprint("d", index), Schema: s.schema})
	}
	expect.Must(s.engine.Execute(s, &Command{
		Action: SetRules, Rules: []alarmrule.Rule{{Name: "all", Condition: "* > 1"}},
	}, s.nowMs))
	rows := schema.RowTable{Width: channelCount, Bounds: make([]float64, rowCount*channelCount)}
	for range rowCount {
		qualities, _ := rows.AppendRow(0)
		for column := range qualities {
			qualities[column] = schema.Good
		}
	}
	frame := Frame{Schema: s.schema, Rows: &rows, Parameters: &schema.Parameters{Level: level}, IsLive: true}
	frame.Positions = position.Frame{IsComplete: true, IsNominal: level == 0}
	frame.Positions.End = position.Position{Lineage: 1, BootCount: 1}
	frame.Ledger = new(legacy.Ledger)
	if hasGap {
		frame.Positions.End.Index = 1000
	}
	for b.Loop() {
		for range 10 / rowCount {
			for row := range rows.Times {
				s.nowMs += 100
				rows.Times[row] = s.nowMs
				s.engine.Advance(s.nowMs)
			}
			frame.TimeMs, frame.Positions.Start = s.nowMs, frame.Positions.End
			frame.Positions.End.Index += rowCount
			for _, d := range s.engine.devices {
				d.AddFrame(&frame)
			}
		}
	}
	expect.Equal(b, "event count", len(s.engine.TakeEvents(s.nowMs)), 1)
}
