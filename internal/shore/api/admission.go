package api

import (
	"context"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

const (
	// A read of values is large if its patterns probably select more than largeStreamCount streams.
	largeStreamCount = 2000
	// A wildcard is assumed to match this many devices or channels.
	typicalDeviceCount, typicalChannelCount = 600, 80
)

// estimateStreamCount returns the number of streams that the patterns of targets probably select.
func estimateStreamCount(targets ...*selection.Target) (streamCount int64) {
	for _, t := range targets {
		for _, p := range t.Patterns {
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
func getQueueName(targets []*selection.Target) string {
	if len(targets) > 1 {
		return "*"
	}
	return targets[0].Site
}

// admitReply takes a slot for the large reply about targets. The request holds it until the reply is sent.
func admitReply(ctx context.Context, r admission.ReplyLimiters, targets ...*selection.Target) (err error) {
	c, slots := getCaller(ctx), r.Direct
	if c.isForwarded {
		slots = r.Forwarded
	}
	c.reply.Site, c.reply.MemorySlots = getQueueName(targets), slots
	c.reply.ReleaseMemory, err = slots.Admit(ctx, c.reply.Site, 1)
	return err
}

// admitValueReply takes a slot for a reply with the values of targets, if that is large.
func (s *Server) admitValueReply(ctx context.Context, targets []*selection.Target) error {
	if estimateStreamCount(targets...) <= largeStreamCount {
		return nil
	}
	return admitReply(ctx, s.admission.ValueReplies, targets...)
}

// findValueTargets is findTargets for a request that returns a message per stream.
func (s *Server) findValueTargets(ctx context.Context, texts []string) ([]*selection.Target, error) {
	targets, err := s.findTargets(ctx, texts)
	if err == nil {
		err = s.admitValueReply(ctx, targets)
	}
	return targets, err
}

// admitEncoding takes a core until the next write, if the reply is large.
func (s *Server) admitEncoding(ctx context.Context) (err error) {
	if w := &getCaller(ctx).reply; w.Site != "" {
		w.FinishEncoding()
		w.ReleaseCore, err = s.admission.Cores.Admit(ctx, w.Site, 1)
	}
	return err
}

// newEncodingInterceptor returns an interceptor that calls admitEncoding for unary replies.
func (s *Server) newEncodingInterceptor() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := next(ctx, request)
			if err == nil {
				err = s.admitEncoding(ctx)
			}
			return response, err
		}
	}
}
