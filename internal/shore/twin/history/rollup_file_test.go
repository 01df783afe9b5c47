package history

import (
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Files of rollups that were written by 0.5.0 hold these hashes.
func TestHashesOfDefinitionsNeverChange(t *testing.T) {
	var hashes []uint64
	for _, channel := range []schema.Channel{
		{Priority: schema.High},
		{Priority: schema.Normal, Unit: "deg"},
		{Priority: schema.Low, Kind: schema.Int, States: "Stopped=0;Running=1"},
		{Interval: 100 * time.Millisecond, Unit: "kW", TimeResolution: 10 * time.Millisecond},
		{Interval: 10 * time.Minute, Unit: "kWh", Kind: schema.Uint, IsCounter: true},
	} {
		definition := definedChannel{Definition: NewDefinition(&channel, 0), channel: &channel}
		hashes = append(hashes, hashDefinition(&definition))
	}
	expect.Equal(t, "hashes", hashes, []uint64{
		13266844256956090417, 13994113044149156415, 1462130660833277366, 1386708138378952760, 9151873746154198119,
	})
}

func TestRollupsWithoutANumberingTakeEachListThatHadNotEnded(t *testing.T) {
	for name, test := range map[string]struct{ endsMs, expected []int64 }{
		"undone":                {[]int64{math.MaxInt64, 200}, []int64{math.MaxInt64, 200}},
		"replaced later":        {[]int64{200, math.MaxInt64}, []int64{200, math.MaxInt64}},
		"replaced earlier":      {[]int64{50, math.MaxInt64}, []int64{math.MaxInt64}},
		"added after 0.5.0":     {[]int64{math.MaxInt64, math.MinInt64}, []int64{math.MaxInt64}},
		"all have ended before": {[]int64{60, 50}, []int64{60}},
	} {
		var uses []numberingUse
		for _, endMs := range test.endsMs {
			uses = append(uses, numberingUse{endMs: endMs})
		}
		var actual []int64
		for _, use := range selectPossibleUses(uses, 100) {
			actual = append(actual, use.endMs)
		}
		expect.Equal(t, name, actual, test.expected)
	}
}
