package api_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Decision 1 starts before decision 2, but reaches device b after it.
func TestDecisionsAreOrderedByTheirNewestAnnouncement(t *testing.T) {
	c := apitest.New(t)
	a, b := c.AddDevice(site, "a"), c.AddDevice(site, "b")
	for _, step := range []struct {
		device *apitest.Device
		level  uint8
	}{{a, 3}, {a, 1}, {b, 2}, {b, 1}} {
		c.Advance(time.Second)
		step.device.SetParameters(schema.High, schema.Parameters{Level: step.level, Decision: uint16(step.level)})
	}
	decisions := expect.Must(c.NewClient(apitest.ReadToken).ListDecisions(t.Context(), site, time.Time{}, time.Time{},
		0))
	expect.Equal(t, "newest decision", fmt.Sprint(decisions[0].First.NewLevel, decisions[0].Devices), "1 [a b]")
}

func TestDecisionsInForceOutlastAnyLimit(t *testing.T) {
	c := apitest.New(t)
	a, b, busy := c.AddDevice(site, "a"), c.AddDevice(site, "b"), c.AddDevice(site, "busy")
	var effectiveTimes []int64
	for _, device := range []*apitest.Device{a, b} {
		device.Parameters[schema.Low] = schema.Parameters{Level: 2, Decision: 1}
		effectiveTimes = append(effectiveTimes, device.Write(readings{"temperature": 60.0}))
	}
	for decision := range uint16(1100) {
		busy.SetParameters(schema.High, schema.Parameters{Level: uint8(1 - decision%2), Decision: 2 + decision})
	}
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	decisions := expect.Must(stub.ListDecisions(ctx, &apiv1.ListDecisionsRequest{InForce: true})).Decisions
	expect.Equal(t, "decision count", len(decisions), 1)
	expect.Equal(t, "decision", fmt.Sprint(decisions[0].First.NewLevel, decisions[0].Devices), "2 [a b]")
	for index, member := range decisions[0].Members {
		expect.Equal(t, "sequence", member.Sequence, uint64(index+1))
		expect.Equal(t, "effective time", member.EffectiveTime.AsTime().UnixMilli(), effectiveTimes[index])
	}
	_, err := stub.ListDecisions(ctx, &apiv1.ListDecisionsRequest{InForce: true, Limit: 5})
	apitest.ExpectError(t, err, connect.CodeInvalidArgument, "expected no from, to or limit")
}
