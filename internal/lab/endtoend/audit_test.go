//go:build faults

package endtoend_test

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAuditLogHasARollout(t *testing.T) {
	o, _ := startRolloutSite(t)
	o.applyBound(0.25)
	o.run("", "rollout")
	log := o.runCommand("audit")
	for _, expected := range []string{"change,authority.pem,", "PublishRevision", ",applied,",
		"is in force on"} {
		expect.Contains(t, log, expected)
	}
}
