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
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// Update is the next part of one site's subscription. Apply its fields in order.
// Rows is valid only until the handler returns.
type Update struct {
	Site string
	// Unavailable, if not nil, says why no node serves the site; no other field is set.
	// The subscription keeps trying, and the next Update ends the outage.
	Unavailable error
	// Epoch changes when the site is restored or recovered. The first Update of a new one has
	// EpochChanged, Snapshot and Missed set, and the held values are stale until devices replace them.
	Epoch        string
	EpochChanged bool
	// Index is the site's log position after the update. It has no meaning in another epoch.
	Index uint64
	// Snapshot means that Rows holds every stream's current value, and that Announcements
	// restates every lane that is widened, decimated or shed.
	Snapshot bool
	// Missed is set on a snapshot that replaces samples which no node held any longer, or follows the site's removal.
	Missed *apiv1.Missed
	// Devices holds the devices that are new, or that replace one with the same name because its
	// channels or stale limits changed. A snapshot lists every device.
	Devices []*Device
	// Removed holds the devices that have left the plan, alone or with their site, or have no selected channel left.
	Removed       []*Device
	Announcements []*apiv1.Announcement
	// Rows holds every sample that became live; backfill is in history only. Each stream's samples ascend in time.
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

// NewSubscription returns a subscription to the streams that match patterns, including those of
// devices that register later.
func (c *Client) NewSubscription(patterns ...string) *Subscription {
	return &Subscription{client: c, patterns: slices.Clone(patterns), sites: map[string]*siteState{}}
}

// Run receives updates until ctx ends, handle fails or a node refuses the request. It calls
// handle, which may be nil, for one Update at a time, after the held values include it, and at
// least every 200 ms while a quorum answers. That holds per site for up to 8 sites; among more, an idle one has an
// Update every 3 s. After 300 ms of silence it also asks another node, and continues with the first to send. No sample
// is lost or repeated unless Update.Missed says so.
func (s *Subscription) Run(ctx context.Context, handle func(*Update) error) error {
	patterns, err := pattern.ParseList(s.patterns)
	if err != nil {
		return err
	}
	deliver := serializeHandler(&s.handlerMutex, handle)
	return streamKind[apiv1.SubscribeRequest, apiv1.SubscribeResponse]{
		method: failover.Stub.Subscribe, getProgress: (*apiv1.SubscribeResponse).GetProgress, isSharable: true,
		emptySnapshot: &apiv1.SubscribeResponse{Progress: &apiv1.Progress{Snapshot: true}},
		newRequest: func(patterns []string, cursors [][]byte) *apiv1.SubscribeRequest {
			return &apiv1.SubscribeRequest{Streams: patterns, Cursors: cursors, Packed: true}
		},
		newHandler: func(site string, isShared bool) siteHandler[apiv1.SubscribeResponse] {
			return s.addSite(site, isShared, deliver)
		},
	}.follow(ctx, s.client, patterns)
}

func (s *Subscription) addSite(
	name string, isShared bool, deliver func(*Update) error,
) siteHandler[apiv1.SubscribeResponse] {
	site := newSiteState(name)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sites[name] = site
	return siteHandler[apiv1.SubscribeResponse]{
		handle: func(message *apiv1.SubscribeResponse, createdAt time.Duration) error {
			s.mutex.Lock()
			update, err := site.applyMessage(message, createdAt)
			if site.silenceTimeout = outageTimeout; isShared {
				site.silenceTimeout += sharedCursorInterval
			}
			s.mutex.Unlock()
			if err != nil {
				return fmt.Errorf("subscription to site %q: %w", name, err)
			}
			return deliver(update)
		},
		handleOutage: func(err error) error {
			s.mutex.Lock()
			site.silenceTimeout = outageTimeout
			s.mutex.Unlock()
			return deliver(&Update{Site: name, Unavailable: err})
		},
	}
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

// GetValue returns the held value of device.Channels[channel].
func (s *Subscription) GetValue(device *Device, channel int) Value {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return device.getValue(channel, clock.GetElapsed())
}

// FindValue returns the held value of a stream, if the subscription includes it.
func (s *Subscription) FindValue(stream string) (Value, bool) {
	name, err := pattern.Parse(stream)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if site := s.sites[string(name.Site)]; err == nil && site != nil {
		if device := site.deviceByName[string(name.Device)]; device != nil && !device.isRemoved {
			if channel, found := device.layout.FindChannel(string(name.Channel)); found {
				return device.getValue(channel, clock.GetElapsed()), true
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
	devices = slices.DeleteFunc(devices, func(device *Device) bool { return device.isRemoved })
	slices.SortFunc(devices, func(a, b *Device) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
	return devices
}
