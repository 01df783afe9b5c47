package live

import (
	"iter"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/pattern"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

// Position identifies a log entry.
type Position struct {
	Epoch  protocol.Epoch
	Index  uint64
	TimeMs int64
}

// GetPosition returns the position of view's entry.
func GetPosition(view *twin.View) Position {
	return Position{Epoch: view.Epoch(), Index: view.Index(), TimeMs: view.TimeMs()}
}

// Snapshot holds the selected live values at one log position.
type Snapshot struct {
	Position
	Members []selection.Member
	// Values has one element per selected channel of each member.
	Values []twin.Value
	// FormerStreams holds the names of the result of Selector.ListFormerStreams.
	FormerStreams []string
	// UnregisteredStreams holds the names of the result of Selector.ListUnregisteredStreams.
	UnregisteredStreams []string
	// Announcements holds those in force for the members. Only a subscription reads them.
	Announcements []twin.Announcement
	// Guards holds, for a subscription, the applied guard thresholds of the decimated values that have any.
	Guards map[GuardKey][]float64
	// NowMs is an upper bound of cluster time, read after the values.
	NowMs int64
}

// GuardKey is a device's ID and an index into its channel list.
type GuardKey struct {
	DeviceID uint32
	Channel  int
}

// StreamValue is a sample with its stream.
type StreamValue struct {
	twin.Value
	Device  *twin.Device
	Channel *schema.Channel
}

// CopySnapshot reads the replica as it is, which without a barrier can be out of date.
func (s *Site) CopySnapshot(t *selection.Target, isForSubscription bool) (*Snapshot, error) {
	result := &Snapshot{}
	if isForSubscription {
		result.Guards = map[GuardKey][]float64{}
	}
	err := s.viewMembers(t, func(view *twin.View, found selected) {
		result.Position, result.Members = GetPosition(view), found.members
		for _, stream := range found.former {
			result.FormerStreams = append(result.FormerStreams,
				pattern.JoinStream(s.Name, stream.Device, stream.Channel))
		}
		for _, stream := range found.unregistered {
			result.UnregisteredStreams = append(result.UnregisteredStreams,
				pattern.JoinStream(s.Name, stream.Device, stream.Channel))
		}
		result.Values = make([]twin.Value, 0, found.streamCount)
		for _, m := range found.members {
			for _, channel := range m.Channels {
				result.Values = append(result.Values, view.GetValue(m.Device, channel))
			}
			if isForSubscription {
				result.copyGuards(view, m)
				result.Announcements = append(result.Announcements, view.ListStandingAnnouncements(m.Device)...)
			}
		}
	})
	if err == nil {
		result.NowMs, err = s.GetNowMs()
	}
	return result, err
}

// copyGuards adds the guards of m, whose values are the last in s.Values.
func (s *Snapshot) copyGuards(view *twin.View, m selection.Member) {
	for position, value := range s.Values[len(s.Values)-len(m.Channels):] {
		if !value.Decimated {
			continue
		}
		if guards := view.GetGuards(m.Device, m.Channels[position]); len(guards) > 0 {
			s.Guards[GuardKey{m.ID, m.Channels[position]}] = guards
		}
	}
}

// IterateMembers yields each member's index with its values.
func (s *Snapshot) IterateMembers() iter.Seq2[int, []twin.Value] {
	return func(yield func(int, []twin.Value) bool) {
		values := s.Values
		for index, m := range s.Members {
			if !yield(index, values[:len(m.Channels)]) {
				return
			}
			values = values[len(m.Channels):]
		}
	}
}

// IterateValues yields every value with its stream.
func (s *Snapshot) IterateValues() iter.Seq[StreamValue] {
	return func(yield func(StreamValue) bool) {
		for index, values := range s.IterateMembers() {
			m := s.Members[index]
			for position, value := range values {
				if !yield(StreamValue{value, m.Device, &m.Schema.Channels[m.Channels[position]]}) {
					return
				}
			}
		}
	}
}

// getFreshDuration returns by how much value can age from nowMs on until it is stale, which is 0 if it already is.
func (s *Site) getFreshDuration(value *StreamValue, nowMs int64) time.Duration {
	if s.isStale(value, nowMs) {
		return 0
	}
	return max(s.getStaleAfter(value.Channel)-clock.GetAge(nowMs, value.OriginMs), 0)
}

func (s *Site) isStale(value *StreamValue, nowMs int64) bool {
	return s.IsUnverified || s.Twin.GetConfig().IsStale(value.Channel, &value.Value, nowMs)
}

// GetStreamName returns the full name of value's stream.
func (s *Site) GetStreamName(value *StreamValue) string {
	return pattern.JoinStream(s.Name, value.Device.Name, value.Channel.Name)
}

// ValueBuilder converts values. Neighbours in a lane share their time messages, which would
// otherwise be most of the allocations.
type ValueBuilder struct {
	Site  *Site
	NowMs int64
	lanes [schema.PriorityCount]struct {
		asOfMs, originMs int64
		asOf             *timestamppb.Timestamp
		age, staleAfter  *durationpb.Duration
		timeResolution   *durationpb.Duration
	}
}

// Build returns the message for value.
func (b *ValueBuilder) Build(value *StreamValue) *apiv1.Value {
	channel, lane := value.Channel, &b.lanes[value.Channel.Priority]
	staleAfter := b.Site.getStaleAfter(channel)
	if lane.staleAfter == nil || lane.staleAfter.AsDuration() != staleAfter {
		lane.staleAfter = durationpb.New(staleAfter)
	}
	if lane.timeResolution.AsDuration() != channel.TimeResolution {
		lane.timeResolution = convert.TimeResolution(channel)
	}
	// One allocation holds the message and its number.
	cell := &struct {
		message apiv1.Value
		number  apiv1.Value_Value
	}{message: apiv1.Value{
		Stream:         b.Site.GetStreamName(value),
		Bound:          channel.Bound,
		NominalBound:   channel.Bound,
		Stale:          b.Site.isStale(value, b.NowMs),
		Unverified:     b.Site.IsUnverified,
		Quality:        apiv1.Quality_QUALITY_NO_DATA,
		Unit:           channel.Unit,
		Priority:       convert.Priority(channel.Priority),
		StaleAfter:     lane.staleAfter,
		Shed:           value.Shed,
		Decimated:      value.Decimated,
		TimeResolution: lane.timeResolution,
	}}
	message := &cell.message
	if value.Quality == schema.Absent {
		return message
	}
	if lane.asOf == nil || lane.asOfMs != value.AsOfMs || lane.originMs != value.OriginMs {
		lane.asOfMs, lane.originMs = value.AsOfMs, value.OriginMs
		lane.asOf, lane.age = convert.Time(value.AsOfMs), convert.Age(b.NowMs, value.OriginMs)
	}
	message.AsOf = lane.asOf
	message.Age = lane.age
	message.Quality, message.Held = convert.Quality(value.Quality), value.Quality.IsHeld()
	message.Bound = value.Bound
	switch {
	case value.Quality == schema.DisputeMark:
		message.DisputedSince = convert.Time(value.Value.Value.GetDisputeStartMs(value.AsOfMs))
	case !value.Quality.IsGood():
	case channel.Kind == schema.Float:
		cell.number.Value, message.Number = value.Value.Value.Float(), &cell.number
	default:
		message.Number = &apiv1.Value_IntValue{IntValue: value.Value.Value.Format(channel.Kind)}
	}
	return message
}

// GetValues returns the part of the reply that s holds. getElapsed is as in BeginLocalRead.
func GetValues(
	s *Site, t *selection.Target, getElapsed func() time.Duration,
) (*apiv1.GetValuesResponse, error) {
	state, err := s.CopySnapshot(t, false)
	if err != nil {
		return nil, err
	}
	builder := ValueBuilder{Site: s, NowMs: state.NowMs}
	response := &apiv1.GetValuesResponse{Values: make([]*apiv1.Value, 0, len(state.Values))}
	for value := range state.IterateValues() {
		response.Values = append(response.Values, builder.Build(&value))
	}
	response.Positions, err = s.ListPositions(state.Position, getElapsed)
	return response, err
}
