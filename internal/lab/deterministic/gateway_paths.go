package deterministic

import (
	"errors"
	"math/rand/v2"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
)

// checkGatewaySupport returns an error unless impairedNetwork can play an impairment of a gateway's paths.
func checkGatewaySupport(event *workload.Event) error {
	inboundDirection := "in"
	if event.GetTargetKind() != workload.GatewayNode {
		event, inboundDirection = event.SwapEnds(), "out"
	}
	conditions, err := linkemu.ClearConditions().Merge(event.Link)
	lossy, throttled := linkemu.ClearConditions(), linkemu.ClearConditions()
	lossy.LossPercent = conditions.LossPercent
	throttled.RateKbps, throttled.QueueMs = conditions.RateKbps, conditions.QueueMs
	// TCP's delay would be endless at a loss of 100%.
	isLANLoss := conditions == lossy && lossy.LossPercent < 100 && (event.Direction == "" || event.Direction == "both")
	isLANRate := conditions == throttled && event.Direction == inboundDirection
	isLANFault := event.Peer == "devices:100" && (isLANLoss || isLANRate)
	if err != nil || event.Peer == workload.TargetAllReplicas || isLANFault {
		return err
	}
	return errors.New("the simulation impairs a gateway's paths only to replica:all, or to devices:100 with either a " +
		"loss below 100% both ways or a rate into the gateway; use bench")
}

// updateGatewayPaths gives each gateway the conditions of its paths, if the scenario ever changes them.
func (s *simulation) updateGatewayPaths() {
	if !s.Scenario.ImpairsPaths(workload.GatewayNode, workload.TwinNode) &&
		!s.Scenario.ImpairsPaths(workload.GatewayNode, workload.DeviceNode) {
		return
	}
	twinName, deviceName := s.replicas[0].name, s.devices[0].name
	for index, g := range s.gateways {
		if g.network == nil {
			seed := ^s.Seed + uint64(index)
			g.network = &impairedNetwork{
				uplink:   linkemu.NewBottleneck(linkemu.Uplink, linkemu.ClearConditions(), seed),
				downlink: linkemu.NewBottleneck(linkemu.Downlink, linkemu.ClearConditions(), seed),
				random:   rand.New(rand.NewPCG(seed, seed)),
			}
		}
		g.network.uplink.SetConditions(s.now, s.paths.GetConditions(&s.Scenario, g.name, twinName))
		g.network.downlink.SetConditions(s.now, s.paths.GetConditions(&s.Scenario, twinName, g.name))
		inbound := s.paths.GetConditions(&s.Scenario, deviceName, g.name)
		g.network.InboundLANKbps, g.network.LANLossPercent = inbound.RateKbps, inbound.LossPercent
	}
}
