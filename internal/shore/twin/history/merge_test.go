package history

import (
	"cmp"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestP3MergeKeepsOneSamplePerReading(t *testing.T) {
	live := func(value, bound float64, scope uint32) Sample {
		return Sample{TimeMs: 1, Value: schema.FloatValue(value), Bound: bound, Quality: schema.Good, origin: scope}
	}
	backfill := func(value, bound float64, scope uint32) Sample {
		sample := live(value, bound, scope)
		sample.source = sourceBackfill
		return sample
	}
	tagged := func(value float64, origin uint32) Sample {
		sample := backfill(value, 1, origin)
		sample.source |= sourceTagged
		return sample
	}
	correction := func(value float64, index uint64) Sample {
		sample := backfill(value, 1, 7)
		sample.source, sample.correctionIndex = sample.source|sourceCorrection, packIndex(index)
		return sample
	}
	result := func(value, bound float64) Sample { return live(value, bound, 0) }
	redefined := func(sample Sample) Sample {
		sample.schemaIndex = 1
		return sample
	}
	noData := func(bound float64) Sample { return Sample{TimeMs: 1, Quality: schema.NoData, Bound: bound} }
	for name, test := range map[string]struct{ samples, expected []Sample }{
		"copy with an equal bound":      {[]Sample{live(5, 1, 7), backfill(6, 1, 7)}, []Sample{result(5, 1)}},
		"tighter copy":                  {[]Sample{live(5, 4, 7), backfill(10, 1, 7)}, []Sample{result(10, 1)}},
		"tighter copy without a number": {[]Sample{noData(16), noData(1)}, []Sample{noData(1)}},
		"close reading of another run":  {[]Sample{live(5, 1, 7), live(6, 1, 8)}, []Sample{result(5, 1), result(6, 1)}},
		"equal sample of another run":   {[]Sample{live(5, 1, 7), backfill(5, 1, 8)}, []Sample{result(5, 1)}},
		"widened in two runs": {
			[]Sample{live(5, 4, 7), live(5, 4, 8), backfill(3, 1, 7), backfill(4, 1, 8)},
			[]Sample{result(3, 1), result(4, 1)},
		},
		"refused readings, one resent": {
			[]Sample{live(5, 1, 7), tagged(5, 7), tagged(6, 8), tagged(6, 8)},
			[]Sample{result(5, 1), result(5, 1), result(6, 1)},
		},
		"corrected twice, beside another run": {
			[]Sample{live(5, 1, 7), correction(6, 65535), backfill(5, 1, 7), correction(4, 65538), live(9, 1, 8)},
			[]Sample{result(4, 1), result(9, 1)},
		},
		"resumed under a later list": {[]Sample{redefined(live(5, 1, 7)), backfill(6, 1, 7)}, []Sample{result(6, 1)}},
		"resumed under an earlier list": {
			[]Sample{live(5, 1, 7), redefined(backfill(6, 1, 7))}, []Sample{redefined(result(6, 1))},
		},
		"live under two lists": {[]Sample{redefined(live(5, 1, 7)), live(6, 1, 7)}, []Sample{result(6, 1)}},
		"two lists without a scope": {
			[]Sample{live(5, 1, 0), redefined(backfill(6, 1, 0))}, []Sample{result(5, 1), redefined(result(6, 1))},
		},
		"corrections 33,000 rows apart": {[]Sample{correction(6, 1), correction(4, 33_001)}, []Sample{result(4, 1)}},
		"corrections 2^32 rows apart":   {[]Sample{correction(6, 2), correction(4, 1<<32+1)}, []Sample{result(4, 1)}},
		"disjoint without a scope": {
			[]Sample{live(5, 4, 0), backfill(11, 1, 0)}, []Sample{result(5, 4), result(11, 1)},
		},
	} {
		for range 2 {
			merged := finishSamples(mergeSamples(nil, slices.Clone(test.samples)))
			slices.SortFunc(merged, func(a, b Sample) int { return cmp.Compare(a.Value, b.Value) })
			expect.Equal(t, name, merged, test.expected)
			slices.Reverse(test.samples)
		}
	}
}
