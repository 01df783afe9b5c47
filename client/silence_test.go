package client

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestIdleSiteOfASharedStreamIsStaleOnlyAfterItsCursorIsOverdue(t *testing.T) {
	for isShared, expected := range map[bool][]bool{false: {true, true, true}, true: {false, true, true}} {
		s := (&Client{}).NewSubscription()
		handler := s.addSite("north", isShared, func(*Update) error { return nil })
		expect.NoError(t, handler.handle(&apiv1.SubscribeResponse{
			Progress: &apiv1.Progress{},
			Layouts: []*apiv1.Layout{{Channels: []*apiv1.Channel{{
				Name: "slow", Priority: apiv1.Priority_PRIORITY_LOW, Kind: apiv1.Kind_KIND_FLOAT,
				StaleAfter: durationpb.New(time.Hour),
			}}}},
			Devices: []*apiv1.Device{{Name: "wtg1"}},
		}, 0))
		isStaleAt := func(now time.Duration) bool { return s.ListDevices()[0].getValue(0, now).isStale }
		flags := []bool{isStaleAt(4 * time.Second), isStaleAt(5 * time.Second)}
		expect.NoError(t, handler.handleOutage(errors.New("no node answers")))
		flags = append(flags, isStaleAt(4*time.Second))
		expect.Equal(t, "stale at 4 s, at 5 s, and at 4 s in an outage", flags, expected)
	}
}
