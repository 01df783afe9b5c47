package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReadingsOnChangeSurviveAnOutageAndARestart(t *testing.T) {
	t.Parallel()
	for _, resolution := range []time.Duration{0, 50 * time.Millisecond} {
		farm := expect.Must(workload.Open(workload.Options{
			Name: "storm-offsets", DeviceCount: 3, Duration: 12 * time.Second, Seed: 1,
			Delivery: workload.Delivery{Mode: workload.DeliveryOnChange, TimeResolution: resolution},
		}))
		scenario := farm.Scenario
		scenario.Events = []workload.Event{
			{
				AtS: 2, Action: workload.ActionSetLink, Link: []byte(`{"loss_percent": 100}`),
				ForS: new(workload.Seconds(5)),
			},
			{AtS: 5, Action: workload.ActionKill, Target: "devices:50", ForS: new(workload.Seconds(0.5))},
		}
		result, err := Run(t.Context(), Options{Workload: farm, Scenario: scenario, Seed: 1})
		expect.NoError(t, err)
		expect.NoError(t, result.Err())
		if readingCount := int64(3 * 80 * 120); result.HistoryValuesChecked < readingCount*9/10 {
			t.Errorf("resolution %v: history has %d of %d readings", resolution, result.HistoryValuesChecked,
				readingCount)
		}
	}
}
