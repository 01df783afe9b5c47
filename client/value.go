package client

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
)

type (
	// Channel describes one stream of a device.
	Channel = schema.Channel
	// Priority selects a channel's lane and lag limit.
	Priority = schema.Priority
	// Kind is the numeric type of a channel.
	Kind = schema.Kind
	// Quality describes one sample. It is independent of staleness.
	Quality = schema.Quality
	// Number holds the 64 bits of a number. Use its Float method, int64(n) or uint64(n), by Kind.
	Number = schema.Value
)

// The values of Priority, Kind and Quality. Absent means that a stream has no sample yet.
const (
	High   = schema.High
	Normal = schema.Normal
	Low    = schema.Low

	Float = schema.Float
	Int   = schema.Int
	Uint  = schema.Uint

	Absent      = schema.Absent
	Good        = schema.Good
	SensorFault = schema.SensorFault
	NoData      = schema.NoData
	// Disputed means that a change has arrived late, so that held values since its timestamp can be wrong.
	Disputed = schema.Disputed
)

// Value is a stream's sample. If Quality is Good, the reading at AsOf lies within Bound of Number.
type Value struct {
	Stream, Unit        string
	Number              Number
	Bound, NominalBound float64
	// AsOf is the reading's timestamp; it is zero if Quality is Absent.
	AsOf time.Time
	// TimeResolution is the most by which AsOf differs from the reading's own timestamp. GetAge includes it.
	TimeResolution time.Duration
	Kind           Kind
	Quality        Quality
	Priority       Priority
	// Shed means that the stream's lane sends no live readings, because the link is overloaded.
	Shed bool
	// Decimated means that the stream's lane leaves readings to backfill, because the link is overloaded.
	// It still sends the newest one, and each that changes the quality, crosses a guard threshold or
	// changes an exact channel that is no counter.
	Decimated bool
	// IsHeld means that the source measured Number earlier, and that its server still reported it at AsOf.
	IsHeld bool
	// IsUnverified means that the Client has Options.Unverified. The value is stale.
	IsUnverified bool
	// DisputedSince is set if Quality is Disputed. The held values from then up to AsOf are disputed.
	DisputedSince time.Time

	// isStale holds the causes of staleness other than age.
	isStale bool
	// age was an upper bound at a monotonic time no earlier than measuredAt.
	age, measuredAt, staleAfter time.Duration
}

// GetAge returns an upper bound of the time since the reading was sampled. It is the largest
// Duration if Quality is Absent.
func (v *Value) GetAge() time.Duration {
	if v.Quality == Absent {
		return math.MaxInt64
	}
	elapsed := clock.GetElapsed() - v.measuredAt
	return clock.RoundAge(v.age + elapsed + clock.GetDriftMargin(elapsed))
}

// IsStale reports whether the value is too old to act on, at the moment of the call.
func (v *Value) IsStale() bool { return v.IsStaleWithin(0) }

// IsStaleWithin reports whether the value is stale now or reaches its age limit within duration.
func (v *Value) IsStaleWithin(duration time.Duration) bool {
	return v.isStaleAt(v.GetAge(), duration)
}

func (v *Value) isStaleAt(age, margin time.Duration) bool {
	return v.isStale || age >= v.staleAfter-margin
}

// GetFloat returns the number as a float64, or NaN unless Quality is Good.
// An integer beyond 2^53 is rounded; Number holds it exactly.
func (v *Value) GetFloat() float64 {
	if v.Quality != Good {
		return math.NaN()
	}
	return v.Number.ToFloat(v.Kind)
}

// GetProto returns the value as the API would state it now.
func (v *Value) GetProto() *apiv1.Value {
	age := v.GetAge()
	message := &apiv1.Value{
		Stream:       v.Stream,
		Bound:        v.Bound,
		NominalBound: v.NominalBound,
		Stale:        v.isStaleAt(age, 0),
		Quality:      apiv1.Quality_QUALITY_NO_DATA,
		Unit:         v.Unit,
		Priority:     apiv1.Priority(v.Priority) + 1,
		StaleAfter:   durationpb.New(v.staleAfter),
		Shed:         v.Shed,
		Decimated:    v.Decimated,
		Held:         v.IsHeld,
		Unverified:   v.IsUnverified,
	}
	if v.TimeResolution != 0 {
		message.TimeResolution = durationpb.New(v.TimeResolution)
	}
	if v.Quality != Absent {
		message.AsOf = timestamppb.New(v.AsOf)
		message.Age = durationpb.New(age)
		message.Quality = apiv1.Quality(v.Quality)
	}
	switch {
	case v.Quality == Disputed:
		message.DisputedSince = timestamppb.New(v.DisputedSince)
	case v.Quality != Good:
	case v.Kind == Float:
		message.Number = &apiv1.Value_Value{Value: v.Number.Float()}
	default:
		message.Number = &apiv1.Value_IntValue{IntValue: v.Number.Format(v.Kind)}
	}
	return message
}

// GetValues returns the newest saved value of each stream that matches a pattern, as the nearest replica has it.
// That is never older than what the Client had returned or delivered before the call, whichever nodes answer. See also
// Options.Linearizable. Concurrent calls for one stream each share requests.
func (c *Client) GetValues(ctx context.Context, patterns ...string) ([]Value, error) {
	if len(patterns) == 1 && pattern.Glob(patterns[0]).IsLiteral() {
		if parsed, err := pattern.Parse(patterns[0]); err == nil {
			return c.readPoint(ctx, string(parsed.Site), patterns[0])
		}
	}
	return c.requestValues(ctx, patterns, false)
}

// requestValues sends one request. With isLocalOnly, the sites of patterns must have the same nodes.
func (c *Client) requestValues(ctx context.Context, patterns []string, isLocalOnly bool) ([]Value, error) {
	sentAt := clock.GetElapsed()
	read := c.session.BeginRead(sentAt, listSelectedSites(patterns)...)
	request := &apiv1.GetValuesRequest{Streams: patterns, LocalOnly: isLocalOnly}
	if !c.options.Linearizable {
		request.Positions = read.Positions
	}
	if isLocalOnly {
		patterns = patterns[:1]
	}
	response, err := send(ctx, c, failover.SilenceTimeout, failover.Stub.GetSnapshot, request, patterns...)
	c.session.FinishRead(read, response.GetPositions())
	var values []Value
	for _, message := range response.GetSites() {
		update, err := newSiteState(message.GetProgress().GetSite()).applyMessage(message, sentAt)
		if err != nil {
			return nil, err
		}
		valueCount := 0
		for _, device := range update.Devices {
			valueCount += len(device.Channels)
		}
		values = slices.Grow(values, valueCount)
		for _, device := range update.Devices {
			for channel := range device.Channels {
				values = append(values, device.getValue(channel, sentAt))
				values[len(values)-1].IsUnverified = response.GetUnverified()
			}
		}
	}
	return values, checkComplete(response, err)
}
