package spool_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// listLossesOfDamagedRow writes 50 rows with the samples that hasSample selects, and damages row 25. With isTruncated,
// it removes the rest of the file too.
func listLossesOfDamagedRow(
	t *testing.T, channels []schema.Channel, hasSample func(number, channel int) bool, isTruncated bool,
) []protocol.Extent {
	t.Helper()
	disk, list := newFaultyDisk(), expect.Must(schema.New(channels))
	s := expect.Must(spool.Open(disk, list, spool.Options{}, 0))
	var rowEnds []int64
	for number := range 50 {
		row := &spool.Row{TimeMs: startMs + int64(number)*100, Values: make([]schema.Value, len(channels))}
		for channel := range channels {
			if row.Qualities = append(row.Qualities, schema.Absent); hasSample(number, channel) {
				row.Qualities[channel] = schema.Good
			}
		}
		expect.Must(s.Append(0, row))
		rowEnds = append(rowEnds, s.GetUsage().SizeBytes)
	}
	expect.NoError(t, s.Close(0))
	editFile(disk, listFiles(disk)[0], func(data []byte) []byte {
		if data[rowEnds[25]-1] ^= 1; isTruncated {
			return data[:rowEnds[24]]
		}
		return data
	})
	s = expect.Must(spool.Open(disk, list, spool.Options{}, 0))
	drainLane(t, s, schema.High)
	losses := s.ListUnreportedLosses()
	expect.NoError(t, s.Close(0))

	s = expect.Must(spool.Open(disk, list, spool.Options{}, 0))
	expect.Equal(t, "losses after a restart", s.ListUnreportedLosses(), losses)
	s.ConfirmLosses(losses, nil)
	expect.Equal(t, "whether a loss is unreported", s.HasUnreportedLosses(), false)
	return losses
}

func hasLoss(losses []protocol.Extent, channel int, isUncertain bool) bool {
	return slices.ContainsFunc(losses, func(lost protocol.Extent) bool {
		return lost.IsUncertain == isUncertain && (len(lost.Channels) == 0 || lost.Channels.Contains(uint64(channel)))
	})
}

func TestDamagedRowIsNoCertainLossOfASparseChannelWithoutAnInterval(t *testing.T) {
	channels := []schema.Channel{
		{Name: "a_dense"}, {Name: "b_even"}, {Name: "c_odd"}, {Name: "d_dropout"},
		{Name: "e_declared", Interval: time.Second},
	}
	for _, isTruncated := range []bool{false, true} {
		losses := listLossesOfDamagedRow(t, channels, func(number, channel int) bool {
			return []bool{true, number%2 == 0, number%2 == 1, number != 25, number%10 == 0}[channel]
		}, isTruncated)
		// Shore decides by its interval whether the last channel lacks a sample.
		for channel, isCertain := range []bool{true, false, false, false, true} {
			name := channels[channel].Name
			expect.Equal(t, "certain loss of "+name, hasLoss(losses, channel, false), isCertain)
			expect.Equal(t, "uncertain loss of "+name, hasLoss(losses, channel, true), !isCertain)
		}
	}
}

func TestLossOfManySparseChannelsIsCompleteAndNeverFalselyCertain(t *testing.T) {
	var channels []schema.Channel
	for index := range 60 {
		channels = append(channels, schema.Channel{Name: fmt.Sprintf("c%02d", index)})
	}
	for seed := range uint64(50) {
		random, periods := rand.New(rand.NewPCG(seed, 0)), []int{1}
		for range channels[1:] {
			periods = append(periods, []int{1, 1, 2, 5, 0}[random.IntN(5)])
		}
		hasSample := func(number, channel int) bool { return periods[channel] > 0 && number%periods[channel] == 0 }
		losses := listLossesOfDamagedRow(t, channels, hasSample, false)
		for channel := range channels {
			isCertain := hasLoss(losses, channel, false)
			if hasSample(25, channel) && !isCertain && !hasLoss(losses, channel, true) ||
				!hasSample(25, channel) && isCertain {
				t.Fatalf("seed %d: channel %d has period %d, and the losses are %+v", seed, channel, periods[channel],
					losses)
			}
		}
		for _, lost := range losses {
			expect.Equal(t, "whether Channels fits", len(lost.Channels) <= protocol.MaxChannelRangeCount, true)
		}
	}
}
