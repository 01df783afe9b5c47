package client

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/schema"
)

// siteState decodes the packed messages of one site and holds their newest samples.
type siteState struct {
	name         string
	layouts      map[uint32]*layout
	deviceByID   map[uint32]*Device
	deviceByName map[string]*Device
	// The node read cluster time clusterMs no earlier than monotonic time createdAt.
	clusterMs int64
	createdAt time.Duration
	// silenceTimeout is how long after createdAt all held values are stale.
	silenceTimeout time.Duration

	decoder packed.Decoder
	rows    []Row
}

// layout is the list of selected channels that any number of devices share.
type layout struct {
	*schema.Schema
	staleAfter []time.Duration
}

func newSiteState(name string) *siteState {
	return &siteState{
		name: name, layouts: map[uint32]*layout{}, deviceByID: map[uint32]*Device{}, deviceByName: map[string]*Device{},
		silenceTimeout: outageTimeout,
	}
}

func (s *siteState) applyMessage(message *apiv1.SubscribeResponse, createdAt time.Duration) (*Update, error) {
	progress := message.GetProgress()
	s.clusterMs, s.createdAt = progress.GetClusterTimeMs(), createdAt
	update := &Update{
		Site: s.name, Index: progress.GetIndex(), Snapshot: progress.GetSnapshot(), Missed: progress.GetMissed(),
		Announcements: message.GetAnnouncements(), Epoch: progress.GetEpoch(), EpochChanged: progress.GetEpochChanged(),
	}
	if update.EpochChanged {
		clear(s.deviceByID)
		for _, device := range s.deviceByName {
			device.discardOrigins()
		}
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
			return nil, fmt.Errorf("device %q has the unknown layout %d", description.GetName(),
				description.GetLayoutId())
		}
		device := newDevice(s, description.GetName(), layout, s.deviceByName[description.GetName()])
		s.deviceByID[description.GetId()], s.deviceByName[device.Name] = device, device
		device.isRemoved = false
		update.Devices = append(update.Devices, device)
	}
	// A restored site can lack devices that are about to register again.
	if update.Snapshot && !update.EpochChanged && len(update.Devices) < len(s.deviceByName) {
		update.Removed = s.removeOtherDevices(update.Devices)
	}
	err := s.applyRows(message.GetRows())
	for _, device := range update.Devices {
		device.inheritSamples()
	}
	for _, stream := range message.GetExpiredStreams() {
		name, channel, _ := strings.Cut(strings.TrimPrefix(stream, s.name+"/"), "/")
		if device := s.deviceByName[name]; device != nil {
			device.expireValue(channel)
		}
	}
	update.Removed = append(update.Removed, s.removeDevices(message.GetRemovedDevices())...)
	update.Rows = s.rows
	return update, err
}

// removeOtherDevices marks the devices that are not in listed as removed, and returns those that were not yet.
func (s *siteState) removeOtherDevices(listed []*Device) []*Device {
	others := maps.Clone(s.deviceByName)
	for _, device := range listed {
		delete(others, device.Name)
	}
	return s.removeDevices(slices.Sorted(maps.Keys(others)))
}

func (s *siteState) removeDevices(names []string) (removed []*Device) {
	for _, name := range names {
		if device := s.deviceByName[name]; device != nil && !device.isRemoved {
			device.isRemoved = true
			device.discardOrigins()
			removed = append(removed, device)
		}
	}
	return removed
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
		device.inheritSamples() // Rows are in log order.
		if err := device.lanes[row.Priority].applyRow(row); err != nil {
			return fmt.Errorf("device %q: %w", device.Name, err)
		}
		if row.Dense != nil || len(row.Samples) > 0 {
			s.rows = append(s.rows, Row{
				Device: device, Priority: row.Priority, AsOfMs: row.AsOfMs, lane: &device.layout.Lanes[row.Priority],
				row: row,
			})
		}
	}
	return err
}

func parseLayout(description *apiv1.Layout) (*layout, error) {
	parsed := &layout{}
	var channels []Channel
	for _, channel := range description.GetChannels() {
		channels = append(channels, Channel{
			Name:           channel.GetName(),
			Unit:           channel.GetUnit(),
			Bound:          channel.GetNominalBound(),
			MaxBound:       channel.GetMaxBound(),
			Priority:       Priority(channel.GetPriority() - 1),
			Kind:           Kind(channel.GetKind() - 1),
			Interval:       channel.GetInterval().AsDuration(),
			TimeResolution: channel.GetTimeResolution().AsDuration(),
		})
		parsed.staleAfter = append(parsed.staleAfter, channel.GetStaleAfter().AsDuration())
	}
	var err error
	parsed.Schema, err = schema.New(channels)
	return parsed, err
}
