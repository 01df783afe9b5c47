package server

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

const (
	// maxLargeReplyCount limits the large replies of one kind that are in memory at one time.
	maxLargeReplyCount = 8
	admissionTimeout   = 5 * time.Second

	// A read of values is large if its patterns probably select more than largeStreamCount streams.
	largeStreamCount = 2000
	// A wildcard is assumed to match this many devices or channels.
	typicalDeviceCount, typicalChannelCount = 600, 80
)

// admission queues requests with large replies, so that their memory is bounded and small
// requests never wait for them.
type admission struct {
	// Forwarded requests have their own slots, or two nodes could wait for each other.
	direct, forwarded *semaphore.Weighted
}

func newAdmission() admission {
	return admission{semaphore.NewWeighted(maxLargeReplyCount), semaphore.NewWeighted(maxLargeReplyCount)}
}

// admit takes a slot, which the request holds until its reply is sent.
func (a admission) admit(ctx context.Context) error {
	c, slots := getCaller(ctx), a.direct
	if c.isForwarded {
		slots = a.forwarded
	}
	waitCtx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	if slots.Acquire(waitCtx, 1) != nil {
		return newError(connect.CodeUnavailable, "this node has been busy with %d other large replies for %v", maxLargeReplyCount, admissionTimeout)
	}
	c.heldSlots = slots
	return nil
}

// admitValueRead is admit for a read of targets' values, if that is large.
func (s *Server) admitValueRead(ctx context.Context, targets []*target) error {
	streamCount := 0
	for _, t := range targets {
		for _, p := range t.patterns {
			count := 1
			if !p.Device.IsLiteral() {
				count *= typicalDeviceCount
			}
			if !p.Channel.IsLiteral() {
				count *= typicalChannelCount
			}
			if streamCount += count; streamCount > largeStreamCount {
				return s.valueReads.admit(ctx)
			}
		}
	}
	return nil
}

// findValueTargets is findTargets for a request that returns a message per stream.
func (s *Server) findValueTargets(ctx context.Context, texts []string) ([]*target, error) {
	targets, err := s.findTargets(ctx, texts)
	if err == nil {
		err = s.admitValueRead(ctx, targets)
	}
	return targets, err
}
