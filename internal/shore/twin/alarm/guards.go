package alarm

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

func findGuards(parameters *schema.Parameters, column int) []float64 {
	index, found := slices.BinarySearchFunc(parameters.Overrides, column,
		func(override schema.Override, column int) int { return override.Channel - column })
	if !found {
		return nil
	}
	return parameters.Overrides[index].Guards
}

// appendAllThresholds adds the thresholds of the point's present and former rules to dst, unless it has them.
func (p *point) appendAllThresholds(dst []float64) []float64 {
	if !p.isExcluded {
		dst = p.rule.appendThresholds(dst)
	}
	for _, former := range p.formerRules {
		if former.rule != nil {
			dst = former.rule.appendThresholds(dst)
		}
	}
	return dst
}

// AppendSentThresholds is AppendThresholds for a directive. The guards that only backfill needs come last, and the
// result is cut to what a frame can have. d can be nil.
func (d *Device) AppendSentThresholds(dst []float64, channelIndex int) []float64 {
	dst = d.AppendThresholds(dst, channelIndex)
	if d == nil || !d.engine.HasVersion(5) {
		return dst[:min(len(dst), schema.MaxGuardCount)]
	}
	for _, p := range d.listChannelPoints(channelIndex) {
		dst = p.appendAllThresholds(dst)
	}
	// The device ignores the FormerGuards of a channel that has guards in the present list.
	for _, p := range d.listRetiredPoints() {
		if (len(dst) > 0 || p.isExcluded) && p.channel.Name == d.schema.Channels[channelIndex].Name {
			dst = p.appendAllThresholds(dst)
		}
	}
	return dst[:min(len(dst), schema.MaxSentGuardCount)]
}

// LacksGuards reports whether a sample of frame, which is backfill, straddles a threshold because the frame has
// overtaken the directive with that guard. The device must then send the rows again. listSentGuards returns the guards
// that a directive has for a channel. Of frame, it reads only the fields up to Parameters.
func (d *Device) LacksGuards(frame *Frame, listSentGuards func(channelIndex int) []float64) bool {
	if !d.engine.HasVersion(5) {
		return false
	}
	thresholds := make([]float64, 0, schema.MaxGuardCount)
	for _, p := range d.listFramePoints(frame) {
		column, channelIndex, isListed := d.findColumn(p, frame), p.channelIndex, !p.isRetired()
		if p.isExcluded {
			channelIndex, isListed = d.schema.FindChannel(p.channel.Name)
		}
		if column < 0 || !isListed {
			continue
		}
		guards := findGuards(frame.Parameters, column)
		for _, threshold := range p.appendAllThresholds(thresholds) {
			if !slices.Contains(guards, threshold) && frame.straddlesThreshold(column, threshold) &&
				slices.Contains(listSentGuards(channelIndex), threshold) {
				d.needsDirective = true
				return true
			}
		}
	}
	return false
}

func (f *Frame) straddlesThreshold(column int, threshold float64) bool {
	for row := range f.Rows.Times {
		if s := f.getSample(row, column); s.Quality.IsGood() && s.Bound > 0 &&
			s.Value.Float()-s.Bound <= threshold && threshold <= s.Value.Float()+s.Bound {
			return true
		}
	}
	return false
}

// TakeDirectiveRequest reports whether frames or a checkpoint of this log entry have shown that the device has other
// guards than it needs. d can be nil.
func (d *Device) TakeDirectiveRequest() (needsDirective bool) {
	if d != nil {
		needsDirective, d.needsDirective = d.needsDirective, false
	}
	return needsDirective
}
