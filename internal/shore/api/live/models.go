package live

import (
	"fmt"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/twin"
)

var trainingStates = [...]apiv1.TrainingState{
	twin.TrainingWaiting:  apiv1.TrainingState_TRAINING_STATE_WAITING,
	twin.TrainingRunning:  apiv1.TrainingState_TRAINING_STATE_RUNNING,
	twin.TrainingIdle:     apiv1.TrainingState_TRAINING_STATE_IDLE,
	twin.TrainingFailed:   apiv1.TrainingState_TRAINING_STATE_FAILED,
	twin.TrainingDisabled: apiv1.TrainingState_TRAINING_STATE_DISABLED,
}

// convertModels returns the API's form of models at cluster time timeMs.
func convertModels(models []twin.ModelStatus, timeMs int64) (converted []*apiv1.ModelStatus) {
	for _, model := range models {
		status := &apiv1.ModelStatus{
			ChannelList:    fmt.Sprintf("%x", model.Schema.Hash),
			ChannelCount:   uint32(len(model.Schema.Channels)),
			DeviceCount:    uint32(len(model.Devices)),
			FirstDevice:    model.Devices[0],
			SizeBytes:      uint32(model.Size),
			Imported:       model.Origin.IsImported,
			LaneCount:      uint32(model.LaneCount),
			ModelLaneCount: uint32(model.ModelLaneCount),
			TrainingNode:   model.Training.Node,
			TrainingReason: model.Training.Reason,
		}
		if model.Hash != 0 {
			status.Model = model.Hash.String()
			status.Age = convert.Age(timeMs, model.SavedMs)
		}
		if model.Training.Node != "" {
			status.TrainingState = trainingStates[model.Training.State]
		}
		converted = append(converted, status)
	}
	return converted
}
