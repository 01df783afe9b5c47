package slow

import (
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// inputChange replaces or removes the filter of one channel.
type inputChange struct {
	isChanged, hasFilter bool
	// inputs holds the chosen ones.
	inputs []input
}

// spareSeries holds the channel's own series that follow a filter's chosen inputs, as far as they fit.
var spareSeries = [...]int{innovationSeries, deviationSeries, changeSeries}

// changeModel holds the contexts of inputChanges.
type changeModel struct {
	hasChanges, isRemoved, isEarlier entropy.BitModel
	// isChanged is indexed by whether the channel has a filter, and isKept by whether the input is the channel's own.
	isChanged, isKept [2]entropy.BitModel
	// hasInput is indexed by whether the change has added an input.
	hasInput [2]entropy.BitModel
	// isFarther holds the unary code of the bit length of the distance to an input's channel.
	isFarther [8]entropy.BitModel
	// series is indexed by whether that channel is an earlier one.
	series [2][seriesCount]entropy.BitModel
}

// codeChanges precedes a scan's samples.
func (p *Predictor) codeChanges(c *entropy.Coder, quantizers []residual.Quantizer) {
	var changes []inputChange
	if p.selector != nil {
		changes = p.selector.startScan(p, quantizers)
	}
	if !c.CodeFlag(&p.changes.hasChanges, changes != nil) {
		return
	}
	if changes == nil {
		changes = make([]inputChange, len(p.channels))
	}
	var filters []filter
	for index := range p.channels {
		ch, f := &p.channels[index], filter{}
		if ch.hasFilter {
			f, p.filters = p.filters[0], p.filters[1:]
		}
		if c.CodeFlag(&p.changes.isChanged[numeric.ToInt(ch.hasFilter)], changes[index].isChanged) {
			f.setInputs(p.codeInputs(c, index, f.getInputs(), &changes[index]))
			ch.walk.evidence = 0
		}
		if ch.hasFilter = f.count > 0; ch.hasFilter {
			filters = append(filters, f)
		}
	}
	p.filters = slices.Clone(filters)
}

// codeInputs returns the inputs with which change replaces those called former of the channel at index.
func (p *Predictor) codeInputs(c *entropy.Coder, index int, former []input, change *inputChange) (inputs []input) {
	m := &p.changes
	if len(former) > 0 && c.CodeFlag(&m.isRemoved, !change.hasFilter) {
		return nil
	}
	for _, kept := range former {
		if c.CodeFlag(&m.isKept[numeric.ToInt(kept.getChannel() == index)], slices.Contains(change.inputs, kept)) {
			inputs = append(inputs, kept)
		}
	}
	added := slices.DeleteFunc(change.inputs, func(of input) bool { return slices.Contains(former, of) })
	for count := 0; len(inputs) < dimension && c.CodeFlag(&m.hasInput[min(count, 1)], count < len(added)); count++ {
		var of input
		if !c.IsDecoding {
			of = added[count]
		}
		source := int64(index) + m.codeDistance(c, int64(of.getChannel()-index))
		source = c.CheckLimit("input channel", source, int64(len(p.channels)-1))
		series := c.CodeSymbol(m.series[numeric.ToInt(int(source) < index)][:], of.getSeries())
		inputs = append(inputs, newInput(int(source), series))
	}
	for _, spare := range spareSeries {
		if own := newInput(index, spare); len(inputs) < dimension && !slices.Contains(inputs, own) {
			inputs = append(inputs, own)
		}
	}
	return inputs
}

// codeDistance codes a distance whose magnitude has at most len(m.isFarther) bits.
func (m *changeModel) codeDistance(c *entropy.Coder, distance int64) int64 {
	magnitude, length := numeric.GetMagnitude(distance), 0
	for length < len(m.isFarther) && c.CodeFlag(&m.isFarther[length], magnitude>>length != 0) {
		length++
	}
	if length == 0 {
		return 0
	}
	return numeric.ApplySign(1<<(length-1)|c.CodeRawBits(magnitude, length-1), c.CodeFlag(&m.isEarlier, distance < 0))
}
