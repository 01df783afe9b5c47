// Command load writes readings through the public device package, and checks them through the public client package.
// Each line of standard input is one JSON request, and gets one reply.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/device"
)

type request struct {
	Method, Directory string
	Devices           []string
	// Signal is noise, walk, sine or odd. Amplitude and NoiseAmplitude are in units of a channel's bound.
	Signal                    string
	Amplitude, NoiseAmplitude float64
	IntervalMs, TimeoutMs     int64
	// SpreadMs gives each channel its own timestamp, within that time after the start of its scan.
	SpreadMs int64
}

type reading struct {
	timeMs int64
	value  float64
}

type source struct {
	mutex    sync.Mutex
	settings request
	config   device.Config
	device   *device.Device
	ledger   map[string][]reading
	states   []float64
	stop     chan struct{}
	stopped  chan struct{}
}

var (
	mutex      sync.Mutex
	sources    = map[string]*source{}
	counts     = map[string]int{}
	examples   = map[string]string{}
	twins      *client.Client
	oddNumbers = []float64{math.MaxFloat32, -math.MaxFloat64, math.MaxFloat64, 65535, -9999, 5e-324,
		math.NaN(), math.Inf(1), 1e20}
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func addCount(name string, count int, format string, arguments ...any) {
	mutex.Lock()
	defer mutex.Unlock()
	if counts[name] += count; format != "" && examples[name] == "" {
		examples[name] = fmt.Sprintf(format, arguments...)
	}
}

func findSource(name string) *source {
	mutex.Lock()
	defer mutex.Unlock()
	return sources[name]
}

func (s *source) generateReading(index int, scan int64) float64 {
	var value float64
	signal := s.settings.Signal
	if signal == "odd" {
		signal = []string{"noise", "walk", "sine", "constant", "steps", "extreme", "spikes"}[index%7]
	}
	switch signal {
	case "noise":
		value = rand.NormFloat64()
	case "walk":
		s.states[index] += rand.NormFloat64()
		value = s.states[index]
	case "sine":
		value = math.Sin(float64(scan)*0.8 + float64(index))
	case "steps":
		value = float64(8 * rand.IntN(3))
	case "extreme", "spikes":
		if signal == "extreme" && scan/100%2 == 0 || rand.IntN(50) == 0 {
			return oddNumbers[int(scan/200+int64(index))%len(oddNumbers)]
		}
	}
	value = value*s.settings.Amplitude + rand.NormFloat64()*s.settings.NoiseAmplitude
	if bound := s.config.Channels[index].Bound; bound > 0 {
		return value * bound
	}
	return math.Round(value)
}

func (s *source) writeScans() {
	defer close(s.stopped)
	channels, intervalMs, spreadMs := s.config.Channels, s.settings.IntervalMs, s.settings.SpreadMs
	qualities, values := make([]device.Quality, len(channels)), make([]device.Value, len(channels))
	getOffsetMs := func(index int) int64 { return spreadMs * int64(index) / int64(len(channels)) }
	firstMs := time.Now().UnixMilli() + 1 + rand.Int64N(intervalMs)
	for scan := int64(0); ; scan++ {
		for index := 0; index < len(channels); {
			offsetMs := getOffsetMs(index)
			timeMs := firstMs + scan*intervalMs + offsetMs
			select {
			case <-s.stop:
				return
			case <-time.After(time.Until(time.UnixMilli(timeMs))):
			}
			clear(qualities)
			s.mutex.Lock()
			for ; index < len(channels) && getOffsetMs(index) == offsetMs; index++ {
				value := s.generateReading(index, scan)
				qualities[index], values[index] = device.QualityGood, device.Value(math.Float64bits(value))
				s.ledger[channels[index].Name] = append(s.ledger[channels[index].Name], reading{timeMs, value})
			}
			s.mutex.Unlock()
			if err := s.device.WriteRow(timeMs, qualities, values); err != nil {
				addCount("write_errors", 1, "%v", err)
			}
		}
	}
}

func (s *source) checkSample(kind, stream, channel string, timeMs int64, quality client.Quality, value, bound float64) {
	s.mutex.Lock()
	readings := s.ledger[channel]
	s.mutex.Unlock()
	index, found := slices.BinarySearchFunc(readings, timeMs, func(r reading, timeMs int64) int {
		return int(r.timeMs - timeMs)
	})
	if !found {
		addCount("violation_"+kind+"_time", 1, "%s at %d", stream, timeMs)
		return
	}
	expected := readings[index].value
	isFinite := math.Abs(expected) <= math.MaxFloat64
	if isFinite != (quality == client.Good) || isFinite && !(math.Abs(value-expected) <= bound) {
		addCount("violation_"+kind+"_value", 1, "%s at %d: %v +- %v, expected %v", stream, timeMs, value,
			bound, expected)
	}
}

func followSamples() {
	type streamState struct {
		asOfMs int64
	}
	type laneKey struct {
		device   string
		priority int
	}
	type levelChange struct {
		effectiveMs int64
		level       uint32
	}
	states, levels := map[string][]streamState{}, map[laneKey][]levelChange{}
	err := twins.NewSubscription("plant/*/*").Run(context.Background(), func(update *client.Update) error {
		if update.Snapshot {
			clear(levels)
		}
		for _, announcement := range update.Announcements {
			kind := strings.ToLower(strings.TrimPrefix(announcement.Kind.String(), "ANNOUNCEMENT_KIND_"))
			addCount(kind+"_"+strings.ToLower(strings.TrimPrefix(announcement.Priority.String(), "PRIORITY_")), 1, "")
			if kind == "widen" || kind == "narrow" {
				key := laneKey{announcement.Device, int(announcement.Priority) - 1}
				levels[key] = append(levels[key], levelChange{announcement.EffectiveTime.AsTime().UnixMilli(),
					announcement.NewLevel})
			}
		}
		sampleCount := 0
		for rowIndex := range update.Rows {
			row := &update.Rows[rowIndex]
			name := row.Device.Name
			s := findSource(name)
			if s == nil {
				continue
			}
			if states[name] == nil {
				states[name] = make([]streamState, len(s.config.Channels))
			}
			level := uint32(0)
			for _, change := range levels[laneKey{name, int(row.Priority)}] {
				if change.effectiveMs <= row.AsOfMs {
					level = change.level
				}
			}
			for index := range row.Len() {
				sample := row.At(index)
				if sample.Quality == client.Absent {
					continue
				}
				channel, state := &s.config.Channels[sample.Channel], &states[name][sample.Channel]
				s.checkSample("live", name, channel.Name, row.AsOfMs, sample.Quality, sample.Number.Float(),
					sample.Bound)
				if row.AsOfMs < state.asOfMs {
					addCount("violation_as_of", 1, "%s/%s: %d after %d", name, channel.Name, row.AsOfMs, state.asOfMs)
				}
				if !update.Snapshot && sample.Quality == client.Good && sample.Bound > channel.BoundAt(uint8(level)) {
					addCount("violation_unannounced", 1, "%s/%s at %d: bound %v at level %d", name,
						channel.Name, row.AsOfMs, sample.Bound, level)
				}
				state.asOfMs = row.AsOfMs
				sampleCount++
			}
		}
		addCount("live_samples", sampleCount, "")
		return nil
	})
	addCount("violation_subscription_ended", 1, "%v", err)
}

func (s *source) checkHistory(name string) {
	sampleCounts, bounds := map[string]int{}, map[string]float64{}
	for _, channel := range s.config.Channels {
		bounds[channel.Name] = channel.Bound
	}
	query := client.Query{Patterns: []string{"plant/" + name + "/*"}, From: time.Now().Add(-time.Hour),
		To: time.Now().Add(time.Minute)}
	err := twins.ReadHistory(context.Background(), query, func(series *client.Series) error {
		for _, sample := range series.Samples {
			s.checkSample("history", name, series.Channel, sample.TimeMs, sample.Quality,
				sample.Number.Float(), sample.Bound)
			if sample.Quality == client.Good && sample.Bound > bounds[series.Channel] {
				addCount("violation_history_widened", 1, "%s/%s at %d", name, series.Channel, sample.TimeMs)
			}
		}
		for _, gap := range series.Gaps {
			if reason := gap.Reason.String(); reason != "GAP_REASON_NO_DATA" {
				addCount("violation_"+reason, 1, "%s/%s: %v", name, series.Channel, gap)
			}
		}
		sampleCounts[series.Channel] += len(series.Samples)
		addCount("history_samples", len(series.Samples), "")
		return nil
	})
	if err != nil {
		addCount("violation_history_error", 1, "%s: %v", name, err)
		return
	}
	for channel, readings := range s.ledger {
		if sampleCounts[channel] != len(readings) {
			addCount("violation_history_count", 1, "%s/%s: %d of %d", name, channel, sampleCounts[channel],
				len(readings))
		}
	}
}

func callMethod(r request, name string) any {
	s := findSource(name)
	var err error
	switch r.Method {
	case "Open":
		if s == nil {
			s = &source{ledger: map[string][]reading{}}
			s.config, err = device.LoadConfig(r.Directory + "/plant/" + name + "/config.yaml")
			check(err)
			s.config.SyncInterval, s.states = 20*time.Second, make([]float64, len(s.config.Channels))
		}
		s.device, err = device.Open(s.config)
		check(err)
		mutex.Lock()
		sources[name] = s
		mutex.Unlock()
	case "Close":
		check(s.device.Close())
	case "StartWriting":
		s.settings, s.stop, s.stopped = r, make(chan struct{}), make(chan struct{})
		go s.writeScans()
	case "StopWriting":
		close(s.stop)
		<-s.stopped
	case "SetNoise":
		s.mutex.Lock()
		s.settings.NoiseAmplitude = r.NoiseAmplitude
		s.mutex.Unlock()
	case "InjectDivergence":
		return s.device.InjectDivergence()
	case "GetStatus":
		return s.device.Status()
	case "WaitUntilSaved":
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(r.TimeoutMs)*time.Millisecond)
		defer cancel()
		return s.device.WaitUntilSaved(ctx) == nil
	case "CheckHistory":
		s.checkHistory(name)
	}
	return nil
}

func main() {
	lines, encoder := bufio.NewScanner(os.Stdin), json.NewEncoder(os.Stdout)
	for lines.Scan() {
		var r request
		check(json.Unmarshal(lines.Bytes(), &r))
		if twins == nil {
			options, err := client.Discovery{
				URLs:      []string{"http://127.0.0.1:15201", "http://127.0.0.1:15205", "http://127.0.0.1:15209"},
				TokenFile: r.Directory + "/read.token",
			}.FindOptions()
			check(err)
			twins, err = client.New(options)
			check(err)
		}
		if r.Method == "Subscribe" {
			go followSamples()
		}
		results := make([]any, len(r.Devices))
		var group sync.WaitGroup
		for index, name := range r.Devices {
			group.Go(func() { results[index] = callMethod(r, name) })
			if r.Method == "CheckHistory" {
				group.Wait()
			}
		}
		group.Wait()
		mutex.Lock()
		check(encoder.Encode(map[string]any{"Results": results, "Counts": counts, "Examples": examples}))
		mutex.Unlock()
	}
}
