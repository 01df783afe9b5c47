package console

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/protocol/topology"
)

// printTwins names an unavailable catalog and each twin that differs from the plan, and describes the placement if
// replicas can move. It prints nothing for a token with a site scope, which may not ask.
func (p *Printer) printTwins(ctx context.Context, options client.Options) {
	transport := failover.NewTransport(options.TLSConfig)
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	ctx = failover.WithHeader(ctx, http.Header{"Authorization": {"Bearer " + options.Token}})
	isFirstAnswer := true
	for _, url := range options.URLs {
		service := twinsyncv1connect.NewRolloutServiceClient(transport, url)
		rollout, err := service.GetRollout(ctx, &apiv1.GetRolloutRequest{})
		if err != nil {
			continue
		}
		for _, twin := range rollout.Twins {
			if isFirstAnswer && twin.Reachable && twin.Difference != "" {
				p.printText("twin "+twin.Twin, removeControls(twin.Difference))
			}
		}
		if isFirstAnswer && len(rollout.Twins) > topology.ReplicaCount {
			p.printPlacement(service.GetPlacement(ctx, &apiv1.GetPlacementRequest{}))
		}
		if isFirstAnswer = false; strings.HasSuffix(rollout.CatalogError, topology.NoCatalogReplica) {
			continue
		} else if rollout.CatalogError != "" {
			p.printText("catalog", "no rollout or move is possible: "+removeControls(rollout.CatalogError))
		}
		return
	}
}

func (p *Printer) printPlacement(placement *apiv1.GetPlacementResponse, err error) {
	switch {
	case err != nil:
		p.printText("placement", "unknown: "+failover.GetMessage(err))
	case placement.Automatic:
		p.printText("placement", "automatic; a twin is replaced after "+formatDuration(placement.ReplaceAfter))
	default:
		p.printText("placement", "manual")
	}
	for _, twin := range placement.GetTwins() {
		p.printText("  twin "+twin.Twin, describeTwin(twin))
	}
	var copies []string
	for _, copied := range placement.GetCopies() {
		copies = append(copies, copied.Site+" to "+copied.Twin)
	}
	if len(copies) > 0 {
		p.printText("  copying", joinSiteNames(copies))
	}
	for _, obstacle := range placement.GetObstacles() {
		p.printText("  CANNOT LEAVE "+obstacle.Twin, joinSiteNames(obstacle.Sites)+": "+obstacle.Reason)
	}
}

func describeTwin(twin *apiv1.TwinPlacement) string {
	parts := []string{fmt.Sprint(twin.ReplicaCount, " replicas")}
	if twin.LoadFraction != nil {
		parts = append(parts, fmt.Sprintf("about %.0f%% of its cores and %.0f%% of its disk",
			100*twin.GetLoadFraction(), 100*twin.GetDiskFraction()))
	}
	if twin.Zone != "" {
		parts = append(parts, "zone "+twin.Zone)
	}
	if twin.Draining {
		parts = append(parts, "draining")
	}
	if twin.Lost {
		parts = append(parts, "LOST for "+formatDuration(twin.Duration)+"; repair it, or delete it from the plan")
	} else if !twin.Running {
		parts = append(parts, "SILENT for "+formatDuration(twin.Duration))
	}
	return strings.Join(parts, ", ")
}
