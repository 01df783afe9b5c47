package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/failover"
	"twinsync.example/twinsync/internal/packed"
	"twinsync.example/twinsync/internal/pattern"
	"twinsync.example/twinsync/internal/schema"
)

// Update is the next part of one site's subscription. Apply its fields in order.
// Rows is valid only until the handler returns.
type Update struct {
	Site string
	// Unavailable, if not nil, says why no node serves the site; no other field is set.
	// The subscription keeps trying, and the next Update ends the outage.
	Unavailable error
	// Index is the site's log position after the update.
	Index uint64
	// Snapshot means that Rows holds every stream's current value, and that Announcements
	// restates every lane that is widened or shed.
	Snapshot bool
	// Missed is set on a snapshot that replaces samples which no node held any longer.
	Missed *apiv1.Missed
	// Devices holds the devices that are new, or that replace one with the same name because its
	// channels changed. A snapshot lists every device.
	Devices       []*Device
	Announcements []*apiv1.Announcement
	// Rows holds every saved sample. Each stream's samples ascend in time.
	Rows []Row
}

// Subscription follows streams and holds their newest values. Its methods are safe for
// concurrent use, also from the handler, but Run must be called only once.
type Subscription struct {
	client   *Client
	patterns []string

	handlerMutex sync.Mutex
	// mutex guards sites and all state that it leads to.
	mutex sync.RWMutex
	sites map[string]*siteState
}

// siteState is what a subscription holds of one site.
type siteState struct {
	name         string
	layouts      map[uint32]*layout
	deviceByID   map[uint32]*Device
	deviceByName map[string]*Device
	// The node read cluster time clusterMs no earlier than monotonic time createdAt.
	clusterMs int64
	createdAt time.Duration

	decoder packed.Decoder
	rows    []Row
}

// layout is the list of selected channels that any number of devices share.
type layout struct {
	*schema.Schema
	staleAfter []time.Duration
}

// NewSubscription returns a subscription to the streams that match patterns, including those of
// devices that register later.
func (c *Client) NewSubscription(patterns ...string) *Subscription {
	return &Subscription{client: c, patterns: slices.Clone(patterns), sites: map[string]*siteState{}}
}

// Run receives updates until ctx ends, handle fails or a node refuses the request. It calls
// handle, which may be nil, for one Update at a time, after the held values include it, and at
// least every 200 ms per site while a quorum answers. After 300 ms of silence it resumes on
// another node, with no sample lost or repeated unless Update.Missed says so.
func (s *Subscription) Run(ctx context.Context, handle func(*Update) error) error {
	patterns, err := pattern.ParseList(s.patterns)
	if err != nil {
		return err
	}
	deliver := serializeHandler(&s.handlerMutex, handle)
	return s.client.runPerSite(ctx, patterns, func(ctx context.Context, r route) error {
		site := &siteState{name: r.site, layouts: map[uint32]*layout{}, deviceByID: map[uint32]*Device{}, deviceByName: map[string]*Device{}}
		s.mutex.Lock()
		s.sites[r.site] = site
		s.mutex.Unlock()
		f := follower[apiv1.SubscribeRequest, apiv1.SubscribeResponse]{
			method: failover.Stub.Subscribe, getProgress: (*apiv1.SubscribeResponse).GetProgress,
			newRequest: func(cursors [][]byte) *apiv1.SubscribeRequest {
				return &apiv1.SubscribeRequest{Streams: s.patterns, Cursors: cursors, Packed: true}
			},
			handle: func(message *apiv1.SubscribeResponse, createdAt time.Duration) error {
				s.mutex.Lock()
				update, err := site.applyMessage(message, createdAt)
				s.mutex.Unlock()
				if err != nil {
					return fmt.Errorf("subscription to site %q: %w", r.site, err)
				}
				return deliver(update)
			},
			handleOutage: func(err error) error { return deliver(&Update{Site: r.site, Unavailable: err}) },
		}
		return f.run(ctx, r.pool)
	})
}

// serializeHandler returns a function that calls handle, if it is not nil, with mutex held.
func serializeHandler[T any](mutex *sync.Mutex, handle func(T) error) func(T) error {
	return func(update T) error {
		if handle == nil {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		return handle(update)
	}
}

func (s *siteState) applyMessage(message *apiv1.SubscribeResponse, createdAt time.Duration) (*Update, error) {
	progress := message.GetProgress()
	s.clusterMs, s.createdAt = progress.GetClusterTimeMs(), createdAt
	update := &Update{
		Site: s.name, Index: progress.GetIndex(), Snapshot: progress.GetSnapshot(), Missed: progress.GetMissed(),
		Announcements: message.GetAnnouncements(),
	}
	for _, description := range message.GetLayouts() {
		parsed, err := parseLayout(description)
		if err != nil {
			return nil, err
		}
		s.layouts[description.GetId()] = parsed
	}
	for _, description := range message.GetDevices() {
		layout := s.layouts[description.GetLayoutId()]
		if layout == nil {
			return nil, fmt.Errorf("device %q has the unknown layout %d", description.GetName(), description.GetLayoutId())
		}
		device := newDevice(s, description.GetName(), layout, s.deviceByName[description.GetName()])
		s.deviceByID[description.GetId()], s.deviceByName[device.Name] = device, device
		update.Devices = append(update.Devices, device)
	}
	err := s.applyRows(message.GetRows())
	update.Rows = s.rows
	return update, err
}

func (s *siteState) applyRows(data []byte) error {
	rows, err := s.decoder.Decode(data)
	s.rows = s.rows[:0]
	for index := range rows {
		row := &rows[index]
		device := s.deviceByID[row.DeviceID]
		if device == nil {
			return fmt.Errorf("a row names the unknown device %d", row.DeviceID)
		}
		if err := device.lanes[row.Priority].applyRow(row); err != nil {
			return fmt.Errorf("device %q: %w", device.Name, err)
		}
		if row.Dense != nil || len(row.Samples) > 0 {
			s.rows = append(s.rows, Row{Device: device, Priority: row.Priority, AsOfMs: row.AsOfMs, lane: &device.layout.Lanes[row.Priority], row: row})
		}
	}
	return err
}

func parseLayout(description *apiv1.Layout) (*layout, error) {
	parsed := &layout{}
	var channels []Channel
	for _, channel := range description.GetChannels() {
		channels = append(channels, Channel{
			Name: channel.GetName(), Unit: channel.GetUnit(), Bound: channel.GetNominalBound(), MaxBound: channel.GetMaxBound(),
			Priority: Priority(channel.GetPriority() - 1), Kind: Kind(channel.GetKind() - 1), Interval: channel.GetInterval().AsDuration(),
		})
		parsed.staleAfter = append(parsed.staleAfter, channel.GetStaleAfter().AsDuration())
	}
	var err error
	parsed.Schema, err = schema.New(channels)
	return parsed, err
}

// GetValue returns the held value of device.Channels[channel].
func (s *Subscription) GetValue(device *Device, channel int) Value {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return device.getValue(channel)
}

// FindValue returns the held value of a stream, if the subscription includes it.
func (s *Subscription) FindValue(stream string) (Value, bool) {
	name, err := pattern.Parse(stream)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if site := s.sites[string(name.Site)]; err == nil && site != nil {
		if device := site.deviceByName[string(name.Device)]; device != nil {
			if channel, found := device.layout.FindChannel(string(name.Channel)); found {
				return device.getValue(channel), true
			}
		}
	}
	return Value{}, false
}

// ListDevices returns the devices with a selected stream, ordered by site and name.
func (s *Subscription) ListDevices() []*Device {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var devices []*Device
	for _, site := range s.sites {
		devices = slices.AppendSeq(devices, maps.Values(site.deviceByName))
	}
	slices.SortFunc(devices, func(a, b *Device) int { return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name)) })
	return devices
}
