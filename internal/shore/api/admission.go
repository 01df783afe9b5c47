package api

import (
	"context"
	"runtime"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Go's scheduler has no priorities, so ingestion waits behind every runnable request at each of its
// steps. These limits keep that queue short; journal/isolation.md has the measurements.
const (
	// smallReadSlotCount limits a site's small reads in progress. A read takes one slot, and one
	// more per streamsPerSlot streams, which cost about as much as a request.
	smallReadSlotCount, streamsPerSlot = 64, 100
	// The large replies of one kind that are in memory at one time.
	siteReplyCount, nodeReplyCount = 8, 12
	// The scans of one kind that hold decoded samples at one time.
	siteScanCount, nodeScanCount = 6, 8
	// decodingQueueName, which is no site's name, takes turns with the sites for the spans of all scans.
	decodingQueueName = "*/history"

	// A read of values is large if its patterns probably select more than largeStreamCount streams.
	largeStreamCount = 2000
	// A wildcard is assumed to match this many devices or channels.
	typicalDeviceCount, typicalChannelCount = 600, 80
)

// admission bounds the CPU and memory that requests take, so that they delay neither ingestion nor
// the requests of other sites. Small reads never wait for large ones.
type admission struct {
	smallReads *limiter
	// A scan of StreamHistory runs at its client's pace, so no unary read waits for its slot.
	scans, streamScans *limiter
	// cores is held only while a large request computes, never while it waits for a peer or a client.
	cores                        *limiter
	valueReplies, historyReplies replyLimiters
}

// replyLimiters gives forwarded requests their own slots, or two nodes could wait for each other.
type replyLimiters struct {
	direct, forwarded *limiter
}

func newAdmission() admission {
	newReplyLimiters := func() replyLimiters {
		return replyLimiters{newLimiter("large replies", siteReplyCount, nodeReplyCount), newLimiter("large replies", siteReplyCount, nodeReplyCount)}
	}
	coreCount := max(runtime.GOMAXPROCS(0)/2, 1)
	return admission{
		smallReads: newLimiter("reads", smallReadSlotCount, 0), scans: newLimiter("history reads", siteScanCount, nodeScanCount),
		streamScans: newLimiter("history streams", siteScanCount, nodeScanCount),
		cores:       newLimiter("large reads", coreCount, coreCount), valueReplies: newReplyLimiters(), historyReplies: newReplyLimiters(),
	}
}

// estimateStreamCount returns the number of streams that the patterns of targets probably select.
func estimateStreamCount(targets ...*target) (streamCount int64) {
	for _, t := range targets {
		for _, p := range t.patterns {
			count := int64(1)
			if !p.Device.IsLiteral() {
				count *= typicalDeviceCount
			}
			if !p.Channel.IsLiteral() {
				count *= typicalChannelCount
			}
			streamCount += count
		}
	}
	return streamCount
}

// getQueueName returns the site under which a request about targets queues. Requests that span
// sites share one queue.
func getQueueName(targets []*target) string {
	if len(targets) > 1 {
		return "*"
	}
	return targets[0].Site
}

// admit takes a slot for the large reply about targets. The request holds it until the reply is sent.
func (r replyLimiters) admit(ctx context.Context, targets ...*target) (err error) {
	c, slots := getCaller(ctx), r.direct
	if c.isForwarded {
		slots = r.forwarded
	}
	c.reply.site, c.reply.memorySlots = getQueueName(targets), slots
	c.reply.releaseMemory, err = slots.admit(ctx, c.reply.site, 1)
	return err
}

// admitValueReply takes a slot for a reply with the values of targets, if that is large.
func (s *Server) admitValueReply(ctx context.Context, targets []*target) error {
	if estimateStreamCount(targets...) <= largeStreamCount {
		return nil
	}
	return s.admission.valueReplies.admit(ctx, targets...)
}

// findValueTargets is findTargets for a request that returns a message per stream.
func (s *Server) findValueTargets(ctx context.Context, texts []string) ([]*target, error) {
	targets, err := s.findTargets(ctx, texts)
	if err == nil {
		err = s.admitValueReply(ctx, targets)
	}
	return targets, err
}

// runOnCore calls compute, which must not block, once the site has one of the cores for large requests.
func (s *site) runOnCore(ctx context.Context, compute func() error) error {
	release, err := s.admission.cores.admit(ctx, s.name, 1)
	if err != nil {
		return err
	}
	defer release()
	return compute()
}

// runScan calls read once the site may start another read of the twin's history. A scan can take
// long, so its wait lasts as long as a request may.
func (s *site) runScan(ctx context.Context, read func(context.Context) error) error {
	release, err := s.admission.scans.acquire(ctx, s.name, 1, replyTimeout)
	if err != nil {
		return err
	}
	defer release()
	return read(s.admission.newScanContext(ctx))
}

// newScanContext returns a context whose history reads decode on the cores for large requests.
func (a *admission) newScanContext(ctx context.Context) context.Context {
	return history.WithAdmission(ctx, func(ctx context.Context) (func(), error) {
		return a.cores.acquire(ctx, decodingQueueName, 1, replyTimeout)
	})
}

// admitEncoding takes a core until the next write, if the reply is large.
func (a *admission) admitEncoding(ctx context.Context) (err error) {
	if w := &getCaller(ctx).reply; w.site != "" {
		w.finishEncoding()
		w.releaseCore, err = a.cores.admit(ctx, w.site, 1)
	}
	return err
}

// newInterceptor returns an interceptor that calls admitEncoding for unary replies.
func (a *admission) newInterceptor() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err == nil {
				err = a.admitEncoding(ctx)
			}
			return response, err
		}
	}
}
