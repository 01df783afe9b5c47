package alarm

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// Device holds the alarms of a device that a rule selects. Different devices can take frames concurrently.
type Device struct {
	recorder
	schema *schema.Schema
	// installationID identifies the spool of the device that owns the name.
	installationID uint64
	// points is ordered by channel index and rule name. lanes holds the same points by priority.
	points []*point
	lanes  [schema.PriorityCount][]*point
	// silence is the built-in alarm. The device is silent from silentAfterMs past heardMs, the cluster time of
	// its last live row. It was last found silent at cluster time lastSilentMs.
	silence                              *point
	silentAfterMs, heardMs, lastSilentMs int64
}

// AddLiveFrame evaluates a frame of the device's present channel list, in which late samples are Absent.
func (d *Device) AddLiveFrame(frame Frame) {
	rows, parameters := frame.Rows, frame.Parameters
	if len(rows.Times) > 0 {
		d.heardMs = frame.TimeMs
	}
	context := liveContext{
		nowMs: frame.TimeMs, isDecimated: parameters.Decimated,
		isRepeated: parameters.Level > 0 || parameters.Decimated || parameters.Skip != schema.SkipNone,
	}
	for _, p := range d.lanes[frame.Priority] {
		context.isUnguarded = parameters.Decimated && !p.isGuarded(parameters)
		// Within the frame, only samples with refused timestamps can be missing, and those are not evaluated.
		context.followsSkip = parameters.Skip != schema.SkipNone
		for row := p.passClearSamples(&frame); row < len(rows.Times); row++ {
			if sample := frame.getSample(row, p.column); isValid(&sample, frame.TimeMs) {
				context.originMs = frame.getOriginMs(sample.TimeMs)
				p.addLiveSample(&d.recorder, &sample, &context)
				context.followsSkip = false
			}
		}
		p.raiseUniqueAlarms(&d.recorder)
		if parameters.Shed {
			p.staleAtMs = min(p.staleAtMs, frame.TimeMs)
		}
	}
}

// passClearSamples is the fast path for a stream in its normal state. It takes the leading rows of a live frame that
// leave it so, and returns their number.
func (p *point) passClearSamples(frame *Frame) (rowCount int) {
	if p.live.isActive || p.live.isTiming || p.replay != nil || p.sampleCause != CauseNone ||
		p.status.Cause != CauseNone || frame.Parameters.Decimated || frame.Parameters.Skip != schema.SkipNone ||
		!p.rule.appliesTo(p.channel.Unit) {
		return 0
	}
	rows := frame.Rows
	for row, timeMs := range rows.Times {
		cell := row*rows.Width + p.column
		if rows.Qualities[cell] == schema.Absent {
			continue
		}
		if rows.Qualities[cell] != schema.Good || timeMs <= p.lastMs || clock.IsFuture(timeMs, frame.TimeMs) {
			return row
		}
		if canHold, _ := p.rule.Hold.Evaluate(p.channel.Kind, rows.Values[cell], rows.Bounds[cell]); canHold {
			return row
		}
		p.lastMs, p.live.scope = timeMs, frame.TimestampScope
		p.staleAtMs = frame.getOriginMs(timeMs) + p.staleAfterMs
	}
	return len(rows.Times)
}

func (f *Frame) getOriginMs(timeMs int64) int64 {
	return min(timeMs-int64(f.Parameters.ClockErrorMs), f.TimeMs)
}

// Prefetch starts loading the points of a lane. d can be nil.
func (d *Device) Prefetch(priority schema.Priority) {
	if d != nil {
		for _, p := range d.lanes[priority] {
			prefetch.Load(p)
		}
	}
}

// AddHistoricFrame evaluates a frame of backfill, or of a live segment that was replaced. Backfill repeats the latter,
// so it counts only if its source was replaced too.
func (d *Device) AddHistoricFrame(frame Frame) {
	if frame.Parameters.Decimated {
		return
	}
	from := source{installationID: frame.InstallationID, priority: frame.Priority}
	for _, p := range d.points {
		isPresentSource := frame.IsBackfill && from == d.getSource(p)
		if !isPresentSource && len(p.formerSources) == 0 {
			continue
		}
		column := p.findColumn(d.schema, &frame)
		if column < 0 {
			continue
		}
		followsLoss := frame.Parameters.Skip != schema.SkipNone
		for row := range frame.Rows.Times {
			sample := frame.getSample(row, column)
			if sample.Quality == schema.Absent || frame.isRefused(row) {
				continue
			}
			next := p.classify(&sample)
			next.followsLoss, followsLoss = followsLoss, false
			if isPresentSource && len(p.formerSources) > 0 {
				p.resumeSource(&d.recorder, from, &next)
			}
			if !p.addFormerReading(&d.recorder, from, &next) && isPresentSource &&
				!p.addAheadReading(&d.recorder, &next, frame.TimeMs) {
				p.addBackfillReading(&d.recorder, &next)
			}
		}
		p.raiseUniqueAlarms(&d.recorder)
	}
}

// getSource returns the present source of p's backfill.
func (d *Device) getSource(p *point) source {
	return source{installationID: d.installationID, priority: p.channel.Priority}
}

// findColumn returns the index of p's channel in frame, or -1. present is the device's present channel list.
func (p *point) findColumn(present *schema.Schema, frame *Frame) int {
	if frame.Schema == present && frame.Priority == p.channel.Priority {
		return p.column
	}
	return slices.IndexFunc(frame.Schema.Lanes[frame.Priority].Channels, func(other schema.Channel) bool {
		return other.HasSameMeaning(p.channel)
	})
}

// isRefused reports whether the device has refused the timestamp of row, which is then out of order.
func (f *Frame) isRefused(row int) bool {
	index, found := slices.BinarySearchFunc(f.Tags, row, func(tag protocol.RowTag, row int) int {
		return int(tag.Row) - row
	})
	return found && !f.Tags[index].IsTimeEstimated
}

// SetInstallation records which installation owns the device's name from cluster time nowMs on. d can be nil.
func (d *Device) SetInstallation(installationID uint64, nowMs int64) {
	if d == nil || d.installationID == installationID {
		return
	}
	for _, p := range d.points {
		p.retireSource(d.getSource(p), nowMs)
	}
	d.installationID = installationID
}

func (f *Frame) getSample(row, column int) Sample {
	rows, cell := f.Rows, row*f.Rows.Width+column
	return Sample{rows.Times[row], rows.Values[cell], rows.Bounds[cell], rows.Qualities[cell], f.TimestampScope}
}

func isValid(sample *Sample, nowMs int64) bool {
	return sample.Quality != schema.Absent && !clock.IsFuture(sample.TimeMs, nowMs)
}

// isGuarded reports whether a decimated frame with parameters has every crossing of the rule's thresholds.
func (p *point) isGuarded(parameters *schema.Parameters) bool {
	var guards []float64
	if index, found := slices.BinarySearchFunc(parameters.Overrides, p.column,
		func(override schema.Override, column int) int { return override.Channel - column }); found {
		guards = parameters.Overrides[index].Guards
	}
	return p.channel.SendsCrossings(p.rule.Set.GetThreshold(), guards) &&
		p.channel.SendsCrossings(p.rule.Hold.GetThreshold(), guards)
}

// listChannelPoints returns the points of the channel at channelIndex. d can be nil.
func (d *Device) listChannelPoints(channelIndex int) []*point {
	if d == nil {
		return nil
	}
	start, _ := slices.BinarySearchFunc(d.points, channelIndex, func(p *point, channelIndex int) int {
		return p.channelIndex - channelIndex
	})
	end := start
	for end < len(d.points) && d.points[end].channelIndex == channelIndex {
		end++
	}
	return d.points[start:end]
}

// AppendThresholds adds the guards of a channel's rules to dst, unless it has them. d can be nil.
func (d *Device) AppendThresholds(dst []float64, channelIndex int) []float64 {
	for _, p := range d.listChannelPoints(channelIndex) {
		dst = p.rule.appendThresholds(dst)
	}
	return dst
}

// ListGuardRules returns the names of the rules that need a guard at threshold on a channel. d can be nil.
func (d *Device) ListGuardRules(channelIndex int, threshold float64) (names []string) {
	for _, p := range d.listChannelPoints(channelIndex) {
		if p.rule.Set.GetThreshold() == threshold || p.rule.Hold.GetThreshold() == threshold {
			names = append(names, p.rule.Name)
		}
	}
	return names
}

// setPoints adopts points, which belong to d.schema.
func (d *Device) setPoints(points []*point) {
	d.points, d.isChanged = points, true
	byPriority := make([]*point, 0, len(points))
	for priority := range d.lanes {
		start := len(byPriority)
		for _, p := range points {
			if p.channel.Priority == schema.Priority(priority) {
				byPriority = append(byPriority, p)
			}
		}
		d.lanes[priority] = byPriority[start:]
	}
}

func (d *Device) setLagLimits(limits schema.LagLimits) {
	for _, p := range d.points {
		p.setLagLimits(limits)
	}
	d.silentAfterMs = math.MaxInt64
	for index := range d.schema.Channels {
		d.silentAfterMs = min(d.silentAfterMs, d.schema.Channels[index].StaleAfter(limits).Milliseconds())
	}
}
