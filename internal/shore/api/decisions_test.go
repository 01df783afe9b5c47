package api_test

import (
	"fmt"
	"testing"
	"time"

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
