package legacy

import (
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newRange(bootCount, start, end uint64) position.Range {
	return position.Range{
		Start: position.Position{Lineage: 1, BootCount: bootCount, Index: start},
		End:   position.Position{Lineage: 1, BootCount: bootCount, Index: end},
	}
}

func newRegister(installationID, bootCount uint64, nonce uint32, earlier ...protocol.Boot) protocol.Register {
	return protocol.Register{
		InstallationID: installationID, BootCount: bootCount,
		LegacyStart: protocol.LegacyStart{BootNonce: nonce, EarlierBoots: earlier},
	}
}

func newNominalFrame(rows position.Range) *position.Frame {
	return &position.Frame{Range: rows, IsComplete: true, IsNominal: true}
}

func newBackfillFrame(rows position.Range) *position.Frame {
	return &position.Frame{Range: rows, IsComplete: true, IsNominal: true, IsBackfill: true}
}

func TestSetMatchesAListOfPositions(t *testing.T) {
	const count = 24
	getPosition := func(rank int) position.Position {
		return position.Position{Lineage: uint32(rank / 12), BootCount: uint64(rank / 4 % 3), Index: uint64(rank % 4)}
	}
	rapid.Check(t, func(t *rapid.T) {
		var set Set
		var isMember [count]bool
		for range 20 {
			start, end := rapid.IntRange(0, count).Draw(t, "start"), rapid.IntRange(0, count).Draw(t, "end")
			window, isAdded, expected := position.Range{
				Start: getPosition(start),
				End:   getPosition(end),
			}, rapid.Bool().
				Draw(t, "add"),
				false
			for rank := start; rank < end; rank++ {
				expected, isMember[rank] = expected || isMember[rank], isAdded
			}
			if set.Overlaps(window) != expected || (len(set.Intersect(window)) > 0) != expected {
				t.Fatalf("overlap of %v and %v is not %v", set, window, expected)
			}
			if isAdded {
				set.Add(window)
			} else {
				set.Remove(window)
			}
		}
		for index := 1; index < len(set); index++ {
			if !set[index-1].End.IsBefore(set[index].Start) {
				t.Fatalf("ranges of %v touch", set)
			}
		}
	})
}

func TestSavedRowIsNeverLostAndLostRowCanBeSaved(t *testing.T) {
	var ledger Ledger
	ledger.AddFrame(newNominalFrame(newRange(1, 0, 10)))
	ledger.AddFrame(&position.Frame{Range: newRange(1, 10, 20)})
	ledger.AddFrame(newNominalFrame(newRange(1, 20, 30)))
	ledger.AddLoss(newRange(1, 15, 35))
	ledger.AddFrame(&position.Frame{Range: newRange(1, 40, 40)})
	ledger = ReadLedger(wire.NewReader(ledger.Append(nil)))
	expect.Equal(t, "pending", ledger.GetPending(), Set{newRange(1, 10, 15), newRange(1, 35, 40)})
	expect.Equal(t, "lost", ledger.GetLost(), Set{newRange(1, 15, 20), newRange(1, 30, 35)})
	ledger.AddFrame(newBackfillFrame(newRange(1, 10, 40)))
	expect.Equal(t, "saved", ledger.IsSaved(newRange(1, 0, 40)), true)
}

func TestBackfillClosesThePositionsBetweenTwoStarts(t *testing.T) {
	for _, spoolEnd := range []uint64{15, 20} {
		var ledger Ledger
		ledger.AddFrame(newNominalFrame(newRange(1, 0, 10)))
		ledger.AddFrame(&position.Frame{Range: newRange(1, 10, 20)})
		ledger.AddFrame(&position.Frame{Range: newRange(2, 30, 30)})
		ledger.AddFrame(newBackfillFrame(newRange(1, 10, spoolEnd)))
		ledger = ReadLedger(wire.NewReader(ledger.Append(nil)))
		ledger.AddFrame(newBackfillFrame(newRange(2, spoolEnd, 30)))
		var expected Set
		expected.Add(newRange(1, spoolEnd, 20))
		expect.Equal(t, "rows that the power loss took", ledger.GetLost(), expected)
		expect.Equal(t, "first pending", ledger.GetFirstPending(), ledger.GetEnd())
	}
}

func TestPendingRowsBetweenSavedOnesAreLostAfterARollback(t *testing.T) {
	var ledger Ledger
	ledger.AddFrame(newNominalFrame(newRange(1, 0, 10)))
	ledger.AddFrame(&position.Frame{Range: newRange(1, 10, 20)})
	ledger.AddFrame(newNominalFrame(newRange(1, 20, 30)))
	ledger.CloseRows(position.Position{Lineage: 1, BootCount: 2, Index: 5})
	expect.Equal(t, "lost", ledger.GetLost(), Set{newRange(1, 10, 20)})
}

func TestUnsentRowsOfAReplacedSpoolAreLost(t *testing.T) {
	var ledger Ledger
	ledger.AddFrame(newNominalFrame(newRange(1, 0, 10)))
	ledger.AddFrame(
		newNominalFrame(
			position.Range{
				Start: position.Position{Lineage: 2, BootCount: 1, Index: 0},
				End:   position.Position{Lineage: 2, BootCount: 1, Index: 5},
			},
		),
	)
	expect.Equal(t, "lost", ledger.GetLost(), Set{{
		Start: position.Position{Lineage: 1, BootCount: 1, Index: 10}, End: position.Position{Lineage: 2},
	}})
	expect.Equal(t, "pending count", len(ledger.GetPending()), 0)
}

func TestBackfillThatOvertakesTheReportOfALossStatesIt(t *testing.T) {
	var ledger Ledger
	ledger.AddFrame(newNominalFrame(newRange(1, 0, 10)))
	frame := newBackfillFrame(newRange(1, 12, 20))
	frame.FollowsLoss = true
	ledger.AddFrame(frame)
	expect.Equal(t, "lost", ledger.GetLost(), Set{newRange(1, 10, 12)})
}

func TestRollbackAndReplacementStartALineage(t *testing.T) {
	var lineages Lineages
	for _, step := range []struct {
		register protocol.Register
		expected uint32
	}{
		{newRegister(7, 2, 1), 1},
		{newRegister(7, 2, 1), 1},
		{newRegister(7, 5, 2), 1},
		{newRegister(7, 5, 3), 2},
		{newRegister(8, 1, 4), 3},
		{newRegister(7, 6, 5), 4},
		{newRegister(7, 7, 6), 4},
		// The registration of start 6 arrives again, late.
		{newRegister(7, 6, 5), 4},
		// The disk returns to start 6, and the device starts twice before it registers.
		{newRegister(7, 8, 8, protocol.Boot{Count: 6, Nonce: 5}, protocol.Boot{Count: 7, Nonce: 7}), 5},
	} {
		expect.Equal(t, "lineage", lineages.AddBoot(&step.register), step.expected)
	}
	lineages = ReadLineages(wire.NewReader(lineages.Append(nil)))
	for bootCount, expected := range map[uint64]uint32{1: 1, 4: 1, 5: 2, 6: 4, 7: 5, 8: 5} {
		expect.Equal(t, "lineage of a row", lineages.Locate(5, bootCount, 0).Lineage, expected)
	}
}

func TestLostRowNeverBecomesSavedByOverflow(t *testing.T) {
	const rangeCount = 3 * maxLostRangeCount
	var ledger Ledger
	ledger.CloseRows(position.Position{Lineage: 1, BootCount: 1, Index: 0})
	for index := range uint64(rangeCount) {
		ledger.AddFrame(newNominalFrame(newRange(1, 2*index+1, 2*index+2)))
		ledger.AddLoss(newRange(1, 2*index, 2*index+1))
	}
	for index := range uint64(rangeCount) {
		expect.Equal(t, "saved", ledger.IsSaved(newRange(1, 2*index, 2*index+1)), false)
	}
	expect.Equal(t, "range count", len(ledger.GetLost()), maxLostRangeCount)
}

func TestOmittedStartsDoNotHideARollback(t *testing.T) {
	var lineages Lineages
	var earlier []protocol.Boot
	for count := uint64(1); count <= 3; count++ {
		lineages.AddBoot(new(newRegister(0, count, 1, earlier...)))
		earlier = []protocol.Boot{{Count: count, Nonce: 1}}
		lineages.AddSegment(1, earlier[0])
	}
	// The disk returns to start 1. The registration omits the new starts 2 to 12.
	number := lineages.AddBoot(
		new(newRegister(0, 14, 2, []protocol.Boot{{Count: 1, Nonce: 1}, {Count: 13, Nonce: 2}}...)),
	)
	for bootCount, expected := range map[uint64]uint32{1: 1, 2: 2, 3: 2, 14: 2} {
		expect.Equal(t, "lineage of a row", lineages.Locate(number, bootCount, 0).Lineage, expected)
	}
}
