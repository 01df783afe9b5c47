//go:build browser

package endtoend_test

import "testing"

func TestDashboardShowsDecimation(t *testing.T) {
	// Without guards, widening alone carries deepFadeDeviceCount devices through some runs of the fade.
	run := startDemoUntilCleanup(t, "--trace", writeTrace(t, deepFadeScenario), "--devices", "400")
	browser, url := startBrowser(t), getDashboardURL(run, 0)+"&device=a&channel=speed"
	p, health := openPage(browser, t, url), openPage(browser, t, url+"&view=health")
	health.waitForText("#announcements .badge", `.*Decimated high channels.*`)
	p.waitForText("#channels .badge", `.*[dD]ecimated.*`)
}
