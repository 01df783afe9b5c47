package repair

import (
	"fmt"
	"maps"
)

// maxPendingCount bounds the segments that wait for an earlier one.
const maxPendingCount = 1 << 16

// Receiver puts one sender's segments in order. It is not safe for concurrent use.
type Receiver struct {
	// MaxMessageBytes bounds a message.
	MaxMessageBytes int

	senderID uint64
	// next is the first missing segment. partial holds those of its message before it, and pending later ones.
	next          uint64
	partial       []byte
	pending       map[uint64]segment
	receivedCount uint64
}

// HandlePacket takes a frame or a datagram, and retains it. It returns the messages that are now complete, in order,
// and for a probe the datagram that answers it.
func (r *Receiver) HandlePacket(packet []byte) (messages [][]byte, answer []byte, err error) {
	h, payload, err := parsePacket(packet)
	if err != nil {
		return nil, nil, err
	}
	if h.senderID != r.senderID || r.pending == nil {
		*r = Receiver{MaxMessageBytes: r.MaxMessageBytes, senderID: h.senderID, pending: map[uint64]segment{}}
	}
	if h.first > r.next {
		r.skipTo(h.first)
	}
	switch count := countSegments(payload); {
	case len(payload) > r.MaxMessageBytes:
		return nil, nil, fmt.Errorf("message of %d bytes exceeds the limit of %d", len(payload), r.MaxMessageBytes)
	case h.kind == kindMessage && h.value == r.next:
		messages, r.receivedCount = [][]byte{payload}, r.receivedCount+uint64(count)
		r.skipTo(r.next + uint64(count))
	case h.kind == kindMessage:
		for index := range count {
			data, isLast := getSegment(payload, index)
			r.addSegment(h.value+uint64(index), segment{data: data, isLast: isLast})
		}
	case h.kind == kindSegment || h.kind == kindLastSegment:
		r.addSegment(h.value, segment{data: payload, isLast: h.kind == kindLastSegment})
	case h.kind != kindProbe:
		return nil, nil, fmt.Errorf("packet kind %d is unknown", h.kind)
	}
	if messages, err = r.appendCompleteMessages(messages); h.kind == kindProbe {
		answer = r.getStatus(h.value).appendTo(nil)
	}
	return messages, answer, err
}

func (r *Receiver) skipTo(next uint64) {
	r.next, r.partial = next, nil
	maps.DeleteFunc(r.pending, func(sequence uint64, _ segment) bool { return sequence < next })
}

func (r *Receiver) addSegment(sequence uint64, received segment) {
	_, isKnown := r.pending[sequence]
	if !isKnown && sequence >= r.next && sequence-r.next < maxPendingCount {
		r.pending[sequence] = received
		r.receivedCount++
	}
}

func (r *Receiver) appendCompleteMessages(messages [][]byte) ([][]byte, error) {
	for received, found := r.pending[r.next]; found; received, found = r.pending[r.next] {
		delete(r.pending, r.next)
		r.next++
		if r.partial = append(r.partial, received.data...); len(r.partial) > r.MaxMessageBytes {
			r.partial = nil
			return messages, fmt.Errorf("the segments of a message exceed the limit of %d bytes", r.MaxMessageBytes)
		}
		if received.isLast {
			messages, r.partial = append(messages, r.partial), nil
		}
	}
	return messages, nil
}

func (r *Receiver) getStatus(probeTime uint64) status {
	result := status{senderID: r.senderID, probeTime: probeTime, next: r.next, receivedCount: r.receivedCount}
	for sequence := range r.pending {
		if offset := sequence - r.next; offset < windowLength {
			result.bitmap = append(result.bitmap, make([]byte, max(int(offset/8)+1-len(result.bitmap), 0))...)
			result.bitmap[offset/8] |= 1 << (offset % 8)
		}
	}
	return result
}
