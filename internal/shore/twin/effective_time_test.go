package twin

import (
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// The columns of newTwoChannels.
const fastColumn, slowColumn = 1, 0

func startTwoChannelSegment(f *fixture) *testSegment {
	return f.addDevice("a", newTwoChannels()...).startSegment(schema.High, false)
}

func newTwoChannels() []schema.Channel {
	return []schema.Channel{
		{Name: "slow", Bound: 1, MaxBound: 128, Priority: schema.High},
		{Name: "fast", Bound: 1, MaxBound: 128, Priority: schema.High},
	}
}

// saveColumnSample saves a frame at level whose only sample is that of column at timeMs.
func (f *fixture) saveColumnSample(segment *testSegment, column int, timeMs int64, level uint8) {
	rows := schema.RowTable{Width: len(segment.channels)}
	qualities, _ := rows.AppendRow(timeMs)
	qualities[column], segment.parameters.Level = schema.Good, level
	f.save(segment.encodeRows(&rows))
}

// findAnnouncedLevel returns the level of the last of announcements that is effective at asOfMs.
func findAnnouncedLevel(announcements []Announcement, asOfMs int64) uint8 {
	for _, announcement := range slices.Backward(announcements) {
		if announcement.EffectiveMs <= asOfMs {
			return announcement.NewLevel
		}
	}
	return 0
}

func TestP5WideningIsRepeatedForAnOlderReadingOfASlowChannel(t *testing.T) {
	f := newFixture(t, Options{})
	segment := startTwoChannelSegment(f)
	f.saveColumnSample(segment, fastColumn, startMs, 2)
	f.saveColumnSample(segment, slowColumn, startMs-900, 2)
	repeated := f.getLastBatch().Announcements
	expect.Equal(t, "kinds", listKinds(repeated), []AnnouncementKind{Widen})
	expect.Equal(t, "level", findAnnouncedLevel(repeated, startMs-900), 2)
	expect.Equal(t, "earlier level", findAnnouncedLevel(repeated, startMs-901), 0)

	f.saveColumnSample(segment, fastColumn, startMs+100, 1)
	f.saveColumnSample(segment, slowColumn, startMs-800, 1)
	expect.Equal(t, "announcements of a covered reading", len(f.getLastBatch().Announcements), 0)
}

func TestP5AnnouncementsCoverEveryValueAtItsAsOfTime(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t, Options{}), rand.New(rand.NewPCG(seed, 0))
		segment := startTwoChannelSegment(f)
		f.advance(60_000)
		timesMs, level := [2]int64{slowColumn: startMs, fastColumn: startMs + 2000}, uint8(0)
		levelsByTime := map[int64]uint8{}
		for range 40 {
			if random.IntN(2) == 0 {
				level = uint8(random.IntN(4))
			}
			if random.IntN(8) == 0 {
				f.restoreSnapshot(f.takeSnapshot())
			}
			var received []Announcement
			f.site.View(func(view *View) { received = view.ListStandingAnnouncements(view.Devices()[0]) })
			column := random.IntN(2)
			timesMs[column] += 1 + random.Int64N(200)
			timeMs := timesMs[column]
			f.saveColumnSample(segment, column, timeMs, level)
			levelsByTime[timeMs] = max(levelsByTime[timeMs], level)
			received = append(received, f.getLastBatch().Announcements...)
			if announced := findAnnouncedLevel(received, timeMs); announced < level {
				t.Fatalf("seed %d: a new subscriber has level %d at %d, expected %d", seed, announced, timeMs, level)
			}
		}
		stored := f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64})
		for timeMs, level := range levelsByTime {
			if announced := findAnnouncedLevel(stored, timeMs); announced < level {
				t.Fatalf("seed %d: the log has level %d at %d, expected at least %d", seed, announced, timeMs, level)
			}
		}
	}
}

// The file is a snapshot of version 3, as 27bcaae wrote it. Channel fast had level 3 at startMs, and level 1
// 100 ms later.
func TestP5AnnouncementsCoverValuesFromBeforeAnUpgrade(t *testing.T) {
	f := newFixture(t, Options{})
	f.restoreSnapshot(expect.Must(os.ReadFile("testdata/narrowed_lane.snapshot")))
	f.index, f.nowMs = f.site.index, f.site.timeMs
	expect.Equal(t, "bound", f.getValue("a", "fast").Bound, 2)
	restarted := newTestDevice(t, "a", newTwoChannels()).restart(t, newTwoChannels())
	f.register(restarted)
	f.saveColumnSample(restarted.startSegment(schema.High, false), slowColumn, startMs-900, 1)
	for timeMs, expected := range map[int64]uint8{startMs - 900: 1, startMs: 3} {
		if announced := findAnnouncedLevel(f.getLastBatch().Announcements, timeMs); announced < expected {
			t.Errorf("the level at %d is %d, expected at least %d", timeMs, announced, expected)
		}
	}
	expect.Equal(t, "present level", findAnnouncedLevel(f.getLastBatch().Announcements, startMs+101), 1)
}

func TestLeaseDoesNotEndBeforeItsStart(t *testing.T) {
	f := newFixture(t, Options{})
	segment := startTwoChannelSegment(f)
	segment.parameters.Overrides = []schema.Override{{Channel: fastColumn, LeaseBound: 0.1}}
	f.saveColumnSample(segment, fastColumn, startMs, 0)
	f.restoreSnapshot(f.takeSnapshot())
	segment.parameters.Overrides = nil
	f.saveColumnSample(segment, slowColumn, startMs-900, 0)
	stored := f.listAnnouncements(AnnouncementQuery{ToMs: math.MaxInt64})
	expect.Equal(t, "kinds", listKinds(stored), []AnnouncementKind{LeaseStart, LeaseEnd})
	expect.Equal(t, "effective time of the end", stored[1].EffectiveMs, stored[0].EffectiveMs)
}

func TestLeaseStartCoversNoEarlierValue(t *testing.T) {
	f := newFixture(t, Options{})
	segment := startTwoChannelSegment(f)
	f.saveColumnSample(segment, fastColumn, startMs, 0)
	segment.parameters.Overrides = []schema.Override{{Channel: fastColumn, LeaseBound: 0.1}}
	f.saveColumnSample(segment, slowColumn, startMs-900, 0)
	expect.Equal(t, "effective time", f.getLastBatch().Announcements[0].EffectiveMs, startMs+1)
}
