// Package convert turns the twin's types into API messages.
package convert

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Announcement keeps the changes of the given channels, which are ascending indexes.
func Announcement(site string, announcement *twin.Announcement, channels []int) *apiv1.Announcement {
	message := &apiv1.Announcement{
		Site:          site,
		Sequence:      announcement.Sequence,
		Time:          Time(announcement.TimeMs),
		EffectiveTime: Time(announcement.EffectiveMs),
		Kind:          apiv1.AnnouncementKind(announcement.Kind) + 1,
		Device:        announcement.Device.Name,
		Priority:      Priority(announcement.Priority),
		OldLevel:      uint32(announcement.OldLevel),
		NewLevel:      uint32(announcement.NewLevel),
		Reason:        apiv1.Reason(announcement.Reason),
		Decision:      uint32(announcement.Decision),
	}
	for _, change := range announcement.Changes {
		if _, isSelected := slices.BinarySearch(channels, change.Channel); isSelected {
			message.Changes = append(message.Changes, &apiv1.BoundChange{
				Channel: announcement.Device.Schema.Channels[change.Channel].Name, OldBound: change.Old,
				NewBound: change.New,
			})
		}
	}
	return message
}

// Sample converts a sample of history.
func Sample(sample *history.Sample) *apiv1.Sample {
	message := &apiv1.Sample{Time: Time(sample.TimeMs), Bound: sample.Bound, Quality: Quality(sample.Quality)}
	if sample.Quality.IsHeld() {
		message.Held = new(true)
	}
	if sample.IsTimeEstimated {
		message.TimeEstimated = new(true)
	}
	switch {
	case sample.Quality == schema.DisputeMark:
		message.DisputedSince = Time(sample.Value.GetDisputeStartMs(sample.TimeMs))
	case sample.Quality == schema.Disputed:
		message.DisputedValue = new(sample.Value.Format(sample.Kind))
	case !sample.Quality.IsGood():
	case sample.Kind == schema.Float:
		message.Number = &apiv1.Sample_Value{Value: sample.Value.Float()}
	default:
		message.Number = &apiv1.Sample_IntValue{IntValue: sample.Value.Format(sample.Kind)}
	}
	return message
}

// Gap converts a gap of history.
func Gap(gap history.Gap) *apiv1.Gap {
	converted := &apiv1.Gap{From: Time(gap.FromMs), To: Time(gap.ToMs), Reason: apiv1.GapReason(gap.Reason) + 1}
	if gap.IsUncertain {
		converted.Uncertain = new(true)
	}
	return converted
}

// Quality converts a quality, apart from its held flag.
func Quality(quality schema.Quality) apiv1.Quality { return apiv1.Quality(quality.GetReported()) }

// Priority converts a priority.
func Priority(priority schema.Priority) apiv1.Priority { return apiv1.Priority(priority) + 1 }

// Kind converts a channel's type.
func Kind(kind schema.Kind) apiv1.Kind { return apiv1.Kind(kind) + 1 }

// TimeResolution returns nil for a channel with exact times.
func TimeResolution(channel *schema.Channel) *durationpb.Duration {
	if channel.TimeResolution == 0 {
		return nil
	}
	return durationpb.New(channel.TimeResolution)
}

// Time converts Unix milliseconds.
func Time(timeMs int64) *timestamppb.Timestamp { return timestamppb.New(time.UnixMilli(timeMs)) }

// Age returns the age at cluster time nowMs of a sample with the origin originMs.
func Age(nowMs, originMs int64) *durationpb.Duration {
	return durationpb.New(clock.GetAge(nowMs, originMs))
}
