package convert

import (
	"testing"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// The conversions between enumerations are arithmetic, so their orders must agree.
func TestEnumerationsAgree(t *testing.T) {
	for actual, expected := range map[any]any{
		Priority(schema.Low):                             apiv1.Priority_PRIORITY_LOW,
		Kind(schema.Uint):                                apiv1.Kind_KIND_UINT,
		apiv1.Quality(schema.NoData):                     apiv1.Quality_QUALITY_NO_DATA,
		apiv1.Reason(schema.ReasonCount - 1):             apiv1.Reason(len(apiv1.Reason_name) - 1),
		apiv1.Reason(schema.ReasonCapacityDrop):          apiv1.Reason_REASON_CAPACITY_DROP,
		apiv1.AnnouncementKind(twin.Reconfigure) + 1:     apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_RECONFIGURE,
		apiv1.LeaseState(twin.LeaseRevoked) + 1:          apiv1.LeaseState_LEASE_STATE_REVOKED,
		Gap(history.Gap{Reason: history.GapLost}).Reason: apiv1.GapReason_GAP_REASON_LOST,
	} {
		if actual != expected {
			t.Errorf("conversion gives %v, expected %v", actual, expected)
		}
	}
}
