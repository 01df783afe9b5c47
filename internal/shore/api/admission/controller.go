// Package admission bounds the CPU time and memory that API requests take.
package admission

import (
	"context"
	"runtime"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Go's scheduler has no priorities, so ingestion waits behind every runnable request at each of its
// steps. These limits keep that queue short; journal/isolation.md has the measurements.
const (
	// SmallReadSlotCount limits a site's small reads in progress. A read takes one slot, and one
	// more per streamsPerSlot streams, which cost about as much as a request.
	SmallReadSlotCount = 64
	StreamsPerSlot     = 100
	// The large replies of one kind that are in memory at one time.
	siteReplyCount, nodeReplyCount = 8, 12
	// The scans of one kind that hold decoded samples at one time.
	siteScanCount, nodeScanCount = 6, 8
	// decodingQueueName, which is no site's name, takes turns with the sites for the spans of all scans.
	decodingQueueName = "*/history"
)

// Controller bounds the CPU and memory that requests take, so that they delay neither ingestion nor
// the requests of other sites. Small reads never wait for large ones.
type Controller struct {
	SmallReads *Limiter
	// A scan of StreamHistory runs at its client's pace, so no unary read waits for its slot.
	scans, StreamScans *Limiter
	// Cores is held only while a large request computes, never while it waits for a peer or a client.
	Cores                        *Limiter
	ValueReplies, HistoryReplies ReplyLimiters
}

// ReplyLimiters gives forwarded requests their own slots, or two nodes could wait for each other.
type ReplyLimiters struct {
	Direct, Forwarded *Limiter
}

// New returns a controller whose slots are all free.
func New() Controller {
	newReplyLimiters := func() ReplyLimiters {
		return ReplyLimiters{
			NewLimiter("large replies", siteReplyCount, nodeReplyCount),
			NewLimiter("large replies", siteReplyCount, nodeReplyCount),
		}
	}
	coreCount := max(runtime.GOMAXPROCS(0)/2, 1)
	return Controller{
		SmallReads:     NewLimiter("reads", SmallReadSlotCount, 0),
		scans:          NewLimiter("history reads", siteScanCount, nodeScanCount),
		StreamScans:    NewLimiter("history streams", siteScanCount, nodeScanCount),
		Cores:          NewLimiter("large reads", coreCount, coreCount),
		ValueReplies:   newReplyLimiters(),
		HistoryReplies: newReplyLimiters(),
	}
}

// RunOnCore calls compute, which must not block, once the site has one of the cores for large requests.
func (a *Controller) RunOnCore(ctx context.Context, site string, compute func() error) error {
	release, err := a.Cores.Admit(ctx, site, 1)
	if err != nil {
		return err
	}
	defer release()
	return compute()
}

// RunScan calls read once the site may start another read of the twin's history. A scan can take
// long, so its wait lasts as long as a request may.
func (a *Controller) RunScan(ctx context.Context, site string, read func(context.Context) error) error {
	release, err := a.scans.Acquire(ctx, site, 1, RequestTimeout)
	if err != nil {
		return err
	}
	defer release()
	return read(a.NewScanContext(ctx))
}

// NewScanContext returns a context whose history reads decode on the cores for large requests.
func (a *Controller) NewScanContext(ctx context.Context) context.Context {
	return history.WithAdmission(ctx, func(ctx context.Context) (func(), error) {
		return a.Cores.Acquire(ctx, decodingQueueName, 1, RequestTimeout)
	})
}

// RequestTimeout limits a unary request.
const RequestTimeout = time.Minute
