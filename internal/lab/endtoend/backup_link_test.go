//go:build faults

package endtoend_test

import (
	"fmt"
	"log/slog"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// startLink returns an emulated link to the twins, and its entry for the plan.
func (s *site) startLink(name string) (*linkemu.Relay, config.Link) {
	settings := linkemu.Config{Link: linkemu.Conditions{RateKbps: 128, DelayMs: 20}}
	for _, twin := range s.plan.Twins {
		settings.Routes = append(settings.Routes, linkemu.Route{Listen: "127.0.0.1:0",
			Target: twin.GetNode().LinkAddress})
	}
	relay := expect.Must(linkemu.StartRelay(settings, slog.New(slog.DiscardHandler)))
	s.t.Cleanup(func() { expect.NoError(s.t, relay.Close()) })
	planned := config.Link{Name: name, RateKbps: 128, TwinAddresses: map[string]string{}}
	for index, twin := range s.plan.Twins {
		planned.TwinAddresses[twin.Name] = relay.GetListenAddress(index)
	}
	return relay, planned
}

func (s *site) waitForLinks(expected string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		statuses, err := s.client.GetStatus(s.t.Context(), siteName)
		if err != nil {
			return err
		}
		var states []any
		for _, link := range statuses[0].Links {
			states = append(states, link.State)
		}
		return findText(fmt.Sprint(states), expected)
	})
}

func TestRolledOutBackupLinkCarriesTheSiteAndCountsItsBytes(t *testing.T) {
	o, pump := startRolloutSite(t)
	microwave, first := o.startLink("microwave")
	satellite, second := o.startLink("satellite")
	second.DSCP, second.MonthlyBudgetMB = 46, 2
	o.plan.Sites[0].Devices[0].Channels = "channels.csv"
	o.plan.Sites[0].LinkKbps, o.plan.Sites[0].Links = 0, []config.Link{first, second}
	o.applyPlan()
	o.run("1 of 1 gateways", "rollout")
	o.waitForLinks("[LINK_STATE_ACTIVE LINK_STATE_STANDBY]")

	o.requireSuccess(microwave.ChangeConditions([]byte(`{"uplink_down": true, "downlink_down": true}`)))
	o.waitForLinks("[LINK_STATE_DOWN LINK_STATE_ACTIVE]")
	o.waitUntilFresh(speedStream, "the cut")
	o.stopNode(gatewayNode, syscall.SIGKILL)
	o.startNode("gateway", gatewayNode, nil)
	o.waitUntilFresh(speedStream, "the gateway's restart")
	o.waitForStatus("BUDGET RUNS OUT")

	o.requireSuccess(microwave.ChangeConditions([]byte(`{"uplink_down": false, "downlink_down": false}`)))
	o.waitForLinks("[LINK_STATE_ACTIVE")
	status := satellite.GetStatus(linkemu.NoIntervals)
	size := status.Uplink.OfferedBytes + status.Downlink.OfferedBytes
	waitUntil(t, func() error {
		statuses, err := o.client.GetStatus(t.Context(), siteName)
		if err == nil && int64(statuses[0].Links[1].MonthBytes) < size*9/10 {
			err = fmt.Errorf("shore counts %d of the backup's %d bytes", statuses[0].Links[1].MonthBytes, size)
		}
		return err
	})

	o.plan.Sites[0].Links[1].MonthlyBudgetMB = float64(size) / 2e6
	o.applyPlan()
	o.run("1 of 1 gateways", "rollout")
	o.waitForLinks("[LINK_STATE_ACTIVE LINK_STATE_EXHAUSTED]")
	t.Log(size, o.runCommand("status"))
	o.expectHistory(speedStream, pump.finish())
}
