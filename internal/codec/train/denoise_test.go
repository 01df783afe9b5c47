package train

import (
	"errors"
	"math"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

func TestTrainingRemovesMostOfTheQuantizationNoise(t *testing.T) {
	run, noise := Run{{Width: 1}}, signal.NewNoise(1)
	var oscillator signal.Resonator
	var readings []float64
	for row := range 4000 {
		qualities, values := run[schema.High].AppendRow(int64(100 * row))
		readings = append(readings, oscillator.Advance(0.2*noise.GetNoise()))
		qualities[0], values[0] = schema.Good, schema.FloatValue(math.Round(readings[row]))
	}
	lane := newLaneTrainer(new(trained.Lane), []schema.Channel{{Bound: 0.5, MaxBound: 0.5}}, 1)
	if err := errors.Join(lane.loadRuns(t.Context(), []Run{run}), lane.fitRegimes(t.Context())); err != nil {
		t.Fatal(err)
	}
	var variance float64
	for row, reading := range readings {
		difference := lane.series[0].readings[row] - reading
		variance += difference * difference / float64(len(readings))
	}
	if expected := 0.6 / 12; variance > expected {
		t.Errorf("the error's variance is %.4f, expected at most %.4f", variance, expected)
	}
}
