package send

import (
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// objectFetch is a call of FetchObject that has not completed.
type objectFetch struct {
	name   string
	handle func(object []byte)
	// isUrgent holds for a prefix of the fetches. suspended has what the fetch had received when one overtook it.
	isUrgent  bool
	suspended download
}

// FetchObject downloads the object that receive.Demux.SetObjectSource has under name, from the
// downlink's spare capacity, and passes it to handle within a later HandleDatagram. Objects are
// fetched one after another, through outages and new sessions, until they arrive or cancel is called.
func (s *Sender) FetchObject(name string, handle func(object []byte)) (cancel func(), err error) {
	return s.addFetch(&objectFetch{name: name, handle: handle}, len(s.fetches))
}

// FetchUrgentObject is FetchObject, but precedes and suspends the downloads of FetchObject.
func (s *Sender) FetchUrgentObject(name string, handle func(object []byte)) (cancel func(), err error) {
	index := 0
	for index < len(s.fetches) && s.fetches[index].isUrgent {
		index++
	}
	return s.addFetch(&objectFetch{name: name, handle: handle, isUrgent: true}, index)
}

func (s *Sender) addFetch(fetch *objectFetch, index int) (cancel func(), err error) {
	if length := len(fetch.name); length > link.MaxObjectNameLength {
		return nil, fmt.Errorf("object name of %d bytes exceeds the limit of %d", length, link.MaxObjectNameLength)
	}
	fetch.suspended.kind = link.Object
	if running := &s.downloads[link.Object]; index == 0 && len(s.fetches) > 0 {
		running.source, running.id = nil, 0
		s.fetches[0].suspended, *running = *running, fetch.suspended
	}
	s.fetches = slices.Insert(s.fetches, index, fetch)
	return func() { s.removeFetch(fetch) }, nil
}

// GetObjectPartTime returns when a requested part of an object last arrived, or 0.
func (s *Sender) GetObjectPartTime() time.Duration { return s.objectPartTime }

func (s *Sender) removeFetch(fetch *objectFetch) {
	if len(s.fetches) > 0 && s.fetches[0] == fetch {
		s.downloads[link.Object] = download{kind: link.Object}
		if len(s.fetches) > 1 {
			s.downloads[link.Object], s.fetches[1].suspended = s.fetches[1].suspended, s.downloads[link.Object]
		}
	}
	s.fetches = slices.DeleteFunc(s.fetches, func(other *objectFetch) bool { return other == fetch })
}

// stopDownloads makes sendRequests start the downloads from source again.
func (s *Sender) stopDownloads(source *path) {
	for kind := range s.downloads {
		if d := &s.downloads[kind]; d.source == source {
			d.source, d.id = nil, 0
		}
	}
}

// sendRequests starts, confirms and repairs the downloads. They share one replica, which applies
// their common rate and their order, and they stay with it while it is healthy.
func (s *Sender) sendRequests(now time.Duration, transmit Transmit) {
	u := s.active
	if old := s.downloadSource; old == nil || old.uplink != u || !old.isHealthy(now) && u.primary.isHealthy(now) {
		s.downloadSource = u.primary
	}
	source := s.downloadSource
	capacity := u.getCapacity()
	if s.deviceCount == 0 && len(s.fetches) > 0 {
		// A gateway without devices measures no capacity, but it downloads the same revisions as the other one.
		capacity = max(capacity, float64(u.options.RateKbps)*bytesPerKilobit*standbyDownloadShare)
	}
	rateStep := float64(feedRateStep)
	if len(s.fetches) > 0 {
		rateStep = objectRateStep
	}
	rate := u.downloadRate.update(now, source.roundTrip, capacity, rateStep)
	for _, item := range s.paths {
		if item.isConnected && !item.uplink.meter.isExhausted {
			item.uplink.endObsoleteDownloads(now, item, rate, transmit)
		}
	}
	if !source.isConnected || !source.replica.Ready {
		return
	}
	for kind := range link.DownloadKindCount {
		d := &s.downloads[kind]
		var afterSerial uint64
		isBehind := true
		switch {
		case kind != link.Object:
			afterSerial = s.session.heldSerials[kind]
			isBehind = afterSerial < s.session.announcedSerials[kind]
		case len(s.fetches) > 0:
			d.objectName = s.fetches[0].name
		default:
			continue
		}
		if d.source != source {
			s.lastDownloadID++
			d.start(now, source, s.lastDownloadID, afterSerial)
		}
		needsCopies := kind == link.Directives && s.policy.AwaitsRegistrations && s.policy.CopyCount > 0
		if request := d.takeRequest(now, rate, isBehind, needsCopies); request != nil {
			packet := u.startPacket(now, source)
			packet.data = request.Append(packet.data)
			u.sendPacket(now, packet, transmit)
		}
	}
}

// endObsoleteDownloads stops a replica that still sends a download which has moved or was canceled.
func (u *uplink) endObsoleteDownloads(now time.Duration, source *path, rate float64, transmit Transmit) {
	if source.obsoleteDownloadIDs == [link.DownloadKindCount]uint64{} || now < source.downloadEndTime {
		return
	}
	packet := u.startPacket(now, source)
	for kind := range link.DownloadKindCount {
		if id := source.obsoleteDownloadIDs[kind]; id != 0 {
			request := link.Request{Kind: kind, ID: id, Rate: uint64(rate), ConfirmedOffset: link.MaxNumber}
			packet.data = request.Append(packet.data)
		}
	}
	clear(source.obsoleteDownloadIDs[:])
	source.downloadEndTime = now + source.roundTrip
	u.sendPacket(now, packet, transmit)
}

func (s *Sender) handlePart(now time.Duration, source *path, datagram []byte) error {
	part, err := link.ParsePart(datagram)
	if err != nil {
		return err
	}
	d := &s.downloads[part.Kind]
	if d.source != source || d.id != part.ID {
		source.obsoleteDownloadIDs[part.Kind] = part.ID
		return nil
	}
	source.uplink.downloadRate.recordPart(now, len(datagram))
	if part.Kind == link.Object {
		s.objectPartTime = now
	}
	if err := d.addPart(now, part); err != nil {
		return err
	}
	for {
		record, isComplete, err := d.takeRecord()
		switch {
		case err != nil:
			*d = download{kind: d.kind}
			return err
		case !isComplete:
			return nil
		case part.Kind == link.Object:
			fetch := s.fetches[0]
			s.removeFetch(fetch)
			fetch.handle(record)
			return nil
		}
		if err := s.session.applyBatch(part.Kind, record); err != nil {
			return s.restartSession(fmt.Errorf("%w: %w", ErrSessionDiverged, err))
		}
	}
}
