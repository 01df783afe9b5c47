package topology

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPlanReplacesARemovedNodeOfThePlacementInItsZone(t *testing.T) {
	planned := Topology{
		Nodes: []Node{
			{Name: "a1", Zone: "a"}, {Name: "a2", Zone: "a"}, {Name: "b", Zone: "b"}, {Name: "c", Zone: "c"},
		},
		Sites:     []Site{{"placed", []string{"a1", "b", "c"}}, {"new", []string{"a1", "b", "c"}}},
		Placement: Placement{Sites: []Site{{"placed", []string{"b", "removed", "a2"}}}},
	}
	expect.Equal(t, "without a controller", planned.Resolve().Sites, planned.Sites)
	planned.Controller.MaxMoves = 1
	expect.Equal(t, "sites", planned.Resolve().Sites, []Site{{"placed", []string{"b", "c", "a2"}}, planned.Sites[1]})
}
