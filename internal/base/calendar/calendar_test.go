package calendar

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"twinsync.example/twinsync/internal/testutil/expect"
)

const day = 24 * time.Hour

func parseTime(text string) time.Time { return expect.Must(time.Parse(time.RFC3339, text)) }

func loadZone(name string) *time.Location { return expect.Must(time.LoadLocation(name)) }

func TestBoundaries(t *testing.T) {
	berlin := loadZone("Europe/Berlin")
	for name, test := range map[string]struct {
		grid     Grid
		expected string
	}{
		"UTC by default": {Grid{Length: day}, "1969-12-31T00:00:00Z 1970-01-01T00:00:00Z 1970-01-02T00:00:00Z"},
		"a day of 25 hours": {
			Grid{Length: day, Location: berlin},
			"2026-10-25T00:00:00+02:00 2026-10-26T00:00:00+01:00 2026-10-27T00:00:00+01:00",
		},
		"the repeated hour": {
			Grid{Length: time.Hour, Location: berlin},
			"2026-10-25T02:00:00+02:00 2026-10-25T02:00:00+01:00 2026-10-25T03:00:00+01:00",
		},
		"shifts": {
			Grid{Length: 8 * time.Hour, Location: berlin, Origin: parseTime("2027-01-09T06:00:00+01:00")},
			"2026-03-28T22:00:00+01:00 2026-03-29T06:00:00+02:00 2026-03-29T14:00:00+02:00",
		},
		"a boundary in the repeated hour": {
			Grid{Length: 2 * time.Hour, Location: berlin},
			"2026-10-25T00:00:00+02:00 2026-10-25T02:00:00+02:00 2026-10-25T04:00:00+01:00",
		},
		"a skipped midnight": {
			Grid{Length: day, Location: loadZone("America/Santiago")},
			"2026-09-05T00:00:00-04:00 2026-09-06T01:00:00-03:00 2026-09-07T00:00:00-03:00",
		},
		"a skipped day": {
			Grid{Length: day, Location: loadZone("Pacific/Apia")},
			"2011-12-29T00:00:00-10:00 2011-12-31T00:00:00+14:00 2012-01-01T00:00:00+14:00",
		},
		"an offset that has changed since 1970": {
			Grid{Length: time.Hour, Location: loadZone("Asia/Kathmandu")},
			"2026-12-01T00:00:00+05:45 2026-12-01T01:00:00+05:45",
		},
		"months": {
			Grid{MonthCount: 1, Location: berlin},
			"2028-02-01T00:00:00+01:00 2028-03-01T00:00:00+01:00 2028-04-01T00:00:00+02:00",
		},
		"quarters from the 6th": {
			Grid{MonthCount: 3, Origin: parseTime("2030-04-06T00:00:00Z")},
			"2026-10-06T00:00:00Z 2027-01-06T00:00:00Z 2027-04-06T00:00:00Z",
		},
	} {
		expected := strings.Fields(test.expected)
		fromMs, toMs := parseTime(expected[0]).UnixMilli(), parseTime(expected[len(expected)-1]).UnixMilli()
		for _, marginMs := range []int64{0, 1, 1_000_000} {
			var actual []string
			for _, timeMs := range test.grid.AlignTo(fromMs).ListBoundaries(fromMs+marginMs, toMs-marginMs) {
				actual = append(actual, time.UnixMilli(timeMs).In(test.grid.getLocation()).Format(time.RFC3339))
			}
			expect.Equal(t, name, actual, expected)
		}
	}
}

func TestEachTimeIsInOneWindow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	zones := []*time.Location{nil, loadZone("Australia/Lord_Howe"), loadZone("Pacific/Apia"),
		loadZone("America/Havana")}
	for range 5000 {
		grid := Grid{Location: zones[random.IntN(len(zones))], MonthCount: 1 + random.IntN(14)}
		if random.IntN(4) > 0 {
			grid.MonthCount, grid.Length = 0, time.Duration(1+random.IntN(3000))*time.Minute
		}
		timeMs := random.Int64N(4e12) - 1e12
		startMs, endMs, _ := grid.Cover(timeMs, timeMs+1)
		if startMs > timeMs || timeMs >= endMs || grid.Advance(timeMs, 1) != endMs {
			t.Fatalf("%+v puts %d in the window from %d to %d", grid, timeMs, startMs, endMs)
		}
		expect.Equal(t, "its boundaries", grid.ListBoundaries(startMs, endMs), []int64{startMs, endMs})
	}
}

func TestInvalidGridsAreNamed(t *testing.T) {
	for expected, grid := range map[string]Grid{
		"either":       {Length: day, MonthCount: 1},
		"1 to 1200":    {MonthCount: 1201},
		"milliseconds": {Length: time.Microsecond},
		"on day 30":    {MonthCount: 1, Origin: parseTime("2026-12-01T00:00:00+01:00")},
	} {
		expect.Equal(t, expected, strings.Contains(fmt.Sprint(grid.Validate()), expected), true)
	}
}
