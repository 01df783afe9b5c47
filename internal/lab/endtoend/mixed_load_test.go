//go:build faults

package endtoend_test

import (
	"strings"
	"testing"
)

// A gateway of a4617861 refuses an acknowledgement with a load level, and would so lose its link.
func TestOverloadedTwinsDegradeOnlyThroughGatewaysThatKnowLoadLevels(t *testing.T) {
	t.Parallel()
	twins, released := planShore(t), buildRelease(t, "a4617861")
	twins.executables[gatewayNode], twins.executables[standbyGatewayNode] = released, released
	f := startFarmOn(twins)
	overloaded := buildEditedRelease("overloaded", []sourceEdit{{
		"internal/shore/load/controller.go", "\nfunc (c *Controller) GetLevel() link.LoadLevel {",
		"return link.StageUseLagLimits.GetStart();",
	}})
	f.switchTwins(overloaded)
	f.waitUntilCurrent()
	if output := f.runCommand("announcements"); strings.Contains(output, "decimation") {
		t.Errorf("a lane is decimated behind gateways of a4617861: %s", output)
	}
	f.switchGateways(executable)
	waitUntil(t, func() error { return findText(f.runCommand("announcements"), "decimation") })
	f.waitUntilCurrent()
	f.switchTwins(executable)
	f.expectAgreement()
	f.finish()
}
