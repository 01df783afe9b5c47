package workload

import (
	"errors"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func openWorkload(t testing.TB, options Options) *Workload {
	t.Helper()
	w, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = w.Close() })
	return w
}

// readRows returns every row of a device from fromMs on.
func readRows(t testing.TB, w *Workload, deviceIndex int, fromMs int64) *schema.RowTable {
	t.Helper()
	source, err := w.OpenSource(deviceIndex)
	if err == nil {
		err = source.SkipTo(fromMs)
	}
	rows := &schema.RowTable{Width: len(w.Devices[deviceIndex].Channels)}
	for row := new(schema.RowTable); err == nil; {
		if err = source.Next(row); err == nil {
			qualities, values := rows.AppendRow(row.Times[0])
			copy(qualities, row.Qualities)
			copy(values, row.Values)
		}
	}
	if !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	return rows
}

func measureHold(t *testing.T, w *Workload, sampleCount int) HoldFigures {
	t.Helper()
	figures, err := w.MeasureHold(sampleCount)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(figures)
	return figures
}

func checkSkipTo(t *testing.T, w *Workload, deviceIndex int, fromMs int64) {
	t.Helper()
	all, tail := readRows(t, w, deviceIndex, 0), readRows(t, w, deviceIndex, fromMs)
	start, _ := slices.BinarySearch(all.Times, fromMs)
	if !slices.Equal(all.Times[start:], tail.Times) || !slices.Equal(all.Values[start*all.Width:], tail.Values) {
		t.Errorf("device %d has other rows after SkipTo(%d)", deviceIndex, fromMs)
	}
}

func TestWorkloadsMatchTheirCalibration(t *testing.T) {
	if normal := measureHold(t, openWorkload(t, Options{Name: "normal", Seed: 7}), 100); normal.BreakShare < 0.15 ||
		normal.PeakBreakShare > 0.20 {
		t.Errorf("normal: %v; expected 15%% to 20%%", normal)
	}
	storm := measureHold(t, openWorkload(t, Options{Name: "storm", Seed: 7}), 100)
	if math.Abs(storm.PeakBreakShare-0.70) > 0.03 || math.Abs(storm.PeakDemandMbps-20) > 2.5 {
		t.Errorf("storm: %v; expected a peak of about 70%% and 20 Mbps", storm)
	}
}

func TestTurbineHasEightyChannelsOfWhichFewAreHigh(t *testing.T) {
	w := openWorkload(t, Options{})
	list, err := schema.New(w.Devices[599].Channels)
	if err != nil {
		t.Fatal(err)
	}
	if highCount := len(list.Lanes[schema.High].Channels); w.Devices[599].Name != "wtg0600" ||
		len(list.Channels) != 80 || highCount < 8 || highCount > 16 {
		t.Errorf("%s has %d channels, %d of them high", w.Devices[599].Name, len(list.Channels), highCount)
	}
}

func TestNamedStatesMakeCodesOfTheStateAndTheAlarmCode(t *testing.T) {
	channels := openWorkload(t, Options{DeviceCount: 1, NamesStates: true}).Devices[0].Channels
	for _, name := range []string{"turbine_state", "alarm_code"} {
		if channel := channels[findSensor(name)]; !channel.IsCode() {
			t.Errorf("%s has the states %q, expected a code", name, channel.States)
		}
	}
}

func TestEveryBuiltInWorkloadOpensWithOneDevice(t *testing.T) {
	for _, name := range ListNames() {
		w := openWorkload(t, Options{Name: name, DeviceCount: 1, Duration: 12 * time.Second})
		for _, event := range w.Scenario.Events {
			if end, _ := event.GetEnd(); max(end, event.AtS.Duration()) >= 12*time.Second {
				t.Errorf("%s: event %+v is not over when the run ends", name, event)
			}
		}
		if name == "storm-failover" && w.Scenario.Events[0].AtS.Duration() != w.StormPeak {
			t.Errorf("the leader is killed at %v s, but the peak is at %v", w.Scenario.Events[0].AtS, w.StormPeak)
		}
	}
}

func TestRestartedTurbineContinuesItsReadings(t *testing.T) {
	checkSkipTo(t, openWorkload(t, Options{Name: "bad-inputs"}), 10, 55_050)
}

func TestTurbinesStayPhysicalThroughRecurringStorms(t *testing.T) {
	w := openWorkload(t, Options{Name: "storm", Duration: 10 * time.Minute})
	speedIndex := findSensor("rotor_speed")
	stateIndex := findSensor("turbine_state")
	parkedCount := 0
	for deviceIndex := range 34 {
		rows := readRows(t, w, deviceIndex, 0)
		for index, value := range rows.Values {
			if channel := index % rows.Width; sensors[channel].Kind == schema.Float &&
				!(math.Abs(value.Float()) < 1e6) || channel == speedIndex && value.Float() > 16 {
				t.Fatalf("device %d: %s = %v at %d ms", deviceIndex, sensors[channel].Name, value.Float(),
					rows.Times[index/rows.Width])
			}
		}
		period := int(defaultStormShape.getLength() + defaultStormShape.CalmS)
		_, fair := rows.Row(10 * (3*period + stormStart - 1))
		_, peak := rows.Row(10 * (3*period + int(defaultStormShape.getPeak()) + 5))
		if fair[stateIndex] == stateParked {
			parkedCount++
		} else if fair[speedIndex].Float() > 11 || peak[speedIndex].Float() < 11 {
			t.Errorf("device %d: %v rpm before the fourth storm and %v in it", deviceIndex, fair[speedIndex].Float(),
				peak[speedIndex].Float())
		}
	}
	if parkedCount != 1 {
		t.Errorf("%d of 34 turbines are parked, expected 1", parkedCount)
	}
}

func TestTriggeredStormEqualsTheScheduledOne(t *testing.T) {
	triggered := openWorkload(t, Options{Name: "normal"})
	if err := triggered.TriggerStorm(stormStart * time.Second); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(readRows(t, triggered, 5, 0).Values,
		readRows(t, openWorkload(t, Options{Name: "storm"}), 5, 0).Values) {
		t.Error("the readings differ")
	}
}

func TestNoiseSigmaMatchesAConstantChannel(t *testing.T) {
	w, channelIndex := openWorkload(t, Options{}), findSensor("ambient_temperature")
	rows, sumOfSquares := readRows(t, w, 3, 0), 0.0
	for index := range rows.Times {
		_, values := rows.Row(index)
		sumOfSquares += math.Pow(values[channelIndex].Float()-11, 2)
	}
	if actual, expected := math.Sqrt(sumOfSquares/float64(len(rows.Times))),
		w.GetNoiseSigmas(3)[channelIndex]; math.Abs(actual/expected-1) > 0.1 {
		t.Errorf("noise = %v, expected %v", actual, expected)
	}
}

func TestBadInputsHoldEveryQualityAndARollover(t *testing.T) {
	rows := readRows(t, openWorkload(t, Options{Name: "bad-inputs"}), 0, 0)
	for _, quality := range []schema.Quality{schema.Absent, schema.SensorFault, schema.NoData} {
		if !slices.Contains(rows.Qualities, quality) {
			t.Errorf("no sample is %v", quality)
		}
	}
	for _, value := range []schema.Value{math.MaxUint64 - 2, schema.FloatValue(1e308), schema.FloatValue(5e-324)} {
		if !slices.Contains(rows.Values, value) {
			t.Errorf("no sample has the bits %#x", value)
		}
	}
}

func BenchmarkTurbineSource(b *testing.B) {
	source, _ := openWorkload(b, Options{Name: "storm", Endless: true}).OpenSource(0)
	var row schema.RowTable
	b.Run("Next", func(b *testing.B) {
		for b.Loop() {
			_ = source.Next(&row)
		}
	})
	b.Run("SkipOneRow", func(b *testing.B) {
		for timeMs := row.Times[0]; b.Loop(); timeMs += tickMs {
			_ = source.SkipTo(timeMs)
		}
	})
}

func TestFrontReachesEachTurbineAtItsPositionAndStays(t *testing.T) {
	w := openWorkload(t, Options{Name: "front"})
	for _, position := range []float64{0, 0.5, 1} {
		arrival := stormStart + 300*position
		before := w.farm.weather.getIntensity(arrival, position)
		after := w.farm.weather.getIntensity(arrival+3, position)
		atEnd := w.farm.weather.getIntensity(float64(w.Scenario.DurationS), position)
		if before != 0 || after != 1 || atEnd != 1 {
			t.Errorf("position %v has the intensities %v, %v and %v, expected 0, 1 and 1",
				position, before, after, atEnd)
		}
	}
}
