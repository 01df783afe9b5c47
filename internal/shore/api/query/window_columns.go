package query

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

func packWindows(windows []history.Window) *apiv1.PackedWindows {
	count := len(windows)
	newColumn := func() []float64 { return make([]float64, count) }
	packed := &apiv1.PackedWindows{
		FromMs: windows[0].FromMs, LengthsMs: make([]int64, count), GoodCounts: make([]uint64, count),
		BadCounts: make([]uint64, count), MeanStatuses: make([]apiv1.MeanStatus, count),
		TimesEstimated: make([]bool, count), Means: newColumn(), MeanBounds: newColumn(), Minimums: newColumn(),
		Maximums: newColumn(), ExtremeBounds: newColumn(), Completeness: newColumn(),
	}
	for index := range windows {
		window := &windows[index]
		packed.LengthsMs[index] = window.ToMs - window.FromMs
		packed.GoodCounts[index], packed.BadCounts[index] = window.GoodCount, window.BadCount
		packed.MeanStatuses[index] = convertMeanStatus(window.MeanStatus)
		packed.Means[index], packed.MeanBounds[index] = window.Mean.Value, window.Mean.Bound
		packed.Minimums[index], packed.Maximums[index] = window.Minimum.Value, window.Maximum.Value
		packed.ExtremeBounds[index] = max(window.Minimum.Bound, window.Maximum.Bound)
		packed.Completeness[index], packed.TimesEstimated[index] = window.Completeness, window.IsTimeEstimated
	}
	return packed
}

func convertMeanStatus(status history.MeanStatus) apiv1.MeanStatus {
	return apiv1.MeanStatus(status) + 1
}
