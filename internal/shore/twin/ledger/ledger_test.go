package ledger

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (d *modelDevice) listTimes(channel int) []history.MissingTimes {
	name := modelList.Channels[channel].Name
	return append(d.ledger.ListMissingTimes(name, Lists{modelList.Hash: modelList}), d.stored[name]...)
}

// compareWithModel requires each missing sample in missing times. With isExact, no other time may be in certain ones.
func (d *modelDevice) compareWithModel(t *testing.T, isExact bool, seed uint64) {
	for channel := range modelChannelCount {
		times := d.listTimes(channel)
		for _, gap := range listModelGaps(d.written, channel) {
			if !isReported(times, gap) {
				t.Fatalf("seed %d: channel %d has no missing times for %+v, only %v", seed, channel, gap, times)
			}
		}
		if isExact {
			d.compareGapsWithModel(t, channel, times, seed)
		}
		for _, complete := range listCompleteTimes(d.written, channel, modelList.Channels[channel].Priority) {
			if index := slices.IndexFunc(times, func(missing history.MissingTimes) bool {
				return !missing.IsUncertain && !missing.HasAcceptedSamples &&
					missing.FirstMs < complete.beforeMs && missing.LastMs > complete.afterMs
			}); index >= 0 && isExact && !d.hasSteppedBack {
				t.Fatalf("seed %d: channel %d lacks nothing in %+v, but has %+v", seed, channel, complete, times[index])
			}
		}
	}
}

// compareGapsWithModel requires each missing sample in a gap that history computes from times. The gap must be certain
// if a certain loss holds the sample, and uncertain if only an uncertain loss does and overlaps no certain one.
func (d *modelDevice) compareGapsWithModel(t *testing.T, channel int, times []history.MissingTimes, seed uint64) {
	sampleTimesMs := append(listSampleTimes(d.written, channel), 2*modelStartMs)
	gaps := history.ListGaps(&modelList.Channels[channel], sampleTimesMs, times)
	for _, missing := range listModelGaps(d.written, channel) {
		if _, hasSample := slices.BinarySearch(sampleTimesMs, missing.timeMs); hasSample {
			continue
		}
		index := slices.IndexFunc(gaps, func(gap history.Gap) bool {
			return gap.FromMs <= missing.timeMs && missing.timeMs < gap.ToMs
		})
		if index < 0 || !hasModelReason(gaps[index], missing, times) {
			t.Fatalf("seed %d: channel %d has no gap for %+v in %v, from %v", seed, channel, missing, gaps, times)
		}
	}
}

func (d *modelDevice) restoreSnapshot(t *testing.T) {
	lists := []*schema.Schema{modelList}
	encoded := d.ledger.Append(nil, lists)
	reader := wire.NewReader(encoded)
	restored := Read(reader, lists)
	expect.NoError(t, reader.Finish())
	expect.Equal(t, "encoding after a restore", restored.Append(nil, lists), encoded)
	restored.capacities = d.ledger.capacities
	d.ledger = restored
}

func arePending(times history.MissingTimes) bool { return !times.IsLost && !times.IsUncertain }

func TestMissingTimesMatchTheModel(t *testing.T) {
	checkMissingTimesAgainstModel(t, true)
}

func TestMissingTimesWithoutRoughLossesMatchTheModel(t *testing.T) {
	checkMissingTimesAgainstModel(t, false)
}

func checkMissingTimesAgainstModel(t *testing.T, hasRoughLosses bool) {
	for name, limits := range map[string]*capacities{
		"default": nil, "capacities of 2": {runCount: 2, finishedCount: 2, limitCount: 2, extentCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(200) {
				d := &modelDevice{
					random: rand.New(rand.NewPCG(seed, 0)), ledger: Ledger{capacities: limits}, nowMs: modelStartMs,
					stored: map[string][]history.MissingTimes{}, hasRoughLosses: hasRoughLosses,
				}
				d.restart()
				for step := range 250 {
					if d.takeStep(); d.acceptedCount == len(d.runs) {
						d.compareWithModel(t, limits == nil, seed)
					}
					if step%50 == 0 {
						d.restoreSnapshot(t)
					}
				}
				d.register()
				for hasSent := true; hasSent; {
					hasSent = d.sendBackfill(schema.High) || d.sendBackfill(schema.Low)
				}
				d.sendCheckpoint()
				d.compareWithModel(t, limits == nil, seed)
				for channel := range modelChannelCount {
					if times := d.listTimes(channel); slices.ContainsFunc(times, arePending) {
						t.Fatalf("seed %d: channel %d has pending times after backfill: %+v", seed, channel, times)
					}
				}
			}
		})
	}
}

func TestRunsOfOtherDiskCopiesFollowAllEarlierOnes(t *testing.T) {
	var l Ledger
	newRun := func(id, parentID protocol.RunID, number uint64) protocol.Run {
		return protocol.Run{ID: id, ParentID: parentID, Number: number}
	}
	for _, step := range []struct {
		name           string
		installationID uint64
		runs           []protocol.Run
		lineage        uint32
	}{
		{"first start", 1, []protocol.Run{newRun(1, 0, 1)}, 1},
		{"two starts", 1, []protocol.Run{newRun(1, 0, 1), newRun(2, 1, 2), newRun(3, 2, 3)}, 1},
		{"evicted starts", 1, []protocol.Run{newRun(9, 8, 9)}, 1},
		{"damaged parent ID", 1, []protocol.Run{newRun(10, 0, 10)}, 1},
		{"rollback", 1, []protocol.Run{newRun(2, 1, 2), newRun(23, 2, 3)}, 2},
		{"sibling of the tip as the parent", 1, []protocol.Run{newRun(34, 33, 4)}, 3},
		{"return of the first copy", 1, []protocol.Run{newRun(10, 0, 10), newRun(11, 10, 11)}, 4},
		{"other spool", 2, []protocol.Run{newRun(50, 49, 50)}, 5},
	} {
		start, _ := l.AddRegistration(&protocol.Register{InstallationID: step.installationID, Runs: step.runs}, 0)
		expect.Equal(t, step.name, start,
			position.Position{Lineage: step.lineage, BootCount: step.runs[len(step.runs)-1].Number})
		expect.Equal(t, "lineage of the first row", l.Locate(start, protocol.RowPosition{BootCount: 1}).Lineage,
			map[uint64]uint32{1: 1, 2: 5}[step.installationID])
	}
	expect.Equal(t, "whether a replaced run is superseded",
		l.IsSuperseded(&protocol.Register{Runs: []protocol.Run{newRun(11, 10, 11)}}), true)
}

// A closed run ends at 2 s. Its child is interrupted, and has rows from 50 s to 51 s that are lost.
func TestEstimatedTimesOfAnInterruptedRunMakeItsGapsUncertain(t *testing.T) {
	for _, isEstimated := range []bool{false, true} {
		var l Ledger
		lists := []protocol.RunList{{SchemaHash: modelList.Hash}}
		start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{
			{ID: 1, Number: 1, Lists: lists},
			{ID: 2, ParentID: 1, Number: 2, FirstIndex: 10, Lists: lists},
			{ID: 3, ParentID: 2, Number: 3, FirstIndex: 20, Lists: lists, ParentEnd: protocol.RunInterrupted},
		}}, 53_000)
		l.AddExtents(start, &protocol.Extents{Rows: rangeset.Range{End: 30}, List: []protocol.Extent{
			{Ends: [3]uint64{10}, MinMs: 1000, MaxMs: 2000},
			{Start: 10, Ends: [3]uint64{20}, MinMs: 50_000, MaxMs: 51_000, IsLost: true, IsEstimated: isEstimated},
			{Start: 20, Ends: [3]uint64{30}, MinMs: 52_000, MaxMs: 53_000},
		}})
		restored := Read(wire.NewReader(l.Append(nil, nil)), nil)
		gaps := history.ListGaps(&modelList.Channels[0], []int64{999, 53_001},
			restored.ListMissingTimes("fast", Lists{modelList.Hash: modelList}))
		for timeMs, reason := range map[int64]history.GapReason{30_000: history.GapNoData, 50_500: history.GapLost} {
			if gap := findGap(gaps, timeMs); gap.Reason != reason || gap.IsUncertain != isEstimated {
				t.Errorf("gaps are %v, expected %v at %d with IsUncertain %t", gaps, reason, timeMs, isEstimated)
			}
		}
	}
}

// The rows of the unlisted runs count for the listed run before them, so a crash can lie between any of its extents.
func TestGapsOfARunBeforeUnlistedOnesAreUncertain(t *testing.T) {
	var l Ledger
	lists := []protocol.RunList{{SchemaHash: modelList.Hash}}
	start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{
		{ID: 1, Number: 1, Lists: lists}, {ID: 3, ParentID: 2, Number: 3, FirstIndex: 20, Lists: lists},
	}}, 53_000)
	l.AddExtents(start, &protocol.Extents{Rows: rangeset.Range{End: 20}, List: []protocol.Extent{
		{Ends: [3]uint64{10}, MinMs: 1000, MaxMs: 2000, IsLost: true},
		{Start: 10, Ends: [3]uint64{20}, MinMs: 50_000, MaxMs: 51_000, IsLost: true},
	}})
	gaps := history.ListGaps(&modelList.Channels[0], []int64{999, 51_001},
		l.ListMissingTimes("fast", Lists{modelList.Hash: modelList}))
	expect.Equal(t, "IsUncertain at 30 s", findGap(gaps, 30_000).IsUncertain, true)
	expect.Equal(t, "IsUncertain at 50.5 s", findGap(gaps, 50_500).IsUncertain, false)
}

// The source has timestamps that are two days old, and its second run catches up by an hour before its first frame.
func TestSkippedFirstRowsWithoutAStatementFollowThePreviousRun(t *testing.T) {
	const lastMs, frameMs, nowMs = modelStartMs, modelStartMs + 3_600_000, modelStartMs + 48*3_600_000
	var l Ledger
	lists := []protocol.RunList{{SchemaHash: modelList.Hash}}
	start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{
		{ID: 1, Number: 1, Lists: lists}, {ID: 2, ParentID: 1, Number: 2, FirstIndex: 1, Lists: lists},
	}}, nowMs)
	l.AddExtents(start, &protocol.Extents{
		Rows: rangeset.Range{End: 1}, List: []protocol.Extent{{Ends: [3]uint64{1}, MinMs: lastMs, MaxMs: lastMs}},
	})
	l.AddFrame(&Frame{
		Frame:  position.Frame{Range: position.Range{Start: start.WithIndex(50), End: start.WithIndex(51)}},
		Schema: modelList, Parameters: &schema.Parameters{Skip: schema.SkipInterruption}, Rows: newHighRow(frameMs),
	})
	getReason := func(priority schema.Priority, sampleMs int64) history.GapReason {
		channel := &modelList.Lanes[priority].Channels[0]
		times := l.ListMissingTimes(channel.Name, Lists{modelList.Hash: modelList})
		return findGap(history.ListGaps(channel, []int64{lastMs - 1, sampleMs}, times), lastMs+60_000).Reason
	}
	expect.Equal(t, "reason", getReason(schema.High, frameMs), history.GapPending)
	l.AddRegistration(&protocol.Register{InstallationID: 2, Runs: []protocol.Run{{ID: 3, Number: 1}}}, nowMs)
	expect.Equal(t, "reason after a wipe", getReason(schema.High, frameMs), history.GapLost)
	expect.Equal(t, "reason in a lane without a frame", getReason(schema.Low, nowMs), history.GapLost)
}

// Run 1 has rows from 1 s to 3 s, and its child none that are known. A rollback keeps the first ten rows without the
// measurement of their clock, and they arrive with the estimated time 50 s.
func TestEstimatedSamplesHideNoDestroyedRowWithMeasuredTimes(t *testing.T) {
	var l Ledger
	lists := []protocol.RunList{{SchemaHash: modelList.Hash}}
	first := protocol.Run{ID: 1, Number: 1, Lists: lists}
	register := func(child protocol.Run, extent protocol.Extent) position.Position {
		child.ParentID, child.Number, child.Lists = 1, 2, lists
		start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{first, child}}, 52_000)
		l.AddExtents(start, &protocol.Extents{Rows: extent.GetRows(), List: []protocol.Extent{extent}})
		return l.Locate(start, protocol.RowPosition{BootCount: 1})
	}
	register(protocol.Run{ID: 2, FirstIndex: 20}, protocol.Extent{Ends: [3]uint64{20}, MinMs: 1000, MaxMs: 3000})
	start := register(protocol.Run{ID: 3, FirstIndex: 10, ParentEnd: protocol.RunInterrupted},
		protocol.Extent{Ends: [3]uint64{10}, MinMs: 50_000, MaxMs: 50_000, IsEstimated: true})
	l.AddFrame(&Frame{
		Frame: position.Frame{
			Range: position.Range{Start: start, End: start.WithIndex(10)}, IsBackfill: true, IsNominal: true,
		},
		Schema: modelList, Parameters: &schema.Parameters{}, Rows: newHighRow(50_000),
	})
	gaps := history.ListGaps(&modelList.Channels[0], []int64{999, 50_000},
		l.ListMissingTimes("fast", Lists{modelList.Hash: modelList}))
	expect.Equal(t, "reason at 2.5 s", findGap(gaps, 2500).Reason, history.GapLost)
	expect.Equal(t, "IsUncertain at 30 s", findGap(gaps, 30_000).IsUncertain, true)
}

func TestLostRowsWithEstimatedTimesSplitNoRegularSamples(t *testing.T) {
	var l Ledger
	start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{{ID: 1, Number: 1}}}, 0)
	l.AddExtents(start, &protocol.Extents{List: []protocol.Extent{
		{Ends: [3]uint64{10}, MinMs: 1000, MaxMs: 9000, IsLost: true, IsEstimated: true},
	}})
	gaps := history.ListGaps(&modelList.Channels[0], []int64{1000, 1010, 1020, 9001}, l.ListMissingTimes("fast", nil))
	expect.Equal(t, "gaps before 1020", slices.ContainsFunc(gaps, func(gap history.Gap) bool {
		return 1000 < gap.ToMs && gap.ToMs <= 1020
	}), false)
	expect.Equal(t, "reason at 5 s", findGap(gaps, 5000).Reason, history.GapLost)
}

// Run 1 has regular rows from 1 s on. Its child writes a row an hour earlier, two that damage destroys, and one at 5 s.
func TestDamagedRowsAcrossAClockStepSplitNoSamplesOfAnEarlierRun(t *testing.T) {
	const firstMs, steppedMs, lastMs = modelStartMs + 1000, modelStartMs - 3_600_000, modelStartMs + 5000
	var l Ledger
	lists := []protocol.RunList{{SchemaHash: modelList.Hash}}
	start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{
		{ID: 1, Number: 1, Lists: lists}, {ID: 2, ParentID: 1, Number: 2, FirstIndex: 3, Lists: lists},
	}}, lastMs)
	sampleTimesMs := map[uint64]int64{0: firstMs, 1: firstMs + 10, 2: firstMs + 20, 3: steppedMs, 6: lastMs}
	for _, index := range slices.Sorted(maps.Keys(sampleTimesMs)) {
		row := l.Locate(start, protocol.RowPosition{BootCount: 1 + min(index/3, 1), Index: index})
		l.AddFrame(&Frame{
			Frame: position.Frame{
				Range: position.Range{Start: row, End: row.WithIndex(index + 1)}, IsBackfill: true, IsNominal: true,
				FollowsLoss: index == 6,
			},
			Schema: modelList, Parameters: &schema.Parameters{}, Rows: newHighRow(sampleTimesMs[index]),
		})
	}
	l.AddExtents(start, &protocol.Extents{Rows: rangeset.Range{Start: 4, End: 6}, List: []protocol.Extent{
		{Start: 4, Ends: [3]uint64{6}, MinMs: steppedMs, MaxMs: lastMs, IsLost: true, IsUncertain: true},
	}})
	gaps := history.ListGaps(&modelList.Channels[0], slices.Sorted(maps.Values(sampleTimesMs)),
		l.ListMissingTimes("fast", Lists{modelList.Hash: modelList}))
	expect.Equal(t, "reason at 3 s", findGap(gaps, modelStartMs+3000).Reason, history.GapLost)
	isSplit := slices.ContainsFunc(gaps, func(gap history.Gap) bool {
		return firstMs < gap.ToMs && gap.ToMs <= firstMs+20 && gap.IsUncertain
	})
	expect.Equal(t, "whether the first run has uncertain gaps", isSplit, false)
}

// The first frame of run 2 overtakes the statement of the rows that it skips, which can be an import of any time.
func TestEarlierGapsAreUncertainUntilSkippedRowsAreStated(t *testing.T) {
	const lastMs = modelStartMs + 3_600_000
	var l Ledger
	lists := []protocol.RunList{{SchemaHash: modelList.Hash}}
	start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{
		{ID: 1, Number: 1, Lists: lists}, {ID: 2, ParentID: 1, Number: 2, FirstIndex: 2, Lists: lists},
	}}, lastMs+9000)
	addRow := func(row position.Position, timeMs int64, skip schema.Skip) {
		l.AddFrame(&Frame{
			Frame:  position.Frame{Range: position.Range{Start: row, End: row.WithIndex(row.Index + 1)}},
			Schema: modelList, Parameters: &schema.Parameters{Skip: skip}, Rows: newHighRow(timeMs),
		})
	}
	addRow(l.Locate(start, protocol.RowPosition{BootCount: 1}), modelStartMs, schema.SkipNone)
	addRow(l.Locate(start, protocol.RowPosition{BootCount: 1, Index: 1}), lastMs, schema.SkipNone)
	addRow(start.WithIndex(50), lastMs+9000, schema.SkipInterruption)
	isUncertain := func() bool {
		return findGap(history.ListGaps(&modelList.Channels[0], []int64{modelStartMs, lastMs, lastMs + 9000},
			l.ListMissingTimes("fast", Lists{modelList.Hash: modelList})), modelStartMs+60_000).IsUncertain
	}
	expect.Equal(t, "whether the gap is uncertain before the statement", isUncertain(), true)
	l.AddExtents(start, &protocol.Extents{Rows: rangeset.Range{Start: 2, End: 50}, List: []protocol.Extent{
		{Start: 2, Ends: [3]uint64{50}, MinMs: lastMs + 1000, MaxMs: lastMs + 8000},
	}})
	expect.Equal(t, "whether it is uncertain afterwards", isUncertain(), false)
}

// Damage has taken row 3, which follows a refused one. The device has only the times of the accepted rows around it.
func TestUnknownRowCanContinueTheRefusedRowsBeforeIt(t *testing.T) {
	for isLost, reason := range map[bool]history.GapReason{false: history.GapPending, true: history.GapLost} {
		var l Ledger
		start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{
			{ID: 1, Number: 1, Lists: []protocol.RunList{{SchemaHash: modelList.Hash}}},
		}}, 1000)
		l.AddExtents(start, &protocol.Extents{Rows: rangeset.Range{End: 4}, List: []protocol.Extent{
			{Start: 2, Ends: [3]uint64{3}, MinMs: 3000, MaxMs: 3000, IsRefused: true},
			{Start: 3, Ends: [3]uint64{4}, MinMs: 9000, MaxMs: 20_000, IsUncertain: true, IsLost: isLost},
		}})
		gaps := history.ListGaps(&modelList.Channels[0], []int64{1000, 9000, 20_000},
			l.ListMissingTimes("fast", Lists{modelList.Hash: modelList}))
		expect.Equal(t, "reason after the refused row", findGap(gaps, 3800).Reason, reason)
	}
}

// The frame follows a skip, and has the first channel's samples of rows 10 and 11. The spool then drops its rows.
func TestLossWithinADecimatedFrameAfterASkipIsUncertain(t *testing.T) {
	var l Ledger
	start, _ := l.AddRegistration(&protocol.Register{Runs: []protocol.Run{
		{ID: 1, Number: 1, Lists: []protocol.RunList{{SchemaHash: modelList.Hash}}},
	}}, 1000)
	rows := newHighRow(2000)
	qualities, _ := rows.AppendRow(2010)
	qualities[0] = schema.Good
	l.AddFrame(&Frame{
		Frame:  position.Frame{Range: position.Range{Start: start.WithIndex(10), End: start.WithIndex(13)}},
		Schema: modelList, Parameters: &schema.Parameters{Skip: schema.SkipInterruption, Decimated: true}, Rows: rows,
		HasRoughLosses: true,
	})
	l.AddExtents(start, &protocol.Extents{List: []protocol.Extent{
		{Ends: [3]uint64{13}, MinMs: 1000, MaxMs: 2020, IsLost: true},
	}})
	gaps := history.ListGaps(&schema.Channel{}, []int64{999, 2000, 2010},
		l.ListMissingTimes("fast", Lists{modelList.Hash: modelList}))
	expect.Equal(t, "whether the skipped and the decimated rows are uncertain",
		[]bool{findGap(gaps, 1500).IsUncertain, findGap(gaps, 2005).IsUncertain}, []bool{false, true})
}

// newHighRow returns a row of the high lane of modelList with a sample of its first channel.
func newHighRow(timeMs int64) *schema.RowTable {
	rows := &schema.RowTable{Width: len(modelList.Lanes[schema.High].Channels)}
	qualities, _ := rows.AppendRow(timeMs)
	qualities[0] = schema.Good
	return rows
}

// findGap returns the element of gaps that holds timeMs. It panics if there is none.
func findGap(gaps []history.Gap, timeMs int64) history.Gap {
	return gaps[slices.IndexFunc(gaps, func(gap history.Gap) bool { return gap.FromMs <= timeMs && timeMs < gap.ToMs })]
}

// BenchmarkCrashLoop registers the most runs that a device can list, and reads one channel's times.
func BenchmarkCrashLoop(b *testing.B) {
	request := protocol.Register{Extents: protocol.Extents{Rows: rangeset.Range{End: protocol.MaxRunCount}}}
	for index := range uint64(protocol.MaxRunCount) {
		request.Runs = append(request.Runs, protocol.Run{
			ID: protocol.RunID(index + 1), ParentID: protocol.RunID(index), Number: index + 1, FirstIndex: index,
			ParentEnd: protocol.RunInterrupted,
			Lists:     []protocol.RunList{{FirstIndex: index, SchemaHash: modelList.Hash}},
		})
		timeMs := modelStartMs + 1000*int64(index)
		request.Extents.List = append(request.Extents.List,
			protocol.Extent{Start: index, Ends: [...]uint64{index + 1, 0, index + 1}, MinMs: timeMs, MaxMs: timeMs})
	}
	var l Ledger
	b.Run("register", func(b *testing.B) {
		for b.Loop() {
			l = Ledger{}
			start, _ := l.AddRegistration(&request, modelStartMs)
			l.AddExtents(start, &request.Extents)
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			l.ListMissingTimes("fast", Lists{modelList.Hash: modelList})
		}
	})
}

func TestInheritedRunThatTheSpoolLacksMarksNoEarlierRun(t *testing.T) {
	var l Ledger
	first := protocol.Run{
		ID: protocol.DeriveRunID(7, 1, 0), Number: 1, Lists: []protocol.RunList{{SchemaHash: modelList.Hash}},
	}
	l.Inherit(7, &first, 1, new([schema.PriorityCount]InheritedLane), 5000)
	second := protocol.Run{ID: 2, Number: 2, FirstIndex: 50, Lists: first.Lists}
	l.Inherit(7, &second, 1, &[schema.PriorityCount]InheritedLane{{
		End: 90, Missing: []InheritedRows{{Rows: rangeset.Range{Start: 50, End: 80}}},
	}}, 9000)
	l.AddRegistration(&protocol.Register{
		InstallationID: 7, Runs: []protocol.Run{first, {ID: 3, ParentID: first.ID, Number: 3, FirstIndex: 50}},
	}, 10_000)
	expect.Equal(t, "times", l.ListMissingTimes("fast", Lists{modelList.Hash: modelList}), []history.MissingTimes{
		{FirstMs: 5001, LastMs: 9000, IsLost: true, IsUncertain: true, HasAcceptedSamples: true},
	})
}

// The second run has added a channel, and the spool has deleted its first rows.
func TestDeletedRowsOfAnUpgradedSpoolCanHaveHadAnAddedChannel(t *testing.T) {
	longerList := expect.Must(schema.New(append(slices.Clone(modelList.Channels), schema.Channel{Name: "added"})))
	for id, expected := range map[protocol.RunID]history.GapReason{
		protocol.DeriveRunID(7, 2, 99): history.GapLost, 1 << 60: history.GapNoData,
	} {
		var l Ledger
		start, _ := l.AddRegistration(&protocol.Register{InstallationID: 7, Runs: []protocol.Run{
			{ID: 1, Number: 1, Lists: []protocol.RunList{{SchemaHash: modelList.Hash}}},
			{
				ID: id, ParentID: 1, Number: 2, FirstIndex: 100,
				Lists: []protocol.RunList{{FirstIndex: 100, SchemaHash: longerList.Hash}},
			},
		}}, 53_000)
		l.AddExtents(start, &protocol.Extents{Rows: rangeset.Range{End: 100}, List: []protocol.Extent{
			{Ends: [3]uint64{100}, MinMs: 1000, MaxMs: 50_000, IsLost: true, IsUncertain: true},
		}})
		gaps := history.ListGaps(&modelList.Channels[0], []int64{50_001},
			l.ListMissingTimes("added", Lists{modelList.Hash: modelList, longerList.Hash: longerList}))
		expect.Equal(t, "reason", findGap(gaps, 30_000).Reason, expected)
	}
}
