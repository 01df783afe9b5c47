// Package workload supplies the readings and the scenario of a run, from a simulated wind farm
// or from a trace directory.
package workload

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// DefaultDeviceCount is the size of the simulated farm.
	DefaultDeviceCount = 600
	maxDeviceCount     = 100_000
	// StartDelay is the time from the last device's registration to the first rows, in real and in virtual time. It
	// decides the survival rate, because on a slow link the lanes' bindings are then still queued.
	StartDelay = 500 * time.Millisecond
)

// Options selects a workload. Equal options give equal readings in every process.
type Options struct {
	// Name is one of ListNames; empty means "normal". It excludes TraceDirectory.
	Name           string
	TraceDirectory string
	// FleetDirectory holds a fleet.json. SiteCount, unless it is 0, keeps that many sites of a fleet.
	FleetDirectory string
	SiteCount      int
	// Part, unless it is zero, keeps a share of those sites and of the fleet's readers.
	Part Part `yaml:"-"`
	// IgnoresScenario gives a trace the default scenario in place of its scenario.json.
	IgnoresScenario bool
	// TagCount, unless it is 0, gives each simulated turbine that many tags at 1 Hz and slower.
	TagCount int
	// CacheDirectory lets the processes of a run share one binary copy of the trace. If it is
	// empty, each Open parses the trace into a temporary file.
	CacheDirectory string
	// DeviceCount of 0 means DefaultDeviceCount, or the trace's own devices.
	DeviceCount int
	Seed        uint64
	// BoundScale multiplies every bound and max_bound; 0 means 1. It does not change the readings.
	BoundScale float64
	// Duration replaces the scenario's duration unless it is 0. A shorter one compresses the
	// storm and the events of a built-in workload.
	Duration time.Duration
	// NamesStates names the simulated operating states and alarm codes. That changes the channel list's hash.
	NamesStates bool
	// Endless keeps sources running after Duration. The storm recurs; events do not.
	Endless  bool
	Delivery Delivery
}

// Device describes one device of a workload. Devices may share one Channels slice.
type Device struct {
	Name     string
	Channels []schema.Channel
}

// Source yields one device's readings in time order. It is not safe for concurrent use, and
// holds nothing that needs closing.
type Source interface {
	// Next resets row to one row, whose time is in milliseconds from the start of the run.
	// It returns io.EOF at the end.
	Next(row *schema.RowTable) error
	// SkipTo discards the rows before timeMs. The later rows are the same as without the call.
	SkipTo(timeMs int64) error
}

// Workload is an opened workload. Its methods are safe for concurrent use.
type Workload struct {
	Devices []Device
	// Scenario is valid, and its DurationS is the length of the run.
	Scenario Scenario
	// StormPeak is the time at which the first front covers the farm, or 0 without a storm.
	StormPeak time.Duration
	// SurgeStart is the time of a step of demand, or 0 without one.
	SurgeStart time.Duration
	// TraceOffset is the value of a trace's time column at the start of the run, if that column holds seconds.
	TraceOffset time.Duration
	// Delivery has a Mode.
	Delivery Delivery

	seed uint64
	// endMs is the exclusive limit of row times. Exactly one of farm and trace is set.
	endMs int64
	farm  *farm
	trace *trace
}

// Open prepares the workload that options selects.
func Open(options Options) (*Workload, error) {
	if options.IsFleet() {
		return nil, errors.New("a fleet runs only in demo, and in bench without --find-min-link")
	}
	if options.SiteCount != 0 {
		return nil, errors.New("a number of sites is only for a fleet")
	}
	options.BoundScale = cmp.Or(options.BoundScale, 1)
	err := cmp.Or(
		checkRange("the device count", options.DeviceCount, 0, maxDeviceCount),
		checkRange("tags", options.TagCount, 0, schema.MaxChannelCount),
		checkRange("the bound scale", options.BoundScale, 1e-6, 1e6),
		checkRange("the duration in seconds", options.Duration.Seconds(), 0, maxSeconds),
		options.Delivery.complete())
	if err != nil {
		return nil, err
	}
	open := openBuiltIn
	if options.TraceDirectory != "" {
		if options.Name != "" {
			return nil, errors.New("give a workload name or a trace directory, not both")
		}
		open = openTrace
	}
	w, err := open(options)
	if err != nil {
		return nil, err
	}
	w.Delivery, w.seed = options.Delivery, options.Seed
	if options.Delivery.TimeResolution != 0 {
		setTimeResolution(w.Devices, options.Delivery.TimeResolution)
	}
	if options.Duration > 0 {
		w.Scenario.DurationS = Seconds(options.Duration.Seconds())
	}
	w.endMs = w.Scenario.DurationS.Duration().Milliseconds()
	if options.Endless {
		w.endMs = math.MaxInt64
	}
	return w, nil
}

// OpenReadings returns the true readings of Devices[deviceIndex], whatever the delivery, positioned at the start.
func (w *Workload) OpenReadings(deviceIndex int) (Source, error) {
	if err := checkRange("the device index", deviceIndex, 0, len(w.Devices)-1); err != nil {
		return nil, err
	}
	if w.trace != nil {
		return w.trace.newSource(deviceIndex, len(w.Devices), w.endMs)
	}
	if w.farm.tags != nil {
		return newTagSource(w.farm.newSource(deviceIndex, w.endMs)), nil
	}
	if w.farm.timestamps != "" {
		return &stampedSource{turbineSource: w.farm.newSource(deviceIndex, w.endMs)}, nil
	}
	return w.farm.newSource(deviceIndex, w.endMs), nil
}

// TriggerStorm adds a front that reaches the farm at time start. Sources agree only if every
// process, restarted ones included, makes the call before its sources reach start.
func (w *Workload) TriggerStorm(start time.Duration) error {
	if w.farm == nil {
		return errors.New("a storm cannot be added to a trace")
	}
	w.farm.weather.addFront(start.Seconds())
	return nil
}

// Close releases the trace's binary copy. Its sources fail afterwards.
func (w *Workload) Close() error {
	if w.trace == nil {
		return nil
	}
	return w.trace.file.Close()
}

func scaleBounds(channels []schema.Channel, scale float64) []schema.Channel {
	channels = slices.Clone(channels)
	for index := range channels {
		channels[index].Bound *= scale
		channels[index].MaxBound *= scale
	}
	return channels
}
