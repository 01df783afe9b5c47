package allocator

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// TestScenarios runs the files in testdata. Rates are in bytes per second, and each level halves a lane's.
//
//	reset [batch-rows] [low-limit=D]
//	link [rate=N] [loss=N] [repair=D] [transit=D] [queued=(HIGH,NORMAL,LOW)] [faded=BOOL]
//	     [size-error=N] [high-size-error=N] [backfill=BOOL]
//	add priority=P count=N rate=N [lane settings]
//	set priority=P [index=N] [lane settings]
//	allocate [after=D]
//
// The lane settings are rate, age (of the oldest lane; the others are spread evenly below it, unless is-spread=false),
// past-rate (of the unsent rows), decimated-size, keyframe-size, shared-size, row-rate, source-delay, decimate=BOOL,
// silent=BOOL, training=BOOL and step (L for a level, with D or S appended).
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newScenario(false)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			switch data.Cmd {
			case "reset":
				s = newScenario(data.HasArg("batch-rows"))
				data.MaybeScanArgs(t, "low-limit", &s.allocator.limits[schema.Low])
			case "link":
				s.setLink(t, data)
			case "add", "set":
				s.setLanes(t, data)
			case "allocate":
				after := 50 * time.Millisecond
				data.MaybeScanArgs(t, "after", &after)
				return s.allocate(after)
			default:
				t.Fatalf("command %q is unknown", data.Cmd)
			}
			return ""
		})
	})
}

// laneModel gives the reports of a lane.
type laneModel struct {
	Lane
	rate, pastRate float64
	age            time.Duration
	isSilent       bool
}

type scenario struct {
	now       time.Duration
	allocator *Allocator
	input     Input
	lanes     [schema.PriorityCount][]*laneModel
}

func newScenario(batchRows bool) *scenario {
	allocator := New(schema.DefaultLagLimits(), batchRows)
	allocator.allocationTime = time.Minute
	return &scenario{
		now: time.Minute, allocator: allocator,
		input: Input{
			Rate: 10_000, ChunkOverhead: 2, TransitTime: 400 * time.Millisecond, RepairTime: 1200 * time.Millisecond,
		},
	}
}

func (s *scenario) setLink(t *testing.T, data *datadriven.TestData) {
	data.MaybeScanArgs(t, "rate", &s.input.Rate)
	data.MaybeScanArgs(t, "repair", &s.input.RepairTime)
	data.MaybeScanArgs(t, "transit", &s.input.TransitTime)
	data.MaybeScanArgs(t, "loss", &s.input.LossRate)
	data.MaybeScanArgs(t, "size-error", &s.input.SizeError)
	data.MaybeScanArgs(t, "high-size-error", &s.input.HighSizeError)
	data.MaybeScanArgs(t, "backfill", &s.input.SavesBytes)
	data.MaybeScanArgs(t, "faded", &s.input.IsFaded)
	data.MaybeScanArgs(t, "queued", &s.input.Queued[0], &s.input.Queued[1], &s.input.Queued[2])
}

func (s *scenario) setLanes(t *testing.T, data *datadriven.TestData) {
	var name string
	data.ScanArgs(t, "priority", &name)
	priority, err := schema.ParsePriority(name)
	if err != nil {
		t.Fatal(err)
	}
	selected := s.lanes[priority]
	var number int
	if data.MaybeScanArgs(t, "index", &number) {
		selected = selected[number : number+1]
	} else if data.MaybeScanArgs(t, "count", &number) {
		selected = s.addLanes(priority, number)
	}
	for index, lane := range selected {
		if data.MaybeScanArgs(t, "age", &lane.age) {
			isSpread := true
			data.MaybeScanArgs(t, "is-spread", &isSpread)
			if isSpread {
				lane.age = lane.age * time.Duration(index+1) / time.Duration(len(selected))
			}
		}
		data.MaybeScanArgs(t, "rate", &lane.rate)
		data.MaybeScanArgs(t, "past-rate", &lane.pastRate)
		data.MaybeScanArgs(t, "decimated-size", &lane.Report.DecimatedSize)
		data.MaybeScanArgs(t, "keyframe-size", &lane.Report.KeyframeSize)
		data.MaybeScanArgs(t, "shared-size", &lane.SharedSize)
		data.MaybeScanArgs(t, "row-rate", &lane.Report.RowRate)
		data.MaybeScanArgs(t, "source-delay", &lane.Report.SourceDelay)
		data.MaybeScanArgs(t, "decimate", &lane.AllowsDecimation)
		data.MaybeScanArgs(t, "training", &lane.IsTrainingSource)
		data.MaybeScanArgs(t, "silent", &lane.isSilent)
		var step string
		if data.MaybeScanArgs(t, "step", &step) {
			lane.Step = lan.Step{
				Level: step[0] - '0', Decimated: strings.Contains(step, "D"), Shed: strings.Contains(step, "S"),
			}
		}
	}
}

func (s *scenario) addLanes(priority schema.Priority, count int) []*laneModel {
	for range count {
		lane := &laneModel{}
		lane.AllowsDecimation = true
		lane.Report = lan.LaneReport{RowRate: 10, FrameOverhead: 3, DecimatedSize: 10, TopLevel: 2}
		s.lanes[priority] = append(s.lanes[priority], lane)
		s.input.Lanes[priority] = append(s.input.Lanes[priority], &lane.Lane)
	}
	return s.lanes[priority][len(s.lanes[priority])-count:]
}

func (l *laneModel) report(now time.Duration) {
	if l.isSilent {
		return
	}
	l.ReportTime, l.SentTime = now, now-l.age
	for level := range l.Report.Levels {
		l.Report.Levels[level] = lan.LevelCost{
			Rate: math.Ldexp(l.rate, -level), Backlog: math.Ldexp(cmp.Or(l.pastRate, l.rate), -level) * l.age.Seconds(),
		}
	}
}

// allocate describes each priority by its lanes' steps and its schedule.
func (s *scenario) allocate(after time.Duration) string {
	s.now += after
	for priority, lanes := range s.lanes {
		s.input.Waits[priority] = 0
		for _, lane := range lanes {
			lane.report(s.now)
			if !lane.Shed {
				s.input.Waits[priority] = max(s.input.Waits[priority], lane.age)
			}
		}
	}
	decision := s.allocator.decision
	result := s.allocator.Allocate(s.now, &s.input)
	var text strings.Builder
	var reasons []string
	for priority, lanes := range s.lanes {
		if len(lanes) == 0 {
			continue
		}
		fmt.Fprintf(&text, "%-6v", schema.Priority(priority))
		for _, lane := range lanes {
			fmt.Fprintf(&text, " %-2s", formatStep(lane.Step))
			if lane.Decision == decision+1 {
				reasons = append(reasons, [...]string{"none", "overload", "capacity-drop", "recovery"}[lane.Reason])
			}
		}
		schedule := result.Schedules[priority]
		fmt.Fprintf(&text, " every %v of at most %v", schedule.Interval, schedule.MaxInterval)
		if schedule.Span != lan.MaxDuration {
			fmt.Fprintf(&text, ", span %v", schedule.Span)
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "load %.2f, backlog %.0f, copies %d, leases %v, changes %v\n",
		result.Demand/s.input.Rate, result.Backlog, result.CopyCount, result.AllowsLeases, slices.Compact(reasons))
	if result.ParityDelay > 0 {
		fmt.Fprintf(&text, "parity after %v\n", result.ParityDelay)
	}
	return text.String()
}

func formatStep(step lan.Step) string {
	switch {
	case step.Shed:
		return "S"
	case step.Decimated:
		return strconv.Itoa(int(step.Level)) + "D"
	}
	return strconv.Itoa(int(step.Level))
}
