package receive

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
)

// copyDelay is the time from a part to its copy. It exceeds most bursts of loss.
const copyDelay = 50 * time.Millisecond

// partCopy is a datagram that is to be sent again at dueTime.
type partCopy struct {
	datagram []byte
	dueTime  time.Duration
}

// download is the replica's end of one byte stream to a gateway. The gateway detects loss, so this
// end only sends each requested byte once.
type download struct {
	id          uint64
	objectName  string
	needsCopies bool
	// lastSerial is that of the last batch in the stream of a feed.
	lastSerial uint64
	// buffer holds the stream from bufferStart, up to which the gateway has confirmed it.
	buffer      []byte
	bufferStart uint64
	// requested holds the offsets that are to be sent, including those beyond buffer.
	requested rangeset.Set
}

// downloadServer sends the downloads of one connection, at the rate that the gateway allows.
type downloadServer struct {
	downloads [link.DownloadKindCount]download
	// rate is in bytes per second.
	rate   float64
	pacer  link.Pacer
	copies []partCopy
}

func (s *downloadServer) handleRequest(request link.Request) {
	d := &s.downloads[request.Kind]
	if request.ID < d.id {
		return
	}
	if request.ID > d.id {
		*d = download{id: request.ID, objectName: request.ObjectName, lastSerial: request.AfterSerial}
	}
	s.rate, d.needsCopies = float64(request.Rate), request.NeedsCopies
	// An object is resumed from another replica, so ConfirmedOffset may exceed what this one has loaded.
	if confirmed := min(request.ConfirmedOffset, d.getEnd()); confirmed > d.bufferStart {
		d.buffer, d.bufferStart = d.buffer[confirmed-d.bufferStart:], confirmed
	}
	for _, missing := range request.Missing {
		d.requested.Add(missing)
	}
	d.requested.Remove(rangeset.Range{End: max(d.bufferStart, request.ConfirmedOffset)})
}

// sendParts transmits what the pacer allows, from the most important download first.
func (s *downloadServer) sendParts(now time.Duration, demux *Demux, session *sessionView, transmit Transmit) {
	s.pacer.Refill(now, s.rate)
	for ; len(s.copies) > 0 && s.copies[0].dueTime <= now; s.copies = s.copies[1:] {
		if s.pacer.CanSend() {
			s.pacer.Charge(len(s.copies[0].datagram) + link.PacketOverhead)
			transmit(s.copies[0].datagram)
		}
	}
	for kind := range link.DownloadKindCount {
		d := &s.downloads[kind]
		if s.pacer.CanSend() && len(d.requested) > 0 && !d.hasRequestedBytes() {
			d.extendStream(kind, demux, session)
		}
		for s.pacer.CanSend() && d.hasRequestedBytes() {
			datagram := d.takePart(kind).Append(nil)
			s.pacer.Charge(len(datagram) + link.PacketOverhead)
			transmit(datagram)
			// A feed that has a backlog uses its rate for that.
			if d.needsCopies && !d.hasRequestedBytes() {
				s.copies = append(s.copies, partCopy{slices.Clone(datagram), now + copyDelay})
			}
		}
	}
}

func (d *download) getEnd() uint64 { return d.bufferStart + uint64(len(d.buffer)) }

func (d *download) hasRequestedBytes() bool {
	return len(d.requested) > 0 && d.requested[0].Start < d.getEnd()
}

// extendStream appends a record if there is one. It runs only once the previous record is sent, so
// a directive that is replaced meanwhile is never sent.
func (d *download) extendStream(kind link.DownloadKind, demux *Demux, session *sessionView) {
	switch {
	case kind == link.Object:
		if d.getEnd() > 0 || demux.findObject == nil {
			return
		}
		if object, found := demux.findObject(d.objectName); found {
			d.buffer = wire.AppendBytes(nil, object)
		}
	case session.feeds[kind].lastSerial > d.lastSerial && len(d.buffer) < link.MaxBatchSize:
		batch := session.feeds[kind].buildBatch(session.identity.SessionID, d.lastSerial)
		d.buffer, d.lastSerial = wire.AppendBytes(d.buffer, batch.Encode()), batch.LastSerial
	}
}

func (d *download) takePart(kind link.DownloadKind) *link.Part {
	taken := d.requested[0]
	taken.End = min(taken.End, taken.Start+link.MaxPartDataSize, d.getEnd())
	d.requested.Remove(taken)
	data := d.buffer[taken.Start-d.bufferStart : taken.End-d.bufferStart]
	return &link.Part{Kind: kind, ID: d.id, Offset: taken.Start, Data: data}
}
