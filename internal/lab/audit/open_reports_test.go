//go:build linux

package main

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAnnouncedWideningHoldsUntilALaterListInTheSameMessage(t *testing.T) {
	r := newRecord()
	results.output = t.Output()
	values := []*value{r.createValue(-1), r.createValue(0)}
	values[1].Bound = 0.04
	newSubscriber().checkMessage(&subscriptionMessage{Values: values, Announcements: []announcement{
		{Sequence: 1, Device: formatDeviceName(0), EffectiveTime: r.middle.time, Changes: []boundChange{{"n0", 0.04}}},
		{
			Sequence: 2, Device: formatDeviceName(0), EffectiveTime: r.middle.time + 1000,
			Kind: "ANNOUNCEMENT_KIND_RECONFIGURE", Changes: []boundChange{{"n0", values[1].NominalBound}},
		},
	}}, progress{Epoch: "final"}, r.middle.tick, r.middle.tick)
	expect.Failure(t, len(results.violationCounts) > 0, "the audit reports %v", results.violationCounts)
}
