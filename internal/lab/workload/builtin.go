package workload

import (
	"cmp"
	"embed"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

//go:embed scenarios/*.json
var scenarioFiles embed.FS

// builtIn is a file in scenarios/: a scenario and the settings of the turbine model.
type builtIn struct {
	Scenario
	Storm      bool          `json:"storm"`
	StormShape stormShape    `json:"storm_shape"`
	BadInputs  bool          `json:"bad_inputs"`
	Timestamps timestampKind `json:"timestamps"`
	// TagCount, unless it is 0, gives each turbine that many tags at 1 Hz and slower.
	TagCount int `json:"tags"`
	// SurgeBounds is the size of a surge that lasts as long as the first event.
	SurgeBounds float64 `json:"surge_bounds"`

	// deviceCount is the default size of the farm. priorities, unless it is nil, replaces each sensor's.
	deviceCount int
	priorities  []schema.Priority
}

// ListNames returns the names of the built-in workloads, in alphabetical order.
func ListNames() []string {
	names, _ := fs.Glob(scenarioFiles, "scenarios/*.json") // The pattern is valid.
	for index, name := range names {
		names[index] = strings.TrimSuffix(path.Base(name), ".json")
	}
	names = append(names, drawnName)
	slices.Sort(names)
	return names
}

func loadBuiltIn(name string, options Options) (builtIn, error) {
	definition := builtIn{
		Scenario: newDefaultScenario(), StormShape: defaultStormShape, deviceCount: DefaultDeviceCount,
	}
	if name == drawnName {
		definition.draw(options.Seed, options.DeviceCount)
		return definition, nil
	}
	data, err := scenarioFiles.ReadFile("scenarios/" + name + ".json")
	if err != nil {
		return definition, fmt.Errorf("workload %q is not one of %s", name,
			strings.Join(append(ListNames(), ListFleetNames()...), ", "))
	}
	if err := decodeJSON(data, &definition); err != nil {
		return definition, fmt.Errorf("workload %q: %w", name, err)
	}
	return definition, nil
}

func openBuiltIn(options Options) (*Workload, error) {
	name := cmp.Or(options.Name, "normal")
	definition, err := loadBuiltIn(name, options)
	if err != nil {
		return nil, err
	}
	w := &Workload{Scenario: definition.Scenario, farm: &farm{seed: options.Seed, badInputs: definition.BadInputs}}
	w.farm.timestamps, w.farm.tags = definition.Timestamps, listTags(cmp.Or(options.TagCount, definition.TagCount))
	deviceCount := cmp.Or(options.DeviceCount, definition.deviceCount)
	w.Devices = w.farm.listDevices(deviceCount, options.BoundScale, definition.priorities)
	if options.NamesStates {
		nameStates(w.Devices)
	}
	if err := w.Scenario.validate(w.Devices); err != nil {
		return nil, fmt.Errorf("workload %q: %w", name, err)
	}
	timeScale := getTimeScale(options.Duration, w.Scenario.DurationS)
	compressEvents(w.Scenario.Events, timeScale)
	if definition.SurgeBounds > 0 {
		event := &w.Scenario.Events[0]
		end, _ := event.GetEnd()
		w.farm.surge = surge{definition.SurgeBounds, event.AtS.Duration().Milliseconds(), end.Milliseconds()}
		w.SurgeStart = event.AtS.Duration()
	}
	if definition.Storm {
		w.farm.weather.shape, w.farm.weather.timeScale = definition.StormShape, float64(timeScale)
		w.StormPeak = (definition.StormShape.getPeak() * timeScale).Duration()
	}
	return w, nil
}

// getTimeScale returns the factor that compresses a built-in workload of durationS into duration, or 1.
func getTimeScale(duration time.Duration, durationS Seconds) Seconds {
	if duration <= 0 {
		return 1
	}
	return min(1, Seconds(duration.Seconds())/durationS)
}

func compressEvents(events []Event, timeScale Seconds) {
	for index := range events {
		event := &events[index]
		event.AtS *= timeScale
		event.AgeS *= timeScale
		event.OnS *= timeScale
		event.OffS *= timeScale
		if event.ForS != nil {
			*event.ForS *= timeScale
		}
	}
}

func (f *farm) listSensors() (list []sensor) {
	if f.tags == nil {
		return sensors
	}
	for _, tag := range f.tags {
		list = append(list, tag.sensor)
	}
	return list
}

func (f *farm) listDevices(deviceCount int, boundScale float64, priorities []schema.Priority) []Device {
	var channels []schema.Channel
	for index, sensor := range f.listSensors() {
		channels = append(channels, sensor.Channel)
		if priorities != nil {
			channels[index].Priority = priorities[index]
		}
	}
	channels = scaleBounds(channels, boundScale)
	badInputChannels := slices.Clone(channels)
	if f.badInputs {
		badInputChannels[slowChannelIndex].Interval = slowInterval
	}
	devices := make([]Device, deviceCount)
	for index := range devices {
		devices[index] = Device{Name: fmt.Sprintf("wtg%04d", index+1), Channels: channels}
		if f.hasBadInputs(index) {
			devices[index].Channels = badInputChannels
		}
	}
	return devices
}

// nameStates makes codes of turbine_state and alarm_code, so that they have no mean.
func nameStates(devices []Device) {
	stateNames := map[string]string{
		"turbine_state": fmt.Sprintf("Parked=%d|Partial load=%d|Full load=%d",
			stateParked, statePartialLoad, stateFullLoad),
		"alarm_code": fmt.Sprintf("No alarm=0|High wind=%d|Overspeed=%d", alarmHighWind, alarmOverspeed),
	}
	for _, device := range devices {
		for index := range device.Channels {
			if states, found := stateNames[device.Channels[index].Name]; found {
				device.Channels[index].States = states
			}
		}
	}
}
