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

func TestRollupsWithoutANumberingTakeNoListThatWasUndone(t *testing.T) {
	for name, test := range map[string]struct {
		endsMs   []int64
		expected int
	}{
		"undone":                {[]int64{math.MaxInt64, 200}, 0},
		"undone and replaced":   {[]int64{300, 200, math.MaxInt64}, 0},
		"replaced later":        {[]int64{200, math.MaxInt64}, 0},
		"replaced earlier":      {[]int64{50, math.MaxInt64}, 1},
		"all have ended before": {[]int64{60, 50}, 0},
	} {
		reader := Reader{state: DeviceState{ListEndsMs: test.endsMs}}
		expect.Equal(t, name, reader.findListInUse([]int{0, 1, 2}[:len(test.endsMs)], 100), test.expected)
	}
}
