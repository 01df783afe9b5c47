//go:build browser

package endtoend_test

import "testing"

func TestDashboardShowsDecimation(t *testing.T) {
	run := startDemoUntilCleanup(t, "--trace", writeTrace(t, deepFadeScenario), "--devices", deepFadeDeviceCount)
	p := openPage(startBrowser(t), t, getDashboardURL(run, 0)+"&device=a&channel=speed")
	p.waitForText("#announcements .badge", `.*Decimated high channels.*`)
	p.waitForText("#channels .badge", `.*[dD]ecimated.*`)
}
