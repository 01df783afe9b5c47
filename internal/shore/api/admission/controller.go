// Package admission bounds the CPU time and memory that API requests take, and divides both
// between tokens and sites.
package admission

import (
	"context"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/history"
)

// RequestTimeout limits a unary request.
const RequestTimeout = time.Minute

// Go's scheduler has no priorities, so ingestion waits behind every runnable request at each of its
// steps. These limits keep that queue short; journal/decisions/isolation.md has the measurements.
const (
	// SmallReadSlotCount limits a site's small reads in progress. A read takes one slot, and one
	// more per streamsPerSlot streams, which cost about as much as a request.
	SmallReadSlotCount = 64
	streamsPerSlot     = 100
	// MaxSmallStreamCount is the most streams that a small read selects.
	MaxSmallStreamCount = 2000
	// SiteScanCount and nodeScanCount limit the scans of one kind that hold decoded samples at one time.
	SiteScanCount, nodeScanCount = 6, 8
	// TokenScanCount leaves a scan to another token.
	TokenScanCount = SiteScanCount - 1
	// decodingQueueName, which is no site's name, takes turns with the sites for the spans of all scans.
	decodingQueueName = "*/history"
	feedQueueName     = "*"
)

// These limit the commands in flight. A replica drops the oldest ones, of any token, beyond 8 MiB.
const tokenCommandBytes, siteCommandBytes, commandOverheadBytes = 2 << 20, 6 << 20, 1 << 10

// Controller bounds the CPU and memory that requests take, so that they delay neither ingestion nor
// the requests of other sites and tokens. Small reads never wait for large ones.
type Controller struct {
	smallReads *Limiter
	// commands has a slot per byte.
	commands *Limiter
	// A scan of StreamHistory runs at its client's pace, so no unary read waits for its slot.
	scans, StreamScans *Limiter
	// cores is held only while a large request computes, never while it waits for a peer or a client.
	cores *Limiter
	// feeds is held while a subscription builds or encodes a message. All sites share one queue.
	feeds *Limiter

	memory       budget
	refusalCount atomic.Int64
}

// New returns a controller that gives large requests coreCount cores, and all requests memoryBytes.
func New(coreCount int, memoryBytes int64) *Controller {
	scanCounts := SlotCounts{Token: TokenScanCount, Site: SiteScanCount, Node: nodeScanCount}
	cores := int64(coreCount)
	return &Controller{
		smallReads:  NewLimiter("reads", SlotCounts{Token: SmallReadSlotCount, Site: SmallReadSlotCount}),
		commands:    NewLimiter("commands", SlotCounts{Token: tokenCommandBytes, Site: siteCommandBytes}),
		scans:       NewLimiter("history reads", scanCounts),
		StreamScans: NewLimiter("history streams", scanCounts),
		cores:       NewLimiter("large reads", SlotCounts{Token: cores, Site: cores, Node: cores}),
		feeds:       NewLimiter("subscriptions", SlotCounts{Token: cores, Site: cores + 1}),
		memory: budget{
			totalBytes: memoryBytes, tokens: map[string]*tokenAccounts{}, waiting: map[*Request]int{},
		},
	}
}

// GetReservedBytes returns the memory that all requests hold.
func (c *Controller) GetReservedBytes() int64 {
	c.memory.mutex.Lock()
	defer c.memory.mutex.Unlock()
	return c.memory.usedBytes
}

// GetRefusalCount returns the number of requests that were refused for lack of memory.
func (c *Controller) GetRefusalCount() int64 { return c.refusalCount.Load() }

// AdmitSmallRead takes site's slots for a read of streamCount streams, at most MaxSmallStreamCount.
func (c *Controller) AdmitSmallRead(ctx context.Context, site string, streamCount int64) (release func(), err error) {
	return c.smallReads.Admit(ctx, site, 1+streamCount/streamsPerSlot)
}

// AdmitCommand takes site's slots for a command of byteCount bytes, until its result is known.
func (c *Controller) AdmitCommand(ctx context.Context, site string, byteCount int) (release func(), err error) {
	return c.commands.Admit(ctx, site, int64(byteCount)+commandOverheadBytes)
}

// RunOnCore calls compute, which must not block, once the site has one of the cores for large requests.
func (c *Controller) RunOnCore(ctx context.Context, site string, compute func() error) error {
	release, err := c.cores.Admit(ctx, site, 1)
	if err != nil {
		return err
	}
	defer release()
	return compute()
}

// RunFeedStep calls compute, a part of a subscription's work that does not block, in the turn of its token.
func (c *Controller) RunFeedStep(ctx context.Context, compute func() error) error {
	release, err := c.feeds.Acquire(ctx, feedQueueName, 1, RequestTimeout)
	if err != nil {
		return err
	}
	defer release()
	return compute()
}

// RunScan calls read once the site may start another read of the twin's history. A scan can take
// long, so its wait lasts as long as a request may.
func (c *Controller) RunScan(ctx context.Context, site string, read func(context.Context) error) error {
	release, err := c.scans.Acquire(ctx, site, 1, RequestTimeout)
	if err != nil {
		return err
	}
	defer release()
	return read(c.NewScanContext(ctx, func() {}))
}

// NewScanContext returns a context whose history reads decode on the cores for large requests. They call
// reportProgress, from any goroutine, for each span.
func (c *Controller) NewScanContext(ctx context.Context, reportProgress func()) context.Context {
	return history.WithAdmission(ctx, func(ctx context.Context) (func(), error) {
		reportProgress()
		return c.cores.Acquire(ctx, decodingQueueName, 1, RequestTimeout)
	})
}
