package api

import (
	"context"
	"strconv"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/protocol/packed"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// coalesceInterval trades lag for system calls; see journal/subscriptions.md.
	coalesceInterval = 20 * time.Millisecond
	// A message takes no further batch once it holds maxMessageSize bytes of rows, or
	// maxUnpackedStreamCount values.
	maxMessageSize         = 512 << 10
	maxUnpackedStreamCount = 10_000
)

// Subscribe implements TwinService.
func (s *Server) Subscribe(ctx context.Context, request *apiv1.SubscribeRequest, stream *connect.ServerStream[apiv1.SubscribeResponse]) error {
	targets, err := s.findTargets(ctx, request.Streams)
	if err != nil {
		return err
	}
	r := relay[apiv1.SubscribeRequest, apiv1.SubscribeResponse]{
		server: s, patterns: request.Streams, requestHash: hashRequest(append([]string{strconv.FormatBool(request.Packed)}, request.Streams...)...),
		coalesceInterval: coalesceInterval, method: failover.Stub.Subscribe, getProgress: (*apiv1.SubscribeResponse).GetProgress,
		newFeed: func(local *site, t *target) feed[apiv1.SubscribeResponse] {
			return &sampleFeed{
				site: local, isPacked: request.Packed, encoder: local.acquireEncoder(t.patterns),
				message: &apiv1.SubscribeResponse{}, rows: packed.AppendPrefix(nil), isLayoutSent: map[uint32]bool{},
			}
		},
		newRequest: func(cursors [][]byte) *apiv1.SubscribeRequest {
			return &apiv1.SubscribeRequest{Streams: request.Streams, Packed: request.Packed, Cursors: cursors}
		},
		newMessage: func(progress *apiv1.Progress) *apiv1.SubscribeResponse {
			return &apiv1.SubscribeResponse{Progress: progress}
		},
	}
	return r.serve(ctx, targets, request.Cursors, stream)
}

// sampleFeed is the feed of Subscribe.
type sampleFeed struct {
	site         *site
	isPacked     bool
	encoder      *rowEncoder
	isLayoutSent map[uint32]bool

	// The next message. Its samples are in rows if isPacked is set, and otherwise in values.
	message *apiv1.SubscribeResponse
	rows    []byte
	values  []liveValue
}

// resume needs no state: the log position determines what the subscriber holds.
func (f *sampleFeed) resume(*cursor) bool { return true }

func (f *sampleFeed) close() { f.site.releaseEncoder(f.encoder) }

func (f *sampleFeed) addSnapshot(state *snapshot) error {
	if !f.isPacked && len(state.values) > maxUnpackedStreamCount {
		return newError(connect.CodeInvalidArgument, "the patterns select %d streams of site %q; without packed the limit is %d",
			len(state.values), f.site.name, maxUnpackedStreamCount)
	}
	f.encoder.mutex.Lock()
	defer f.encoder.mutex.Unlock()
	for index := range state.announcements {
		f.addAnnouncement(&state.announcements[index])
	}
	if !f.isPacked {
		for value := range state.iterateValues() {
			f.values = append(f.values, value)
		}
		return nil
	}
	f.rows = f.site.packSnapshot(f.message, f.rows, state)
	// The snapshot numbered its own layouts, which may have replaced the encoder's.
	clear(f.isLayoutSent)
	return nil
}

func (f *sampleFeed) addAnnouncement(announcement *twin.Announcement) {
	p := f.encoder.project(announcement.Device)
	if len(p.columns[announcement.Priority]) == 0 {
		return
	}
	channels := p.channels
	if f.isPacked && (announcement.Kind == twin.Widen || announcement.Kind == twin.Narrow) {
		// One decision can change every stream's bound, and a packed subscriber has the layouts.
		channels = nil
	}
	f.message.Announcements = append(f.message.Announcements, convertAnnouncement(f.site.name, announcement, channels))
}

func (f *sampleFeed) hasSamples() bool { return len(f.rows) > packed.PrefixSize || len(f.values) > 0 }

func (f *sampleFeed) addBatches(batches []*twin.Batch) (count int, hasChanges bool) {
	f.encoder.mutex.Lock()
	defer f.encoder.mutex.Unlock()
	for _, batch := range batches {
		// A message's devices and announcements precede all of its samples, so they must not
		// join the samples of an earlier batch.
		mustLead := len(batch.Devices)+len(batch.Announcements) > 0
		if (mustLead && f.hasSamples()) || len(f.rows) >= maxMessageSize || len(f.values)+len(f.message.Announcements) >= maxUnpackedStreamCount {
			break
		}
		f.addBatch(batch)
		count++
	}
	return count, f.hasSamples() || len(f.message.Devices)+len(f.message.Announcements) > 0
}

func (f *sampleFeed) addBatch(batch *twin.Batch) {
	for _, device := range batch.Devices {
		if p := f.encoder.project(device); f.isPacked && len(p.channels) > 0 {
			f.site.describeDevice(f.message, f.isLayoutSent, member{device, p})
		}
	}
	for index := range batch.Announcements {
		f.addAnnouncement(&batch.Announcements[index])
	}
	if f.isPacked {
		f.rows = f.encoder.appendBatch(f.rows, batch)
		return
	}
	for index := range batch.Updates {
		update := &batch.Updates[index]
		for _, value := range iterateSamples(batch, update, f.encoder.project(update.Device)) {
			f.values = append(f.values, value)
		}
	}
}

func (f *sampleFeed) flush(progress *apiv1.Progress) (*apiv1.SubscribeResponse, []byte) {
	message := f.message
	if message.Progress = progress; len(f.rows) > packed.PrefixSize {
		// The message is sent before the next one is collected, so they can share the buffer.
		message.Rows = f.rows
	}
	builder := valueBuilder{site: f.site, nowMs: progress.ClusterTimeMs}
	for index := range f.values {
		message.Values = append(message.Values, builder.build(&f.values[index]))
	}
	f.message, f.rows, f.values = &apiv1.SubscribeResponse{}, f.rows[:packed.PrefixSize], f.values[:0]
	return message, nil
}
