package train

import (
	"errors"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/signal"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

func TestTrainingRecoversFromUnstableGains(t *testing.T) {
	const channelCount = 12
	channels := slices.Repeat([]schema.Channel{{Bound: 0.5, MaxBound: 0.5}}, channelCount)
	run, noise := Run{{Width: channelCount}}, signal.NewNoise(1)
	var oscillators [channelCount]signal.Resonator
	for row := range 8000 {
		qualities, values := run[schema.High].AppendRow(int64(100 * row))
		for column := range values {
			qualities[column] = schema.Good
			values[column] = schema.FloatValue(oscillators[column].Advance(noise.GetNoise()))
		}
	}
	train := func(disturbance float64) (meanMagnitude float32) {
		lane := newLaneTrainer(new(trained.Lane), channels, 1)
		if err := errors.Join(lane.loadRuns(t.Context(), []Run{run}), lane.fitRegimes(t.Context())); err != nil {
			t.Fatal(err)
		}
		expert := lane.listExperts()[0]
		numeric.AddScaled(expert.Gains, noise.GetNumbers(len(expert.Gains), disturbance), 1)
		if err := expert.train(t.Context()); err != nil {
			t.Fatal(err)
		}
		for _, magnitude := range expert.Magnitudes {
			meanMagnitude += magnitude / channelCount
		}
		return meanMagnitude
	}
	if actual, expected := train(0.3), train(0); actual > 1.3*expected {
		t.Errorf("the mean residual is %v steps, expected about %v", actual, expected)
	}
}
