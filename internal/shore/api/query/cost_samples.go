package query

import (
	"context"
	"errors"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec/cost"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// costSamples holds one device's samples of span. Its sets hold milliseconds since span.FromMs.
type costSamples struct {
	span TimeRange
	// schema is the device's present channel list.
	schema   *schema.Schema
	channels []costChannel
	// distorted is when some channel would look cheaper than it is, or has another meaning than at present.
	distorted   rangeset.Set
	sampleCount int
	// endMs is just after the newest sample.
	endMs int64
}

type costChannel struct {
	// Every channel has a page, which sets series.
	series *cost.Series
	gaps   rangeset.Set
	// isDistorted is set if the sample at lastSampleMs has a wider bound, or another unit or kind, than the channel's
	// present definition. It distorts the time until the next sample.
	isDistorted  bool
	lastSampleMs int64
}

var errTooManySamples = errors.New("the range has more than MaxCostSampleCount samples")

// readCostSamples reads a start of span that has at most MaxCostSampleCount samples.
func (s *Site) readCostSamples(ctx context.Context, device *historyDevice, span TimeRange) (*costSamples, error) {
	for {
		read := &costSamples{
			span: span, schema: device.recorded.Schema, channels: make([]costChannel, len(device.channels)),
			endMs: span.FromMs,
		}
		err := s.Admission.RunScan(ctx, s.Name, func(ctx context.Context) error {
			return s.Twin.ReadHistory(ctx, device.newQuery(span), read.addPage)
		})
		if !errors.Is(err, errTooManySamples) {
			return read, err
		}
		// The gaps at the end of a range follow all samples, so only a complete read has them.
		span.ToMs = span.FromMs + (read.endMs-span.FromMs)*3/4
	}
}

func (c *costSamples) toOffsets(fromMs, toMs int64) rangeset.Range {
	return rangeset.Range{Start: uint64(fromMs - c.span.FromMs), End: uint64(toMs - c.span.FromMs)}
}

// addPage measures a channel under its present definition. That of page can have an earlier bound, because history
// starts a new one only when the meaning of the samples changes.
func (c *costSamples) addPage(page history.Page) error {
	channel, definition := &c.channels[page.Channel], page.Definition
	if index, isListed := c.schema.FindChannel(definition.Name); isListed {
		definition = &c.schema.Channels[index]
	}
	if channel.series == nil {
		channel.series = cost.NewSeries(*definition)
	}
	hasOtherMeaning := !page.Definition.HasSameMeaning(&channel.series.Channel)
	for _, gap := range page.Gaps {
		channel.gaps.Add(c.toOffsets(gap.FromMs, gap.ToMs))
		if gap.Reason != history.GapNoData {
			c.distorted.Add(c.toOffsets(gap.FromMs, gap.ToMs))
		}
	}
	for _, sample := range page.Samples {
		c.endMs = max(c.endMs, sample.TimeMs+1)
		if c.sampleCount++; c.sampleCount > MaxCostSampleCount {
			return errTooManySamples
		}
		if channel.isDistorted {
			c.distorted.Add(c.toOffsets(channel.lastSampleMs, sample.TimeMs))
		}
		channel.isDistorted, channel.lastSampleMs = hasOtherMeaning || sample.Bound > definition.Bound, sample.TimeMs
		channel.series.AddSample(sample.TimeMs, sample.Quality, sample.Value)
	}
	return nil
}

// findMeasurable returns when no channel is distorted and each lane has data. A lane without any sample in
// the span is not sampled, and so is complete, unless isShed.
func (c *costSamples) findMeasurable(isShed [schema.PriorityCount]bool) (measurable rangeset.Set) {
	whole := c.toOffsets(c.span.FromMs, c.endMs)
	measurable.Add(whole)
	removeAll(&measurable, c.distorted)
	// laneGaps holds the intersection of the gaps of each lane's channels that have samples.
	var laneGaps [schema.PriorityCount]rangeset.Set
	var isSelected, hasSamples [schema.PriorityCount]bool
	for lane := range laneGaps {
		laneGaps[lane].Add(whole)
	}
	for _, channel := range c.channels {
		lane := channel.series.Channel.Priority
		isSelected[lane] = true
		if channel.isDistorted {
			measurable.Remove(c.toOffsets(channel.lastSampleMs, c.endMs))
		}
		if len(channel.series.Rows.Times) > 0 {
			covered := rangeset.Set{whole}
			removeAll(&covered, channel.gaps)
			removeAll(&laneGaps[lane], covered)
			hasSamples[lane] = true
		}
	}
	for lane, gaps := range laneGaps {
		if hasSamples[lane] || isSelected[lane] && isShed[lane] {
			removeAll(&measurable, gaps)
		}
	}
	return measurable
}

func removeAll(set *rangeset.Set, removed rangeset.Set) {
	for _, item := range removed {
		set.Remove(item)
	}
}

func (c *costSamples) listSeries() (series []*cost.Series) {
	for _, channel := range c.channels {
		series = append(series, channel.series)
	}
	return series
}

func (s *Site) listShedLanes(name string) (isShed [schema.PriorityCount]bool) {
	s.Twin.View(func(view *twin.View) {
		if device, found := view.FindDevice(name); found {
			for priority := range isShed {
				isShed[priority] = view.GetLane(device, schema.Priority(priority)).Shed
			}
		}
	})
	return isShed
}
