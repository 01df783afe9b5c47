package legacy

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// TestEachStartKeepsOnePositionOfItsOwn lets a disk start, register and return to any earlier copy at random.
func TestEachStartKeepsOnePositionOfItsOwn(t *testing.T) {
	type disk struct{ boots, listed []protocol.Boot }
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		var lineages Lineages
		var present disk
		var copies []disk
		positions, owners := map[protocol.Boot]position.Position{}, map[position.Position]protocol.Boot{}
		for nonce := uint32(1); nonce <= 300; nonce++ {
			if len(copies) > 0 && random.IntN(25) == 0 {
				present = copies[random.IntN(len(copies))]
			}
			boot := protocol.Boot{Count: uint64(len(present.boots) + 1), Nonce: nonce}
			present.boots = append(slices.Clip(present.boots), boot)
			if random.Uint64N(1+seed%20) == 0 {
				number := lineages.AddBoot(
					new(newRegister(0, boot.Count, nonce, present.listed...)))
				lineages, present.listed = ReadLineages(wire.NewReader(lineages.Append(nil))), nil
				for _, sent := range present.boots {
					start := lineages.LocateBoot(number, sent)
					expect.Equal(t, "position of a start", start, cmp.Or(positions[sent], start))
					expect.Equal(t, "start at a position", sent, cmp.Or(owners[start], sent))
					positions[sent], owners[start] = start, sent
				}
			}
			present.listed = append(slices.Clip(present.listed), boot)
			if len(present.listed) > protocol.MaxEarlierBootCount {
				present.listed = slices.Delete(present.listed, 1, 2)
			}
			copies = append(copies, present)
		}
	}
}

func TestOmittedStartWithoutASegmentIsNoRollback(t *testing.T) {
	var lineages Lineages
	first := protocol.Boot{Count: 1, Nonce: 1}
	lineages.AddSegment(lineages.AddBoot(new(newRegister(0, 1, 1))), first)
	lineages.AddBoot(new(newRegister(0, 2, 2, []protocol.Boot{first}...)))
	expect.Equal(
		t,
		"lineage",
		lineages.AddBoot(new(newRegister(0, 14, 14, first, protocol.Boot{Count: 13, Nonce: 13}))),
		1,
	)
}
