package endtoend_test

import (
	"testing"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBenchDeliversOnChangeWithATimeResolution(t *testing.T) {
	t.Parallel()
	result := runBench(t, "--workload", "storm-offsets", "--devices", "3", "--duration", "6s", "--kills", "1",
		"--delivery", "on-change", "--time-resolution", "50ms", "--training-seed", "2", "--training-effort", "0.01",
		"--subscribers", "1", "--point-reads-per-s", "10")
	expect.Equal(t, "delivery", result.DeliveryReport,
		workload.DeliveryReport{Delivery: "on-change", TimeResolutionMs: 50})
	// A model applies only to the channel list that it was trained with, which includes the resolution.
	expect.Equal(t, "is trained", result.IsTrained, true)
	expect.Equal(t, "history values", result.HistoryValuesChecked, int64(3*80*60))
}
