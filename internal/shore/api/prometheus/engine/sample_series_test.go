package engine

import (
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestEveryGapThatHadReadingsGivesAWarning(t *testing.T) {
	for reason, hasWarning := range map[apiv1.GapReason]bool{
		apiv1.GapReason_GAP_REASON_NO_DATA: false, apiv1.GapReason_GAP_REASON_LOST: true,
		apiv1.GapReason_GAP_REASON_PENDING: true, apiv1.GapReason_GAP_REASON_BEYOND_RETENTION: true,
	} {
		q := &querier{warnedStreams: map[error]map[string]bool{}}
		reader := &sampleReader{selectorRead: &selectorRead{querier: q}}
		reader.addChunk(sampleTable{}, &apiv1.DeviceChannels{Site: "north", Device: "wtg1"},
			&apiv1.Chunk{Channel: "power", Gaps: []*apiv1.Gap{{Reason: reason}}})
		isWarned := q.warnedStreams[errIncomplete]["north/wtg1/power"]
		expect.Equal(t, "a warning for "+reason.String(), isWarned, hasWarning)
	}
}
