//go:build browser

package endtoend_test

import (
	"testing"
	"time"
)

func TestDashboardRanksChannelsByCost(t *testing.T) {
	p := openPage(startBrowser(t), t, getDashboardURL(startWideNumberDemo(t), 0))
	p.waitForText("#channels tr", `.*energy_total 1,?234,?567,?[3-9].*`)
	time.Sleep(time.Second) // The second device can be a frame behind.
	p.click(`#views button[value="costs"]`)
	p.waitForText("#cost-status", `2 turbines at nominal bounds from .* to .*`)
	p.waitForText("#cost-rows tr", `.*tower_moment ± 400 kNm [\d.]+ [\d.]+% [\d.]+%.*`)
	p.waitForText("#cost-rows tr", `.*alarm exact [\d.]+ [\d.]+% —.*`)
}
