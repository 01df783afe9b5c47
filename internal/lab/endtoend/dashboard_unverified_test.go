//go:build browser

package endtoend_test

import (
	"testing"

	"twinsync.example/twinsync/internal/shore/api/apitest"
)

func TestDashboardOffersTheLastStateWithoutAQuorum(t *testing.T) {
	t.Parallel()
	s := newAlarmSite(t, 1)
	s.raiseAlarms("trip")
	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Isolated)
	p := openPage(startBrowser(t), t, s.url)
	p.waitForText("#critical, #unverified", `Critical alarms are unknown\|Show last values`)
	p.click("#unverified")
	p.waitForText("#connection", "Unverified from twin-1")
	p.waitForText("#critical", "1 critical alarm when last known: stop.*")
	p.waitForText("#alarm-rows tr", ".*a/trip.*")
	p.click(`#views button[value="farm"]`)
	p.waitForText("#channels .badge", `Stale, unverified\|Stale, unverified`)
	p.waitForElement("#chart canvas")

	s.cluster.Nodes[0].SetMode(apitest.Site, apitest.Healthy)
	p.waitForText("#connection, #unverified", "Live")
	p.waitForText("#channels .badge", `Fresh\|Fresh`)
}
