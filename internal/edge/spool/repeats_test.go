package spool_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

var repeatOptions = spool.Options{InstallationID: 7, SkipRepeats: true}

func isRepeat(s *spool.Spool, number int) bool {
	return s.GetRepeatFilter().RemoveRepeats(newRow(number))
}

func markAllSaved(s *spool.Spool) {
	for lane := range schema.Priority(schema.PriorityCount) {
		s.MarkSaved(lane, rangeset.Range{End: s.EndIndex()})
	}
}

func TestOnlyEqualRowsOfEarlierSessionsAreRepeats(t *testing.T) {
	s := openSpool(t, spooltest.NewDirectory(vfs.NewMem(), ""), repeatOptions)
	// These rows fill more than one file.
	expect.NoError(t, appendRows(s, 0, 40_000))
	expect.Equal(t, "repeats within the session", []bool{isRepeat(s, 5), isRepeat(s, 39_999)}, []bool{false, false})
	s.GetRepeatFilter().StartSession()
	expect.Equal(t, "repeats", []bool{
		isRepeat(s, 5), isRepeat(s, 39_998), isRepeat(s, 40_000),
	}, []bool{true, true, false})
	for name, change := range map[string]func(*spool.Row){
		"time":    func(row *spool.Row) { row.TimeMs++ },
		"value":   func(row *spool.Row) { row.Values[1]++ },
		"quality": func(row *spool.Row) { row.Qualities[1] = schema.NoData },
	} {
		row := newRow(0)
		change(row)
		expect.Equal(t, "repeat with another "+name, s.GetRepeatFilter().RemoveRepeats(row), false)
	}
}

func TestAfterPowerLossExactlyTheSurvivingRowsAreRepeats(t *testing.T) {
	for seed := range uint64(100) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		// A reported loss also forgets the rows around it, which are below forgottenEnd.
		isSaved := map[int]bool{}
		next := 0
		forgottenEnd := 0
		for range 5 {
			s := openSpool(t, spooltest.NewDirectory(fs, ""), repeatOptions)
			for number := range drainLane(t, s, schema.High) {
				isSaved[number] = true
			}
			if s.GetLostRowCount() > 0 {
				forgottenEnd = next
			}
			for number := range next {
				if actual := isRepeat(s, number); actual || number >= forgottenEnd {
					expect.Equal(t, fmt.Sprint("repeat of row ", number, " with seed ", seed), actual, isSaved[number])
				}
			}
			markAllSaved(s)
			for range random.IntN(12) {
				switch count := random.IntN(200); random.IntN(4) {
				case 0:
					expect.NoError(t, s.PrepareSync(0).Run())
				case 1:
					s.GetRepeatFilter().StartSession()
				default:
					expect.NoError(t, appendRows(s, next, next+count))
					next += count
				}
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		}
	}
}

func TestLastSampleOutlivesTheDigestLimitAndTheChannelList(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	options := spool.Options{MaxBytes: spool.MinMaxBytes, SavedMaxBytes: 1, SkipRepeats: true}
	s := openSpool(t, directory, options)
	for number := range 5000 {
		if number == 10 || number%10 != 0 {
			expect.NoError(t, appendRows(s, number, number+1))
		}
		markAllSaved(s)
		expect.NoError(t, s.PrepareSync(0).Run())
	}
	expect.NoError(t, s.Close(0))
	expect.Equal(t, "count of the spool and digest files", len(listFiles(directory)), 2)

	changed := expect.Must(schema.New([]schema.Channel{
		{Name: "slow", Kind: schema.Uint}, {Name: "added", Kind: schema.Uint},
	}))
	row := newRow(10)
	expect.Must(spool.Open(directory, changed, options, 0)).GetRepeatFilter().RemoveRepeats(row)
	expect.Equal(t, "qualities", row.Qualities, []schema.Quality{schema.Absent, schema.Good})
}

func TestLostRowsCanBeWrittenAgain(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, repeatOptions)
	expect.NoError(t, appendRows(s, 0, 100), s.Close(0))
	s = openSpool(t, directory, repeatOptions)
	expect.NoError(t, appendRows(s, 100, 200), s.PrepareSync(0).Run())
	expect.Equal(t, "expiry of the first file", s.PrepareSync(2*spool.DefaultRetention).Run() != nil, true)
	expect.Equal(t, "repeat of a lost row", isRepeat(s, 99), false)
	s = openSpool(t, directory, repeatOptions)
	expect.Equal(t, "repeats after a restart", []bool{isRepeat(s, 99), isRepeat(s, 100)}, []bool{false, true})

	expect.NoError(t, s.Close(0))
	for _, name := range listFiles(directory) {
		if strings.HasSuffix(name, ".spool") {
			expect.NoError(t, directory.Remove(name))
		}
	}
	expect.Equal(t, "repeat after the spool files were deleted", isRepeat(openSpool(t, directory, repeatOptions), 100),
		false)
}

func TestTruncatedDigestFileIsRebuilt(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, repeatOptions)
	expect.NoError(t, appendRows(s, 0, 100))
	s.GetRepeatFilter().StartSession()
	expect.NoError(t, s.Close(0))
	names := slices.DeleteFunc(listFiles(directory), func(name string) bool {
		return !strings.HasSuffix(name, ".digests")
	})
	editFile(directory, names[0], func(data []byte) []byte { return data[:len(data)/2] })
	for range 2 {
		s = openSpool(t, directory, repeatOptions)
		expect.Equal(t, "repeat", isRepeat(s, 50), true)
		markAllSaved(s)
		expect.NoError(t, s.Close(0))
	}
}

func TestStoredSampleIsARepeatWhateverItsRowHolds(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, repeatOptions)
	expect.NoError(t, appendRows(s, 0, 100), s.Close(0))
	const absent, good = schema.Absent, schema.Good
	fast, slow := testSchema.Channels[0], testSchema.Channels[1]
	slowFloat, slowInWatts := slow, slow
	slowFloat.Kind, slowInWatts.Unit = schema.Float, "W"
	for name, test := range map[string]struct {
		second   schema.Channel
		number   int
		quality  schema.Quality
		value    schema.Value
		expected []schema.Quality
	}{
		"a neighbour less":        {slow, 10, absent, 0, []schema.Quality{absent, absent}},
		"a neighbour more":        {slow, 11, good, 5, []schema.Quality{absent, good}},
		"a neighbour's type":      {slowFloat, 10, good, schema.FloatValue(10), []schema.Quality{absent, absent}},
		"a neighbour's unit":      {slowInWatts, 10, good, 10, []schema.Quality{absent, good}},
		"a neighbour's new value": {slow, 10, good, 11, []schema.Quality{good, good}},
	} {
		channels := expect.Must(schema.New([]schema.Channel{fast, test.second}))
		s = expect.Must(spool.Open(directory, channels, repeatOptions, 0))
		row := newRow(test.number)
		row.Qualities[1], row.Values[1] = test.quality, test.value
		s.GetRepeatFilter().RemoveRepeats(row)
		expect.Equal(t, "the qualities with "+name, row.Qualities, test.expected)
		expect.NoError(t, s.Close(0))
	}
}

func TestMovedSampleIsFoundWithinItsTolerance(t *testing.T) {
	s := openSpool(t, spooltest.NewDirectory(vfs.NewMem(), ""), repeatOptions)
	expect.NoError(t, appendRows(s, 0, 100))
	hasSample := func(offsetMs int64, value schema.Value) bool {
		return s.GetRepeatFilter().HasEarlierSample(0, startMs+offsetMs, 50,
			schema.QualifiedValue{Quality: schema.Good, Value: value})
	}
	expect.Equal(t, "found within the session", hasSample(500, 5), false)
	s.GetRepeatFilter().StartSession()
	expect.Equal(t, "found", []bool{hasSample(451, 5), hasSample(9950, 99), hasSample(9951, 99), hasSample(500, 6)},
		[]bool{true, true, false, false})
	expect.Equal(t, "found beside another value", hasSample(550, 5), false)
}

// readCounter counts the bytes that are read from spool files.
type readCounter struct {
	spool.Directory
	byteCount int
}

func (c *readCounter) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	if strings.HasSuffix(name, ".spool") {
		c.byteCount += len(buffer)
	}
	return c.Directory.ReadAt(name, buffer, offset)
}

func TestAlternatingOldTimestampsDoNotReadTheSpoolForEachRow(t *testing.T) {
	directory := &readCounter{Directory: spooltest.NewDirectory(vfs.NewMem(), "")}
	s := openSpool(t, directory, repeatOptions)
	expect.NoError(t, appendRows(s, 0, 100_000))
	s.GetRepeatFilter().StartSession()
	for index := range 100 {
		row := newRow(index % 2 * 50_000)
		row.Values[0]++
		expect.Equal(t, "a new value is a repeat", s.GetRepeatFilter().RemoveRepeats(row), false)
	}
	expect.Equal(t, fmt.Sprint(directory.byteCount, " read bytes are below 10 MB"), directory.byteCount < 10e6, true)
}
