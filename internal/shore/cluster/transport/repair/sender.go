package repair

import "time"

const (
	// A segment is lost if a probe arrives before it that was sent this much later.
	streamMargin, datagramMargin = 20 * time.Millisecond, 2 * time.Millisecond
	// idleProbeInterval applies while nothing is overdue, or no status arrives.
	idleProbeInterval = 100 * time.Millisecond
	// statusTimeout is the silence after which datagrams count as blocked. Messages of that age are then abandoned.
	statusTimeout = time.Second
	// lossMemory is how long after the loss of a datagram each message is also sent as datagrams at once.
	lossMemory = time.Second
	// Each segment that arrives earns creditPerSegment datagrams, and each status one. That repairs a loss of 50%,
	// and bounds what a congested path is offered by what it delivers.
	creditPerSegment, maxCredit = 3, 256
)

type segment struct {
	data   []byte
	isLast bool
	sentAt time.Duration
	// isDatagram means that sentAt is the time of a datagram.
	isDatagram bool
}

// Sender is not safe for concurrent use. Each now is a monotonic time that is not negative.
type Sender struct {
	id uint64
	// segments holds whole messages, from the sequence number first on.
	segments      []segment
	first         uint64
	retainedBytes int
	credit        int
	lastStatus    status
	probedAt      time.Duration
	// answeredUntil and lossyUntil end statusTimeout and lossMemory.
	answeredUntil, lossyUntil time.Duration
}

// Frame is a message for the stream.
type Frame struct {
	Header, Message []byte
	// end is the sequence number after the message's.
	end uint64
}

// NewSender returns a sender whose id must differ from that of each earlier one with the same receiver.
func NewSender(id uint64) *Sender { return &Sender{id: id} }

// IsAnswered reports whether datagrams pass in both directions.
func (s *Sender) IsAnswered(now time.Duration) bool { return now < s.answeredUntil }

// IsDelivered reports whether the receiver is known to have frame, which the stream can then omit.
func (s *Sender) IsDelivered(frame Frame) bool { return frame.end <= s.lastStatus.next }

// Send retains message, and returns its frame and any datagrams. isAccepted is false if too much is retained.
func (s *Sender) Send(now time.Duration, message []byte) (frame Frame, datagrams [][]byte, isAccepted bool) {
	if s.retainedBytes > maxRetainedBytes && s.IsAnswered(now) {
		return Frame{}, nil, false
	}
	start := len(s.segments)
	frame = Frame{Header: s.newHeader(kindMessage, s.first+uint64(start)).appendTo(nil), Message: message}
	for index := range countSegments(message) {
		data, isLast := getSegment(message, index)
		s.segments = append(s.segments, segment{data: data, isLast: isLast, sentAt: now})
		if now < s.lossyUntil && s.credit > maxCredit/2 {
			datagrams = s.appendDatagram(datagrams, now, start+index)
		}
	}
	s.retainedBytes += len(message)
	frame.end = s.first + uint64(len(s.segments))
	return frame, datagrams, true
}

func (s *Sender) newHeader(kind uint8, value uint64) header {
	return header{kind, s.id, s.first, value}
}

func (s *Sender) appendDatagram(datagrams [][]byte, now time.Duration, index int) [][]byte {
	sent, h := &s.segments[index], s.newHeader(kindSegment, s.first+uint64(index))
	if sent.isLast {
		h.kind = kindLastSegment
	}
	sent.sentAt, sent.isDatagram = now, true
	s.credit--
	return append(datagrams, append(h.appendTo(make([]byte, 0, MaxHeaderBytes+len(sent.data))), sent.data...))
}

// Tick returns a probe to send as a datagram, or nil.
func (s *Sender) Tick(now time.Duration) []byte {
	isAnswered := s.IsAnswered(now)
	if !isAnswered {
		s.releaseMessages(func(index int) bool { return now-s.segments[index].sentAt > statusTimeout })
	}
	isOverdue := len(s.segments) > 0 && (now < s.lossyUntil || now-s.segments[0].sentAt >= streamMargin)
	if (!isAnswered || !isOverdue) && now-s.probedAt < idleProbeInterval {
		return nil
	}
	s.probedAt = now
	return s.newHeader(kindProbe, uint64(now)).appendTo(nil)
}

// Reset abandons the retained messages, because the receiver's process has ended.
func (s *Sender) Reset() {
	s.releaseMessages(func(int) bool { return true })
	s.answeredUntil, s.lossyUntil = 0, 0
}

// releaseMessages drops the leading messages all of whose segments isDone selects.
func (s *Sender) releaseMessages(isDone func(index int) bool) {
	count := 0
	for index := 0; index < len(s.segments) && isDone(index); index++ {
		if s.segments[index].isLast {
			count = index + 1
		}
	}
	for _, released := range s.segments[:count] {
		s.retainedBytes -= len(released.data)
	}
	clear(s.segments[:count])
	s.segments, s.first = s.segments[count:], s.first+uint64(count)
}

// HandleStatus takes a datagram from the receiver, and returns those that repair what it lacks.
func (s *Sender) HandleStatus(now time.Duration, datagram []byte) (datagrams [][]byte, err error) {
	received, err := parseStatus(datagram)
	if err != nil || received.senderID != s.id || received.probeTime <= s.lastStatus.probeTime {
		return nil, err
	}
	newCount := min(received.receivedCount-min(s.lastStatus.receivedCount, received.receivedCount), maxCredit)
	s.credit = min(s.credit+1+creditPerSegment*int(newCount), maxCredit)
	s.lastStatus, s.answeredUntil = received, now+statusTimeout
	s.releaseMessages(func(index int) bool { return s.first+uint64(index) < received.next })
	for index := 0; index < len(s.segments) && s.credit > 0; index++ {
		sent, sequence, margin := s.segments[index], s.first+uint64(index), streamMargin
		if sent.isDatagram {
			margin = datagramMargin
		}
		if sequence >= received.next+windowLength {
			break
		}
		if received.hasSegment(sequence) || sent.sentAt+margin > time.Duration(received.probeTime) {
			continue
		}
		datagrams = s.appendDatagram(datagrams, now, index)
		if sent.isDatagram {
			// Every later message waits for this segment, and each further loss costs a round trip.
			datagrams, s.lossyUntil = s.appendDatagram(datagrams, now, index), now+lossMemory
		}
	}
	return datagrams, nil
}
