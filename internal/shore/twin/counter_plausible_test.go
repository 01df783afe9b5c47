package twin

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// readHourBeforeARest returns the first hour of a meter that counts 300 a minute, up to 50,000 in minute 29. It then
// reports restValue until lastMinute, and laterValue until minute 360.
func readHourBeforeARest(t *testing.T, restValue float64, lastMinute int, laterValue float64) history.Window {
	values := make([]float64, 361)
	for minute := range values {
		if values[minute] = 50_000 - 300*float64(29-minute); minute > lastMinute {
			values[minute] = laterValue
		} else if minute >= 30 {
			values[minute] = restValue
		}
	}
	f := newFixture(t, Options{})
	f.saveReadings(f.addMeter(newMeterChannel(time.Minute, 0)), listMinuteReadings(values...), false)
	return f.readWindows("meter", startMs, startMs+1, time.Hour)[0]
}

func TestRiseThatAFallTakesBackHoursAfterTheReadIsNoIncrease(t *testing.T) {
	t.Parallel()
	for _, lastMinute := range []int{125, 270, 274} {
		requireNoWrongIncrease(t, readHourBeforeARest(t, 65_535, lastMinute, 50_000), 8700)
		for _, laterValue := range []float64{0, 51_000, 51_300} {
			window := readHourBeforeARest(t, 51_000, lastMinute, laterValue)
			expect.Equal(t, "the increase before a rest", describeIncreases([]history.Window{window}),
				[]string{"9700.0±0.0"})
		}
	}
}

// These are also the readings of a meter that has counted 15,535 in a minute, and then rests.
func TestLastingErrorValueOfAPlausibleSizeIsNoIncrease(t *testing.T) {
	t.Parallel()
	window := readHourBeforeARest(t, 65_535, 360, 0)
	expect.Failure(t, window.HasIncrease && !isIncreaseWithinBound(window, 8700), "the increase is %v", window.Increase)
}
