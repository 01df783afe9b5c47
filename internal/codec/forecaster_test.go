package codec

import (
	"math"
	"os"
	"sync"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// generateProducts returns rows of High whose third channel is the product of the others, which no linear filter
// predicts.
func generateProducts(seed uint64, rowCount int) (rows schema.RowTable) {
	noise, oscillators := signal.NewNoise(seed), [2]signal.Resonator{}
	rows.Width = 3
	for row := range rowCount {
		var x [3]float64
		for index := range oscillators {
			x[index] = oscillators[index].Advance(float64(40 * noise.GetNoise()))
		}
		x[2] = float64(x[0]*x[1]) / 400
		qualities, values := rows.AppendRow(1_800_000_000_000 + int64(100*row))
		for column, number := range x {
			qualities[column], values[column] = schema.Good, schema.FloatValue(number)
		}
	}
	return rows
}

const forecasterModelPath = "testdata/forecaster.model"

func trainForecaster(t *testing.T) []byte {
	runs := make([]train.Run, 16)
	for index := range runs {
		runs[index][schema.High] = generateProducts(uint64(100+index), 1000)
	}
	return expect.Must(train.Train(t.Context(), testSchema, runs, train.Options{Effort: 0.2}))
}

var readForecasterModel = sync.OnceValues(func() ([]byte, error) { return os.ReadFile(forecasterModelPath) })

func newForecastSegment(model *Model) *segment {
	s := newSegment(testSchema.Lanes[schema.High].Channels...)
	s.encoder.SetModel(model)
	s.decoder.SetModelResolver(resolveAmong(model))
	return s
}

var decimatedParameters = schema.Parameters{
	Level: 4, Decimated: true, Rows: schema.FrameRows{IsStated: true}, Omissions: schema.Omissions{IsStated: true},
}

func getRow(rows *schema.RowTable, row int) *schema.RowTable {
	qualities, values := rows.Row(row)
	return &schema.RowTable{Width: rows.Width, Times: rows.Times[row : row+1], Qualities: qualities, Values: values}
}

func TestForecasterLearnsWhatNoLinearFilterCan(t *testing.T) {
	measure := func(model *Model) (bitCount float64) {
		s, rows := newForecastSegment(model), generateProducts(1, 3500)
		for row := 0; row < len(rows.Times); row += 7 {
			s.sendFrame(t, getRow(&rows, row), decimatedParameters)
		}
		for _, frame := range s.frames {
			bitCount += float64(GetCodeBitCount(frame))
		}
		return bitCount
	}
	checkCost(t, "against no model", measure(expect.Must(ParseModel(trainForecaster(t)))), 0.85*measure(nil))
}

// The frames have absent and faulty samples, outliers, scans that continue, and changes of the rate and the level.
func TestGoldenSegmentWithForecasts(t *testing.T) {
	if *isUpdating {
		expect.NoError(t, os.WriteFile(forecasterModelPath, trainForecaster(t), 0o600))
	}
	data, err := readForecasterModel()
	s, rows, noise := newForecastSegment(parseTestModel(t, data, err)), generateProducts(2, 2000), signal.NewNoise(3)
	s.isRestoring = true
	forecastCount := 0
	for row := 0; row < len(rows.Times); row += 1 + int(noise.Uint64()%12) {
		frame, p := getRow(&rows, row), decimatedParameters
		p.Decimated, p.Level = row/100%5 != 4, []uint8{4, 4, 2}[row/150%3]
		switch column := int(noise.Uint64() % 3); noise.Uint64() % 40 {
		case 0:
			frame.Qualities[column], frame.Values[column] = schema.SensorFault, 0
		case 1:
			frame.Values[column] = schema.FloatValue([]float64{1e6, 1e15, math.MaxFloat64}[column])
		case 2, 3, 4:
			first := schema.RowTable{Width: frame.Width}
			qualities, values := first.AppendRow(frame.Times[0])
			qualities[column], values[column] = schema.Good, frame.Values[column]
			frame.Qualities[column], frame.Values[column] = schema.Absent, 0
			s.sendFrame(t, &first, p)
		}
		s.sendFrame(t, frame, p)
		if _, isUsed := s.decoder.GetModelHash(); isUsed && p.Decimated {
			forecastCount++
		}
	}
	if forecastCount < 150 {
		t.Errorf("%d frames use the forecaster, expected at least 150", forecastCount)
	}
	checkGolden(t, "testdata/forecasts.golden", s)
}

func TestPreparedFirstRowPaysForNeitherTimeNorModel(t *testing.T) {
	data, err := readForecasterModel()
	model, rows := parseTestModel(t, data, err), generateProducts(4, 50)
	measure := func(expectation Expectation) int {
		s := newForecastSegment(model)
		s.isRestoring = true
		s.sendFrame(t, &schema.RowTable{Width: rows.Width}, decimatedParameters)
		expect.Equal(t, "a preparation is needed", s.encoder.NeedsPreparation(model.GetHash()), true)
		s.encoder.ExpectFirstRow(expectation)
		s.sendFrame(t, &schema.RowTable{Width: rows.Width}, decimatedParameters)
		expect.Equal(t, "another is needed", s.encoder.NeedsPreparation(model.GetHash()), expectation.Model == 0)
		bitCount := s.sendFrame(t, getRow(&rows, 49), decimatedParameters)
		if _, isUsed := s.decoder.GetModelHash(); !isUsed && expectation.Model != 0 {
			t.Error("the first row does not use the model that was named")
		}
		return bitCount
	}
	plain, prepared := measure(Expectation{}), measure(Expectation{TimeMs: rows.Times[0], Model: model.GetHash()})
	if prepared > plain-32 {
		t.Errorf("a prepared first row takes %d bits, expected at least 32 fewer than %d", prepared, plain)
	}
}
