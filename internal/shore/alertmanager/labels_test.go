package alertmanager

import (
	"testing"
	"testing/synctest"

	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAlertWithNewLabelsReplacesTheFormer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFakeServer(t)
		n := server.startNotifier(newRaise(1, 0))
		for _, feeder := range []string{"A", "B"} {
			n.labels.Store(&label.Site{Devices: []label.Device{{
				Name: "wtg0", Labels: label.Set{"feeder": feeder, "Rule": `"`},
				Descriptions: map[string]string{"oil_temp": "Gearbox oil"},
			}}})
			server.expectFiring(supersededLifetime+listInterval, "wtg0 1")
			firing := server.listFiring()[0]
			expect.Equal(t, "labels", firing.Labels.planned, `{"Rule":"\"","feeder":"`+feeder+`"}`)
			expect.Equal(t, "rule", firing.Labels.Rule, "hot oil")
			expect.Equal(t, "description", firing.Annotations.Description, "Gearbox oil")
		}
	})
}
