package training

import (
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/shore/twin"
)

// A model is replaced once history has historyGrowthFactor times the rows, or peakGrowthFactor times the
// peak cost, of its origin. It is also replaced if under 1 in unusedLaneRatio lanes use it, at an age of
// unusedAgeFactor times the minimum history. See journal/decisions/model-training.md.
const (
	historyGrowthFactor = 4
	peakGrowthFactor    = 1.1
	unusedLaneRatio     = 4
	unusedAgeFactor     = 24
)

// decide returns TrainingRunning if a model should be trained at cluster time nowMs, and the reason for its result.
func decide(
	model *twin.ModelStatus, history *survey, minHistory time.Duration, nowMs int64,
) (twin.TrainingState, string) {
	origin, age := history.getOrigin(), time.Duration(nowMs-model.SavedMs)*time.Millisecond
	switch {
	case history.duration < minHistory && model.Hash != 0:
	case history.duration < minHistory:
		return twin.TrainingWaiting, fmt.Sprintf("the channel list has less than %v of history", minHistory)
	case model.Hash == 0:
		return twin.TrainingRunning, "the channel list has no model"
	case age < minHistory:
	case age >= unusedAgeFactor*minHistory && model.ModelLaneCount*unusedLaneRatio < model.LaneCount:
		return twin.TrainingRunning, "few lanes use the model"
	case model.Origin.IsImported:
		// It can know weather that the site's own history lacks.
	case origin.PeakBytesPerSecond > peakGrowthFactor*model.Origin.PeakBytesPerSecond:
		return twin.TrainingRunning, "history has more expensive rows than the model has seen"
	case origin.HistoryRowCount >= historyGrowthFactor*model.Origin.HistoryRowCount:
		return twin.TrainingRunning, "history has grown"
	}
	return twin.TrainingIdle, ""
}
