package client

import (
	"context"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// GetFleetHealth returns the health of the devices and gateways of the sites that match site; "" matches all.
func (c *Client) GetFleetHealth(ctx context.Context, site string) (*apiv1.GetFleetHealthResponse, error) {
	response, err := call(ctx, c, failover.Stub.GetFleetHealth, &apiv1.GetFleetHealthRequest{Site: site}, site)
	return response, checkComplete(response, err)
}
