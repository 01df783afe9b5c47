package spool_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPowerLossIsALossInALaterEpochUnlessShoreHasSaidWhatItReceived(t *testing.T) {
	for _, test := range []struct {
		hostBootID           uint32
		isClosed, isAccepted bool
		outageMs             int64
		expectedCount        int
	}{
		{hostBootID: 2, expectedCount: 1}, {hostBootID: 1}, {hostBootID: 0}, {hostBootID: 2, isClosed: true},
		{hostBootID: 2, isAccepted: true}, {hostBootID: 2, outageMs: 5000},
	} {
		directory, options := spooltest.NewDirectory(vfs.NewMem(), ""), smallOptions
		options.HostBootID = 1
		s := openSpool(t, directory, options)
		expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}, 0), appendRows(s, 0, 10),
			s.RecordLiveTime(newRow(9).TimeMs-test.outageMs), s.PrepareSync(0).Run())
		if test.isClosed {
			expect.NoError(t, s.Close(0))
		}
		options.HostBootID = test.hostBootID
		s = openSpool(t, directory, options)
		if test.isAccepted {
			s.RecordAcceptance(protocol.ReceivedEnd{RowPosition: protocol.RowPosition{BootCount: 1, Index: 10}})
		}
		expect.NoError(t, s.Close(0))
		s = openSpool(t, directory, options)
		expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}, 0))
		if losses := s.ListUnreportedLosses(); len(losses) != test.expectedCount {
			t.Errorf("%+v: the losses are %+v", test, losses)
		}
	}
}

func TestStartTimesCoverOnlyPendingRowsOfEarlierStarts(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, smallOptions)
	expect.NoError(t, appendRows(s, 0, 10), s.Close(0))
	s = openSpool(t, directory, smallOptions)
	expect.NoError(t, appendRows(s, 5, 7))
	expected := protocol.StartTimes{EarlierRowsLastMs: newRow(9).TimeMs, FirstRowMs: newRow(5).TimeMs}
	expect.Equal(t, "start times", s.GetStartTimes(), expected)
	for lane := range schema.Priority(schema.PriorityCount) {
		s.MarkSaved(lane, rangeset.Range{End: 10})
	}
	expect.Equal(t, "last time of the earlier rows", s.GetStartTimes().EarlierRowsLastMs, 0)
}

func TestEveryPowerLossIsReportedInALaterEpoch(t *testing.T) {
	const lossCount = 30
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, spool.Options{})
	expect.NoError(t, s.StartEpoch(firstEpoch, protocol.Checkpoint{}, 0))
	for run := range lossCount {
		expect.NoError(t, appendRows(s, run, run+1), s.PrepareSync(0).Run())
		s = openSpool(t, directory, spool.Options{})
		s.RecordAcceptance(protocol.ReceivedEnd{
			RowPosition: protocol.RowPosition{BootCount: uint64(run + 1), Index: uint64(run + 2)},
			NewestMs:    newRow(run).TimeMs + 50,
		})
		s.ConfirmLoss(s.ListUnreportedLosses()[0])
	}
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}, 0))
	for run := range uint64(lossCount) {
		row := protocol.RowPosition{BootCount: run + 1, Index: run + 1}
		if !slices.ContainsFunc(s.ListUnreportedLosses(), func(lost protocol.LostRange) bool {
			return lost.Start.Compare(row) <= 0 && row.Compare(lost.End) < 0
		}) {
			t.Fatalf("%v is in none of the losses %v", row, s.ListUnreportedLosses())
		}
	}
}

func TestRowsOfTheRunningStartAreNoLoss(t *testing.T) {
	s := openSpool(t, spooltest.NewDirectory(vfs.NewMem(), ""), smallOptions)
	expect.NoError(t, appendRows(s, 0, 10))
	s.RecordAcceptance(protocol.ReceivedEnd{RowPosition: protocol.RowPosition{BootCount: 1, Index: 10}})
	expect.Equal(t, "loss count", len(s.ListUnreportedLosses()), 0)
}

func TestEarlierBootsIncludeTheNewestStartOfARestoredShore(t *testing.T) {
	disk := newFaultyDisk()
	for run := range 30 {
		expect.NoError(t, appendRows(openSpool(t, disk, spool.Options{}), run, run+1))
	}
	s := openSpool(t, disk, spool.Options{})
	for _, newestCount := range []uint64{1, 13, 30} {
		s.RelistEarlierBoots(newestCount)
		expect.NoError(t, s.StartEpoch(protocol.Epoch(newestCount), protocol.Checkpoint{}, 0))
		_, earlier := s.DescribeBoots()
		expect.Equal(t, "count of the last listed start", earlier[len(earlier)-1].Count, newestCount)
	}
}

func TestCrashLoopAfterARestoreKeepsListingTheNewestStartOfShore(t *testing.T) {
	disk := newFaultyDisk()
	for count := 1; count <= 40; count++ {
		s := openSpool(t, disk, spool.Options{})
		if count == 20 {
			s.RelistEarlierBoots(13)
			expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}, 0))
		}
		expect.NoError(t, s.RecordRegistration())
	}
	_, earlier := openSpool(t, disk, spool.Options{}).DescribeBoots()
	expect.Equal(t, "whether start 13 is listed",
		slices.ContainsFunc(earlier, func(boot protocol.Boot) bool { return boot.Count == 13 }), true)
}
