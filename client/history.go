package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/pattern"
)

// Query selects the streams that match Patterns, from From, inclusive, to To, exclusive.
// A zero To means the present.
type Query struct {
	Patterns []string
	From, To time.Time
}

// HistorySample is one saved reading. If Quality is Good, it lies within Bound of Number.
type HistorySample struct {
	// TimeMs is the reading's timestamp in Unix milliseconds.
	TimeMs  int64
	Number  Number
	Bound   float64
	Quality Quality
	// IsTimeEstimated means that the device restarted before it had compared the clock of TimeMs
	// with cluster time.
	IsTimeEstimated bool
	// IsHeld is Value.IsHeld. A held sample keeps its Number when its Quality becomes Disputed.
	IsHeld bool
}

// GetDisputeStartMs returns the start of the disputed range that ends at s, if there is one.
func (s *HistorySample) GetDisputeStartMs() (startMs int64, endsDispute bool) {
	if s.Quality != Disputed || s.IsHeld {
		return 0, false
	}
	return s.Number.GetDisputeStartMs(s.TimeMs), true
}

// Series is the next part of one stream's history. Samples and Gaps each ascend in time and
// follow those of the stream's previous Series. Samples have equal times if the device's caller
// gave several readings one timestamp. It is valid only until the visitor returns.
type Series struct {
	Site, Device, Channel, Unit string
	Kind                        Kind
	// TimeResolution is the most by which a sample's time differs from its reading's own timestamp.
	TimeResolution time.Duration
	Samples        []HistorySample
	Gaps           []*apiv1.Gap
	// Progress is the estimated share of the query that is complete, from 0 to 1.
	Progress float64
	// IsUnverified means that the Client has Options.Unverified, so the series can lack what was saved last.
	IsUnverified bool
}

// ReadHistory passes the saved samples and the gaps of a query to visit, one device after
// another, in bounded memory. It continues on another node if one fails. If only some
// sites are unavailable, it reads the others and returns a PartialError.
func (c *Client) ReadHistory(ctx context.Context, query Query, visit func(*Series) error) error {
	patterns, err := pattern.ParseList(query.Patterns)
	if err != nil {
		return err
	}
	routes, err := c.findRoutes(ctx, patterns, true)
	var partial PartialError
	for index, r := range routes {
		reader := historyReader{series: Series{Site: r.site}, visit: func(series *Series) error {
			c.session.Invalidate(r.site)
			series.Progress = (float64(index) + series.Progress) / float64(len(routes))
			return visit(series)
		}}
		err := reader.run(c.restrictToSites(ctx, r.site), r.pool, query)
		if err == nil {
			continue
		}
		if reader.visitErr != nil || !failover.IsUnavailable(err) || len(partial.Sites) == len(routes)-1 {
			return err
		}
		partial.Sites = append(partial.Sites, &apiv1.SiteError{Site: r.site, Reason: failover.GetMessage(err)})
	}
	return cmp.Or(err, partial.getError())
}

// historyReader reads one site. After a failure it reads the current device again and drops
// what it has already delivered.
type historyReader struct {
	visit      func(*Series) error
	visitCount int
	visitErr   error
	series     Series
	// delivered holds, for each channel of series.Device, where its samples and gaps end.
	delivered map[string]deliveredRange
}

type deliveredRange struct {
	lastSampleMs, gapsEndMs int64
	// deliveredCount samples at lastSampleMs were delivered, and receivedCount came in this attempt.
	deliveredCount, receivedCount int
}

// addSample reports whether a sample at timeMs is yet to be delivered.
func (r *deliveredRange) addSample(timeMs int64) bool {
	if timeMs < r.lastSampleMs {
		return false
	}
	if timeMs > r.lastSampleMs {
		r.lastSampleMs = timeMs
		r.deliveredCount = 0
		r.receivedCount = 0
	}
	r.receivedCount++
	isNew := r.receivedCount > r.deliveredCount
	r.deliveredCount = max(r.deliveredCount, r.receivedCount)
	return isNew
}

func (r *historyReader) run(ctx context.Context, pool *failover.Pool, query Query) error {
	stream := failover.Follower[apiv1.StreamHistoryRequest, apiv1.StreamHistoryResponse]{
		Pool: pool, Method: failover.Stub.StreamHistory, Timeout: failover.QueryTimeout,
	}
	for attemptCount := 1; ; attemptCount++ {
		visitCount := r.visitCount
		for channel, end := range r.delivered {
			end.receivedCount = 0
			r.delivered[channel] = end
		}
		request := &apiv1.StreamHistoryRequest{
			Streams: query.Patterns, From: convertTime(query.From), To: convertTime(query.To),
			FirstDevice: r.series.Device,
		}
		err := stream.Receive(ctx, request, func(message *apiv1.StreamHistoryResponse) error {
			r.visitErr = r.handleMessage(message)
			return r.visitErr
		})
		if r.visitCount > visitCount {
			attemptCount = 0
		}
		// Every node gets one attempt to deliver something new.
		if r.visitErr != nil || !failover.IsUnavailable(err) || attemptCount == pool.Len() {
			return err
		}
	}
}

func (r *historyReader) handleMessage(message *apiv1.StreamHistoryResponse) error {
	if r.delivered == nil || message.GetDevice() != r.series.Device {
		r.series.Device, r.delivered = message.GetDevice(), map[string]deliveredRange{}
	}
	for _, chunk := range message.GetChunks() {
		r.series.Progress, r.series.IsUnverified = message.GetProgress(), message.GetUnverified()
		if err := r.decodeChunk(chunk); err != nil {
			return err
		}
		if len(r.series.Samples)+len(r.series.Gaps) == 0 {
			continue
		}
		r.visitCount++
		if err := r.visit(&r.series); err != nil {
			return err
		}
	}
	return nil
}

// decodeChunk fills series with the part of chunk that has not been delivered.
func (r *historyReader) decodeChunk(chunk *apiv1.Chunk) error {
	deltas := chunk.GetTimeDeltas()
	qualities := chunk.GetQualities()
	values := chunk.GetValues()
	bounds := chunk.GetBounds()
	if len(qualities) != len(deltas) || len(values) != len(deltas) || (len(bounds) != len(deltas) && len(bounds) != 1) {
		return fmt.Errorf("the history columns of channel %q differ in length", chunk.GetChannel())
	}
	series := &r.series
	series.Channel = chunk.GetChannel()
	series.Unit = chunk.GetUnit()
	series.Kind = Kind(chunk.GetKind() - 1)
	series.TimeResolution = chunk.GetTimeResolution().AsDuration()
	series.Samples, series.Gaps = series.Samples[:0], nil
	end, found := r.delivered[series.Channel]
	if !found {
		start := time.Time{}.UnixMilli()
		end = deliveredRange{lastSampleMs: start, gapsEndMs: start}
	}
	timeMs, estimated, held := int64(0), chunk.GetTimesEstimated(), chunk.GetHeld()
	for index, delta := range deltas {
		timeMs += delta
		quality := Quality(qualities[index])
		if index < len(chunk.GetDisputed()) && chunk.GetDisputed()[index] {
			quality = Disputed
		}
		if end.addSample(timeMs) {
			series.Samples = append(series.Samples, HistorySample{
				TimeMs: timeMs, Number: Number(values[index]), Bound: bounds[min(index, len(bounds)-1)],
				Quality: quality, IsTimeEstimated: index < len(estimated) && estimated[index],
				IsHeld: index < len(held) && held[index],
			})
		}
	}
	for _, gap := range chunk.GetGaps() {
		if toMs := gap.GetTo().AsTime().UnixMilli(); toMs > end.gapsEndMs {
			gap.From = timestamppb.New(time.UnixMilli(max(gap.GetFrom().AsTime().UnixMilli(), end.gapsEndMs)))
			series.Gaps, end.gapsEndMs = append(series.Gaps, gap), toMs
		}
	}
	r.delivered[series.Channel] = end
	return nil
}

// convertTime returns nil for the zero time, which leaves a limit to its default.
func convertTime(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

// ListStreams returns the streams of query that are live, or have history in its range, which is optional.
func (c *Client) ListStreams(ctx context.Context, query Query) ([]*apiv1.DeviceChannels, error) {
	response, err := callWithDelay(ctx, c, failover.QueryTimeout, failover.Stub.ListStreams, &apiv1.ListStreamsRequest{
		Streams: query.Patterns, From: convertTime(query.From), To: convertTime(query.To),
	}, query.Patterns...)
	return response.GetDevices(), checkComplete(response, err)
}

// ReadAnnouncements passes the announcements of a query to visit, site by site, oldest first.
// Every field of query is optional.
func (c *Client) ReadAnnouncements(ctx context.Context, query Query, visit func(*apiv1.Announcement) error) error {
	var partial PartialError
	for token := ""; ; {
		response, err := callWithDelay(ctx, c, failover.QueryTimeout, failover.Stub.ListAnnouncements,
			&apiv1.ListAnnouncementsRequest{
				Streams: query.Patterns, From: convertTime(query.From), To: convertTime(query.To), PageToken: token,
			}, query.Patterns...)
		if connect.CodeOf(err) == connect.CodeAborted && len(partial.Sites) > 0 {
			return partial.getError() // All other sites are complete.
		}
		for _, announcement := range response.GetAnnouncements() {
			if err := visit(announcement); err != nil {
				return err
			}
		}
		token = response.GetNextPageToken()
		partial.Sites = append(partial.Sites, response.GetUnavailableSites()...)
		if token == "" {
			return cmp.Or(err, partial.getError())
		}
	}
}

// ListDecisions returns up to limit of the newest groups of announcements for each site that
// matches site, newest first. Zero arguments select the defaults.
func (c *Client) ListDecisions(
	ctx context.Context, site string, from, to time.Time, limit uint32,
) ([]*apiv1.Decision, error) {
	response, err := callWithDelay(ctx, c, failover.QueryTimeout, failover.Stub.ListDecisions,
		&apiv1.ListDecisionsRequest{Site: site, From: convertTime(from), To: convertTime(to), Limit: limit}, site)
	return response.GetDecisions(), checkComplete(response, err)
}
