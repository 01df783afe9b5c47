package deterministic

import (
	"fmt"
	"math"
	"time"

	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/twin"
)

const leaseCommandInterval = 700 * time.Millisecond

// stepLeases requests a lease on some channels of one device, or releases a recent one. It ignores the results.
func (s *simulation) stepLeases() {
	if !s.RequestsLeases || s.now%leaseCommandInterval != 0 || s.now >= s.start+s.Scenario.DurationS.Duration() {
		return
	}
	replica, device := choose(s.random, s.replicas...), choose(s.random, s.devices...)
	if !replica.isServing() || !replica.getStatus().Ready {
		return
	}
	requestNumber := int(s.now / leaseCommandInterval)
	command := twin.Command{
		Operation: twin.RequestLease, Bound: choose(s.random, device.schema.Channels...).Bound / 4,
		Duration: time.Second + s.drawDuration(8*time.Second),
	}
	for _, channel := range device.listedSchema.Channels {
		if channel.Bound > command.Bound && s.random.IntN(4) == 0 {
			command.Streams = append(command.Streams, twin.Stream{Device: device.name, Channel: channel.Name})
		}
	}
	if command.Bound == 0 || len(command.Streams) == 0 {
		command = twin.Command{
			Operation: twin.ReleaseLease, LeaseID: fmt.Sprint("lease-", requestNumber-1-s.random.IntN(4)),
		}
	}
	command.RequestID = fmt.Sprint("lease-", requestNumber)
	replica.getMachine().Twin.View(func(view *twin.View) { command.IssuedMs = view.TimeMs() })
	replica.driver.Propose(replica.getNow(), siteName, shore.WrapTwinCommand(command.Append(nil)))
}

// observeLeases gives the checker the bounds of announcement, if it starts or ends a lease.
func (u *subscriber) observeLeases(announcement *twin.Announcement) {
	device := u.devices[u.deviceIndexes[announcement.Device.Name]]
	for _, change := range announcement.Changes {
		stream := device.findStream(announcement.Device.Schema, change.Channel)
		switch announcement.Kind {
		case twin.LeaseStart:
			u.client.ObserveLease(stream, change.New, announcement.EffectiveMs)
			u.leaseStartCount++
		case twin.LeaseEnd, twin.Reconfigure:
			// A later frame has its own bounds, even for a reading from before announcement.EffectiveMs.
			u.client.ObserveLease(stream, 0, math.MinInt64)
		}
	}
}

// restateLeases replaces the device's leases with those of a snapshot, whose subscriber can have missed any change.
func (u *subscriber) restateLeases(view *twin.View, device *twin.Device) {
	if !u.RequestsLeases {
		return
	}
	for index := range device.Schema.Channels {
		stream := u.devices[u.deviceIndexes[device.Name]].findStream(device.Schema, index)
		u.client.ObserveLease(stream, 0, math.MinInt64)
	}
	for _, announcement := range view.ListStandingAnnouncements(device) {
		u.observeLeases(&announcement)
	}
}
