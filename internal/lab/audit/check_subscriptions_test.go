//go:build linux

package main

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestAnnouncedWideningHoldsUntilALaterListInTheSameMessage(t *testing.T) {
	for name, test := range map[string]struct {
		bound                         float64
		isInLaterMessage, isViolation bool
	}{
		"the announced bound":        {bound: 0.04},
		"a wider bound":              {bound: 0.08, isViolation: true},
		"a value of a later message": {bound: 0.04, isInLaterMessage: true, isViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, s := newRecord(), newSubscriber()
			results.output = t.Output()
			values := []*value{r.createValue(-1), r.createValue(0)}
			values[1].Bound = test.bound
			messages := []*subscriptionMessage{{Values: values, Announcements: []announcement{
				{
					Sequence: 1, Device: formatDeviceName(0), EffectiveTime: r.middle.time,
					Changes: []boundChange{{"n0", 0.04}},
				},
				{
					Sequence: 2, Device: formatDeviceName(0), EffectiveTime: r.middle.time + 1000,
					Kind: "ANNOUNCEMENT_KIND_RECONFIGURE", Changes: []boundChange{{"n0", values[1].NominalBound}},
				},
			}}}
			if test.isInLaterMessage {
				messages[0].Values = values[:1]
				messages = append(messages, &subscriptionMessage{Values: values[1:]})
			}
			for _, message := range messages {
				s.checkMessage(message, progress{Epoch: "final"}, r.middle.tick, r.middle.tick)
			}
			expect.Equal(t, "a report", len(results.violationCounts) > 0, test.isViolation)
		})
	}
}
