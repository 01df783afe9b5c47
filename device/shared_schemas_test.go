package device

import (
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOnlyEqualChannelListsShareASchema(t *testing.T) {
	newSchema := func(bound float64) *schema.Schema {
		return expect.Must(schema.New([]schema.Channel{{Name: "shared", Bound: bound, MaxBound: 10}}))
	}
	first := shareSchema(newSchema(1))
	expect.Equal(t, "an equal list is shared", shareSchema(newSchema(1)) == first, true)
	expect.Equal(t, "the bound of another list", shareSchema(newSchema(2)).Channels[0].Bound, 2.0)
	colliding := newSchema(3)
	colliding.Hash = first.Hash
	expect.Equal(t, "the bound of a list with the same hash", shareSchema(colliding).Channels[0].Bound, 3.0)
}
