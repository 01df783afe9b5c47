package api_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// writeMinutes writes a value each minute, except for NaN.
func (l *timeline) writeMinutes(values ...float64) {
	for minute, value := range values {
		if !math.IsNaN(value) {
			l.write(int64(minute)*minuteMs, readings{"x": value})
		}
	}
	l.advanceTo(int64(len(values)+1) * minuteMs)
}

func TestDeviationIsWeightedByTimeAndUnwrapsDirections(t *testing.T) {
	for unit, values := range map[string][]float64{"kW": {1e9, 1e9, 1e9, 1e9 + 8}, "deg": {358, 358, 358, 6}} {
		l := newTimeline(t, schema.Channel{Unit: unit, Interval: time.Minute, Bound: 0.01, MaxBound: 0.01})
		l.writeMinutes(values...)
		deviation := l.readWindows(0, 1, 10*time.Minute)[0].Windows[0].StandardDeviation
		if math.Abs(deviation.Value-math.Sqrt(12)) > deviation.Bound || deviation.Bound > 0.011 {
			t.Errorf("the deviation in %s is %v, expected the root of 12 within 0.01", unit, deviation)
		}
	}
}

func TestIncreasesOfAdjacentWindowsAddUp(t *testing.T) {
	gap := math.NaN()
	l := newTimeline(t, schema.Channel{Interval: time.Minute, IsCounter: true})
	// The first window has a gap and a reset, and the second ends in a gap.
	l.writeMinutes(100, 101, gap, gap, 110, 2, 3, 4, 5, 6, 8, 9, 10, 11, 12, 13, 14, 15, gap, gap, gap, 50, 51)
	for _, test := range []struct {
		length           time.Duration
		expected, bounds []float64
	}{
		// The bounds hold the 2 after the reset, and each step across a gap at an edge.
		{10 * time.Minute, []float64{18, 7, 1}, []float64{2, 35, 35}}, {30 * time.Minute, []float64{61}, []float64{2}},
		{
			150 * time.Second, []float64{1, 2, 2, 4, 2, 3, 2, 0, 1, 0, 0, 0},
			[]float64{9, 11, 0, 0, 0, 0, 35, 0, 35, 0, 0, 0},
		},
	} {
		var increases []float64
		for index, window := range l.readWindows(0, 30*minuteMs, test.length)[0].Windows {
			increases = append(increases, window.Increase.GetValue())
			expect.Equal(t, fmt.Sprint("bound ", index, " is as expected"),
				math.Abs(window.Increase.GetBound()-test.bounds[index]) < 1e-9, true)
		}
		expect.Equal(t, fmt.Sprint("increases of ", test.length), increases, test.expected)
	}
	expect.Equal(t, "increase of a window by itself",
		l.readWindows(10*minuteMs, 11*minuteMs, 10*time.Minute)[0].Windows[0].Increase.Value, 7)
}

func TestTimeInEachState(t *testing.T) {
	gap := math.NaN()
	l := newTimeline(t, stateChannel)
	l.writeMinutes(0, 2, 2, gap, gap, 7, 2, 2, 4, 4, 4, 2)
	for length, expected := range map[time.Duration]string{
		10 * time.Minute:  "Stopped 1m0s, Running 4m0s, Fault 2m0s, 7 1m0s, unknown 2m0s",
		time.Hour:         "Stopped 1m0s, Running 5m0s, Fault 3m0s, 7 1m0s, unknown 50m0s",
		150 * time.Second: "Stopped 1m0s, Running 1m30s, unknown 0s",
	} {
		window, text := l.readWindows(0, 1, length)[0].Windows[0], ""
		for _, state := range window.States {
			text += fmt.Sprintf("%s %v, ", state.Name, state.Duration.AsDuration())
		}
		expect.Equal(t, "states", fmt.Sprint(text, "unknown ", window.UnknownState.AsDuration()), expected)
	}
}

func TestBoundOfAnIncreaseCoversResetsWithinTheBounds(t *testing.T) {
	l := newTimeline(t, schema.Channel{Interval: time.Minute, IsCounter: true, Bound: 2, MaxBound: 2})
	l.writeMinutes(0, 1.9, 0, 1.9, 0, 1.9, 0, 1.9, 0, 1.9, 0)
	if increase := l.readWindows(0, 1,
		10*time.Minute)[0].Windows[0].Increase; math.Abs(increase.Value-9.5) > increase.Bound {
		t.Errorf("the increase is %v, expected 9.5 within its bound", increase)
	}
}

func TestLargestReplyOfWindowsFitsTheDefaultMemory(t *testing.T) {
	l := newTimeline(t, schema.Channel{})
	windows := l.readWindows(0, query.MaxWindowCount*1000, time.Second)[0].Windows
	expect.Equal(t, "window count", len(windows), query.MaxWindowCount)
}

func TestWholeWindowHasAFormerChannelWithoutRowsInTheRange(t *testing.T) {
	l := newTimeline(t, schema.Channel{})
	l.write(0, readings{"x": 1.0})
	l.device.Restart([]schema.Channel{{Name: "y"}})
	l.advanceTo(50 * minuteMs)
	reader := l.cluster.NewClient(apitest.ReadToken)
	var streams []string
	for _, series := range expect.Must(reader.GetWindows(t.Context(), l.newQuery("a/*", 40*minuteMs, 41*minuteMs),
		time.Hour)) {
		streams = append(streams, series.Stream)
	}
	expect.Equal(t, "streams", streams, []string{"fenmark/a/y", "fenmark/a/x"})
}
