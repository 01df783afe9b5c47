package slow

import (
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

// inputChange replaces the inputs of one channel's filter. Without any, the channel has no filter.
type inputChange struct {
	isChanged bool
	inputs    []input
}

// changeModel holds the contexts of inputChanges.
type changeModel struct {
	hasChanges, isKept entropy.BitModel
	// isChanged is indexed by whether the channel has a filter, and hasInput by the number of earlier ones.
	isChanged [2]entropy.BitModel
	hasInput  [dimension]entropy.BitModel
	// series is indexed by whether the input's channel is an earlier one.
	series   [2][seriesCount]entropy.BitModel
	distance entropy.IntegerModel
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
			f.setInputs(p.codeInputs(c, index, f.getInputs(), changes[index].inputs))
		}
		if ch.hasFilter = f.count > 0; ch.hasFilter {
			filters = append(filters, f)
		}
	}
	p.filters = slices.Clone(filters)
}

// codeInputs returns next, which replaces the inputs former of the channel at index, with the kept ones first.
func (p *Predictor) codeInputs(c *entropy.Coder, index int, former, next []input) (coded []input) {
	m := &p.changes
	for _, kept := range former {
		if c.CodeFlag(&m.isKept, slices.Contains(next, kept)) {
			coded = append(coded, kept)
		}
	}
	added := slices.DeleteFunc(next, func(of input) bool { return slices.Contains(former, of) })
	for len(coded) < dimension && c.CodeFlag(&m.hasInput[len(coded)], len(added) > 0) {
		var of input
		if !c.IsDecoding {
			of, added = added[0], added[1:]
		}
		source := c.CodeChange(&m.distance, int64(index), int64(of.getChannel()))
		source = c.CheckLimit("input channel", source, int64(len(p.channels)-1))
		series := c.CodeSymbol(m.series[numeric.ToInt(int(source) < index)][:], of.getSeries())
		coded = append(coded, newInput(int(source), series))
	}
	return coded
}
