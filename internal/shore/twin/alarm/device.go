package alarm

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Device holds the alarms of a device that a rule selects. Different devices can take frames concurrently.
type Device struct {
	recorder
	schema *schema.Schema
	// settled is the last checkpoint: the spool has no pending row before it, in any lane.
	settled position.Position
	// firstSender is the first Frame.SenderStart of the newest lineage that has one.
	firstSender position.Position
	// otherCopyMs is heardMs as of that frame, so it is the cluster time of the other copy's last live row.
	otherCopyMs int64
	// retiredBefore follows the last row that can have a reading of a retired point.
	retiredBefore position.Position
	// coveredFrom, unless it is zero, precedes only rows that were written after createdMs, the latest creation of a
	// point's rule.
	coveredFrom position.Position
	createdMs   int64
	// points is ordered by channel index and rule name. lanes holds those that take live frames, by priority.
	points []*point
	lanes  [schema.PriorityCount][]*point
	// placeholders is ordered by rule name; see placeholder.go.
	placeholders []*point
	// silence is the built-in alarm. The device is silent from silentAfterMs past heardMs, the cluster time of
	// its last live row. An alarm last explained its silence at cluster time lastSilentMs.
	silence                              *point
	silentAfterMs, heardMs, lastSilentMs int64
	// recoveredMs is the cluster time at which the built-in alarm last cleared, or 0.
	recoveredMs int64
	// needsDirective lasts until TakeDirectiveRequest, within one log entry.
	needsDirective bool
}

// listFramePoints returns the points that can have a column in frame.
func (d *Device) listFramePoints(frame *Frame) []*point {
	if frame.Schema != d.schema {
		return d.points
	}
	return d.lanes[frame.Priority]
}

// FollowValues makes a lane's alarms as stale or fresh as its live values. d can be nil.
func (d *Device) FollowValues(streams Streams, priority schema.Priority, nowMs int64) {
	if d != nil {
		for _, p := range d.lanes[priority] {
			if !p.isExcluded {
				d.newEvaluation(p).followValue(new(streams.GetLiveValue(p.channelIndex)), nowMs)
			}
		}
	}
}

// AddFrame evaluates the readings of frame that are new.
func (d *Device) AddFrame(frame *Frame) {
	if frame.Positions.IsInferred {
		frame.Positions.Range = position.Range{}
	}
	if frame.SenderStart.Lineage > d.firstSender.Lineage {
		if d.firstSender = frame.SenderStart; d.engine.HasVersion(6) {
			d.otherCopyMs = d.heardMs
		}
	}
	hasRows := len(frame.Rows.Times) > 0
	if frame.IsLive && hasRows {
		d.heardMs = frame.TimeMs
		if d.coveredFrom.Lineage == 0 && d.engine.HasVersion(5) {
			d.locateCreation(frame.Positions.End, frame.getNewestMs())
		}
	}
	rows := &frame.Positions
	isPlain := frame.IsLive && rows.IsComplete
	for _, p := range d.listFramePoints(frame) {
		// A nominal frame extends the saved rows, and a widened one a gap.
		if isPlain && p.end == rows.Start && rows.IsNominal == (p.timeline == nil || p.extendsSpan) &&
			p.passClearSamples(frame, d.engine) == len(frame.Rows.Times) {
			p.end = rows.End
		} else if column := d.findColumn(p, frame); column >= 0 && (hasRows || !rows.IsEmpty()) {
			d.newEvaluation(p).addFrame(frame, column)
		}
		if frame.IsLive && frame.Parameters.Shed {
			p.staleAtMs = min(p.staleAtMs, frame.TimeMs)
		}
		// A frame without rows has the ledger's end as its position, which can precede the device's backlog.
		if frame.IsLive && hasRows && (p.hasOpenRevision() || p.hasOpenDescription()) {
			p.locateEdits(frame)
		}
		if len(p.formerRules) > 0 {
			d.releaseFormerRules(p)
		}
	}
}

func (d *Device) newEvaluation(p *point) *evaluation {
	return &evaluation{
		point: p, recorder: &d.recorder, settled: &d.settled, firstSender: d.firstSender, written: p.channel,
		coveredFrom: &d.coveredFrom, otherCopyMs: d.otherCopyMs,
	}
}

// findColumn returns the index of p's channel in frame, which can have an earlier channel list, or -1.
func (d *Device) findColumn(p *point, frame *Frame) int {
	if frame.Schema == d.schema {
		return p.column
	}
	index, found := frame.Schema.FindChannel(p.channel.Name)
	if !found || frame.Schema.Channels[index].Priority != frame.Priority {
		return -1
	}
	if written := &frame.Schema.Channels[index]; !p.rule.canCompare(written, p.channel) &&
		(!d.engine.HasVersion(5) || !p.hasFormerRule(written.Unit) && !p.rule.appliesTo(written.Unit)) {
		return -1
	}
	return frame.Schema.LaneIndexes[index]
}

// AddCheckpoint records that the spool has no pending row before settled. hasLost reports whether it has lost a row.
func (d *Device) AddCheckpoint(settled position.Position, hasLost func(position.Range) bool) {
	if d.settled.IsBefore(d.retiredBefore) && settled.Lineage > max(d.settled.Lineage, 1) && d.engine.HasVersion(6) {
		// A new spool's first checkpoint can overtake the backfill that the replaced one has sent.
		d.retiredBefore = position.Max(d.retiredBefore, settled.WithIndex(settled.Index+1))
	}
	d.settled = settled
	for _, p := range d.points {
		if p.timeline != nil {
			p.updateLastSpan()
			e := d.newEvaluation(p)
			e.isLate = true
			e.closeSettledGaps(hasLost)
			p.releaseTimeline()
			d.releaseFormerRules(p)
		}
	}
}

// Prefetch starts loading the points of a lane. d can be nil.
func (d *Device) Prefetch(priority schema.Priority) {
	if d != nil {
		for _, p := range d.lanes[priority] {
			prefetch.Load(p)
		}
	}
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
	previousMs := d.createdMs
	d.createdMs = 0
	for _, p := range points {
		d.createdMs = max(d.createdMs, p.rule.createdMs)
	}
	if d.createdMs > previousMs {
		d.coveredFrom = position.Position{}
	}
	byPriority := make([]*point, 0, len(points))
	for priority := range d.lanes {
		start := len(byPriority)
		for _, p := range points {
			if p.channel.Priority == schema.Priority(priority) && (!p.isRetired() || d.bindExcludedColumn(p)) {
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
	if d.isAbsent() {
		d.silentAfterMs = registrationTimeoutMs
		return
	}
	d.silentAfterMs = math.MaxInt64
	for index := range d.schema.Channels {
		d.silentAfterMs = min(d.silentAfterMs, d.schema.Channels[index].StaleAfter(limits).Milliseconds())
	}
}
