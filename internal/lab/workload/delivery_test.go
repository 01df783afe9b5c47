package workload

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func openDelivered(t *testing.T, name string, delivery Delivery) *Workload {
	return openWorkload(t, Options{Name: name, DeviceCount: 2, Duration: 20 * time.Second, Seed: 5, Delivery: delivery})
}

func TestChangesWithOneStampPerScanAreAssembledIntoTheTrueRows(t *testing.T) {
	expected := readRows(t, openDelivered(t, "storm", Delivery{}), 1, 0)
	actual := readRows(t, openDelivered(t, "storm", Delivery{Mode: DeliveryOnChange}), 1, 0)
	expect.Equal(t, "times", actual.Times, expected.Times)
	expect.Equal(t, "are values equal", slices.Equal(actual.Values, expected.Values), true)
}

func TestTimeResolutionJoinsTheStampsOfEachScan(t *testing.T) {
	w := openDelivered(t, "storm-offsets", Delivery{Mode: DeliveryOnChange, TimeResolution: 50 * time.Millisecond})
	expected, actual := readRows(t, openDelivered(t, "storm", Delivery{}), 1, 0), readRows(t, w, 1, 0)
	expect.Equal(t, "are values equal", slices.Equal(actual.Values, expected.Values), true)
	expect.Equal(t, "resolution", w.Devices[1].Channels[0].TimeResolution, 50*time.Millisecond)
}

func TestRandomStampsGetAboutOneSamplePerReading(t *testing.T) {
	readingCount := len(readRows(t, openDelivered(t, "storm", Delivery{}), 0, 0).Values)
	for _, resolution := range []time.Duration{0, 50 * time.Millisecond} {
		rows := readRows(t, openDelivered(t, "storm-random-times", Delivery{DeliveryOnChange, resolution}), 0, 0)
		count := len(slices.DeleteFunc(rows.Qualities, func(q schema.Quality) bool { return q == schema.Absent }))
		if count < readingCount*9/10 || count > readingCount*13/10 {
			t.Errorf("resolution %v: %d samples for %d readings", resolution, count, readingCount)
		}
	}
}

func TestSkipToKeepsTheLaterWrites(t *testing.T) {
	w := openDelivered(t, "storm-offsets", Delivery{Mode: DeliveryOnChange})
	all, later := readRows(t, w, 0, 0), readRows(t, w, 0, 10_000)
	expect.Equal(t, "times", later.Times, all.Times[len(all.Times)-len(later.Times):])
	if firstMs := later.Times[0]; firstMs >= 10_000 || firstMs < 9000 {
		t.Errorf("the first row that is due from 10000 ms on has the time %d, expected a little less", firstMs)
	}
}

func TestInvalidDeliveryIsRefused(t *testing.T) {
	for delivery, expected := range map[Delivery]string{
		{Mode: "changes"}:                    "is not rows or on-change",
		{TimeResolution: time.Second}:        "needs the delivery on-change",
		{DeliveryOnChange, time.Microsecond}: "whole milliseconds",
	} {
		if _, err := Open(Options{Delivery: delivery}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error is %v, expected %q", delivery, err, expected)
		}
	}
}

func TestVerifierAcceptsOnlyTrueSamples(t *testing.T) {
	// Each pair is a time and a value. The readings are known until 400 ms, and the resolution is 10 ms.
	readings := [][2]int64{{100, 1}, {200, 1}, {300, 2}}
	for name, test := range map[string]struct {
		samples [][2]int64
		isTrue  bool
	}{
		"exact":                         {[][2]int64{{100, 1}, {200, 1}, {300, 2}}, true},
		"at the limits":                 {[][2]int64{{90, 1}, {309, 1}, {310, 2}, {410, 2}}, true},
		"a change too early":            {[][2]int64{{89, 1}, {300, 2}}, false},
		"a change too late":             {[][2]int64{{100, 1}, {311, 2}}, false},
		"a wrong value":                 {[][2]int64{{100, 1}, {200, 3}, {300, 2}}, false},
		"held after its change":         {[][2]int64{{100, 1}, {310, 1}, {300, 2}}, false},
		"held before its reading":       {[][2]int64{{100, 1}, {300, 2}, {289, 2}}, false},
		"held beyond what is known":     {[][2]int64{{100, 1}, {300, 2}, {411, 2}}, false},
		"a repetition without its flag": {[][2]int64{{100, 1}, {200, 1}, {300, 2}}, false},
		"a skipped change":              {[][2]int64{{300, 2}}, false},
		"no sample for the last change": {[][2]int64{{100, 1}}, false},
	} {
		verifier := newChangeVerifier([]schema.Channel{{Name: "x", TimeResolution: 10 * time.Millisecond}})
		verifier.knownMs = 400
		for _, reading := range readings {
			verifier.addReading(&assembler.Change{
				TimeMs: reading[0], Quality: schema.Good, Value: schema.Value(reading[1]),
			})
		}
		scan := assembler.Scan{RowTable: schema.RowTable{Width: 1}}
		for index, sample := range test.samples {
			qualities, values := scan.AppendRow(sample[0])
			qualities[0], values[0] = schema.Good, schema.Value(sample[1])
			if index > 0 && test.samples[index-1][1] == sample[1] && name != "a repetition without its flag" {
				qualities[0] = schema.Held
			}
		}
		_, err := verifier.verifyScan(&scan, 400)
		expect.Equal(t, name, !errors.Is(errors.Join(err, verifier.verifyEnd()), ErrWrongScan), test.isTrue)
	}
}
