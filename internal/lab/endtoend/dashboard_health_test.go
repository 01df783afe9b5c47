//go:build browser

package endtoend_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDashboardHealthNamesBadQuality(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	f.setTemperature("east/a", math.NaN())
	p := openPage(startBrowser(t), t, f.url+"&site=east&view=health")
	p.waitForText("#conditions li", "1 turbine with bad quality")
}

func TestDashboardWaitsLongerForTheReportOfAStandby(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	p := openPage(startBrowser(t), t, f.url+"&site=east&view=health")
	// Each attempt starts with a standby's report that is 4.5 s old.
	waitUntil(t, func() error {
		f.Commit("east", twin.Input{Gateways: []protocol.GatewayStatus{{Name: "standby"}}})
		f.Advance(4500 * time.Millisecond)
		f.Commit("east", twin.Input{Gateways: []protocol.GatewayStatus{{Name: "active", DeviceCount: 2}}})
		time.Sleep(time.Second)
		texts, _ := p.readTexts(`#gateways [data-state="fresh"]`) // Without texts, the next attempt follows.
		return findText(strings.Join(texts, "|"), "standby")
	})
}

func TestDashboardExtendsTheTimeOutOfService(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t)
	expect.Must(f.twins.UpdateAlarms(t.Context(), &apiv1.UpdateAlarmsRequest{
		Action: apiv1.AlarmAction_ALARM_ACTION_REMOVE_FROM_SERVICE, Streams: []string{"east/a/*"}, Comment: "repair",
		Duration: durationpb.New(47*time.Hour + 30*time.Minute),
	}))
	p := openPage(startBrowser(t), t, f.url+"&site=east&device=a")
	p.waitForText("#remove-from-service:enabled", "Extend…")
	p.click("#remove-from-service")
	p.waitForElement("#draft-amount")
	expect.Equal(t, "hours", evaluate[string](p, `document.querySelector("#draft-amount").value`), "56")
}
