package alarm

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/legacy"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startMs is the time that a scenario calls 0. Its other times are whole seconds.
const startMs = 1_800_000_000_000

// scenario is a Host whose devices have the channels temp and flow, with one sample a second.
type scenario struct {
	engine  *Engine
	schema  *schema.Schema
	devices []DeviceInfo
	nowMs   int64
	output  strings.Builder
	// formerSchema preceded schema.
	formerSchema *schema.Schema
	// isVersion2 is that of each Command.
	isVersion2 bool
	// ledgers holds those of each device's lanes.
	ledgers map[string]*[schema.PriorityCount]legacy.Ledger
}

func (s *scenario) ListDevices() []DeviceInfo         { return s.devices }
func (s *scenario) GetStreams(string) Streams         { return s }
func (s *scenario) GetLiveValue(int) LiveValue        { return LiveValue{} }
func (s *scenario) ListManualGuards(string) []float64 { return nil }
func (s *scenario) SetAlarms(string, *Device)         {}

func (s *scenario) RunParallel(count int, task func(int)) {
	for index := range count {
		task(index)
	}
}

func (s *scenario) restoreEngine() error {
	state := s.engine.AppendSiteState(nil)
	for index := range s.engine.GetDeviceCount() {
		state = s.engine.AppendDeviceState(state, index)
	}
	original, reader := s.engine, wire.NewReader(state)
	if !original.HasVersion(episodesVersion) {
		original.resetClearTimes()
	}
	s.engine = ReadEngine(reader, func(string) *schema.Schema { return s.schema })
	return cmp.Or(reader.Finish(), compareState(reflect.ValueOf(original), reflect.ValueOf(s.engine)))
}

// TestScenarios runs these commands, and prints the events. The Engine is restored from its state after each.
//
//	devices NAME...
//	rule NAME [on=S] [off=S] [deadband=N], with the condition as input
//	live|backfill DEVICE... at=S [row=S] [skip] [decimated] [lineage=N] [boot=N] [refused|estimated=ROW],
//	    with temp's readings as input; x is a fault, and - no sample. Each boot is a timestamp scope. A row's index
//	    is row, by default at, in milliseconds.
//	    returned=S names a row that was lost, and pending=S one that was pending.
//	checkpoint DEVICE row=S [lineage=N] [boot=N]
//	load at=S, with a stored state in base64 as input
//	intervals S, a new channel list; backfill with the argument former has the previous one
//	version N, of the later commands
//	wait until=S
//	acknowledge|shelve|unshelve|suppress|unsuppress PATTERN [for=S] [through=SEQUENCE]
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &scenario{engine: NewEngine(), nowMs: startMs, schema: expect.Must(schema.New([]schema.Channel{
			{Name: "temp", Bound: 0.1, MaxBound: 1, Interval: time.Second},
			{Name: "flow", Bound: 0.1, MaxBound: 1, Interval: time.Second},
		}))}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s.output.Reset()
			if err := s.runCommand(data); err != nil {
				fmt.Fprintln(&s.output, "error:", err)
			}
			s.finishEntry()
			expect.NoError(t, s.restoreEngine())
			return s.output.String()
		})
	})
}

var scenarioActions = map[string]Action{
	"acknowledge": Acknowledge, "shelve": Shelve, "unshelve": Unshelve, "suppress": Suppress, "unsuppress": Unsuppress,
	"rule": SetRules,
}

func (s *scenario) runCommand(data *datadriven.TestData) error {
	var names []string
	numbers := map[string]float64{}
	for _, argument := range data.CmdArgs {
		if len(argument.Vals) > 0 {
			numbers[argument.Key] = expect.Must(strconv.ParseFloat(argument.Vals[0], 64))
		} else if argument.Key != "skip" && argument.Key != "decimated" && argument.Key != "former" {
			names = append(names, argument.Key)
		}
	}
	getDuration := func(key string) time.Duration { return time.Duration(numbers[key] * float64(time.Second)) }
	switch data.Cmd {
	case "devices":
		for _, name := range names {
			s.devices = append(s.devices, DeviceInfo{Name: name, Schema: s.schema})
			s.engine.BindDevices(s, s.devices[len(s.devices)-1:], s.nowMs)
		}
	case "version":
		s.isVersion2 = names[0] == "2"
	case "intervals":
		channels := slices.Clone(s.schema.Channels)
		for index := range channels {
			channels[index].Interval = expect.Must(time.ParseDuration(names[0] + "s"))
		}
		s.formerSchema, s.schema = s.schema, expect.Must(schema.New(channels))
		for index := range s.devices {
			s.devices[index].Schema = s.schema
		}
		s.engine.BindDevices(s, s.devices, s.nowMs)
	case "load":
		reader := wire.NewReader(expect.Must(base64.StdEncoding.DecodeString(data.Input)))
		s.engine = ReadEngine(reader, func(string) *schema.Schema { return s.schema })
		s.nowMs = startMs + getDuration("at").Milliseconds()
		return reader.Finish()
	case "checkpoint":
		s.addCheckpoint(names[0], getPosition(numbers, numbers["row"]))
	case "wait":
		s.waitUntil(startMs + getDuration("until").Milliseconds())
	case "live", "backfill":
		s.addReadings(data, names, numbers)
	default:
		command := Command{
			Action: scenarioActions[data.Cmd], Author: Author{Token: "anna"}, Streams: names,
			Duration: getDuration("for"), ThroughSequence: uint64(numbers["through"]),
		}
		if s.isVersion2 {
			command.released = releasedCommand{version: 2, lagLimits: schema.DefaultLagLimits()}
		}
		if command.Action == SetRules && !s.isVersion2 {
			s.engine.ActivateEpisodes(s, s.nowMs)
		}
		if command.Action == SetRules {
			command.Rules = []alarmrule.Rule{{
				Name: names[0], Condition: data.Input, OnDelay: getDuration("on"), OffDelay: getDuration("off"),
				Deadband: numbers["deadband"],
			}}
		}
		_, err := s.engine.Execute(s, &command, s.nowMs)
		return err
	}
	return nil
}

func (s *scenario) waitUntil(timeMs int64) {
	for s.nowMs < timeMs {
		s.finishEntry()
		s.nowMs += checkIntervalMs
	}
}

func getPosition(numbers map[string]float64, seconds float64) position.Position {
	return position.Position{
		Lineage: uint32(cmp.Or(numbers["lineage"], 1)), BootCount: uint64(cmp.Or(numbers["boot"], 1)),
		Index: uint64(max(seconds*1000, 0)),
	}
}

// addReadings sends backfill as one frame, and each live row as a frame at its own time.
func (s *scenario) addReadings(data *datadriven.TestData, devices []string, numbers map[string]float64) {
	timeMs, firstRow := startMs+int64(numbers["at"]*1000), cmp.Or(numbers["row"], numbers["at"])
	frame := Frame{
		Schema: s.schema, Rows: &schema.RowTable{Width: 2}, IsLive: data.Cmd == "live",
		Parameters: &schema.Parameters{Decimated: data.HasArg("decimated")}, TimeMs: s.nowMs,
		TimestampScope: uint32(numbers["lineage"]*100 + numbers["boot"]),
	}
	frame.Positions.Start, frame.Positions.IsBackfill = getPosition(numbers, firstRow-1), !frame.IsLive
	if row, found := numbers["refused"]; found {
		frame.Tags = []protocol.RowTag{{Row: uint64(row), Index: getPosition(numbers, firstRow+row).Index - 1}}
	}
	if row, found := numbers["estimated"]; found {
		index := getPosition(numbers, firstRow+row).Index - 1
		frame.Tags = []protocol.RowTag{{Row: uint64(row), Index: index, IsTimeEstimated: true}}
	}
	if row, found := numbers["returned"]; found {
		frame.ReturnedRows = position.Range{Start: getPosition(numbers, row-1), End: getPosition(numbers, row)}
	}
	if row, found := numbers["pending"]; found {
		frame.PendingRows = position.Range{Start: getPosition(numbers, row-1), End: getPosition(numbers, row)}
	}
	if data.HasArg("former") {
		frame.Schema = s.formerSchema
	}
	if data.HasArg("skip") {
		frame.Parameters.Skip = schema.SkipInterruption
	}
	for index, text := range strings.Fields(data.Input) {
		qualities, values := frame.Rows.AppendRow(timeMs + int64(index)*1000)
		frame.Rows.Bounds = append(frame.Rows.Bounds, 0.1, 0.1)
		qualities[0], qualities[1] = schema.Good, schema.Good
		switch text {
		case "x":
			qualities[0], values[0] = schema.SensorFault, schema.FloatValue(math.NaN())
		case "-":
			qualities[0] = schema.Absent
		default:
			values[0] = schema.FloatValue(expect.Must(strconv.ParseFloat(text, 64)))
		}
		frame.Positions.End = getPosition(numbers, firstRow+float64(index))
		frame.Positions.IsComplete = !frame.IsLive ||
			!frame.Parameters.Decimated && frame.Parameters.Skip == schema.SkipNone
		frame.Positions.IsNominal = frame.Positions.IsComplete
		if frame.IsLive {
			s.waitUntil(frame.Rows.Times[0])
			frame.TimeMs = s.nowMs
			for _, name := range devices {
				// A live frame continues the previous one, unless it states a skip.
				previousEnd := s.getLedger(name, schema.High).GetEnd()
				frame.Positions.Start = position.Max(previousEnd, frame.Positions.End.WithIndex(0))
				if frame.Parameters.Skip != schema.SkipNone {
					frame.Positions.Start = frame.Positions.End
				}
				s.addFrame(name, frame)
			}
			frame.Rows, frame.Parameters.Skip = &schema.RowTable{Width: 2}, schema.SkipNone
		}
	}
	if !frame.IsLive {
		frame.Positions.FollowsLoss = data.HasArg("skip")
		for _, name := range devices {
			s.addFrame(name, frame)
		}
	}
}

func (s *scenario) getLedger(device string, priority schema.Priority) *legacy.Ledger {
	if s.ledgers == nil {
		s.ledgers = map[string]*[schema.PriorityCount]legacy.Ledger{}
	}
	if s.ledgers[device] == nil {
		s.ledgers[device] = new([schema.PriorityCount]legacy.Ledger)
	}
	return &s.ledgers[device][priority]
}

func (s *scenario) addFrame(device string, frame Frame) {
	ledger := s.getLedger(device, frame.Priority)
	ledger.AddFrame(&frame.Positions)
	frame.Ledger = ledger
	s.engine.GetDevice(device).AddFrame(&frame)
	s.engine.CollectEvents(s.engine.GetDevice(device))
}

func (s *scenario) addCheckpoint(device string, settled position.Position) {
	s.engine.GetDevice(device).AddCheckpoint(settled, func(rows position.Range) bool {
		return slices.ContainsFunc(s.ledgers[device][:], func(l legacy.Ledger) bool { return l.HasLost(rows) })
	})
	s.engine.CollectEvents(s.engine.GetDevice(device))
}

func (s *scenario) finishEntry() {
	s.engine.Advance(s.nowMs)
	for _, event := range s.engine.TakeEvents(s.nowMs) {
		alarm := &event.Alarm
		line := fmt.Sprintf("%d at %v: %v %s %s/%s -> %v %v", event.Sequence, float64(event.EffectiveMs-startMs)/1000,
			event.Kind, alarm.Rule, alarm.Device, alarm.Channel, alarm.GetState(), alarm.Cause)
		if event.Kind == EventRaised && alarm.Raise.IsLate {
			line += " late"
		}
		fmt.Fprintln(&s.output, strings.Join(strings.Fields(line+" "+event.Token), " "))
	}
}
