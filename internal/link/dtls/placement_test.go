package dtls

import (
	"reflect"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func FuzzParsePlacement(f *testing.F) {
	f.Add(Placement{Generation: 3, Replicas: []config.Endpoint{{Name: "twin-1", Address: "shore:7411"}}}.append(nil))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		placement, _ := ParsePlacement(datagram)
		if placement == nil {
			return
		}
		if again, err := ParsePlacement(placement.append(nil)); err != nil || !reflect.DeepEqual(again, placement) {
			t.Fatalf("%+v was parsed again as %+v, %v", placement, again, err)
		}
	})
}

func TestMoveIsAnnouncedAtOnceAndOnlyToItsSite(t *testing.T) {
	topology := config.Topology{Sites: []config.Site{{Name: "north", Replicas: []string{"a"}}}}
	options := &ListenerOptions{
		GetRevision: func() uint64 { return 0 }, GetTopology: func() config.Topology { return topology },
	}
	var announcer placementAnnouncer
	isAnnounced := func() bool { return announcer.takeDatagram(placementInterval, options, "north") != nil }
	expect.Equal(t, "at first", isAnnounced(), true)
	topology.Placement.Version++
	expect.Equal(t, "after another site's move", isAnnounced(), false)
	topology.Placement.Version++
	topology.Sites[0].Replicas[0] = "b"
	expect.Equal(t, "after its own move", isAnnounced(), true)
}
