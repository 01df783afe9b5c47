package gateway

import (
	"twinsync.example/twinsync/internal/protocol/capability"
)

// capabilityCheck compares the gateway's build with the site's active capabilities.
type capabilityCheck struct {
	// activeByReplica holds each one's last statement. They differ while one lags, and fall only with a restore.
	activeByReplica map[string]capability.Set
	// isTooOld means that the build lacks one.
	isTooOld bool
}

// SetActiveCapabilities takes those that replica says concern gateways. While its build lacks one, the gateway sends
// its devices to the other gateway. It keeps reporting, so that `status` names it.
func (c *Core) SetActiveCapabilities(replica string, active capability.Set) {
	check := &c.capabilities
	if check.activeByReplica[replica] == active {
		return
	} else if check.activeByReplica == nil {
		check.activeByReplica = map[string]capability.Set{}
	}
	check.activeByReplica[replica] = active
	for _, stated := range check.activeByReplica {
		active |= stated
	}
	err := c.options.Capabilities.CheckActive(active)
	if check.isTooOld = err != nil; check.isTooOld {
		c.options.Logger.Error("refusing every device", "error", err)
	}
}
