package shore

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRemovedSiteHasNoAlerts(t *testing.T) {
	source := alarmSource{isRemoved: func() bool { return true }}
	expect.NoError(t, source.Barrier(t.Context()))
	expect.Equal(t, "devices", source.GetAlarms().Devices, nil)
}
