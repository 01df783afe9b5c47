package session

import (
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
)

// calibrateLevel gives e a minute of frames at level, whose samples have deviation and cost what gain predicts.
func calibrateLevel(e *costEstimator, level uint8, deviation, gain float64) {
	rows := activity{sampleCount: 1000, logSum: 1000 * math.Log2(1+deviation)}
	size := rows.sampleCount * levelGain * math.Log2(1+math.Ldexp(gain*deviation, -int(level)))
	for range 30 {
		e.calibrate(rows, 2*time.Second, lan.Step{Level: level}, size)
	}
}

func TestOnlyFramesWithCorrectionsChangeTheCostOfNarrowerLevels(t *testing.T) {
	for _, test := range []struct {
		name                   string
		deviation, gain        float64
		minNominal, maxNominal float64
	}{
		{"calm", 0.5, 0.05, 0.95, 1},
		{"storm", 100, 0.25, 0.25, 0.35},
	} {
		e := newCostEstimator(0, nil)
		calibrateLevel(&e, 0, 0.5, 1)
		calibrateLevel(&e, 4, test.deviation, test.gain)
		if math.Abs(e.gains[4]-test.gain) > 0.01 || e.gains[0] < test.minNominal || e.gains[0] > test.maxNominal {
			t.Errorf("%s: the gains are %.2f, expected %v to %v at level 0 and %v at level 4",
				test.name, e.gains, test.minNominal, test.maxNominal, test.gain)
		}
	}
}

func TestEndedImportReportsNoRateAndASlowScanKeepsItsOwn(t *testing.T) {
	getRate := func(rowCount int, period, silence time.Duration) float64 {
		e, now := newCostEstimator(0, nil), time.Duration(0)
		for range rowCount {
			now += period
			e.addRow(now, activity{sampleCount: 80})
			e.fixedSize = 4
		}
		var report lan.LaneReport
		e.estimate(&report, now+silence, 8*time.Second, activity{})
		return report.Levels[0].Rate
	}
	if rate := getRate(10_000, 200*time.Microsecond, 30*time.Second); rate > 1 {
		t.Errorf("30 s after an import the rate is %.0f bytes a second, expected at most 1", rate)
	}
	if rate := getRate(10, time.Minute, time.Minute); math.Abs(rate-80*4/60.0) > 0.01 {
		t.Errorf("a scan per minute has a rate of %.2f bytes a second, expected 5.33", rate)
	}
}
