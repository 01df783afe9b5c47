package twin

import (
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/protocol/capability"
)

// setCapabilities starts an entry. A device can have returned to an older release while the entry was in flight.
func (c *controller) setCapabilities(active capability.Set) {
	c.gatewayCapabilities.Store(uint64(active & c.registry.GetGatewaySet()))
	if active == c.capabilities {
		return
	}
	activated := active &^ c.capabilities
	if c.capabilities = active; active.Has(capability.AlarmEpisodes) {
		c.activateAlarmEpisodes()
	}
	c.sendAllControls(slices.DeleteFunc(slices.Clone(c.devices), func(device *deviceState) bool {
		return device.isRemoved ||
			c.findMissingCapabilities(&device.owner)|c.findOfferedCapabilities(&device.owner)&activated == 0
	}))
}

// findOfferedCapabilities returns the active capabilities that are offered to devices, and that request has.
func (s *sharedState) findOfferedCapabilities(request *registration) capability.Set {
	return s.capabilities & s.registry.GetOfferedSet() & request.Capabilities
}

// findMissingCapabilities returns the active capabilities that concern devices, and that request lacks.
func (s *sharedState) findMissingCapabilities(request *registration) capability.Set {
	return s.capabilities & s.registry.GetDeviceSet() &^ request.Capabilities
}

// describeOldRelease names no version, because every replica must give the same text.
func (s *sharedState) describeOldRelease(device *deviceState, request *registration) string {
	return fmt.Sprintf("capability %s is active, and the release of device %q lacks it; %v",
		s.registry.Format(s.findMissingCapabilities(request)), device.name, capability.ErrTooOld)
}

// GetGatewayCapabilities returns the active capabilities that concern gateways. It takes no lock.
func (s *sharedState) GetGatewayCapabilities() capability.Set {
	return capability.Set(s.gatewayCapabilities.Load())
}

type capabilityReport struct {
	supported capability.Set
	timeMs    int64
}

// GetSupportTimes returns, for each gateway whose last report since the start of the process has bit, the cluster time
// of that report. It takes no lock.
func (s *sharedState) GetSupportTimes(bit capability.Set) map[string]int64 {
	timesMs := map[string]int64{}
	for name, value := range s.reportedCapabilities.Range {
		if report := value.(capabilityReport); report.supported.Has(bit) {
			timesMs[name.(string)] = report.timeMs
		}
	}
	return timesMs
}

// LackingNodes names, in ascending order, the nodes that a capability concerns and that are not known to support it.
type LackingNodes struct{ Gateways, Devices []string }

// ListLackingNodes takes one capability. A node holds it back while it runs an older release, and so does a planned
// gateway that does not report, or a commissioned device that has never registered. Once it is active, those two are
// left out. An offline device counts with the release of its last registration.
func (q *querier) ListLackingNodes(bit capability.Set) (lacking LackingNodes) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	isActive := q.capabilities.Has(bit)
	if q.registry.GetGatewaySet().Has(bit) {
		lacking.Gateways = q.listLackingGateways(bit, !isActive)
	}
	if q.registry.GetDeviceSet().Has(bit) {
		lacking.Devices = q.listLackingDevices(bit, !isActive)
	}
	return lacking
}

func (s *state) listLackingGateways(bit capability.Set, includesUnknown bool) (names []string) {
	for _, gateway := range s.gateways {
		isPlanned := len(s.config.Gateways) == 0 || slices.Contains(s.config.Gateways, gateway.Name)
		if isPlanned && !gateway.Capabilities.Has(bit) {
			names = append(names, gateway.Name)
		}
	}
	for _, name := range s.config.Gateways {
		if includesUnknown && !slices.ContainsFunc(s.gateways, func(g Gateway) bool { return g.Name == name }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (s *state) listLackingDevices(bit capability.Set, includesUnknown bool) (names []string) {
	for _, device := range s.devices {
		if device.info != nil && !device.isRemoved && !device.owner.Capabilities.Has(bit) {
			names = append(names, device.name)
		}
	}
	for _, planned := range s.config.Devices {
		device := s.deviceByName[planned.Name]
		if includesUnknown && planned.IsCommissioned && (device == nil || device.info == nil) {
			names = append(names, planned.Name)
		}
	}
	slices.Sort(names)
	return names
}

// SelectSupported returns those of candidates for which ListLackingNodes names no node. Until the site has its
// configuration, it cannot tell which gateways and devices there are.
func (q *querier) SelectSupported(candidates capability.Set) (supported capability.Set) {
	if !q.GetConfig().IsCommitted() {
		return candidates & q.registry.GetShoreSet()
	}
	for bit := range candidates.Iterate {
		if lacking := q.ListLackingNodes(bit); len(lacking.Gateways)+len(lacking.Devices) == 0 {
			supported |= bit
		}
	}
	return supported
}
