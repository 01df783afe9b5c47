package query

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// absentBound marks a statistic that a packed window lacks.
const absentBound = -1

func packWindows(series *history.WindowSeries) *apiv1.PackedWindows {
	windows, count := series.Windows, len(series.Windows)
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
	packed.StandardDeviations, packed.StandardDeviationBounds = packEstimates(windows,
		func(window *history.Window) (history.Estimate, bool) { return window.Deviation, window.HasDeviation })
	if series.Definition.IsCounter {
		packed.Increases, packed.IncreaseBounds = packEstimates(windows,
			func(window *history.Window) (history.Estimate, bool) { return window.Increase, window.HasIncrease })
	}
	if names := listStateNames(series.Definition); names != nil {
		names.packStates(packed, windows)
	}
	return packed
}

func packEstimates(
	windows []history.Window, getEstimate func(*history.Window) (estimate history.Estimate, exists bool),
) (values, bounds []float64) {
	values, bounds = make([]float64, len(windows)), make([]float64, len(windows))
	for index := range windows {
		estimate, exists := getEstimate(&windows[index])
		if values[index], bounds[index] = estimate.Value, estimate.Bound; !exists {
			bounds[index] = absentBound
		}
	}
	return values, bounds
}

func convertMeanStatus(status history.MeanStatus) apiv1.MeanStatus {
	return apiv1.MeanStatus(status) + 1
}
