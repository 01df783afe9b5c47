package client

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/condition"
	"twinsync.example/twinsync/internal/schema/pattern"
)

type (
	// Truth is the result of comparing a bounded value with a threshold.
	Truth = apiv1.Truth
	// Cause states why a result is Undetermined.
	Cause = apiv1.Cause
)

// The values of Truth and Cause.
const (
	True         = apiv1.Truth_TRUTH_TRUE
	False        = apiv1.Truth_TRUTH_FALSE
	Undetermined = apiv1.Truth_TRUTH_UNDETERMINED

	Straddle    = apiv1.Cause_CAUSE_STRADDLE
	Stale       = apiv1.Cause_CAUSE_STALE
	BadQuality  = apiv1.Cause_CAUSE_BAD_QUALITY
	Removed     = apiv1.Cause_CAUSE_REMOVED
	Decimated   = apiv1.Cause_CAUSE_DECIMATED
	OtherUnit   = apiv1.Cause_CAUSE_OTHER_UNIT
	NotMeasured = apiv1.Cause_CAUSE_HELD
	// OtherRevision and Interrupted are causes of alarms only.
	Interrupted   = apiv1.Cause_CAUSE_INTERRUPTED
	OtherRevision = apiv1.Cause_CAUSE_OTHER_REVISION
)

// ConditionResult is a condition's result for one stream, at Value.AsOf.
type ConditionResult struct {
	Stream string
	Truth  Truth
	Cause  Cause
	// Value is the sample that was compared. Its Quality is Absent if no sample caused the result.
	Value Value
}

// convertValue converts a message whose age was computed no earlier than measuredAt.
func convertValue(message *apiv1.Value, measuredAt time.Duration) Value {
	value := Value{
		Stream:         message.GetStream(),
		Unit:           message.GetUnit(),
		Bound:          message.GetBound(),
		NominalBound:   message.GetNominalBound(),
		TimeResolution: message.GetTimeResolution().AsDuration(),
		Priority:       Priority(message.GetPriority() - 1),
		Shed:           message.GetShed(),
		Decimated:      message.GetDecimated(),
		IsHeld:         message.GetHeld(),
		isStale:        message.GetStale(),
		age:            message.GetAge().AsDuration(),
		measuredAt:     measuredAt,
		staleAfter:     message.GetStaleAfter().AsDuration(),
	}
	if message.GetAsOf() != nil {
		value.AsOf, value.Quality = message.GetAsOf().AsTime(), Quality(message.GetQuality())
	}
	if since := message.GetDisputedSince(); since != nil {
		value.DisputedSince = since.AsTime()
	}
	// The message does not tell Int from Uint where both represent the number.
	if text := message.GetIntValue(); text == "" {
		value.Number = schema.FloatValue(message.GetValue())
	} else if signed, err := strconv.ParseInt(text, 10, 64); err == nil {
		value.Number, value.Kind = Number(signed), Int
	} else if unsigned, err := strconv.ParseUint(text, 10, 64); err == nil {
		value.Number, value.Kind = Number(unsigned), Uint
	} else {
		value.Quality = NoData
	}
	return value
}

func convertResults(messages []*apiv1.ConditionResult, measuredAt time.Duration) []ConditionResult {
	results := make([]ConditionResult, len(messages))
	for index, message := range messages {
		results[index] = ConditionResult{
			message.GetStream(), message.GetTruth(), message.GetCause(), convertValue(message.GetValue(), measuredAt),
		}
	}
	return results
}

// ConditionOption changes how a condition is evaluated.
type ConditionOption uint8

// RequireMeasured makes the result for a held value Undetermined, with the cause NotMeasured.
const RequireMeasured ConditionOption = 1

// EvaluateCondition evaluates a condition such as "fenmark/*/rotor_speed > 13.2" for each stream.
func (c *Client) EvaluateCondition(
	ctx context.Context, text string, options ...ConditionOption,
) ([]ConditionResult, error) {
	sentAt := clock.GetElapsed()
	request := &apiv1.EvaluateConditionRequest{
		Condition: text, RequireMeasured: slices.Contains(options, RequireMeasured),
	}
	response, err := call(ctx, c, failover.Stub.EvaluateCondition, request, strings.TrimSpace(text))
	results := convertResults(response.GetResults(), sentAt)
	for index := range results {
		// A value can turn stale on its way here.
		if result := &results[index]; result.Value.IsStale() && result.Cause != Removed {
			result.Truth, result.Cause = Undetermined, Stale
		}
	}
	return results, checkComplete(response, err)
}

// ConditionUpdate is the next part of one site's WatchCondition.
type ConditionUpdate struct {
	Site string
	// Unavailable, if not nil, says why the site has no current results: no node serves it, its commits lag, or its
	// messages arrive late. Treat all of its results as undetermined until the next update, which continues where the
	// previous one ended.
	Unavailable error
	// Delay is an upper bound of the time since the log entry at which the results, and their staleness, hold.
	// If it exceeds 1 s, an update with Unavailable follows at once.
	Delay time.Duration
	// Snapshot means that Events holds every stream's result instead of changes. A stream that has
	// left the plan since the previous update has the cause Removed.
	Snapshot bool
	// Missed is set on a snapshot that replaces events which no node could reproduce any longer.
	Missed *apiv1.Missed
	// EpochChanged means that the site was restored or recovered. Its leases have ended, and guards
	// that were changed after the backup must be changed again. Snapshot and Missed are set with it.
	EpochChanged bool
	// Events holds each change of a stream's Truth or Cause, in order. A heartbeat has none.
	Events []ConditionResult
}

// maxConditionDelay is the longest ConditionUpdate.Delay at which results are current.
const maxConditionDelay = time.Second

// watchedStreams holds the streams of one site that have a result, other than Removed.
type watchedStreams map[string]bool

// completeUpdate records update's results. To a snapshot it adds a result for each stream that is missing.
func (w watchedStreams) completeUpdate(update *ConditionUpdate) {
	if update.Snapshot {
		for _, event := range update.Events {
			delete(w, event.Stream)
		}
		for _, stream := range slices.Sorted(maps.Keys(w)) {
			cause := Removed
			// A restored site can lack devices that are about to register again. A pattern stood for a planned one.
			if update.EpochChanged && pattern.Glob(stream).IsLiteral() {
				cause = Stale
			}
			update.Events = append(update.Events, ConditionResult{Stream: stream, Truth: Undetermined, Cause: cause})
		}
	}
	for _, event := range update.Events {
		if event.Cause != Removed {
			w[event.Stream] = true
		} else {
			delete(w, event.Stream)
		}
	}
}

// WatchCondition evaluates a condition for every live sample until ctx ends, handle fails or a node
// refuses the request. It calls handle for one update at a time. Across a failover no event is
// lost or repeated, unless ConditionUpdate.Missed says so. While a lane is decimated, its results are
// undetermined unless the threshold is an applied guard; see AddGuard.
func (c *Client) WatchCondition(
	ctx context.Context, text string, handle func(*ConditionUpdate) error, options ...ConditionOption,
) error {
	parsed, err := condition.Parse(text)
	if err != nil {
		return err
	}
	if !parsed.Pattern.Site.IsLiteral() {
		// Each site gets its own request, so none can tell that the pattern is misspelled or meets several units.
		_, err := c.EvaluateCondition(ctx, text)
		if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeInvalidArgument {
			return err
		}
	}
	var units condition.UnitCheck
	deliver := serializeHandler(&sync.Mutex{}, func(update *ConditionUpdate) error {
		for index := range update.Events {
			units.Add(parsed, update.Events[index].Value.Unit)
		}
		if units.Err != nil {
			return connect.NewError(connect.CodeInvalidArgument, units.Err)
		}
		if handle == nil {
			return nil
		}
		return handle(update)
	})
	watchCtx, fail := context.WithCancelCause(ctx)
	var watches []*siteWatch
	// A result holds only while its own site's heartbeats arrive, so sites share no stream.
	err = streamKind[apiv1.WatchConditionRequest, apiv1.WatchConditionResponse]{
		method: failover.Stub.WatchCondition, getProgress: (*apiv1.WatchConditionResponse).GetProgress,
		emptySnapshot: &apiv1.WatchConditionResponse{Progress: &apiv1.Progress{Snapshot: true}},
		newRequest: func(_ []string, cursors [][]byte) *apiv1.WatchConditionRequest {
			return &apiv1.WatchConditionRequest{
				Condition: text, Cursors: cursors, RequireMeasured: slices.Contains(options, RequireMeasured),
			}
		},
		newHandler: func(site string, _ bool) siteHandler[apiv1.WatchConditionResponse] {
			w := &siteWatch{site: site, deliver: deliver, fail: fail, streams: watchedStreams{}}
			watches = append(watches, w)
			return siteHandler[apiv1.WatchConditionResponse]{handle: w.handleMessage, handleOutage: w.handleOutage}
		},
	}.follow(watchCtx, c, []pattern.Pattern{parsed.Pattern})
	for _, w := range watches {
		w.stopTimer()
	}
	fail(err)
	if ctx.Err() != nil {
		return err
	}
	return context.Cause(watchCtx)
}

// GetAggregate returns the bounded sum, mean, minimum and maximum of streams with one unit.
func (c *Client) GetAggregate(ctx context.Context, patterns ...string) (*apiv1.GetAggregateResponse, error) {
	return c.GetGroupedAggregate(ctx, nil, patterns...)
}

// GetGroupedAggregate is GetAggregate with a group for each combination of the labels in groupBy, which can include
// "site" and "device".
func (c *Client) GetGroupedAggregate(
	ctx context.Context, groupBy []string, patterns ...string,
) (*apiv1.GetAggregateResponse, error) {
	sentAt := clock.GetElapsed()
	response, err := call(ctx, c, failover.Stub.GetAggregate,
		&apiv1.GetAggregateRequest{Streams: patterns, GroupBy: groupBy}, patterns...)
	// The members age on their way here, as a Value does.
	addAge := func(aggregate *apiv1.GetAggregateResponse) {
		if aggregate.GetFreshFor() != nil {
			addDelay(sentAt, &aggregate.MaxAge, &aggregate.FreshFor)
			aggregate.Stale = aggregate.Stale || aggregate.FreshFor.AsDuration() == 0
		}
	}
	addAge(response)
	for _, group := range response.GetGroups() {
		addAge(group.Aggregate)
	}
	return response, checkComplete(response, err)
}

// AddGuard makes the devices keep threshold out of the interval of every later value of the
// streams, and returns their number. ListGuards shows when a device has applied it.
func (c *Client) AddGuard(ctx context.Context, threshold float64, patterns ...string) (int, error) {
	response, err := call(ctx, c, failover.Stub.AddGuard,
		&apiv1.GuardRequest{Streams: patterns, Threshold: &threshold, RequestId: rand.Text()}, patterns...)
	return int(response.GetStreamCount()), err
}

// RemoveGuard undoes AddGuard.
func (c *Client) RemoveGuard(ctx context.Context, threshold float64, patterns ...string) (int, error) {
	response, err := call(ctx, c, failover.Stub.RemoveGuard,
		&apiv1.GuardRequest{Streams: patterns, Threshold: &threshold, RequestId: rand.Text()}, patterns...)
	return int(response.GetStreamCount()), err
}

// ListGuards returns the guards of the streams, or of all streams if there is no pattern.
func (c *Client) ListGuards(ctx context.Context, patterns ...string) ([]*apiv1.Guard, error) {
	response, err := call(ctx, c, failover.Stub.ListGuards, &apiv1.ListGuardsRequest{Streams: patterns}, patterns...)
	return response.GetGuards(), checkComplete(response, err)
}

// RequestLease asks for bound on the streams for duration. It fails with
// connect.CodeResourceExhausted if the link has no spare capacity.
func (c *Client) RequestLease(
	ctx context.Context, bound float64, duration time.Duration, patterns ...string,
) (*apiv1.Lease, error) {
	response, err := call(ctx, c, failover.Stub.RequestLease,
		&apiv1.RequestLeaseRequest{
			Streams: patterns, Bound: bound, Duration: durationpb.New(duration), RequestId: rand.Text(),
		}, patterns...)
	return response.GetLease(), err
}

// ReleaseLease ends a lease early.
func (c *Client) ReleaseLease(ctx context.Context, id string) error {
	_, err := call(ctx, c, failover.Stub.ReleaseLease, &apiv1.ReleaseLeaseRequest{Id: id, RequestId: rand.Text()}, id)
	return err
}

// ListLeases returns the active and the recently ended leases of the sites that match site.
func (c *Client) ListLeases(ctx context.Context, site string) ([]*apiv1.Lease, error) {
	response, err := call(ctx, c, failover.Stub.ListLeases, &apiv1.ListLeasesRequest{Site: site}, site)
	return response.GetLeases(), checkComplete(response, err)
}
