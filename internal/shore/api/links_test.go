package api_test

import (
	"fmt"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestLinksMergeTheGatewaysReports(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "first")
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	getStatus := func() *apiv1.SiteStatus {
		return expect.Must(stub.GetStatus(ctx,
			&apiv1.GetStatusRequest{})).Sites[0]
	}
	today := protocol.LinkUsage{}.MoveTo(getStatus().Time.AsTime().UnixMilli())
	// The link stops at 9.8 MB.
	newLinks := func(state protocol.LinkState, usedBytes int64, byteRate uint64) []protocol.LinkStatus {
		return []protocol.LinkStatus{
			{Name: "satellite", State: state, DailyBudget: 10e6, Usage: today.Add(usedBytes), ByteRate: byteRate},
		}
	}
	for _, step := range []struct {
		name        string
		deviceCount uint64
		links       []protocol.LinkStatus
		delay       time.Duration
		expected    string
	}{
		{"g1", 1, newLinks(protocol.LinkStandby, 1000, 8000), 0, "LINK_STATE_STANDBY, down for [], 1000 bytes, none"},
		{"g2", 0, newLinks(protocol.LinkDown, 2000, 0), 0, "LINK_STATE_STANDBY, down for [g2], 2000 bytes, none"},
		{"g1", 1, nil, 0, "LINK_STATE_STANDBY, down for [g2], 2000 bytes, none"},
		{"g1", 1, newLinks(protocol.LinkActive, 1.8e6, 8000), 0,
			"LINK_STATE_ACTIVE, down for [g2], 1800000 bytes, 16m41s"},
		{"g1", 1, newLinks(protocol.LinkActive, 9.9e6, 0), time.Minute,
			"LINK_STATE_UNSPECIFIED, down for [], 9900000 bytes, 0s"},
		{"g2", 0, nil, 24 * time.Hour, "LINK_STATE_UNSPECIFIED, down for [], 0 bytes, none"},
	} {
		c.Commit(site, twin.Input{Gateways: []protocol.GatewayStatus{
			{Name: step.name, DeviceCount: step.deviceCount, Links: step.links},
		}})
		c.Advance(step.delay)
		link, forecast := getStatus().Links[0], "none"
		if link.ExhaustedIn != nil {
			forecast = link.ExhaustedIn.AsDuration().String()
		}
		expect.Equal(t, "link", fmt.Sprintf("%v, down for %v, %d bytes, %s", link.State, link.DownGateways,
			link.DayBytes, forecast), step.expected)
	}
}
