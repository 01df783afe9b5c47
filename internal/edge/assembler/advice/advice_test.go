package advice

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const channelCount = 24

// adviseFor samples slow signals at 10 Hz. Each tag has an offset of stepMs from the previous, and up to jitterMs more.
func adviseFor(scanCount, stepMs, jitterMs int64, noise float64) Advice {
	channels := make([]schema.Channel, channelCount)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprint("c", index), Bound: 1, MaxBound: 1, Priority: schema.Normal}
	}
	meter, random := expect.Must(NewMeter(channels)), rand.New(rand.NewPCG(1, 2))
	var rows schema.RowTable
	for scan := range scanCount {
		rows.Reset(channelCount)
		for channel := range int64(channelCount) {
			timeMs := 1_800_000_000_000 + 100*scan + channel*stepMs + random.Int64N(jitterMs+1)
			qualities, values := rows.AppendRow(timeMs)
			qualities[channel] = schema.Good
			values[channel] = schema.FloatValue(10*math.Sin(float64(scan+channel)/40) + noise*random.NormFloat64())
		}
		meter.AddScan(&rows)
	}
	return meter.Advise()
}

func TestJitterOfEachTagGetsTheFinestResolutionThatJoinsAScan(t *testing.T) {
	// A scan spans 27 ms, so one time is within 20 ms of each of its stamps, but not within 10.
	advice := adviseFor(400, 1, 4, 0.1)
	if advice.Resolution != 20*time.Millisecond || advice.SavingPercent < 70 {
		t.Errorf("advice is %+v, expected 20ms and at least 70%%", advice)
	}
}

func TestNoAdviceUnlessTimestampsTakeMostBits(t *testing.T) {
	expect.Equal(t, "one timestamp per scan", adviseFor(400, 0, 0, 0.1), Advice{})
	expect.Equal(t, "fixed offsets, which the codec predicts", adviseFor(400, 1, 0, 2), Advice{})
	expect.Equal(t, "noisy values", adviseFor(400, 1, 4, 100), Advice{})
	expect.Equal(t, "too few scans", adviseFor(5, 1, 4, 0.1), Advice{})
	expect.Equal(t, "no scan", adviseFor(0, 1, 4, 0.1), Advice{})
}
