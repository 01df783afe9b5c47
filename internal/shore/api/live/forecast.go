package live

import (
	"cmp"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
)

func convertForecast(status *protocol.GatewayStatus) *apiv1.HistoryForecast {
	if status.BackfillPending == 0 {
		return nil
	}
	convertSeconds := func(seconds uint32) *durationpb.Duration {
		if seconds == 0 {
			return nil
		}
		return &durationpb.Duration{Seconds: int64(seconds)}
	}
	return &apiv1.HistoryForecast{
		CompleteIn: convertSeconds(status.Forecast.CompletionS), LossIn: convertSeconds(status.Forecast.LossS),
	}
}

// mergeForecasts returns the later completion and the earlier loss. Either argument may be nil.
func mergeForecasts(a, b *apiv1.HistoryForecast) *apiv1.HistoryForecast {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	merged := &apiv1.HistoryForecast{LossIn: cmp.Or(a.LossIn, b.LossIn)}
	if a.CompleteIn != nil && b.CompleteIn != nil {
		merged.CompleteIn = &durationpb.Duration{Seconds: max(a.CompleteIn.Seconds, b.CompleteIn.Seconds)}
	}
	if b.LossIn != nil && b.LossIn.Seconds < merged.LossIn.Seconds {
		merged.LossIn = b.LossIn
	}
	return merged
}
