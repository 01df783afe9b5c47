package shore

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRemovedSiteHasNoAlerts(t *testing.T) {
	source := alarmSource{isRemoved: func() bool { return true }}
	expect.Equal(t, "confirmed devices", expect.Must(source.GetConfirmedAlarms(t.Context())).Devices, nil)
	expect.Equal(t, "devices", source.GetAlarms().Devices, nil)
}
