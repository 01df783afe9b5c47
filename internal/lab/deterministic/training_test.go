package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The link is too slow for the storm at nominal bounds, so only a turbine that is held at them gives rows for a model.
// It has room for that once the others are at max_bound. The leader is killed while they are collected.
func TestSiteLearnsItsFirstStormOnAFullLink(t *testing.T) {
	t.Parallel()
	history := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 12, Seed: 2}))
	options := Options{
		Models:      expect.Must(eval.TrainModels(t.Context(), history, train.Options{Effort: 0.01})),
		Training:    &Training{MinHistory: time.Hour, Effort: 0.01, JobDuration: time.Second},
		Workload:    expect.Must(workload.Open(workload.Options{Name: "long-storm", DeviceCount: 8, Seed: 1})),
		SkipHistory: true,
	}
	options.Scenario = options.Workload.Scenario
	options.Scenario.DurationS = 165
	options.Scenario.Events = []workload.Event{
		{AtS: 1, Action: workload.ActionSetLink, Link: []byte(`{"rate_kbps": 18}`)},
		{AtS: 100, Action: workload.ActionKill, Target: workload.TargetActiveReplica, ForS: new(workload.Seconds(2))},
	}
	result, err := Run(t.Context(), options)
	expect.NoError(t, err, result.Err())
	model := result.Models[0]
	if model.Origin.IsImported || len(model.Sources.Devices) > 0 || result.Priorities.Normal.NominalFraction > 0.9 {
		t.Errorf("the origin is %+v, the sources are %v and normal was nominal for %v of the time; "+
			"expected the site's own model, no source and a full link",
			model.Origin, model.Sources.Devices, result.Priorities.Normal.NominalFraction)
	}
}
