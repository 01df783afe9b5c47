package client

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// windowPageSize keeps a page within a few megabytes.
const windowPageSize = 100_000

// WindowQuery selects the windows that overlap its range. The fields are those of apiv1.GetWindowsRequest.
type WindowQuery struct {
	Query
	// Either Length or MonthCount is 0.
	Length     time.Duration
	MonthCount uint32
	// Timezone is an IANA name or an offset. The default is UTC.
	Timezone string
	// Origin is the start of one window, or zero.
	Origin time.Time
	// IsPacked selects WindowSeries.Packed instead of Windows, which is several times faster.
	IsPacked bool
}

// GetWindows returns each stream's bounded mean, minimum and maximum per window of length, in one reply.
func (c *Client) GetWindows(ctx context.Context, query Query, length time.Duration) ([]*apiv1.WindowSeries, error) {
	return c.QueryWindows(ctx, WindowQuery{Query: query, Length: length})
}

// QueryWindows is GetWindows with an origin, a time zone or months. A reply has up to 250,000 windows per site.
func (c *Client) QueryWindows(ctx context.Context, query WindowQuery) ([]*apiv1.WindowSeries, error) {
	response, err := c.requestWindows(ctx, query.newRequest())
	return response.GetSeries(), checkComplete(response, err)
}

func (q *WindowQuery) newRequest() *apiv1.GetWindowsRequest {
	return &apiv1.GetWindowsRequest{
		Streams: q.Patterns, From: convertTime(q.From), To: convertTime(q.To), Length: durationpb.New(q.Length),
		Months: q.MonthCount, Timezone: q.Timezone, Origin: convertTime(q.Origin), Packed: q.IsPacked,
	}
}

func (c *Client) requestWindows(ctx context.Context, r *apiv1.GetWindowsRequest) (*apiv1.GetWindowsResponse, error) {
	return callWithDelay(ctx, c, failover.QueryTimeout, failover.Stub.GetWindows, r, r.Streams...)
}

// ReadWindows passes any number of windows to visit, page by page, with the share of the query that is complete. A
// stream's series can continue in later pages. If only some sites are unavailable, it reads the others and returns a
// PartialError.
func (c *Client) ReadWindows(
	ctx context.Context, query WindowQuery, visit func(page []*apiv1.WindowSeries, progress float64) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		*apiv1.GetWindowsResponse
		err error
	}
	// The next page is read while visit runs.
	first, replies := query.newRequest(), make(chan reply, 1)
	fetchPage := func(token string) {
		request := proto.CloneOf(first)
		request.PageSize, request.PageToken = windowPageSize, token
		response, err := c.requestWindows(ctx, request)
		replies <- reply{response, err}
	}
	var partial PartialError
	for fetchPage(""); ; {
		page := <-replies
		if connect.CodeOf(page.err) == connect.CodeAborted && len(partial.Sites) > 0 {
			return partial.getError() // All other sites are complete.
		} else if page.err != nil {
			return page.err
		}
		if page.NextPageToken != "" {
			go fetchPage(page.NextPageToken)
		}
		partial.Sites = append(partial.Sites, page.UnavailableSites...)
		if err := visit(page.Series, page.Progress); err != nil || page.NextPageToken == "" {
			return cmp.Or(err, partial.getError())
		}
	}
}
