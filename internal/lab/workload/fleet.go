package workload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

const (
	fleetFileName         = "fleet.json"
	defaultFleetDurationS = 120
	maxSiteCount          = 2000
)

// Fleet holds the sites of a run. A run of one workload or trace is a fleet of one site.
type Fleet struct {
	// Scenario has the duration, the twins, the readers and the events of all sites. Only with IsSingleSite does it
	// also have the links.
	Scenario Scenario
	Sites    []Site
	// IsSingleSite means that the run is no fleet.json and no built-in fleet, so that its events name no site.
	IsSingleSite bool
}

// Site is one site of a Fleet. Its workload's scenario has the site's links and events, and the events of the twins.
type Site struct {
	Name string
	// Options opens the same readings in another process.
	Options  Options
	Workload *Workload
}

// fleetFile is the content of fleet.json.
type fleetFile struct {
	DurationS Seconds `json:"duration_s"`
	Shore
	Sites   []siteDefinition `json:"sites"`
	Readers Readers          `json:"readers"`
	Events  []Event          `json:"events"`
}

type siteDefinition struct {
	Name string `json:"name"`
	// Trace is relative to the fleet's directory. Without it the site has simulated turbines, which TagCount and
	// HasStorm describe.
	Trace       string          `json:"trace"`
	DeviceCount int             `json:"devices"`
	TagCount    int             `json:"tags"`
	HasStorm    bool            `json:"storm"`
	Link        json.RawMessage `json:"link"`
	BackupLink  *BackupLink     `json:"backup_link"`
}

// IsFleet reports whether the options select a fleet.json or a built-in fleet, which only OpenFleet opens.
func (o *Options) IsFleet() bool { return o.FleetDirectory != "" || builtInFleets[o.Name] != nil }

// NewSingleSiteFleet returns the fleet whose only site is w, which options has opened.
func NewSingleSiteFleet(siteName string, options Options, w *Workload) *Fleet {
	return &Fleet{Scenario: w.Scenario, Sites: []Site{{siteName, options, w}}, IsSingleSite: true}
}

// OpenFleet opens every site of the fleet that options selects.
func OpenFleet(options Options) (*Fleet, error) {
	if options.DeviceCount != 0 {
		return nil, errors.New("a fleet takes no device count, because each of its sites has one")
	}
	file, source := fleetFile{DurationS: defaultFleetDurationS, Readers: newDefaultScenario().Readers}, options.Name
	var err error
	if options.FleetDirectory != "" {
		source = filepath.Join(options.FleetDirectory, fleetFileName)
		err = readJSON(source, &file)
	} else {
		builtInFleets[options.Name](&file)
		compressEvents(file.Events, getTimeScale(options.Duration, file.DurationS))
	}
	fleet := &Fleet{}
	if err == nil {
		err = fleet.open(&file, options)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", source, err), fleet.Close())
	}
	return fleet, nil
}

func (f *Fleet) open(file *fleetFile, options Options) error {
	f.Scenario = Scenario{
		DurationS: cmp.Or(Seconds(options.Duration.Seconds()), file.DurationS), Link: linkemu.DefaultConditions(),
		Shore: file.Shore, Readers: file.Readers, Events: file.Events,
	}
	err := cmp.Or(f.Scenario.validateFields(),
		checkRange("duration_s", f.Scenario.DurationS, 0.001, maxSeconds),
		checkRange("the number of sites", len(file.Sites), 1, maxSiteCount),
		checkRange("the number of sites to keep", options.SiteCount, 0, len(file.Sites)))
	if err != nil {
		return err
	}
	siteIndexes := map[string]int{}
	for index, site := range file.Sites {
		if _, isListed := siteIndexes[site.Name]; isListed {
			return fmt.Errorf("sites[%d]: the name %q is listed twice", index, site.Name)
		}
		siteIndexes[site.Name] = index
	}
	for index, definition := range file.Sites[:cmp.Or(options.SiteCount, len(file.Sites))] {
		if err := f.openSite(definition, options); err != nil {
			return fmt.Errorf("sites[%d]: %w", index, err)
		}
	}
	f.Scenario.Events = nil
	for index, event := range file.Events {
		if err := f.addEvent(event, siteIndexes); err != nil {
			return fmt.Errorf("events[%d]: %w", index, err)
		}
	}
	sortEvents(f.Scenario.Events)
	for _, site := range f.Sites {
		site.Workload.Scenario.Events = slices.DeleteFunc(slices.Clone(f.Scenario.Events), func(event Event) bool {
			return !event.ConcernsSite(site.Name)
		})
	}
	if options.Part.Count > 0 {
		return f.keepPart(options.Part)
	}
	return nil
}

func (f *Fleet) openSite(definition siteDefinition, options Options) (err error) {
	if err := schema.ValidateName(definition.Name); err != nil {
		return err
	}
	link := linkemu.DefaultConditions()
	if definition.Link != nil {
		if link, err = link.Merge(definition.Link); err != nil {
			return fmt.Errorf("link: %w", err)
		}
	}
	site := Site{Name: definition.Name, Options: Options{
		CacheDirectory: options.CacheDirectory, DeviceCount: definition.DeviceCount,
		Seed: mixSeed(options.Seed, uint64(len(f.Sites))), BoundScale: options.BoundScale,
		Duration: f.Scenario.DurationS.Duration(), Delivery: options.Delivery,
		TagCount: definition.TagCount, IgnoresScenario: true, NamesStates: options.NamesStates,
	}}
	switch {
	case definition.Trace == "" && definition.DeviceCount == 0:
		return errors.New("a site needs a trace, or the number of its simulated devices")
	case definition.Trace == "":
		site.Options.Endless = options.Endless
		if definition.HasStorm {
			site.Options.Name = "storm"
		}
	case definition.TagCount != 0 || definition.HasStorm:
		return errors.New("tags and storm are for simulated devices, not for a trace")
	case filepath.IsAbs(definition.Trace):
		site.Options.TraceDirectory = definition.Trace
	default:
		site.Options.TraceDirectory = filepath.Join(options.FleetDirectory, definition.Trace)
	}
	if site.Workload, err = Open(site.Options); err != nil {
		return err
	}
	site.Workload.Scenario = f.Scenario
	site.Workload.Scenario.Link, site.Workload.Scenario.BackupLink = link, definition.BackupLink
	f.Sites = append(f.Sites, site)
	return nil
}

// addEvent validates event, and drops it if its site is not one of f.Sites. siteIndexes has all sites of the file.
func (f *Fleet) addEvent(event Event, siteIndexes map[string]int) error {
	siteIndex, isListed := siteIndexes[event.Site]
	switch {
	case event.Site != "" && !isListed:
		return fmt.Errorf("site %q is not in sites", event.Site)
	case siteIndex >= len(f.Sites):
		return nil
	case event.StartsEpoch():
		return fmt.Errorf("%s is for the scenario of a single site", event.Action)
	case event.Site == "" && event.needsSite():
		return errors.New("an event on a link, a gateway, a device, guards, replica:active or replica:standby " +
			"needs a site")
	}
	f.Scenario.Events = append(f.Scenario.Events, event)
	w := f.Sites[siteIndex].Workload
	return event.validate(&w.Scenario, w.Devices)
}

func (e *Event) needsSite() bool {
	isOfSite := func(target string) bool {
		kind := getNodeKind(target)
		return kind == DeviceNode || kind == GatewayNode || target == TargetActiveReplica ||
			target == TargetStandbyReplica
	}
	return e.ChangesLink() || e.Action == ActionGuards || isOfSite(e.Target) || isOfSite(e.Peer)
}

// ConcernsSite reports whether the event is one of the named site, or of no particular site.
func (e *Event) ConcernsSite(name string) bool { return e.Site == "" || e.Site == name }

// CountDevices returns the number of devices and of streams of all sites.
func (f *Fleet) CountDevices() (deviceCount, streamCount int) {
	for _, site := range f.Sites {
		deviceCount += len(site.Workload.Devices)
		for _, device := range site.Workload.Devices {
			streamCount += len(device.Channels)
		}
	}
	return deviceCount, streamCount
}

// GetReadingRate returns the readings that the device takes per second, by its channels' intervals.
func (d *Device) GetReadingRate() (rate float64) {
	for index := range d.Channels {
		rate += 1 / cmp.Or(d.Channels[index].Interval, tickMs*time.Millisecond).Seconds()
	}
	return rate
}

// Close closes the workload of every site.
func (f *Fleet) Close() (err error) {
	for _, site := range f.Sites {
		err = errors.Join(err, site.Workload.Close())
	}
	return err
}
