package spool_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newExtent returns the accepted extent of the first count rows of newRow.
func newExtent(count int) protocol.Extent {
	return protocol.Extent{
		Ends:  [3]uint64{schema.High: uint64(count), schema.Low: uint64((count-1)/10*10 + 1)},
		MinMs: startMs, MaxMs: newRow(count - 1).TimeMs, Channels: rangeset.Set{{End: 2}},
	}
}

func appendRefusedRow(s *spool.Spool, timeMs int64) {
	row := newRow(1)
	row.TimeMs, row.Refused = timeMs, []int{0}
	expect.Must(s.Append(0, row))
}

func TestBacklogOfManyFilesIsOneExtent(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	expect.NoError(t, appendRows(s, 0, 1000))
	expected := protocol.Extents{Rows: rangeset.Range{End: 1000}, List: []protocol.Extent{newExtent(1000)}}
	expect.Equal(t, "statement", s.StateExtents(0), expected)
	expect.Equal(t, "statement after a kill", openSpool(t, disk, smallOptions).StateExtents(0), expected)
	markAllSaved(s)
	expect.Equal(t, "extents of saved rows", s.StateExtents(0).List, nil)
}

// So if the disk is lost, any distance between the samples of other runs in the extent's times can lack a sample.
func TestStatementOmitsTheTimesWithinAnExtent(t *testing.T) {
	for _, middleMs := range []int64{50, 100, 150} {
		s, middle := openSpool(t, newFaultyDisk(), spool.Options{}), newRow(1)
		middle.TimeMs = startMs + middleMs
		expect.NoError(t, appendRows(s, 0, 1))
		expect.Must(s.Append(0, middle))
		expect.NoError(t, appendRows(s, 2, 3))
		expect.Equal(t, "extents", s.StateExtents(0).List, []protocol.Extent{newExtent(3)})
	}
}

func TestOutlierWidensNoOtherExtent(t *testing.T) {
	s := openSpool(t, newFaultyDisk(), spool.Options{})
	expect.NoError(t, appendRows(s, 0, 15))
	appendRefusedRow(s, 1000)
	expect.NoError(t, appendRows(s, 16, 30))
	expect.Equal(t, "extents", s.StateExtents(0).List, []protocol.Extent{newExtent(30), {
		Start: 15, Ends: [3]uint64{16}, MinMs: 1000, MaxMs: 1000, Channels: rangeset.Set{{End: 1}}, IsRefused: true,
	}})
}

func TestProvisionalRowsAreStatedAtTheirCorrectedTimes(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, smallOptions)
	appendProvisionalRows(s, 0, 300, 3_600_000)
	expect.Equal(t, "HasUnshiftedRows", s.HasUnshiftedRows(), true)
	expect.NoError(t, s.ShiftProvisionalTimes(0, newRow(300).TimeMs, 3_600_000))
	for _, opened := range []*spool.Spool{s, openSpool(t, disk, smallOptions)} {
		expect.Equal(t, "extents", opened.StateExtents(0).List, []protocol.Extent{newExtent(300)})
	}
}

// The first start's clock is right, and that of the second is ten years ahead.
func TestDroppedProvisionalRowsGetAnEstimateOfTheirOwn(t *testing.T) {
	const shiftMs = -10 * 365 * 24 * 3_600_000
	disk := newFaultyDisk()
	appendProvisionalRows(openSpool(t, disk, smallOptions), 0, 20, 0)
	s := openSpool(t, disk, smallOptions)
	for number := 100; !s.HasUnreportedLosses(); number++ {
		row := newRow(number)
		row.TimeMs, row.Provisional = row.TimeMs-shiftMs, true
		if _, err := s.Append(0, row); !errors.Is(err, spool.ErrFull) {
			expect.NoError(t, err)
		}
	}
	expect.NoError(t, s.ShiftProvisionalTimes(time.Hour, newRow(100).TimeMs+time.Hour.Milliseconds(), shiftMs))
	expected := newExtent(20)
	expected.IsLost, expected.IsEstimated = true, true
	for _, opened := range []*spool.Spool{s, openSpool(t, disk, smallOptions)} {
		list := opened.StateExtents(0).List
		expect.Equal(t, "extent of the first start", list[0], expected)
		expect.Equal(t, "first time of the second start", list[1].MinMs, newRow(100).TimeMs)
		expect.Equal(t, "whether that is an estimate", list[1].IsEstimated, false)
	}
}

func TestRefusedTimesOfEvictedRowsAreLostAfterARestore(t *testing.T) {
	const stepCount, refusedCount, stepMs = 30, 20, 3600_000
	disk := newFaultyDisk()
	s := openInFirstEpoch(t, disk)
	var timesMs []int64
	for step := range stepCount {
		for number := step * 300; number < step*300+refusedCount; number++ {
			timesMs = append(timesMs, newRow(number).TimeMs-stepMs)
			appendRefusedRow(s, timesMs[len(timesMs)-1])
		}
		saveRows(t, s, step*300+refusedCount, step*300+300)
	}
	saveRows(t, s, stepCount*300, stepCount*300+3000)
	expect.NoError(t, s.Close(0))
	s = openSpool(t, disk, smallOptions)
	expect.NoError(t, s.StartEpoch(secondEpoch, protocol.Checkpoint{}))
	for _, timeMs := range timesMs {
		if !slices.ContainsFunc(s.ListUnreportedLosses(), func(lost protocol.Extent) bool {
			return lost.IsRefused && lost.MinMs <= timeMs && timeMs <= lost.MaxMs
		}) {
			t.Fatalf("time %d is in none of %+v", timeMs, s.ListUnreportedLosses())
		}
	}
}

// An accepted row and the refused row 1 are damaged. An extent knows 8 ranges of accepted rows, and beyond those only
// the count of its own rows.
func TestRefusedLossIsUncertainIfAnAcceptedRowAmongItsRowsIsDamagedToo(t *testing.T) {
	expect.Equal(t, "IsUncertain by first row", listRefusedLosses(t, 7), map[uint64]bool{1: false})
	expect.Equal(t, "IsUncertain by first row", listRefusedLosses(t, 41), map[uint64]bool{1: true, 3: true})
}

// listRefusedLosses writes rowCount rows, of which every fourth is accepted, and damages rows 1 and 3.
func listRefusedLosses(t *testing.T, rowCount int) map[uint64]bool {
	disk := newFaultyDisk()
	s := openSpool(t, disk, spool.Options{})
	var rowEnds []int64
	for number := range rowCount {
		if number%4 == 3 {
			expect.NoError(t, appendRows(s, number, number+1))
		} else {
			appendRefusedRow(s, newRow(number).TimeMs-60_000)
		}
		rowEnds = append(rowEnds, s.GetUsage().SizeBytes)
	}
	expect.NoError(t, s.Close(0))
	editFile(disk, listFiles(disk)[0], func(data []byte) []byte {
		data[rowEnds[1]-1] ^= 1
		data[rowEnds[3]-1] ^= 1
		return data
	})
	s = openSpool(t, disk, spool.Options{})
	drainLane(t, s, schema.High)
	isUncertain := map[uint64]bool{}
	for _, lost := range s.ListUnreportedLosses() {
		if lost.IsRefused {
			isUncertain[lost.Start] = lost.IsUncertain
		}
	}
	return isUncertain
}

func TestDamagedRefusedRowIsLostAtItsOwnTime(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, spool.Options{})
	expect.NoError(t, appendRows(s, 0, 10))
	var damagedEnd int64
	for number := 10; number < 100; number++ {
		if appendRefusedRow(s, newRow(number).TimeMs-60_000); number == 50 {
			damagedEnd = s.GetUsage().SizeBytes
		}
	}
	expect.NoError(t, appendRows(s, 100, 110), s.Close(0))
	editFile(disk, listFiles(disk)[0], func(data []byte) []byte { data[damagedEnd-1] ^= 1; return data })
	s = openSpool(t, disk, spool.Options{})
	drainLane(t, s, schema.High)
	expect.Equal(t, "losses", s.ListUnreportedLosses(), []protocol.Extent{{
		Start: 50, Ends: [3]uint64{51}, MinMs: newRow(49).TimeMs - 60_000, MaxMs: newRow(51).TimeMs - 60_000,
		Channels: rangeset.Set{{End: 1}}, IsRefused: true, IsLost: true,
	}})
}

// writtenSample is a sample of the reference model.
type writtenSample struct {
	index     uint64
	channel   int
	timeMs    int64
	isRefused bool
}

func (w *writtenSample) isIn(stated protocol.Extent) bool {
	rows := stated.GetLaneRows(testSchema.Channels[w.channel].Priority)
	return rows.Start <= w.index && w.index < rows.End && stated.MinMs <= w.timeMs && w.timeMs <= stated.MaxMs &&
		(stated.IsRefused || !w.isRefused) && (len(stated.Channels) == 0 || stated.Channels.Contains(uint64(w.channel)))
}

// appendRandomRow appends a row whose channels have timestamps of their own, which can jump or be refused.
func appendRandomRow(s *spool.Spool, random *rand.Rand, clocksMs *[2]int64) (samples []writtenSample) {
	row := &spool.Row{Qualities: make([]schema.Quality, 2), Values: make([]schema.Value, 2)}
	first := random.IntN(2)
	clocksMs[first] += 1 + random.Int64N(200)
	if random.IntN(50) == 0 {
		clocksMs[first] += random.Int64N(60_000)
	}
	if row.TimeMs = clocksMs[first]; random.IntN(20) == 0 {
		row.TimeMs -= random.Int64N(1 << random.IntN(30))
	}
	for channel := range row.Qualities {
		if channel == first || random.IntN(10) == 0 {
			isRefused := row.TimeMs < clocksMs[channel]
			if isRefused {
				row.Refused = append(row.Refused, channel)
			}
			row.Qualities[channel], clocksMs[channel] = schema.Good, max(clocksMs[channel], row.TimeMs)
			samples = append(samples, writtenSample{s.EndIndex(), channel, row.TimeMs, isRefused})
		}
	}
	_, _ = s.Append(0, row) // It returns ErrFull once the spool is full.
	return samples
}

func TestEveryUnsavedSampleIsInAStatedExtent(t *testing.T) {
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), newFaultyDisk()
		s, clocksMs := openInFirstEpoch(t, disk), [2]int64{startMs, startMs}
		var written, unsaved []writtenSample
		for range 60 {
			for range random.IntN(150) {
				samples := appendRandomRow(s, random, &clocksMs)
				written, unsaved = append(written, samples...), append(unsaved, samples...)
			}
			switch lane := schema.Priority(random.IntN(2)) * schema.Low; random.IntN(8) {
			case 0:
				s = openSpool(t, disk, smallOptions)
			case 1:
				_ = s.StartRun()
			case 2:
				_ = s.StartEpoch(s.GetEpoch()+1, protocol.Checkpoint{})
				unsaved = slices.Clone(written)
			case 3:
				_ = s.PrepareSync(0).Run()
				editFile(disk, listFiles(disk)[random.IntN(len(listFiles(disk)))], func(data []byte) []byte {
					data[random.IntN(len(data))] ^= 1
					return data
				})
				s = openSpool(t, disk, smallOptions)
			default:
				reader := s.NewReader(lane)
				for count := random.IntN(10); count > 0 && len(s.GetPending(lane)) > 0; count-- {
					rows := expect.Must(reader.Read(s.GetPending(lane)[0], 50, new(schema.RowTable)))
					s.MarkSaved(lane, rows)
					unsaved = slices.DeleteFunc(unsaved, func(w writtenSample) bool {
						return testSchema.Channels[w.channel].Priority == lane &&
							rows.Start <= w.index && w.index < rows.End
					})
				}
			}
			stated := s.StateExtents(0).List
			for _, sample := range unsaved {
				if !slices.ContainsFunc(stated, sample.isIn) {
					t.Fatalf("seed %d: %+v is in none of %+v", seed, sample, stated)
				}
			}
			unsaved = slices.DeleteFunc(unsaved, func(w writtenSample) bool {
				return slices.ContainsFunc(stated, func(e protocol.Extent) bool { return e.IsLost && w.isIn(e) })
			})
			s.ConfirmLosses(stated, nil)
		}
	}
}

func TestDamagedProvisionalRowsGetNoTimeOfAnotherStartsClock(t *testing.T) {
	const clockErrorMs = 10 * 365 * 24 * 3600_000
	disk := newFaultyDisk()
	s := openSpool(t, disk, spool.Options{})
	appendProvisionalRows(s, 0, 20, 0)
	intactSize := s.GetUsage().SizeBytes
	appendProvisionalRows(s, 20, 23, 0)
	s = openSpool(t, disk, spool.Options{})
	appendProvisionalRows(s, 23, 40, -clockErrorMs)
	// The damage takes the first start's last rows, and the next header, which states their times.
	editFile(disk, listFiles(disk)[0], func(data []byte) []byte { return data[:intactSize] })
	editFile(disk, listFiles(disk)[1], func(data []byte) []byte { data[20] ^= 1; return data })
	s = openSpool(t, disk, spool.Options{})
	expect.NoError(t, s.ShiftProvisionalTimes(0, newRow(40).TimeMs, 0))
	expectedEndMs := newRow(40).TimeMs
	for _, stated := range s.StateExtents(0).List {
		if stated.MinMs < startMs-1000 || stated.MaxMs > expectedEndMs {
			t.Errorf("%+v is not within the rows' times, from %d to %d", stated, startMs, expectedEndMs)
		}
	}
}

func TestRowsWithoutAChannelListAreStatedAtTheirOwnTimes(t *testing.T) {
	disk := newFaultyDisk()
	s := openSpool(t, disk, spool.Options{})
	expect.NoError(t, appendRows(s, 0, 20))
	appendRefusedRow(s, 1000)
	editFile(disk, listFiles(disk)[0], func(data []byte) []byte { data[20] ^= 1; return data })
	// No file has the former list, and neither a progress record nor the end mark describes its rows.
	s = expect.Must(spool.Open(disk, expect.Must(schema.New(testSchema.Channels[:1])), spool.Options{}, 0))
	expect.Equal(t, "extents", s.StateExtents(0).List, []protocol.Extent{
		{Ends: [3]uint64{20, 20, 20}, MinMs: startMs, MaxMs: newRow(19).TimeMs},
		{Start: 20, Ends: [3]uint64{21, 21, 21}, MinMs: 1000, MaxMs: 1000, IsRefused: true},
	})
}
