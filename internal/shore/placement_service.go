package shore

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/sitemetrics"
	"twinsync.example/twinsync/internal/shore/placement"
)

func (s rolloutService) GetPlacement(
	ctx context.Context, _ *apiv1.GetPlacementRequest,
) (*apiv1.GetPlacementResponse, error) {
	input, decision := s.node.controller.decide(ctx)
	response := &apiv1.GetPlacementResponse{Automatic: input.Topology.Controller.IsEnabled()}
	if response.Automatic {
		response.ReplaceAfter = durationpb.New(input.Topology.Controller.ReplaceAfter)
	}
	// The moves of decision have not been committed, so the twins are described without them.
	input.Topology.Controller.MaxMoves = 0
	for _, twin := range placement.Decide(input).Twins {
		described := &apiv1.TwinPlacement{
			Twin: twin.Name, Zone: twin.Zone, Draining: twin.IsDraining, Running: twin.IsRunning,
			Duration: durationpb.New(twin.Duration), Lost: response.Automatic && twin.IsLost(input.Topology.Controller),
			ReplicaCount: uint32(twin.ReplicaCount + twin.LeavingCount),
		}
		if twin.HasUsage {
			described.LoadFraction, described.DiskFraction = &twin.LoadFraction, &twin.DiskFraction
		}
		response.Twins = append(response.Twins, described)
	}
	for _, copied := range decision.Copies {
		response.Copies = append(response.Copies, &apiv1.ReplicaCopy{Site: copied.Site, Twin: copied.Twin})
	}
	for _, obstacle := range decision.Obstacles {
		response.Obstacles = append(response.Obstacles,
			&apiv1.PlacementObstacle{Twin: obstacle.Twin, Sites: obstacle.Sites, Reason: obstacle.Text})
	}
	return response, nil
}

func (n *Node) registerPlacementMetric() {
	n.api.GetMetricsRegisterer().MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: sitemetrics.Prefix + "twins_lost",
		Help: "The twins of the plan that this one has not heard of for replace_after.",
	}, func() (count float64) {
		input := n.controller.observe()
		for _, presence := range input.Presences {
			if options := input.Topology.Controller; options.IsEnabled() && presence.IsLost(options) {
				count++
			}
		}
		return count
	}))
}
