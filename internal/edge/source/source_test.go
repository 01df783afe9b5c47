package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// sample is a written sample. Its text is the number, or the quality if that is not good.
type sample struct {
	timeMs int64
	text   string
}

type heldSample struct {
	channel int
	sample
	value schema.Value
}

// Recorder is a Sink that keeps every sample by channel name, and a log destination.
type Recorder struct {
	channels []schema.Channel
	// fixedNow replaces the clock unless it is zero.
	fixedNow time.Time
	// onScan, if set, is called with mutex held.
	onScan            func(scan *assembler.Scan)
	mutex             sync.Mutex
	samples           map[string][]sample
	heldSamples       []heldSample
	advisedResolution time.Duration
	log               strings.Builder
	lossCount         atomic.Uint64
	skippedCount      atomic.Uint64
	isFull            atomic.Bool
}

func (r *Recorder) Now() time.Time {
	if r.fixedNow.IsZero() {
		return time.Now()
	}
	return r.fixedNow
}

func (r *Recorder) GetTimestampMs(timeMs int64) int64 { return timeMs }

func (r *Recorder) HasClusterTime() bool { return true }

func (r *Recorder) CanKeepRows() bool { return !r.isFull.Load() }

func (r *Recorder) StartSession() {}

func (r *Recorder) WaitUntilDurable(context.Context) error { return nil }

func (r *Recorder) SetTimesEstimated(bool) {}

func (r *Recorder) SetWithheld(int, bool) {}

func (r *Recorder) HasEarlierSample(int, int64, time.Duration, schema.Quality, schema.Value) bool {
	return false
}

func (r *Recorder) ListEarlierTimes(int, int64, time.Duration, schema.Quality, schema.Value) []int64 {
	return nil
}

func (r *Recorder) GetNewestTimeMs(int) int64 { return 0 }

func (r *Recorder) SetSourceError(error) {}

func (r *Recorder) SkipSample(int, schema.Quality, schema.Value) bool {
	r.skippedCount.Add(1)
	return false
}

func (r *Recorder) AddSourceLosses(count uint64) { r.lossCount.Add(count) }

func (r *Recorder) SetResolutionAdvice(resolution time.Duration, _ uint64) {
	r.advisedResolution = resolution
}

func (r *Recorder) SetChannels(channels []schema.Channel) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.channels = channels
	return nil
}

func (r *Recorder) getChannel(index int) schema.Channel {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.channels[index]
}

func (r *Recorder) WriteScan(scan *assembler.Scan, _ bool) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for row, timeMs := range scan.Times {
		qualities, values := scan.Row(row)
		for index, channel := range r.channels {
			quality, samples := qualities[index], r.samples[channel.Name]
			text := quality.GetReported().String()
			switch quality {
			case schema.Absent:
				continue
			case schema.Good, schema.Held:
				text = table.Number{Kind: channel.Kind, Value: values[index]}.String()
			case schema.DisputeMark:
				for position, s := range samples {
					if r.isHeld(index, s) && s.timeMs >= values[index].GetDisputeStartMs(timeMs) {
						samples[position].text = text
					}
				}
			}
			if quality == schema.Held {
				r.heldSamples = append(r.heldSamples, heldSample{index, sample{timeMs, text}, values[index]})
			}
			if scan.IsLate {
				defer func() { slices.SortStableFunc(r.samples[channel.Name], compareTimes) }()
			}
			r.samples[channel.Name] = append(samples, sample{timeMs, text})
		}
	}
	if r.onScan != nil {
		r.onScan(scan)
	}
	return nil
}

func (r *Recorder) isHeld(channel int, s sample) bool {
	return slices.ContainsFunc(r.heldSamples, func(h heldSample) bool { return h.channel == channel && h.sample == s })
}

func (r *Recorder) ListContradicted(changes []device.Change) []device.Change {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(changes), func(c device.Change) bool {
		return !slices.ContainsFunc(r.heldSamples, func(h heldSample) bool {
			return h.channel == c.Channel && h.timeMs >= c.TimeMs && h.value != c.Value
		})
	})
}

func compareTimes(a, b sample) int { return cmp.Compare(a.timeMs, b.timeMs) }

func (r *Recorder) Write(line []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.log.Write(line)
}

func (r *Recorder) GetLog() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.log.String()
}

func (r *Recorder) getSamples(name string) []sample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.samples[name])
}

func (r *Recorder) getLatest(name string) sample {
	samples := append([]sample{{}}, r.getSamples(name)...)
	return samples[len(samples)-1]
}

func (r *Recorder) WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	expect.WaitUntil(t, condition, func() string { return "waiting for " + description + "; log:\n" + r.GetLog() })
}

func (r *Recorder) waitForValue(t *testing.T, name, expected string) {
	t.Helper()
	r.WaitUntil(t, name+" = "+expected, func() bool { return r.getLatest(name).text == expected })
}

func (r *Recorder) hasSample(name, text string) bool {
	return slices.ContainsFunc(r.getSamples(name), func(s sample) bool { return s.text == text })
}

func (r *Recorder) checkSamples(t *testing.T, name string, expected ...sample) {
	t.Helper()
	if actual := r.getSamples(name); !slices.Equal(actual, expected) {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

// buildSource completes options and gives it the channel list channels, whose header continues
// after "channel,bound,max_bound,priority".
func buildSource(options Options, channels string) (*Source, *Recorder, error) {
	rows, err := table.ParseChannelRows(strings.NewReader("channel,bound,max_bound,priority"+channels), "channels.csv")
	if err = errors.Join(err, options.Settings.Complete("")); err != nil {
		return nil, nil, err
	}
	r := &Recorder{samples: map[string][]sample{}}
	options.Channels, options.Logger = rows, slog.New(slog.NewTextHandler(r, nil))
	s, err := New(options)
	if err == nil {
		r.channels = s.ListChannels()
	}
	return s, r, err
}

func newSource(t testing.TB, options Options, channels string) (*Source, *Recorder) {
	t.Helper()
	s, r, err := buildSource(options, channels)
	if err != nil {
		t.Fatal(err)
	}
	return s, r
}

// startSource runs a source until the returned function is called or the test ends.
func startSource(t *testing.T, options Options, channels string) (*Recorder, func()) {
	t.Helper()
	s, r := newSource(t, options, channels)
	return r, runSource(t, s, r)
}

// runSource runs s until the returned function is called or the test ends.
func runSource(t *testing.T, s *Source, r *Recorder) func() {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		if err := s.Run(ctx, r); err != nil {
			t.Errorf("Run = %v", err)
		}
	})
	stop := func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

const (
	inputChannels = ",address,type,scale,offset\nspeed,1,1,high\ncount,0,0,low,,uint\nheat,1,1,low,oil.0,,0.5,-10\n"
	noonMs        = 1_799_323_200_000 // 2027-01-07T12:00:00Z
)

func readInput(t testing.TB, text string) (*Recorder, *Input, error) {
	input := NewInput(strings.NewReader(text))
	s, r := newSource(t, Options{Input: input}, inputChannels)
	return r, input, s.Run(t.Context(), r)
}

func TestEveryInputFormGivesTheSameSamples(t *testing.T) {
	for name, text := range map[string]string{
		"CSV": "time,speed,count,oil.0\n1799323200,12.5,18446744073709551615,100\n1799323200.25,NaN,,\n",
		"spreadsheet": "\ufeffExport\r\n\r\nNote;Count;Oil.0;SPEED;Timestamp\r\n" +
			"ok;18446744073709551615;100;12,5;2027-01-07 13:00:00+01:00\r\n;;;;\r\n" +
			"bad;;;#N/A;2027-01-07T12:00:00,250Z\r\n",
		"JSON Lines": "\n" +
			`{"time": "2027-01-07T12:00:00Z", "speed": 12.5, "Speed": 0, ` +
			`"count": 18446744073709551615, "oil": [100], "id": 5}` +
			"\n\n" + `{"timestamp": 1799323200250000000, "speed": "NaN"}`,
	} {
		t.Run(name, func(t *testing.T) {
			r, input, err := readInput(t, text)
			if !errors.Is(err, io.EOF) || input.GetSkippedCount() != 0 {
				t.Fatalf("Run = %v; log:\n%s", err, r.GetLog())
			}
			r.checkSamples(t, "speed", sample{noonMs, "12.5"}, sample{noonMs + 250, "sensor_fault"})
			r.checkSamples(t, "count", sample{noonMs, "18446744073709551615"})
			r.checkSamples(t, "heat", sample{noonMs, "40"})
		})
	}
}

func TestBadLineIsSkippedAndNamed(t *testing.T) {
	deepJSON := `{"a":` + strings.Repeat("[", 40) + strings.Repeat("]", 40) + "}"
	const goodJSON = "\n" + `{"time": 1799323200000, "speed": 1}`
	for text, expected := range map[string]string{
		"time,speed\n0.1,5\n1799323200,1\n":       `line 2, field \"time\": 0.1 is not a Unix time`,
		"time,speed\n1799323199\n1799323200,1\n":  "line 2: the row has 1 cells",
		`{"speed": 5` + goodJSON:                  "line 1: the JSON document does not continue",
		`{"speed": 5, "time": "noon"}` + goodJSON: "is not a date and time",
		`{"oil.0": 5, "oil": [6]}` + goodJSON:     "different values for one time",
		deepJSON + goodJSON:                       "nested deeper",
	} {
		r, input, _ := readInput(t, text)
		r.checkSamples(t, "speed", sample{noonMs, "1"})
		if input.GetSkippedCount() != 1 ||
			!strings.Contains(r.GetLog(), expected) {
			t.Errorf("%q: skipped %d lines and logged %s; expected %s", text, input.GetSkippedCount(), r.GetLog(),
				expected)
		}
	}
}

func TestAmbiguousInputEndsBeforeAWrongSample(t *testing.T) {
	for text, expected := range map[string]string{
		"speed;oil.0\n2.064;9\n3.089;9\n":    `line 2, field "speed": "2.064" is 2064 or 2.064; set decimal_mark`,
		"speed,oil.0\n\"2,064\",9\n":         `line 2, field "speed": "2,064" is 2064 or 2.064`,
		"time;speed\n07/01/2027 13:00;9,5\n": `"07/01/2027" is 7 January or 1 July; set date_order`,
	} {
		r, _, err := readInput(t, text)
		r.checkSamples(t, "speed")
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: Run = %v, expected %s", text, err, expected)
		}
	}
}

func TestNodeIDWithANamespaceURIMayHoldASemicolon(t *testing.T) {
	newSource(t, Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1"}},
		",address\nspeed,1,1,high,nsu=urn:plc;s=Rotor;Speed")
}

func TestMQTTTopicInTheURLKeepsEveryCharacter(t *testing.T) {
	for path, expected := range map[string]string{
		"met/#": "met/#", "#": "#", "a/+/b?c": "a/+/b?c", "a%20b/%23": "a b/#",
	} {
		settings := config.Source{URL: "mqtt://127.0.0.1/" + path}
		expect.NoError(t, settings.Complete(""))
		expect.Equal(t, "the topic", settings.Topic, expected)
	}
}

func TestMisspelledColumnIsLogged(t *testing.T) {
	for text, isExpected := range map[string]bool{
		"time,sped,count,oil.0\n1799323200,1,2,3":         true,
		"time,sped,speed,count,oil.0\n1799323200,0,1,2,3": true,
		"time,count\n1799323200,1":                        false,
	} {
		if r, _, _ := readInput(t, text); strings.Contains(r.GetLog(), "belongs to no channel") != isExpected {
			t.Errorf("%q: logged %q", text, r.GetLog())
		}
	}
}

func TestLinesWithoutTimestampsGetIncreasingTimes(t *testing.T) {
	r, _, _ := readInput(t, "count\n"+strings.Repeat("7\n", 49)+"-1\n")
	samples := r.getSamples("count")
	if len(samples) != 50 || samples[49].text != "sensor_fault" {
		t.Fatalf("samples = %v, expected 49 numbers and a fault", samples)
	}
	for index, s := range samples[1:] {
		if s.timeMs <= samples[index].timeMs || s.timeMs > time.Now().UnixMilli() {
			t.Fatalf("times are not increasing or lie in the future: %v", samples)
		}
	}
}

func TestNewChannelListContinuesTheInput(t *testing.T) {
	reader, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() }) // It runs after the sources have stopped.
	options := Options{Input: NewInput(reader)}
	before, stop := startSource(t, options, "\na,1,1,low")
	fmt.Fprint(writer, "time,a,b\n1799323200,1,2\n")
	before.waitForValue(t, "a", "1")
	stop()
	fmt.Fprint(writer, "1799323201,3,4\n")
	after, _ := startSource(t, options, "\nb,1,1,low\na,1,1,low")
	after.waitForValue(t, "b", "4")
	after.checkSamples(t, "a", sample{noonMs + 1000, "3"})
}

func TestBadSettingsNameTheCause(t *testing.T) {
	const modbusURL, modbusHeader = "modbus://127.0.0.1", ",address,data_type,word_order\na,1,1,low,"
	for _, test := range [][3]string{
		{"http://127.0.0.1", "\na,1,1,low", "expected opc.tcp://"},
		{"mqtt://user:secret@127.0.0.1/a", "\na,1,1,low", "must not hold credentials"},
		{"mqtt://127.0.0.1", "\na,1,1,low", "source.topic"},
		{"mqtt://127.0.0.1/a", ",topic\na,1,1,low,a/+", `line 2, field "topic"`},
		{"", ",address\na,1,1,low\nb,1,1,low,a", `both have the address "a"`},
		{"", ",scale\na,1,1,low,x", `line 2, field "scale"`},
		{"opc.tcp://127.0.0.1", ",address\na,1,1,low,Rotor.Speed", `line 2, field "address"`},
		{modbusURL, modbusHeader + "100,int16", "is not holding:N"},
		{modbusURL, modbusHeader + "40000,int16", "the first holding register"},
		{modbusURL, modbusHeader + "40001.1", "needs the form holding:N.BIT"},
		{modbusURL, modbusHeader + "holding:1.16", "bit 0 to 15"},
		{modbusURL, modbusHeader + "holding:65535,float32", "ends after register 65535"},
		{modbusURL, modbusHeader + "holding:1", `field "data_type"`},
		{modbusURL, modbusHeader + "holding:1,int32,little", `field "word_order"`},
	} {
		_, _, err := buildSource(Options{Settings: config.Source{URL: test[0]}}, test[1])
		if err == nil || !strings.Contains(err.Error(), test[2]) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s with %q: error = %v, expected %q", test[0], test[1], err, test[2])
		}
	}
}

func FuzzInput(f *testing.F) {
	f.Add("time;speed\n1799323200;1,5\n")
	f.Add(`{"time": 1799323200, "oil": [1e308], "count": null}`)
	f.Fuzz(func(t *testing.T, text string) {
		r, _, err := readInput(t, text)
		if err == nil {
			t.Fatal("Run returned nil before its context ended")
		}
		for _, s := range r.getSamples("heat") {
			if s.timeMs <= 0 || strings.ContainsAny(s.text, "NI") {
				t.Fatalf("wrote %v", s)
			}
		}
	})
}

func TestLivePipeIsNotHeldForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer func() { _ = writer.Close() }()
		s, r := newSource(t, Options{Input: NewInput(reader)}, "\na,1,1,low")
		go fmt.Fprint(writer, "time;a\n1799323200;1.250\n")
		if err := s.Run(t.Context(), r); !strings.Contains(err.Error(), "set decimal_mark") {
			t.Errorf("Run = %v, expected it to name the setting", err)
		}
		r.checkSamples(t, "a")
	})
}

func TestSourceAdvisesAResolutionOnlyForSeparateTimestamps(t *testing.T) {
	for _, spreadMs := range []int64{0, 40} {
		synctest.Test(t, func(t *testing.T) {
			s, r := newSource(t, Options{}, "\na,1,1,high\nb,1,1,low\nc,1,1,low\nd,1,1,low")
			scans, random := newScanWriter(newRowWriter(s, r), 0), rand.New(rand.NewPCG(1, 2))
			for range 320 {
				var changes []change
				for channel := range 4 {
					changes = append(changes, change{Sample: record.Sample{
						Channel: channel, Reading: record.NewReading(table.NewFloat(random.Float64())),
						Time: record.Time{Ms: time.Now().UnixMilli() - random.Int64N(spreadMs+1)},
					}})
				}
				scans.addChanges(changes)
				expect.NoError(t, scans.writeScans())
				time.Sleep(100 * time.Millisecond)
			}
			expect.Equal(t, "whether a resolution is advised", r.advisedResolution > 0, spreadMs > 0)
		})
	}
}

func TestBurstOfOneChannelKeepsEverySampleAndDoesNotFallBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newSource(t, Options{}, "\na,0,0,low")
		start := time.Now()
		var records []record.Record
		for index := range int64(1000) {
			samples := []record.Sample{{Reading: record.NewReading(table.NewInt(index))}}
			records = append(records, record.Record{Samples: samples, Arrival: start})
		}
		scans := newScanWriter(newRowWriter(s, r), 0)
		scans.addRecords(records)
		expect.NoError(t, scans.writeScans())
		samples := r.getSamples("a")
		expect.Equal(t, "the sample count", len(samples), 1000)
		lastMs := start.UnixMilli() + maxArrivalLeadMs
		expect.Equal(t, "the last samples", samples[998:], []sample{{lastMs, "998"}, {lastMs + 1, "999"}})
	})
}
