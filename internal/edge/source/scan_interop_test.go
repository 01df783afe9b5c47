//go:build interop

package source

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

var scanCount = flag.Int("scan-count", 150, "the number of scans of 100 ms that each simulated turbine delivers")

const (
	scanPeriodMs = 100
	// updateDelayMs is the time from the start of a scan to its delivery to the server.
	updateDelayMs = 45
	// jitterValueCount is the number of values that the jitter of a tag's own timestamp has.
	jitterValueCount = 5
	// warmUpScanCount scans precede the measurement of cost and age.
	warmUpScanCount = 60
	resolution      = 50 * time.Millisecond
)

// turbineTag is a simulated reading: mean + gain * load + noise, rounded to a multiple of 1/stepCount.
type turbineTag struct {
	priority                            string
	mean, gain, noise, stepCount, bound float64
}

var turbineTags = slices.Concat(
	slices.Repeat([]turbineTag{{"high", 3000, 400, 2, 10, 3}}, 3),
	slices.Repeat([]turbineTag{{"normal", 900, 60, 0.5, 10, 0.6}}, 9),
	slices.Repeat([]turbineTag{{"normal", 4, 0.5, 0.003, 100, 0.01}}, 4),
	slices.Repeat([]turbineTag{{"normal", 55, 0.2, 0.02, 10, 0.05}}, 6),
	[]turbineTag{{"normal", 12, 0, 0, 1, 0}, {"high", 1, 0, 0, 1, 0}})

// tagUpdate is a line of the server's log, and a command of the servers in testdata.
type tagUpdate struct {
	Name   string  `json:"name"`
	Value  float64 `json:"value"`
	TimeMs int64   `json:"timeMs"`
}

// delivery is how a turbine's readings reach its server.
type delivery struct {
	name                                string
	stampsOnlyChanges, hasOwnTimestamps bool
	resolution                          time.Duration
	// lateMs delays one scan in 100, and those behind it.
	lateMs int64
	// staysLate applies lateMs to all later scans too.
	staysLate bool
	// hasMixedRates gives every third tag a reading in each tenth scan only.
	hasMixedRates bool
	// isCalm changes only the first tag in every scan, and the others in each tenth.
	isCalm bool
}

var deliveries = []delivery{
	{name: "per_scan"},
	{name: "per_tag", hasOwnTimestamps: true},
	{name: "per_tag_resolution", hasOwnTimestamps: true, resolution: resolution},
	{name: "mixed_rates", hasMixedRates: true},
	{name: "late", lateMs: 350},
	{name: "changes_per_scan", stampsOnlyChanges: true},
	{name: "changes_per_tag", stampsOnlyChanges: true, hasOwnTimestamps: true},
	{name: "changes_per_tag_resolution", stampsOnlyChanges: true, hasOwnTimestamps: true, resolution: resolution},
	{name: "changes_late", stampsOnlyChanges: true, lateMs: 350},
	{name: "changes_very_late", stampsOnlyChanges: true, lateMs: 2000},
	{name: "changes_calm_very_late", stampsOnlyChanges: true, isCalm: true, lateMs: 2000},
	{name: "changes_always_late", stampsOnlyChanges: true, staysLate: true, lateMs: 2000},
}

// turbine holds the readings of one delivery, and what a source has made of them.
type turbine struct {
	delivery
	*Recorder
	// rows holds each scan as a CSV row, and log each tag's updates.
	rows []schema.RowTable
	log  [][]tagUpdate
	// scans holds the source's writes after the warm-up, and delaysMs how much later than a CSV row each was.
	scans        []schema.RowTable
	delaysMs     []int64
	disputeCount int
	// live holds each tag's samples after the warm-up as clients saw them, without late ones.
	live [][]sample
}

func (u *turbine) getTagName(index int) string { return fmt.Sprint(u.name, ".", index) }

// deliverScans sends scanCount scans from startMs on.
func (u *turbine) deliverScans(ctx context.Context, startMs int64, send func([]tagUpdate)) {
	random, jitter, load, slope := rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(3, 4)), 0.0, 0.0
	for scanIndex := range *scanCount {
		slope = 0.95*slope - 0.001*load + 0.004*random.NormFloat64()
		load += slope
		scanMs, row := startMs+scanPeriodMs*int64(scanIndex), schema.RowTable{Width: len(turbineTags)}
		qualities, values := row.AppendRow(scanMs)
		var updates []tagUpdate
		for index, tag := range turbineTags {
			value := math.Round((tag.mean+tag.gain*load+tag.noise*random.NormFloat64())*tag.stepCount) / tag.stepCount
			if (u.hasMixedRates && index%3 == 2 || u.isCalm && index > 0) && scanIndex%10 != 0 {
				continue
			}
			qualities[index], values[index] = schema.Good, schema.FloatValue(value)
			update, log := tagUpdate{u.getTagName(index), value, scanMs + 40}, u.log[index]
			if u.hasOwnTimestamps {
				update.TimeMs = scanMs + int64(index)*3/2 + jitter.Int64N(jitterValueCount)
			}
			if !u.stampsOnlyChanges || log[len(log)-1].Value != value {
				u.log[index], updates = append(log, update), append(updates, update)
			}
		}
		dueMs := scanMs + updateDelayMs
		if scanIndex%100 == 80 || u.staysLate && scanIndex > 80 {
			dueMs += u.lateMs
		}
		if u.rows = append(u.rows, row); !clock.Sleep(ctx, time.Until(time.UnixMilli(dueMs))) {
			return
		}
		send(updates)
	}
}

// startTurbine creates the tags, and returns once the source has each one's first value.
func startTurbine(t *testing.T, d delivery, settings config.Source, send func([]tagUpdate)) *turbine {
	u, list := &turbine{delivery: d}, ",type,address,topic"
	var updates []tagUpdate
	for index, tag := range turbineTags {
		name, address := u.getTagName(index), "ns=1;s="+u.getTagName(index)
		if settings.Topic != "" {
			address = "value"
		}
		list += fmt.Sprintf("\n%s,%v,%v,%s,float,%s,plant/%[1]s", name, tag.bound, 8*tag.bound, tag.priority, address)
		updates = append(updates, tagUpdate{name, -1, time.Now().UnixMilli()})
		u.log = append(u.log, []tagUpdate{updates[index]})
	}
	settings.TimeResolution = d.resolution
	send(updates)
	u.Recorder, _ = startSource(t, Options{Settings: settings}, list)
	if u.waitForLog(t, "connected to the source", 1); settings.Topic != "" {
		send(updates)
	}
	return u
}

func (u *turbine) recordScans(startMs int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.live = make([][]sample, len(turbineTags))
	u.onScan = func(scan *assembler.Scan) {
		switch scanIndex := (scan.Times[0] - startMs + scanPeriodMs/3) / scanPeriodMs; {
		case scan.IsLate:
			u.disputeCount += int(scan.CountDisputes())
		case scanIndex >= warmUpScanCount && scanIndex < int64(*scanCount):
			for index, quality := range scan.Qualities {
				if tag := index % scan.Width; quality.IsGood() {
					u.live[tag] = append(u.live[tag],
						sample{scan.Times[index/scan.Width], fmt.Sprint(scan.Values[index].Float())})
				}
			}
			u.delaysMs = append(u.delaysMs, time.Now().UnixMilli()-(startMs+scanIndex*scanPeriodMs+updateDelayMs))
			u.scans = append(u.scans, schema.RowTable{
				Width: scan.Width, Times: slices.Clone(scan.Times), Qualities: slices.Clone(scan.Qualities),
				Values: slices.Clone(scan.Values),
			})
		}
	}
}

// countWrongSamples counts the samples, and those that the server's log does not have within the resolution.
func (u *turbine) countWrongSamples(t *testing.T, listSamples func(index int) []sample) (sampleCount, wrongCount int) {
	resolutionMs := u.resolution.Milliseconds()
	for index, log := range u.log {
		findIndex := func(timeMs int64) int {
			position, _ := slices.BinarySearchFunc(log, timeMs+1,
				func(update tagUpdate, timeMs int64) int { return cmp.Compare(update.TimeMs, timeMs) })
			return max(position-1, 0)
		}
		for _, s := range listSamples(index) {
			if s.timeMs < log[1].TimeMs {
				continue // The server may not have had the tag yet.
			}
			sampleCount++
			value, _ := strconv.ParseFloat(s.text, 64)
			if !slices.ContainsFunc(log[findIndex(s.timeMs-resolutionMs):findIndex(s.timeMs+resolutionMs)+1],
				func(update tagUpdate) bool { return update.Value == value }) {
				if wrongCount++; wrongCount <= 5 {
					t.Logf("%s is %v at %d ms, but the log has %v", u.getTagName(index), value, s.timeMs-log[1].TimeMs,
						log[findIndex(s.timeMs)].Value)
				}
			}
		}
	}
	return sampleCount, wrongCount
}

// countBits encodes scans as a device does. On an idle link, high has a frame per scan and normal one per second.
// At max_bound, each has one per 4 s.
func countBits(channels []schema.Channel, scans []schema.RowTable, isWidened bool) (bitCount float64) {
	for priority, lane := range expect.Must(schema.New(channels)).Lanes[:schema.Low] {
		encoder, rows := codec.NewEncoder(lane.Channels, 1), schema.RowTable{Width: len(lane.Channels)}
		frameMs, parameters := int64(1000*priority), schema.Parameters{}
		if isWidened {
			frameMs, parameters.Level = 4000, schema.MaxLevel
		}
		for scanIndex, scan := range scans {
			for rowIndex, timeMs := range scan.Times {
				qualities, values := scan.Row(rowIndex)
				isSampled := func(index int) bool { return qualities[index] != schema.Absent }
				if slices.ContainsFunc(lane.Indexes, isSampled) {
					laneQualities, laneValues := rows.AppendRow(timeMs)
					for column, index := range lane.Indexes {
						laneQualities[column], laneValues[column] = qualities[index], values[index]
					}
				}
			}
			if len(rows.Times) > 0 &&
				(scanIndex+1 == len(scans) || scans[scanIndex+1].Times[0]-rows.Times[0] >= frameMs-scanPeriodMs/2) {
				codec.MergeRows(&rows)
				bitCount += 8 * float64(len(encoder.Encode(nil, &rows, parameters)))
				rows.Reset(rows.Width)
			}
		}
	}
	return bitCount
}

// runTurbines delivers the same readings in each way, and compares the samples with the log and their cost with rows.
// during runs meanwhile.
func runTurbines(t *testing.T, list []delivery, settings config.Source, send func([]tagUpdate), during func()) {
	var turbines []*turbine
	for _, d := range list {
		turbines = append(turbines, startTurbine(t, d, settings, send))
	}
	for _, u := range turbines {
		for index := range turbineTags {
			u.waitForValue(t, u.getTagName(index), "-1")
		}
	}
	var running sync.WaitGroup
	// The phase between the scans and the server's publishing timer decides the age, so it is random.
	startMs := time.Now().UnixMilli() + 200 + rand.Int64N(scanPeriodMs)
	for _, u := range turbines {
		u.recordScans(startMs)
		running.Go(func() { u.deliverScans(t.Context(), startMs, send) })
	}
	during()
	running.Wait()
	for _, u := range turbines {
		for index, log := range u.log {
			u.waitForValue(t, u.getTagName(index), fmt.Sprint(log[len(log)-1].Value))
		}
	}
	for _, u := range turbines {
		u.report(t)
	}
}

func (u *turbine) report(t *testing.T) {
	sampleCount, wrongCount := u.countWrongSamples(t, func(index int) []sample {
		return u.getSamples(u.getTagName(index))
	})
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if _, count := u.countWrongSamples(t, func(index int) []sample { return u.live[index] }); count > 0 {
		t.Errorf("%s: %d live samples differ from the server's log", u.name, count)
	}
	slices.Sort(u.delaysMs)
	rows := u.rows[warmUpScanCount:]
	idleBits, widenedBits := countBits(u.channels, rows, false), countBits(u.channels, rows, true)
	idleRatio := countBits(u.channels, u.scans, false) / idleBits
	widenedRatio := countBits(u.channels, u.scans, true) / widenedBits
	entropy := 0.0
	if u.hasOwnTimestamps && u.resolution == 0 {
		for _, log := range u.log {
			entropy += math.Log2(jitterValueCount) * float64(len(log)*len(rows)/len(u.rows))
		}
	}
	t.Logf("%-26s payload %.2f idle, %.2f at max_bound (entropy of timestamps %.2f, %.2f); median delay %d ms; "+
		"%d of %d samples wrong; %d disputes",
		u.name, idleRatio, widenedRatio, entropy/idleBits, entropy/widenedBits,
		u.delaysMs[len(u.delaysMs)/2], wrongCount, sampleCount, u.disputeCount)
	if wrongCount > 0 {
		t.Errorf("%s: %d samples differ from the server's log", u.name, wrongCount)
	}
	// Held samples and missed scans depend on the machine's load, so the assembler's tests check those in virtual time.
	isComplete := len(u.scans) == len(rows) && !u.hasMixedRates &&
		!slices.ContainsFunc(u.live, func(samples []sample) bool { return len(samples) != len(rows) })
	if !u.stampsOnlyChanges && isComplete && entropy == 0 && widenedRatio > 1.1 {
		t.Errorf("%s costs %.2f times as much as rows at max_bound, expected at most 1.1", u.name, widenedRatio)
	}
}

func newUpdateSender(server *peertest.Server) func([]tagUpdate) {
	return func(updates []tagUpdate) {
		if len(updates) > 0 {
			_ = json.NewEncoder(server.Input).Encode(updates) // One write, which a file does not interleave.
		}
	}
}

func TestScansThroughNodeOPCUA(t *testing.T) {
	options, server := startOPCUACommandServer(t)
	runTurbines(t, deliveries, options.Settings, newUpdateSender(server), func() {})
}

func TestScansThroughAServerThatStalls(t *testing.T) {
	options, server := startOPCUACommandServer(t)
	list := []delivery{{name: "stalls"}, {name: "changes_stalls", stampsOnlyChanges: true}}
	runTurbines(t, list, options.Settings,
		newUpdateSender(server), func() {
			for index := range *scanCount / 40 {
				time.Sleep(3 * time.Second)
				signalServer(t, server, syscall.SIGSTOP)()
				time.Sleep([]time.Duration{80, 300, 1500}[index%3] * time.Millisecond)
				signalServer(t, server, syscall.SIGCONT)()
			}
		})
}

// StartAsyncua runs testdata/opcua_server.py.
func StartAsyncua(t *testing.T) (Options, *peertest.Server) {
	t.Parallel()
	port := peertest.ReservePort(t)
	server := peertest.StartServer(t, port, "bin/python", "testdata/opcua_server.py", port)
	return Options{Settings: config.Source{URL: "opc.tcp://127.0.0.1:" + port, Security: config.SecurityNone}}, server
}

func TestScansThroughAsyncua(t *testing.T) {
	options, server := StartAsyncua(t)
	runTurbines(t, deliveries, options.Settings, newUpdateSender(server), func() {})
}

func TestScansThroughMosquitto(t *testing.T) {
	t.Parallel()
	port, _ := StartOpenBroker(t, "max_queued_messages 0\nset_tcp_nodelay true")
	publisher := connectPublisher(t, port)
	var mutex sync.Mutex
	runTurbines(t, deliveries[:5], config.Source{URL: "mqtt://127.0.0.1:" + port, Topic: "plant/#"},
		func(updates []tagUpdate) {
			mutex.Lock()
			defer mutex.Unlock()
			for _, update := range updates {
				publisher.Publish("plant/"+update.Name,
					fmt.Appendf(nil, `{"value": %v, "time": %d}`, update.Value, update.TimeMs))
			}
			publisher.Flush()
		}, func() {})
}

func connectPublisher(t *testing.T, port string) *mqtt.Client {
	publisher := expect.Must((&mqtt.Broker{Address: "127.0.0.1:" + port}).Connect(t.Context(), mqtt.Options{
		KeepAlive: time.Minute, PingInterval: time.Second, Timeout: expect.Timeout, Filters: []string{"none"},
		MaxMessageSize: 99,
	}))
	t.Cleanup(publisher.Close)
	return publisher
}
