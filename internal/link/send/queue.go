package send

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/link"
)

const (
	// maxQueuedBytes limits the unsent messages of one class.
	maxQueuedBytes = 64 << 20
	// ChunkOverhead is the typical size of a chunk's entry in its block's table.
	ChunkOverhead = 1
	// blockOverhead is the typical size of a block's header.
	blockOverhead = 10
)

type queuedMessage struct {
	flow *Flow
	// payload is the part that is not yet in a block.
	payload   []byte
	queueTime time.Duration
	// isShared means that the payload is a whole frame that is to be sent without its checksum.
	isShared bool
	// isExpedited holds for a prefix of the queue, which starts with the reports.
	isExpedited bool
}

// getSize returns what the message is expected to add to a block.
func (m *queuedMessage) getSize() int {
	switch {
	case !m.isShared:
		return len(m.payload) + ChunkOverhead
	case m.flow.queue.class == link.High:
		// Rounding to the nearest byte leaves half a bit for the handle.
		return max((codec.GetCodeBitCount(m.payload)+4)/8, 1)
	}
	return len(m.payload) - codec.ChecksumSize + ChunkOverhead
}

// classQueue holds a Sender's flows, unsent messages and uncommitted blocks of one class.
type classQueue struct {
	class link.Class
	// flows is indexed by handle. A handle moves from closedHandles into a report, and to
	// freeHandles when that report is saved.
	flows                      []*Flow
	closedHandles, freeHandles []uint16

	messages []queuedMessage
	// queuedBytes is the sum of the messages' getSize.
	queuedBytes     int
	hasStoppedFlows bool

	// blocks is ordered by number.
	blocks     []*sentBlock
	nextNumber uint64
	tableMeter tableMeter
}

// sentBlock is a block that awaits commitment, or a slice of one.
type sentBlock struct {
	number uint64
	data   []byte
	flows  []*Flow
	// fullForm is the block with each frame's own checksum, while data has shared chunks.
	fullForm *link.Block
	// slice and whole are set for a slice, whose flows are those of whole.
	slice *link.Slice
	whole *sentBlock
	repairState
	isCommitted bool
}

func (q *classQueue) addFlow(handler FlowHandler, announcedSerials [link.FeedCount]uint64) (*Flow, error) {
	flow := &Flow{queue: q, handler: handler}
	switch last := len(q.freeHandles) - 1; {
	case last >= 0:
		flow.handle, q.freeHandles = q.freeHandles[last], q.freeHandles[:last]
		q.flows[flow.handle], flow.openSerials = flow, announcedSerials
	case len(q.flows) < link.MaxFlowCount:
		flow.handle, q.flows = uint16(len(q.flows)), append(q.flows, flow)
	default:
		return nil, fmt.Errorf("class %d has reached its limit of %d open segments", q.class, link.MaxFlowCount)
	}
	return flow, nil
}

func (q *classQueue) pushMessage(message queuedMessage) {
	q.messages = append(q.messages, message)
	q.queuedBytes += message.getSize()
}

func (q *classQueue) dropStoppedMessages() {
	if !q.hasStoppedFlows {
		return
	}
	q.hasStoppedFlows = false
	q.messages = slices.DeleteFunc(q.messages, func(message queuedMessage) bool {
		if message.flow.isStopped {
			q.queuedBytes -= message.getSize()
		}
		return message.flow.isStopped
	})
}

// getWait returns how long the oldest unsent message has waited.
func (q *classQueue) getWait(now time.Duration) time.Duration {
	if len(q.messages) == 0 {
		return 0
	}
	return now - q.messages[0].queueTime
}

// canFormBlock reports whether a message waits and the block window is open.
func (q *classQueue) canFormBlock() bool {
	return len(q.messages) > 0 && (len(q.blocks) == 0 || q.nextNumber < q.blocks[0].number+link.BlockWindow)
}

// formBlock moves the oldest messages into a new block of at most maxBytes, or returns nil.
func (q *classQueue) formBlock(maxBytes int) *sentBlock {
	if !q.canFormBlock() {
		return nil
	}
	for budget := maxBytes - blockOverhead; ; {
		chunks := q.selectChunks(budget)
		if len(chunks) == 0 {
			return nil
		}
		sent := q.encodeBlock(chunks)
		if len(sent.data) <= maxBytes {
			q.addBlock(sent, chunks)
			return sent
		}
		budget -= len(sent.data) - maxBytes
	}
}

// selectChunks returns the chunks for the leading messages that fit budget, in queue order.
func (q *classQueue) selectChunks(budget int) []link.Chunk {
	var chunks []link.Chunk
	for _, message := range q.messages {
		item := link.Chunk{Handle: message.flow.handle, Payload: message.payload}
		if message.getSize() > budget {
			if size := budget - ChunkOverhead; size >= link.MinFragmentSize {
				item.Payload, item.IsFragment = item.Payload[:size], true
				chunks = append(chunks, item)
			}
			break
		}
		budget, item.IsShared = budget-message.getSize(), message.isShared
		chunks = append(chunks, item)
	}
	return chunks
}

// encodeBlock numbers the chunks and encodes them with the narrowest index that is unambiguous:
// the Demux has delivered at least each flow's chunks below savedIndex.
func (q *classQueue) encodeBlock(chunks []link.Chunk) *sentBlock {
	b := link.Block{Class: q.class, Number: q.nextNumber, Chunks: slices.Clone(chunks)}
	slices.SortStableFunc(b.Chunks, func(a, b link.Chunk) int { return cmp.Compare(a.Handle, b.Handle) })
	for position := range b.Chunks {
		item := &b.Chunks[position]
		flow := q.flows[item.Handle]
		item.Index = flow.savedIndex + uint64(len(flow.unsaved))
		if position > 0 && b.Chunks[position-1].Handle == item.Handle {
			item.Index = b.Chunks[position-1].Index + 1
		}
		b.IndexWidth = max(b.IndexWidth, bits.Len64(item.Index-flow.savedIndex))
	}
	if b.IndexWidth > link.MaxIndexWidth {
		panic(fmt.Sprintf("link: index width %d exceeds %d despite the limits of Flow.Write", b.IndexWidth,
			link.MaxIndexWidth))
	}
	shared := b.GetSharedForm(func(handle uint16) uint64 { return q.flows[handle].savedIndex })
	sent := &sentBlock{number: b.Number, data: shared.Append(nil)}
	if shared.Sharing != nil {
		for position := range b.Chunks {
			b.Chunks[position].IsShared = false
		}
		sent.fullForm = &b
	}
	return sent
}

func (q *classQueue) addBlock(sent *sentBlock, chunks []link.Chunk) {
	sent.flows, sent.isUrgent = make([]*Flow, len(chunks)), q.class <= link.High
	queuedBytes := q.queuedBytes
	for position, item := range chunks {
		flow := q.flows[item.Handle]
		sent.flows[position] = flow
		flow.unsaved = append(flow.unsaved, sentChunk{sent, len(item.Payload), item.IsFragment})
		message := &q.messages[0]
		q.queuedBytes -= message.getSize()
		if item.IsFragment {
			message.payload, message.isShared = message.payload[len(item.Payload):], false
			q.queuedBytes += message.getSize()
		} else {
			flow.queuedCount--
			*message, q.messages = queuedMessage{}, q.messages[1:]
		}
	}
	if sent.fullForm != nil {
		q.tableMeter.recordBlock(len(sent.data)-(queuedBytes-q.queuedBytes)-2*blockOverhead, len(chunks))
	}
	q.blocks = append(q.blocks, sent)
	q.nextNumber++
}

// emptyIfObsolete replaces a block whose flows have all stopped by an empty one with its number.
// The Demux may apply either.
func (q *classQueue) emptyIfObsolete(sent *sentBlock) {
	if !slices.ContainsFunc(cmp.Or(sent.whole, sent).flows, func(flow *Flow) bool { return !flow.isStopped }) {
		sent.data, sent.slice = (&link.Block{Class: q.class, Number: sent.number}).Append(nil), nil
		sent.fullForm = nil
	}
}

// sliceBlock replaces blocks[index], which exceeds maxBytes, by slices that do not. Each is repaired by itself.
func (q *classQueue) sliceBlock(index, maxBytes int) {
	sent := q.blocks[index]
	sent.useFullForm()
	whole := sent.slice
	if whole == nil {
		whole = &link.Slice{Class: q.class, Number: sent.number, BlockSize: len(sent.data), Data: sent.data}
	}
	var parts []*sentBlock
	offset := whole.Offset
	for data := range slices.Chunk(whole.Data, maxBytes-link.MaxSliceHeaderSize) {
		slice := &link.Slice{
			Class: q.class, Number: sent.number, BlockSize: whole.BlockSize, Offset: offset, Data: data,
		}
		part := &sentBlock{number: sent.number, data: slice.Append(nil), slice: slice, whole: cmp.Or(sent.whole, sent)}
		part.repairState = repairState{isUrgent: sent.isUrgent, isSlice: true, deadline: sent.deadline}
		parts = append(parts, part)
		offset += len(data)
	}
	q.blocks = slices.Replace(q.blocks, index, index+1, parts...)
}

// takeCommitted ends the repair of the blocks in committed, and appends them to dst.
func (q *classQueue) takeCommitted(dst []*sentBlock, committed rangeset.Set) []*sentBlock {
	q.blocks = slices.DeleteFunc(q.blocks, func(sent *sentBlock) bool {
		isCommitted := committed.Contains(sent.number)
		if isCommitted {
			dst = append(dst, cmp.Or(sent.whole, sent))
		}
		return isCommitted
	})
	return dst
}

// markCommitted lets the block's flows count its chunks as saved. A second call has no effect.
func (b *sentBlock) markCommitted() {
	b.isCommitted = true
	for _, flow := range b.flows {
		flow.advance()
	}
	b.data, b.flows = nil, nil
	b.fullForm = nil
}
