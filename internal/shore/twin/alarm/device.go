package alarm

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
)

// Device holds the alarms of a device that a rule selects. Different devices can take frames concurrently.
type Device struct {
	recorder
	schema *schema.Schema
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
	for _, p := range d.lanes[frame.Priority] {
		context := liveContext{nowMs: frame.TimeMs, isDecimated: parameters.Decimated}
		context.isUnguarded = parameters.Decimated && !p.isGuarded(parameters)
		p.isContinuous = p.isContinuous && !frame.IsKeyframe
		for row, timeMs := range rows.Times {
			if sample := getSample(rows, row, p.column); isValid(&sample, frame.TimeMs) {
				context.originMs = min(timeMs-int64(parameters.ClockErrorMs), frame.TimeMs)
				p.addLiveSample(&d.recorder, &sample, context)
			}
		}
		p.activateOwed(&d.recorder)
		if parameters.Shed {
			p.isContinuous, p.staleAtMs = false, min(p.staleAtMs, frame.TimeMs)
		}
	}
}

// AddHistoricFrame evaluates a frame of backfill, or of a live segment that was replaced.
func (d *Device) AddHistoricFrame(frame Frame) {
	for _, p := range d.points {
		column, found := p.column, p.channel.Priority == frame.Priority
		if frame.Schema != d.schema {
			column = slices.IndexFunc(frame.Schema.Lanes[frame.Priority].Channels, func(other schema.Channel) bool {
				return other.HasSameMeaning(p.channel)
			})
			found = column >= 0
		}
		// Backfill brings the rows of a decimated frame again, with those that it skipped.
		if !found || frame.Parameters.Decimated {
			continue
		}
		previousMs := int64(0)
		for row := range frame.Rows.Times {
			if sample := getSample(frame.Rows, row, column); isValid(&sample, frame.TimeMs) {
				p.addHistoricSample(&d.recorder, &sample, previousMs)
				previousMs = sample.TimeMs
			}
		}
		p.activateOwed(&d.recorder)
	}
}

func getSample(rows *schema.RowTable, row, column int) Sample {
	cell := row*rows.Width + column
	return Sample{rows.Times[row], rows.Values[cell], rows.Bounds[cell], rows.Qualities[cell]}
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

// Guard is a threshold that a rule needs on a channel.
type Guard struct {
	Threshold float64
	Rule      string
}

// ListGuards returns the guards of the channel called name, ordered by rule. d can be nil.
func (d *Device) ListGuards(name string) (guards []Guard) {
	if d == nil {
		return nil
	}
	channelIndex, _ := d.schema.FindChannel(name)
	index, _ := slices.BinarySearchFunc(d.points, channelIndex, func(p *point, channelIndex int) int {
		return d.schema.Lanes[p.channel.Priority].Indexes[p.column] - channelIndex
	})
	for ; index < len(d.points) && d.points[index].channel.Name == name; index++ {
		guards = d.points[index].rule.appendGuards(guards)
	}
	return guards
}

// setPoints adopts points, which belong to d.schema.
func (d *Device) setPoints(points []*point, limits schema.LagLimits) {
	d.points, d.lanes = points, [schema.PriorityCount][]*point{}
	for _, p := range points {
		p.setLagLimits(limits)
		d.lanes[p.channel.Priority] = append(d.lanes[p.channel.Priority], p)
	}
	d.silentAfterMs = math.MaxInt64
	for index := range d.schema.Channels {
		d.silentAfterMs = min(d.silentAfterMs, d.schema.Channels[index].StaleAfter(limits).Milliseconds())
	}
}
