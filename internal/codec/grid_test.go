package codec

import (
	"math"
	"math/rand/v2"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

// sendSteppedSensor sends noise in steps of 0.327927 with six digits, plus offGrid of each row. It returns the segment
// and its bits per reading.
func sendSteppedSensor(
	t *testing.T, getParameters func(frame int) schema.Parameters, offGrid func(row int) float64,
) (*segment, float64) {
	const frameCount, frameRowCount = 100, 8
	s, random, bitCount := newSegment(newFloatChannel(0.0066)), rand.New(rand.NewPCG(1, 2)), 0
	s.isRestoring = true
	for frame := range frameCount {
		rows, first := schema.RowTable{Width: 1}, frame*frameRowCount
		for row := first; row < first+frameRowCount; row++ {
			qualities, values := rows.AppendRow(1_800_000_000_000 + 1000*int64(row))
			reading := 0.054711 + float64(0.327927*float64(random.IntN(2)+random.IntN(2)+random.IntN(2)))
			qualities[0], values[0] = schema.Good, schema.FloatValue(math.Round(reading*1e6)/1e6+offGrid(row))
			if row%97 == 50 {
				qualities[0], values[0] = schema.SensorFault, 0
			}
		}
		p := getParameters(frame)
		p.Rows = schema.FrameRows{IsStated: true, Start: uint64(first), End: uint64(first + frameRowCount)}
		bitCount += s.sendFrame(t, &rows, p) - 8*shortChecksumSize
	}
	return s, float64(bitCount) / (frameCount * frameRowCount)
}

func TestSensorStepsCostOnlyTheirEntropy(t *testing.T) {
	getNominal := func(int) schema.Parameters { return schema.Parameters{} }
	_, stepped := sendSteppedSensor(t, getNominal, func(int) float64 { return 0 })
	_, continuous := sendSteppedSensor(t, getNominal, func(row int) float64 { return float64(row*row%31) / 100 })
	if stepped > continuous-3 {
		t.Errorf("a stepped sensor costs %.2f bits and a continuous one %.2f, expected 3 fewer", stepped, continuous)
	}
}

// sendFrame checks every bound and guard.
func TestGoldenGridWithOutliersLevelsLeasesAndGuards(t *testing.T) {
	s, _ := sendSteppedSensor(t, func(frame int) (p schema.Parameters) {
		switch frame / 10 {
		case 2:
			p.Level = schema.MaxLevel
		case 4:
			p.Overrides = []schema.Override{{Guards: []float64{0.382, 0.382638, 0.7106}}}
		case 6:
			p.Overrides = []schema.Override{{LeaseBound: 1e-9}}
		}
		return p
	}, func(row int) float64 { return map[int]float64{100: 0.1, 260: 1e300, 700: 0.007}[row] })
	checkGolden(t, "testdata/grid.golden", s)
}
