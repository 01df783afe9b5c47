package send

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

// FlowHandler receives what shore sends back about a flow. Neither method is called after Close.
type FlowHandler interface {
	// HandleRejection reports that no more of the flow's payloads will be saved.
	HandleRejection(flow *Flow)
	// HandleDirective passes on a protocol.Reply's payload, which is valid during the call. A reply
	// that a later one has replaced on shore is skipped.
	HandleDirective(payload []byte)
}

// Flow carries consecutive payloads of one segment.
type Flow struct {
	queue   *classQueue
	handle  uint16
	handler FlowHandler
	// firstSequence belongs to the first payload, which follows the binding.
	firstSequence uint64
	// writtenCount and savedCount count messages, the binding included.
	writtenCount, savedCount uint64
	unsavedBytes             int
	// queuedCount counts the messages that are not wholly in blocks. It has no meaning once isStopped.
	queuedCount int
	// unsaved holds the chunks that are in blocks, from the one with index savedIndex.
	unsaved    []sentChunk
	savedIndex uint64
	// openSerials holds the feeds' announced serials at the start of a flow that reuses its handle. An item up to them
	// is for an earlier flow, since the acknowledgement that freed the handle announced it.
	openSerials [link.FeedCount]uint64
	// control is the flow that the binding names, until that is committed. referenceCount counts the flows whose
	// control is this one.
	control        *Flow
	referenceCount int
	// forget, unless it is nil, keeps later bindings from naming the flow.
	forget func()
	// isStopped is set by a rejection or by Close; the flow's queued messages are then dropped.
	isStopped, isClosed bool
}

type sentChunk struct {
	block      *sentBlock
	size       int
	isFragment bool
}

// Write queues a copy of the segment's next payload. It fails if the flow holds too much unsaved data.
func (f *Flow) Write(now time.Duration, payload []byte) error { return f.write(now, payload, false) }

// WriteShared is Write for a codec frame whose checksum may be combined with those of its block. It can then wait
// for the repair of another flow's previous frame.
func (f *Flow) WriteShared(now time.Duration, frame []byte) error {
	isValid := len(frame) >= codec.ChecksumSize && (f.queue.class != link.High || codec.GetCodeBitCount(frame) > 0)
	return f.write(now, frame, isValid && f.canShare())
}

func (f *Flow) write(now time.Duration, payload []byte, isShared bool) error {
	switch {
	case len(payload) > protocol.MaxPayloadSize:
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d", len(payload), protocol.MaxPayloadSize)
	case f.writtenCount-f.savedCount >= link.MaxUnsavedCount || f.unsavedBytes+len(payload) > link.MaxUnsavedBytes:
		return fmt.Errorf("the segment's unsaved payloads exceed %d messages or %d bytes", link.MaxUnsavedCount,
			link.MaxUnsavedBytes)
	case f.queue.queuedBytes > maxQueuedBytes:
		return fmt.Errorf("the queue of class %d exceeds %d bytes", f.queue.class, maxQueuedBytes)
	}
	f.enqueueMessage(queuedMessage{flow: f, payload: bytes.Clone(payload), queueTime: now, isShared: isShared})
	return nil
}

func (f *Flow) enqueue(now time.Duration, payload []byte) {
	f.enqueueMessage(queuedMessage{flow: f, payload: payload, queueTime: now})
}

func (f *Flow) enqueueMessage(message queuedMessage) {
	f.writtenCount++
	if !f.isStopped {
		f.unsavedBytes += len(message.payload)
		f.queuedCount++
		f.queue.pushMessage(message)
	}
}

// Expedite moves the flow's unsent messages ahead of all in their queue that were not expedited.
func (f *Flow) Expedite() {
	start := slices.IndexFunc(f.queue.messages, func(message queuedMessage) bool { return !message.isExpedited })
	if start >= 0 {
		f.moveMessages(start)
	}
}

// moveMessages moves the flow's messages from the index start on to that index, and gives them the wait of the message
// that was there.
func (f *Flow) moveMessages(start int) {
	messages, count := f.queue.messages[start:], 0
	for index, message := range messages {
		if message.flow == f {
			message.queueTime, message.isExpedited = messages[0].queueTime, true
			copy(messages[count+1:index+1], messages[count:index])
			messages[count] = message
			count++
		}
	}
}

// GetHandle returns the number by which blocks name the flow. Consecutive handles take the fewest bits.
func (f *Flow) GetHandle() uint16 { return f.handle }

// GetNextSequence returns the sequence number of the payload that Write takes next.
func (f *Flow) GetNextSequence() uint64 { return f.firstSequence + f.writtenCount - 1 }

// GetFirstUnsaved returns the end of the prefix that is committed and that the twin verified.
func (f *Flow) GetFirstUnsaved() uint64 { return f.firstSequence + max(f.savedCount, 1) - 1 }

// Close drops the flow's unsent payloads and stops the repair of the others.
func (f *Flow) Close() {
	if !f.isClosed {
		f.isClosed = true
		f.stop()
		f.releaseIfDone()
	}
}

func (f *Flow) stop() {
	f.isStopped, f.queue.hasStoppedFlows = true, true
	if f.forget != nil {
		f.forget()
	}
}

// advance drops the committed prefix of unsaved.
func (f *Flow) advance() {
	if len(f.unsaved) == 0 {
		return
	}
	for len(f.unsaved) > 0 && f.unsaved[0].block.isCommitted {
		f.unsavedBytes -= f.unsaved[0].size
		if !f.unsaved[0].isFragment && !f.isStopped {
			f.savedCount++
		}
		f.unsaved = f.unsaved[1:]
		f.savedIndex++
		f.releaseControl()
	}
	f.releaseIfDone()
}

// releaseIfDone has the flow's close reported once no block can refer to its handle any more.
func (f *Flow) releaseIfDone() {
	if f.isClosed && len(f.unsaved) == 0 && f.referenceCount == 0 {
		f.releaseControl()
		f.queue.closedHandles = append(f.queue.closedHandles, f.handle)
	}
}
