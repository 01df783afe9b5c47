package spool_test

import (
	"testing"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// listContradictedTimes takes pairs of time and value for each run, and a change to 9 at 20 ms. A time that does not
// ascend within its run is a correction, and the value 0 is NoData. The last run starts at 100 ms.
func listContradictedTimes(t *testing.T, runs ...[][2]int64) (timesMs []int64) {
	directory := expect.Must(spool.OpenDiskDirectory(t.TempDir()))
	defer func() { expect.NoError(t, directory.Close()) }()
	channels := expect.Must(schema.New([]schema.Channel{{Name: "a", Kind: schema.Int}}))
	for _, run := range runs {
		s, newestMs := expect.Must(spool.Open(directory, channels, spool.Options{InstallationID: 1}, 0)), int64(0)
		for _, sample := range run {
			row := spool.Row{
				TimeMs: sample[0], Qualities: []schema.Quality{schema.Good},
				Values: []schema.Value{schema.Value(sample[1])},
			}
			if sample[1] == 0 {
				row.Qualities[0] = schema.NoData
			}
			if row.TimeMs <= newestMs {
				row.Refused, row.IsCorrection = []int{0}, true
			}
			newestMs = max(newestMs, row.TimeMs)
			expect.Must(s.Append(0, &row))
		}
		timesMs = s.ListContradictedTimes([]spool.LateChange{{TimeMs: 20, Kind: schema.Int, Value: 9}}, 100)[0]
		expect.NoError(t, s.Close(0))
	}
	return timesMs
}

func TestLateChangeContradictsOnlyANumberThatWasHeldOverIt(t *testing.T) {
	type run = [][2]int64
	for name, test := range map[string]struct {
		runs     []run
		expected []int64
	}{
		"held in two runs":   {[]run{{{10, 1}, {20, 1}}, {{30, 1}, {40, 0}}}, []int64{30, 20}},
		"ended before":       {[]run{{{5, 1}, {10, 1}}}, nil},
		"equal number":       {[]run{{{10, 9}, {20, 9}, {30, 9}}}, nil},
		"set by a later one": {[]run{{{10, 1}, {20, 2}, {30, 2}}}, nil},
		"changed since":      {[]run{{{10, 1}, {20, 2}, {30, 1}}}, nil},
		"unknown start":      {[]run{{{20, 1}, {30, 1}}}, nil},
		"partly withdrawn":   {[]run{{{10, 1}, {20, 1}, {30, 1}}, {{40, 0}, {30, 0}}}, []int64{20}},
		"corrected":          {[]run{{{10, 1}, {20, 1}, {30, 1}, {20, 9}, {30, 9}}}, nil},
	} {
		expect.Equal(t, name, listContradictedTimes(t, append(test.runs, run{{100, 9}})...), test.expected)
	}
}

// The bug is open; see journal/open-sources.md.
func TestHeldSampleAtTheTimeOfABacklogReadingIsWithdrawn(t *testing.T) {
	timesMs := listContradictedTimes(t, [][2]int64{{10, 1}, {20, 1}, {30, 1}}, [][2]int64{{30, 8}, {100, 8}})
	// A withdrawal at 30 ms would replace the reading, and not the held sample.
	expect.Equal(t, "the withdrawn times", timesMs, []int64{20})
	t.Skip("expected failure: history has the held sample of 30 ms beside the reading")
}
