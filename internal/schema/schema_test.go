package schema

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
)

var testChannels = []Channel{
	{Name: "oil_temp", Unit: "°C", Bound: 0.1, MaxBound: 1.6, Priority: Low, Interval: time.Minute},
	{Name: "rotor_speed", Unit: "rpm", Bound: 0.02, MaxBound: 0.07, Priority: High},
	{Name: "alarm", Priority: High, Kind: Int},
}

func TestSchemaGroupsLanesAndSurvivesEncoding(t *testing.T) {
	original, err := New(testChannels)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(original.Lanes[High].Indexes, []int{1, 2}) ||
		!reflect.DeepEqual(original.LaneIndexes, []int{0, 0, 1}) {
		t.Errorf("high lane = %v, lane indexes = %v", original.Lanes[High].Indexes, original.LaneIndexes)
	}
	if parsed, err := Parse(original.Append(nil)); err != nil || !reflect.DeepEqual(parsed, original) {
		t.Errorf("parsed = %+v, err = %v", parsed, err)
	}
}

func TestPeriodSurvivesEncodingAndLeavesOtherHashesUnchanged(t *testing.T) {
	basic, _ := New(testChannels)
	if hash := fmt.Sprintf("%x", basic.Hash); hash != "da505a56be743e2277d96167b6503b87" {
		t.Errorf("hash of a version 1 schema = %s, so stored frames no longer find it", hash)
	}
	extended, _ := New(append([]Channel{{Name: "phase", Unit: "rad", Period: 2 * math.Pi}}, testChannels...))
	if parsed, err := Parse(extended.Append(nil)); err != nil || !reflect.DeepEqual(parsed, extended) {
		t.Errorf("parsed = %+v, err = %v", parsed, err)
	}
}

func TestTimeResolutionSurvivesEncodingAndLeavesOtherHashesUnchanged(t *testing.T) {
	extended, _ := New([]Channel{{Name: "energy", IsCounter: true}})
	if version := extended.Append(nil)[0]; version != 2 {
		t.Errorf("a schema without a resolution has version %d, so stored frames no longer find it", version)
	}
	coarse, _ := New([]Channel{{Name: "energy", IsCounter: true, TimeResolution: 50 * time.Millisecond}})
	if parsed, err := Parse(coarse.Append(nil)); err != nil || !reflect.DeepEqual(parsed, coarse) {
		t.Errorf("parsed = %+v, err = %v", parsed, err)
	}
	for _, resolution := range []time.Duration{-time.Millisecond, time.Microsecond, 2 * MaxTimeResolution} {
		if _, err := New([]Channel{{Name: "energy", TimeResolution: resolution}}); err == nil {
			t.Errorf("the time resolution %v was accepted", resolution)
		}
	}
}

func TestPeriodDefaultsTo360ForDegrees(t *testing.T) {
	for channel, expected := range map[Channel]float64{
		{Unit: "deg"}:                      360,
		{Unit: "Degrees"}:                  360,
		{Unit: "°"}:                        360,
		{Unit: "°C"}:                       0,
		{Unit: "degC"}:                     0,
		{Unit: "deg/s"}:                    0,
		{Unit: "deg", Period: NotPeriodic}: 0,
		{Unit: "deg", Period: 120}:         120,
		{Unit: "h", Period: 24}:            24,
	} {
		if period := channel.GetPeriod(); period != expected {
			t.Errorf("%+v: period = %v; expected %v", channel, period, expected)
		}
	}
}

func TestNewNamesTheInvalidField(t *testing.T) {
	for expected, channel := range map[string]Channel{
		"bound NaN":       {Name: "a", Bound: math.NaN()},
		"max_bound 1":     {Name: "a", Bound: 2, MaxBound: 1},
		"integer channel": {Name: "a", Bound: 1, MaxBound: 1, Kind: Int},
		`contain "/"`:     {Name: "a/b"},
		"printable":       {Name: "a\n"},
		"period -2":       {Name: "a", Period: -2},
		"listed twice":    {Name: "alarm"},
	} {
		if _, err := New(append([]Channel{channel}, testChannels...)); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("err = %v; expected %q", err, expected)
		}
	}
}

func TestP5BoundDoublesUpToMaxBound(t *testing.T) {
	for level, expected := range []float64{0.02, 0.04, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07} {
		if bound := testChannels[1].BoundAt(uint8(level)); bound != expected {
			t.Errorf("level %d: bound = %v; expected %v", level, bound, expected)
		}
	}
}

func TestP2SlowChannelIsJudgedAgainstItsInterval(t *testing.T) {
	limits := DefaultLagLimits()
	if slow, fast := testChannels[0].StaleAfter(limits), testChannels[1].StaleAfter(limits); slow != 65*time.Second ||
		fast != 2*time.Second {
		t.Errorf("slow = %v, fast = %v", slow, fast)
	}
}

func FuzzParse(f *testing.F) {
	seed, _ := New(testChannels)
	f.Add(seed.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := Parse(data)
		if err != nil {
			return
		}
		if again, err := Parse(parsed.Append(nil)); err != nil || again.Hash != parsed.Hash {
			t.Fatalf("accepted schema does not survive encoding: %v", err)
		}
	})
}
