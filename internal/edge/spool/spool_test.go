package spool_test

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const startMs = 1_800_000_000_000

var testSchema = expect.Must(schema.New([]schema.Channel{
	{Name: "fast", Kind: schema.Uint}, {Name: "slow", Kind: schema.Uint, Priority: schema.Low},
}))

// smallOptions gives files of 4 kB, about 110 rows.
var smallOptions = spool.Options{MaxBytes: spool.MinMaxBytes, InstallationID: 7}

func openSpool(t testing.TB, directory spool.Directory, options spool.Options) *spool.Spool {
	t.Helper()
	s, err := spool.Open(directory, testSchema, options, 0)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// newRow returns a row whose value is number and whose time is startMs plus 100 times it. Every
// tenth has a slow sample.
func newRow(number int) *spool.Row {
	row := &spool.Row{
		TimeMs: startMs + int64(number)*100, Qualities: []schema.Quality{schema.Good, schema.Absent},
		Values: []schema.Value{schema.Value(number), 0},
	}
	if number%10 == 0 {
		row.Qualities[1], row.Values[1] = schema.Good, schema.Value(number)
	}
	return row
}

func appendRows(s *spool.Spool, from, to int) (result error) {
	for number := from; number < to; number++ {
		_, err := s.Append(0, newRow(number))
		result = errors.Join(result, err)
	}
	return result
}

// drainLane reads a lane's pending rows, marks them saved, and returns their times by value.
func drainLane(t testing.TB, s *spool.Spool, lane schema.Priority) map[int]int64 {
	t.Helper()
	times, reader := map[int]int64{}, s.NewReader(lane)
	var block schema.RowTable
	for len(s.GetPending(lane)) > 0 {
		requested := s.GetPending(lane)[0]
		rows, err := reader.Read(requested, 17, &block)
		if err != nil || rows.End <= requested.Start {
			t.Fatalf("Read() = %v, %v", rows, err)
		}
		for index, timeMs := range block.Times {
			times[int(block.Values[index*block.Width])] = timeMs
		}
		s.MarkSaved(lane, rows)
	}
	return times
}

func expectRows(t *testing.T, times map[int]int64, from, to, step int) {
	t.Helper()
	for number := from; number < to; number += step {
		if times[number] != startMs+int64(number)*100 {
			t.Fatalf("row %d has time %d", number, times[number])
		}
	}
}

func listFiles(directory spool.Directory) []string {
	sizes := expect.Must(directory.List())
	delete(sizes, "end.mark")
	delete(sizes, "close.stamp")
	return slices.Sorted(maps.Keys(sizes))
}

func editFile(directory spool.Directory, name string, edit func([]byte) []byte) {
	data := make([]byte, expect.Must(directory.List())[name])
	expect.Must(directory.ReadAt(name, data, 0))
	file := expect.Must(directory.Create(name))
	expect.Must(file.Write(edit(data)))
	expect.Must(0, file.Close())
}

func TestRestartKeepsIdentityAndOnlyUnsavedRows(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, smallOptions)
	expect.NoError(t, appendRows(s, 0, 600))
	s.MarkSaved(schema.High, rangeset.Range{Start: 100, End: 550})
	expect.NoError(t, s.Close(0))

	s = openSpool(t, directory, spool.Options{InstallationID: 8, SavedMaxBytes: 1})
	if identity := s.Identity(); identity != (spool.Identity{InstallationID: 7, RunNumber: 2}) {
		t.Errorf("Identity() = %+v", identity)
	}
	high, low := drainLane(t, s, schema.High), drainLane(t, s, schema.Low)
	expectRows(t, high, 0, 100, 1)
	expectRows(t, high, 550, 600, 1)
	expectRows(t, low, 0, 600, 10)
	if len(high) != 150 || len(low) != 60 {
		t.Errorf("read %d high and %d low rows, expected 150 and 60", len(high), len(low))
	}
	s.RecordAcceptance()
	expect.NoError(t, s.PrepareSync(0).Run())
	if files := listFiles(directory); len(files) != 1 {
		t.Errorf("files %v are left after everything was saved", files)
	}
}

func TestPowerLossKeepsEverySyncedUnsavedRow(t *testing.T) {
	for seed := range uint64(200) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		// durable holds the rows that were synced and never marked as saved.
		durable, next := map[int]bool{}, 0
		for range 4 {
			s := openSpool(t, spooltest.NewDirectory(fs, ""), spool.Options{MaxBytes: 2 * spool.MinMaxBytes})
			firstIndex := s.EndIndex()
			firstNumber := next
			synced := next
			saved := map[int]bool{}
			for range 6 {
				count := random.IntN(100)
				expect.NoError(t, appendRows(s, next, next+count))
				next += count
				from := firstNumber + random.IntN(next-firstNumber+1)
				to := from + random.IntN(next-from+1)
				for lane := range schema.Priority(schema.PriorityCount) {
					s.MarkSaved(lane, rangeset.Range{
						Start: firstIndex + uint64(from-firstNumber), End: firstIndex + uint64(to-firstNumber),
					})
				}
				for number := from; number < to; number++ {
					saved[number] = true
				}
				if random.IntN(2) == 0 {
					expect.NoError(t, s.PrepareSync(0).Run())
					synced = next
				}
			}
			for number := firstNumber; number < synced; number++ {
				durable[number] = !saved[number]
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random})
			// The survivors of a power loss are on disk, which the clone does not assume.
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
		}
		times := drainLane(t, openSpool(t, spooltest.NewDirectory(fs, ""), spool.Options{}), schema.High)
		for number := range next {
			if _, found := times[number]; found || durable[number] {
				expectRows(t, times, number, number+1, 1)
			}
		}
	}
}

func TestDamageCostsOnlyTheRecordsThatItTouches(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, smallOptions)
	expect.NoError(t, appendRows(s, 0, 400), s.Close(0))
	files := listFiles(directory)
	editFile(directory, files[0], func(data []byte) []byte { data[2000] ^= 1; return data })
	editFile(directory, files[1], func(data []byte) []byte { data[20] ^= 1; return data })
	editFile(directory, files[len(files)-1], func(data []byte) []byte { return data[:len(data)-3] })

	s = openSpool(t, directory, smallOptions)
	times := drainLane(t, s, schema.High)
	lost, _ := getFirstLoss(s)
	if usage := s.GetUsage(); len(times) != 399 || usage.LostRowCount != 1 || usage.DamagedBytes == 0 ||
		lost.MaxMs-lost.MinMs != 200 {
		t.Fatalf("read %d rows, usage %+v, lost %+v; expected one lost row", len(times), usage, lost)
	}
	missing := int(lost.MinMs-startMs)/100 + 1
	expectRows(t, times, 0, missing, 1)
	expectRows(t, times, missing+1, 400, 1)
}

func TestLossAtTheEndOfTheLogStartsAfterTheLastIntactRow(t *testing.T) {
	damageRow := func(data []byte) []byte { data[len(data)-1] ^= 1; return data }
	cutRow := func(data []byte) []byte { return data[:len(data)-1] }
	for name, test := range map[string]struct {
		edit           func([]byte) []byte
		isSynced       bool
		expectedLastMs int64
	}{
		"truncated after a sync": {cutRow, true, startMs + 900},
		"damaged before a sync":  {damageRow, false, startMs + 800},
		"cut write":              {cutRow, false, 0},
	} {
		directory := spooltest.NewDirectory(vfs.NewMem(), "")
		s := openSpool(t, directory, smallOptions)
		expect.NoError(t, appendRows(s, 0, 5), s.PrepareSync(0).Run(), appendRows(s, 5, 10))
		fileName := listFiles(directory)[0]
		rowsSize := expect.Must(directory.List())[fileName]
		if test.isSynced {
			expect.NoError(t, s.PrepareSync(0).Run())
		}
		editFile(directory, fileName, func(data []byte) []byte { return test.edit(data[:rowsSize]) })
		var expected [][4]int64
		if test.expectedLastMs != 0 {
			expected = [][4]int64{{9, 10, startMs + 800, test.expectedLastMs}}
		}
		s = openSpool(t, directory, smallOptions)
		expectRows(t, drainLane(t, s, schema.High), 0, 9, 1)
		var actual [][4]int64
		for _, lost := range s.ListUnreportedLosses() {
			actual = append(actual, [4]int64{int64(lost.Start), int64(lost.GetRows().End), lost.MinMs, lost.MaxMs})
		}
		if test.isSynced {
			// The loss is certain for the fast channel, so the slow one has an extent of its own.
			expected = append(expected, expected[0])
		}
		expect.Equal(t, name+": indexes and times of the loss", actual, expected)
	}
}

func TestSizeLimitDropsTheOldestRowsAndReportsThem(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, smallOptions)
	if err := appendRows(s, 0, 5000); !errors.Is(err, spool.ErrFull) {
		t.Fatalf("Append() = %v, expected ErrFull", err)
	}
	usage := s.GetUsage()
	if usage.SizeBytes > spool.MinMaxBytes || usage.SizeBytes < spool.MinMaxBytes*3/4 {
		t.Errorf("size %d is not just below the limit", usage.SizeBytes)
	}
	expect.NoError(t, s.Close(0))
	s = openSpool(t, directory, smallOptions)
	expected := []protocol.Extent{newExtent(int(usage.LostRowCount))}
	expected[0].IsLost = true
	expect.Equal(t, "losses after a restart", s.ListUnreportedLosses(), expected)
	expectRows(t, drainLane(t, s, schema.High), int(usage.LostRowCount), 5000, 1)
	s.ConfirmLosses(expected, nil)
	if lost, found := getFirstLoss(s); found {
		t.Errorf("%+v is unreported after ConfirmLosses", lost)
	}
}

func TestRetentionCountsRunningTimeAcrossRestarts(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, spool.Options{})
	expect.NoError(t, appendRows(s, 0, 10), s.Close(0))
	s = openSpool(t, directory, spool.Options{})
	expect.NoError(t, appendRows(s, 10, 20), s.Close(70*time.Hour))
	s = openSpool(t, directory, spool.Options{})
	expect.NoError(t, s.PrepareSync(time.Hour).Run())
	if err := s.PrepareSync(3 * time.Hour).Run(); !errors.Is(err, spool.ErrFull) {
		t.Fatalf("sync after 73 hours = %v, expected ErrFull", err)
	}
	times := drainLane(t, s, schema.High)
	expectRows(t, times, 10, 20, 1)
	if len(times) != 10 {
		t.Errorf("%d rows are left, expected 10", len(times))
	}
}

// fullDirectory cuts every write short while isFull is set.
type fullDirectory struct {
	spool.Directory
	isFull bool
}

type fullFile struct {
	spool.File
	directory *fullDirectory
}

func (d *fullDirectory) Create(name string) (spool.File, error) {
	file, err := d.Directory.Create(name)
	return fullFile{file, d}, err
}

func (f fullFile) Write(data []byte) (int, error) {
	if f.directory.isFull {
		return expect.Must(f.File.Write(data[:len(data)/2])), syscall.ENOSPC
	}
	return f.File.Write(data)
}

func TestRefusedSamplesGetATaggedRowThatSurvivesARestart(t *testing.T) {
	channels := expect.Must(schema.New([]schema.Channel{
		{Name: "a", Kind: schema.Uint}, {Name: "b", Kind: schema.Uint},
	}))
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := expect.Must(spool.Open(directory, channels, smallOptions, 0))
	for _, refused := range [][]int{nil, {1}, {0, 1}} {
		expect.Must(s.Append(0,
			&spool.Row{
				TimeMs: startMs, Qualities: []schema.Quality{schema.Good, schema.Good}, Values: []schema.Value{1, 2},
				Refused: refused,
			}))
	}
	scope := s.GetTimestampScope()
	expect.NoError(t, s.Close(0))
	s = expect.Must(spool.Open(directory, channels, smallOptions, 0))
	var block schema.RowTable
	reader := s.NewReader(schema.High)
	expect.Must(reader.Read(s.GetPending(schema.High)[0], 10, &block))
	expect.Equal(t, "values", block.Values, []schema.Value{1, 2, 1, 0, 0, 2, 1, 2})
	expect.Equal(t, "tags", reader.GetTags(), []protocol.RowTag{{Row: 2, Index: 1}, {Row: 3, Index: 2}})
	expect.Equal(t, "which rows have the first scope", []bool{
		s.GetTimestampScopeAt(0) == scope, s.GetTimestampScope() == scope,
	},
		[]bool{true, false})
}

func TestOpenRefusesAnotherVersion(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	expect.NoError(t, openSpool(t, directory, smallOptions).Close(0))
	editFile(directory, listFiles(directory)[0], func(data []byte) []byte {
		data[11] = 7
		end := 10 + binary.LittleEndian.Uint32(data[6:])
		binary.LittleEndian.PutUint32(data[2:], crc32.Checksum(data[6:end], crc32.MakeTable(crc32.Castagnoli)))
		return data
	})
	if _, err := spool.Open(directory, testSchema, smallOptions, 0); err == nil ||
		!strings.Contains(err.Error(), "spool version 7") {
		t.Fatalf("Open() = %v, expected an error that names version 7", err)
	}
}

// FuzzOpen appends a record with a valid checksum, and then raw bytes, to a valid file.
func FuzzOpen(f *testing.F) {
	f.Add([]byte{8, 6, 16, 30}, []byte{})
	f.Add([]byte{1, 30, 0, 1, 0, 30, 0, 0, 0, 0}, []byte{})
	f.Add([]byte{2, 25, 2, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8}, []byte{0xd5, 0x7a, 0, 0, 0, 0, 255, 255, 0, 0})
	f.Fuzz(func(t *testing.T, body, tail []byte) {
		directory := spooltest.NewDirectory(vfs.NewMem(), "")
		s := openSpool(t, directory, smallOptions)
		expect.NoError(t, appendRows(s, 0, 20), s.Close(0))
		editFile(directory, listFiles(directory)[0], func(data []byte) []byte {
			covered := append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)
			data = binary.LittleEndian.AppendUint32(append(data, 0xd5, 0x7a),
				crc32.Checksum(covered, crc32.MakeTable(crc32.Castagnoli)))
			return slices.Concat(data, covered, tail)
		})
		s = openSpool(t, directory, smallOptions)
		expect.NoError(t, appendRows(s, 1000, 1010))
		expectRows(t, drainLane(t, s, schema.High), 1000, 1010, 1)
	})
}

func getFirstLoss(s *spool.Spool) (protocol.Extent, bool) {
	if losses := s.ListUnreportedLosses(); len(losses) > 0 {
		return losses[0], true
	}
	return protocol.Extent{}, false
}

func TestSizeLimitHoldsAcrossRestarts(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	for from := 0; from < 6000; from += 60 {
		s := openSpool(t, directory, smallOptions)
		_ = appendRows(s, from, from+60) // It returns ErrFull once the spool is full.
		expect.NoError(t, s.Close(0))
		var sizeBytes int64
		for _, name := range listFiles(directory) {
			sizeBytes += expect.Must(directory.List())[name]
		}
		if sizeBytes > spool.MinMaxBytes {
			t.Fatalf("the spool has %d bytes after row %d, expected at most %d", sizeBytes, from+60, spool.MinMaxBytes)
		}
	}
}

func TestDamagedHeaderKeepsTheScopeAndTheRun(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	var scope uint32
	for from := 0; from < 20; from += 10 {
		s := openSpool(t, directory, smallOptions)
		scope = s.GetTimestampScope()
		expect.NoError(t, appendRows(s, from, from+10), s.Close(0))
	}
	editFile(directory, listFiles(directory)[1], func(data []byte) []byte { data[20] ^= 1; return data })
	s := openSpool(t, directory, smallOptions)
	expect.Equal(t, "scope", s.GetTimestampScopeAt(10), scope)
	expect.Equal(t, "run number", s.GetRunNumberAt(10), 2)
}

func TestDamagedHeaderDoesNotMoveTheEstimatedTimesOfTheRunBeforeIt(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	for from := 0; from < 20; from += 10 {
		s := openSpool(t, directory, smallOptions)
		for number := from; number < from+10; number++ {
			row := newRow(number)
			row.Provisional = true
			expect.Must(s.Append(0, row))
		}
		expect.NoError(t, s.Close(0))
	}
	editFile(directory, listFiles(directory)[1], func(data []byte) []byte { data[20] ^= 1; return data })
	s := openSpool(t, directory, smallOptions)
	expect.NoError(t, s.ShiftProvisionalTimes(0, newRow(30).TimeMs, 0))
	expectRows(t, drainLane(t, s, schema.High), 0, 20, 1)
}
