package eval

import (
	"encoding/hex"
	"math"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func runWorkload(t *testing.T, options workload.Options) *Report {
	t.Helper()
	w, err := workload.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), w, Options{FrameIntervals: DefaultFrameIntervals()})
	if err != nil {
		t.Fatal(err)
	}
	if report.BoundViolations != 0 {
		t.Errorf("%d bound violations", report.BoundViolations)
	}
	return report
}

func TestCodecBeatsEveryBaselineInAStorm(t *testing.T) {
	report := runWorkload(t, workload.Options{Name: "storm", DeviceCount: 4, Seed: 7})
	if expected := int64(4 * 80 * 10 * 120); report.ReadingCount != expected || len(report.Baselines) != 6 {
		t.Fatalf("%d readings and %d baselines, expected %d and 6", report.ReadingCount, len(report.Baselines),
			expected)
	}
	for name, bits := range report.Baselines {
		if bits <= report.PayloadBitsPerReading {
			t.Errorf("%s needs %.3f bits per reading and the codec %.3f", name, bits, report.PayloadBitsPerReading)
		}
	}
	if report.MaxBound.PeakKbps >= report.HighNominal.PeakKbps ||
		report.HighNominal.PeakKbps >= report.Nominal.PeakKbps {
		t.Errorf("wider bounds do not lower the peak: %+v", report)
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || !strings.Contains(text.String(), "baseline delta_zstd") {
		t.Errorf("error %v, text:\n%s", err, &text)
	}
}

func TestFramesInABlockPayForItsHeaderAndOneChecksum(t *testing.T) {
	// This frame's code has 12 bits.
	frame := []byte{0xab, 0xc8, 1, 2, 3, 4}
	for interval, limits := range map[time.Duration][2]float64{time.Second: {12.1, 13}, time.Millisecond: {49, 53}} {
		meter, byteCount := newBlockMeter(schema.High, interval), 0
		for range 1000 {
			byteCount += meter.addFrame(frame)
		}
		if bitCount := float64(8*byteCount) / 1000; bitCount < limits[0] || bitCount > limits[1] {
			t.Errorf("a frame every %v costs %v bits, expected %v to %v", interval, bitCount, limits[0], limits[1])
		}
	}
}

func TestBadInputsStayWithinTheirBounds(t *testing.T) {
	runWorkload(t, workload.Options{Name: "bad-inputs", DeviceCount: 3, Duration: 60 * time.Second})
}

func TestEveryKindOfViolationIsCounted(t *testing.T) {
	channels := []schema.Channel{{Bound: 1, MaxBound: 4}, {Kind: schema.Int}}
	good := []schema.Quality{schema.Good, schema.Good}
	readings := &schema.RowTable{Qualities: good, Values: []schema.Value{schema.FloatValue(10), 5}}
	for name, test := range map[string]struct {
		decoded  schema.RowTable
		expected int64
	}{
		"at the bound": {
			schema.RowTable{Qualities: good, Values: []schema.Value{schema.FloatValue(11), 5}, Bounds: []float64{1, 0}},
			0,
		},
		"beyond it": {
			schema.RowTable{
				Qualities: good, Values: []schema.Value{schema.FloatValue(math.Nextafter(11, 12)), 6},
				Bounds: []float64{1, 0},
			}, 2,
		},
		"widened bound": {schema.RowTable{Qualities: good, Values: readings.Values, Bounds: []float64{2, 0}}, 1},
		"wrong quality": {
			schema.RowTable{
				Qualities: []schema.Quality{schema.NoData, schema.Good}, Values: readings.Values,
				Bounds: []float64{1, 0},
			}, 1,
		},
	} {
		if actual := countViolations(channels, 0, readings, &test.decoded); actual != test.expected {
			t.Errorf("%s: %d violations, expected %d", name, actual, test.expected)
		}
	}
}

func TestMeterKeepsEveryBitOfAFrame(t *testing.T) {
	var payload meter
	payload.spreadBits(1000, 3900, 3001)
	payload.addBits(2500, 999)
	if actual, expected := (period{secondCount: 4}).getRate(100, payload),
		(Rate{40, 1, 1.999, 2, 1}); actual != expected {
		t.Errorf("rate is %+v, expected %+v", actual, expected)
	}
}

func TestPeaksStartAtTheFirstPeakSecond(t *testing.T) {
	var payload meter
	payload.addBits(0, 90_000)
	payload.spreadBits(20_000, 24_000, 10_000)
	if actual, expected := (period{50, 5}).getRate(1000, payload), (Rate{100, 2, 2, 20, 1}); actual != expected {
		t.Errorf("rate is %+v, expected %+v", actual, expected)
	}
}

func TestDualPredictionUsesTheBestPredictor(t *testing.T) {
	var stream textbookStream
	updateCount := 0
	for row := range 1000 {
		if stream.addSample(&schema.Channel{Bound: 1}, schema.Good, schema.FloatValue(5*float64(row))) {
			updateCount++
		}
	}
	if updateCount < 2 || updateCount > 6 {
		t.Errorf("a ramp needs %d updates, expected 2 to 6", updateCount)
	}
}

func TestSparkplugReportsByException(t *testing.T) {
	encoder := NewSparkplugEncoder([]schema.Channel{{Bound: 1}}, 1)
	addReading := func(unixMs int64, reading float64) {
		encoder.AddRow(unixMs, []schema.Quality{schema.Good}, []schema.Value{schema.FloatValue(reading)})
	}
	addReading(1, 1.5)
	if actual, expected := hex.EncodeToString(encoder.TakePayload(2, 1)),
		"0802"+"1209"+"1001"+"1801"+"650000c03f"+"1801"; actual != expected {
		t.Errorf("payload is %s, expected %s", actual, expected)
	}
	addReading(3, 2.5)
	if encoder.TakePayload(3, 2) != nil {
		t.Error("a reading inside the deadband was reported")
	}
}

func TestOwnTimestampsCostLittle(t *testing.T) {
	measure := func(name string) float64 {
		return runWorkload(t, workload.Options{Name: name, DeviceCount: 2, Seed: 7}).PayloadBitsPerReading
	}
	aligned := measure("storm")
	if bits := measure("storm-offsets"); bits > 1.2*aligned {
		t.Errorf("fixed offsets cost %.3f bits per reading, and aligned rows %.3f", bits, aligned)
	}
	if bits := measure("storm-random-times"); bits > math.Log2(100)+1.5*aligned {
		t.Errorf("random times cost %.3f bits per reading, and aligned rows %.3f", bits, aligned)
	}
}

func TestModelOfOtherTurbinesLowersTheStormsPeak(t *testing.T) {
	run := workload.Options{Name: "storm", DeviceCount: 3, Seed: 7}
	if _, err := OpenTrainingWorkload(run, "", "", &run.Seed); err == nil {
		t.Error("the run's own seed was accepted for training")
	}
	history, err := workload.Open(workload.Options{Name: "storm", DeviceCount: 16, Seed: 8})
	expect.NoError(t, err)
	encodings, err := TrainModels(t.Context(), history, train.Options{Effort: 0.1, WorkerCount: 2})
	expect.NoError(t, err)
	options := Options{FrameIntervals: DefaultFrameIntervals(), WidenAt: 44 * time.Second, SkipBaselines: true}
	w, err := workload.Open(run)
	expect.NoError(t, err)
	cold, err := Run(t.Context(), w, options)
	expect.NoError(t, err)
	options.Models = map[schema.Hash]*codec.Model{}
	for hash, data := range encodings {
		options.Models[hash], err = codec.ParseModel(data)
		expect.NoError(t, err)
	}
	trained, err := Run(t.Context(), w, options)
	expect.NoError(t, err)
	// Frames of one row are compared only now and then, which must still find the model.
	options.FrameIntervals = FrameIntervals{time.Millisecond, time.Millisecond, time.Millisecond}
	trainedBits := expect.Must(Run(t.Context(), w, options)).FrameBitsPerReading
	options.Models = nil
	if coldBits := expect.Must(Run(t.Context(), w, options)).FrameBitsPerReading; trainedBits > 0.95*coldBits {
		t.Errorf("frames of one row: %v bits per reading trained, %v cold", trainedBits, coldBits)
	}
	if trained.BoundViolations > 0 || trained.HighNominal.SustainedKbps > 0.75*cold.HighNominal.SustainedKbps {
		t.Errorf("trained: %+v with %d violations; cold: %+v", trained.HighNominal, trained.BoundViolations,
			cold.HighNominal)
	}
}
