package api

import (
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/twin"
)

// snapshot holds the selected live values at one log position.
type snapshot struct {
	position
	members []member
	// values has one element per selected channel of each member.
	values []twin.Value
	// announcements holds those in force for the members. Only a subscription reads them.
	announcements []twin.Announcement
	// nowMs is an upper bound of cluster time, read after the values.
	nowMs int64
}

// liveValue is a sample with its stream.
type liveValue struct {
	twin.Value
	device  *twin.Device
	channel *schema.Channel
}

// copySnapshot reads the replica as it is, which without a barrier can be out of date.
func (s *site) copySnapshot(t *target, includeAnnouncements bool) (*snapshot, error) {
	result := &snapshot{}
	err := s.viewMembers(t, func(view *twin.View, members []member, streamCount int) {
		result.position, result.members = position{view.Index(), view.TimeMs()}, members
		result.values = make([]twin.Value, 0, streamCount)
		for _, m := range members {
			for _, channel := range m.channels {
				result.values = append(result.values, view.GetValue(m.Device, channel))
			}
			if includeAnnouncements {
				result.announcements = append(result.announcements, view.ListStandingAnnouncements(m.Device)...)
			}
		}
	})
	if err == nil {
		result.nowMs, err = s.getNowMs()
	}
	return result, err
}

// iterateMembers yields each member's index with its values.
func (s *snapshot) iterateMembers() iter.Seq2[int, []twin.Value] {
	return func(yield func(int, []twin.Value) bool) {
		values := s.values
		for index, m := range s.members {
			if !yield(index, values[:len(m.channels)]) {
				return
			}
			values = values[len(m.channels):]
		}
	}
}

// iterateValues yields every value with its stream.
func (s *snapshot) iterateValues() iter.Seq[liveValue] {
	return func(yield func(liveValue) bool) {
		for index, values := range s.iterateMembers() {
			m := s.members[index]
			for position, value := range values {
				if !yield(liveValue{value, m.Device, &m.Schema.Channels[m.channels[position]]}) {
					return
				}
			}
		}
	}
}

// getFreshDuration returns the time from nowMs until value is stale, which is 0 if it already is.
func (s *site) getFreshDuration(value *liveValue, nowMs int64) time.Duration {
	if value.Quality == schema.Absent || value.Shed {
		return 0
	}
	return max(value.channel.StaleAfter(s.lagLimits)-clock.GetAge(nowMs, value.OriginMs), 0)
}

func (s *site) isStale(value *liveValue, nowMs int64) bool {
	return s.getFreshDuration(value, nowMs) == 0
}

func (s *site) getStreamName(value *liveValue) string {
	return pattern.JoinStream(s.name, value.device.Name, value.channel.Name)
}

// valueBuilder converts values. Neighbours in a lane share their time messages, which would
// otherwise be most of the allocations.
type valueBuilder struct {
	site  *site
	nowMs int64
	lanes [schema.PriorityCount]struct {
		asOfMs, originMs int64
		asOf             *timestamppb.Timestamp
		age, staleAfter  *durationpb.Duration
	}
}

func (b *valueBuilder) build(value *liveValue) *apiv1.Value {
	channel, lane := value.channel, &b.lanes[value.channel.Priority]
	if staleAfter := channel.StaleAfter(b.site.lagLimits); lane.staleAfter.AsDuration() != staleAfter {
		lane.staleAfter = durationpb.New(staleAfter)
	}
	// One allocation holds the message and its number.
	cell := &struct {
		message apiv1.Value
		number  apiv1.Value_Value
	}{message: apiv1.Value{
		Stream: b.site.getStreamName(value), Bound: channel.Bound, NominalBound: channel.Bound, Stale: b.site.isStale(value, b.nowMs),
		Quality: apiv1.Quality_QUALITY_NO_DATA, Unit: channel.Unit, Priority: convertPriority(channel.Priority), StaleAfter: lane.staleAfter, Shed: value.Shed,
	}}
	message := &cell.message
	if value.Quality == schema.Absent {
		return message
	}
	if lane.asOf == nil || lane.asOfMs != value.AsOfMs || lane.originMs != value.OriginMs {
		lane.asOfMs, lane.originMs = value.AsOfMs, value.OriginMs
		lane.asOf, lane.age = convertTime(value.AsOfMs), convertAge(b.nowMs, value.OriginMs)
	}
	message.AsOf, message.Age, message.Quality, message.Bound = lane.asOf, lane.age, apiv1.Quality(value.Quality), value.Bound
	switch {
	case value.Quality != schema.Good:
	case channel.Kind == schema.Float:
		cell.number.Value, message.Number = value.Value.Value.Float(), &cell.number
	default:
		message.Number = &apiv1.Value_IntValue{IntValue: value.Value.Value.Format(channel.Kind)}
	}
	return message
}

func convertPriority(priority schema.Priority) apiv1.Priority { return apiv1.Priority(priority) + 1 }

func convertKind(kind schema.Kind) apiv1.Kind { return apiv1.Kind(kind) + 1 }

func convertTime(timeMs int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMilli(timeMs)) }

func convertAge(nowMs, originMs int64) *durationpb.Duration {
	return durationpb.New(clock.GetAge(nowMs, originMs))
}

// GetValues implements TwinService.
func (s *Server) GetValues(ctx context.Context, request *apiv1.GetValuesRequest) (*apiv1.GetValuesResponse, error) {
	targets, err := s.findValueTargets(ctx, request.Streams)
	if err != nil {
		return nil, err
	}
	responses, unavailable, err := siteCall[apiv1.GetValuesRequest, apiv1.GetValuesResponse]{
		request: request, method: failover.Stub.GetValues, answer: getValues,
	}.gather(ctx, s, targets)
	if err != nil {
		return nil, err
	}
	values := concatenate(responses, (*apiv1.GetValuesResponse).GetValues)
	return &apiv1.GetValuesResponse{Values: values, UnavailableSites: unavailable}, checkMatched(len(values), targets, unavailable)
}

func getValues(_ context.Context, s *site, t *target) (*apiv1.GetValuesResponse, error) {
	state, err := s.copySnapshot(t, false)
	if err != nil {
		return nil, err
	}
	builder := valueBuilder{site: s, nowMs: state.nowMs}
	response := &apiv1.GetValuesResponse{Values: make([]*apiv1.Value, 0, len(state.values))}
	for value := range state.iterateValues() {
		response.Values = append(response.Values, builder.build(&value))
	}
	return response, nil
}
