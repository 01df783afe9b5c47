package codec

import (
	"cmp"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
)

// A site's lanes can all get their first rows at once. A frame before a segment's first scan therefore prepares what
// that scan would otherwise pay most for: the time and the model's hash.

// expectedTimeUnitMs is the resolution of the expected time.
const expectedTimeUnitMs = 1000

// Expectation describes a segment's first row. It affects only the cost of that row. A field that is 0 is unknown.
type Expectation struct {
	TimeMs int64
	// Model need not have arrived yet.
	Model ModelHash
}

// ExpectFirstRow applies to the frames without rows that precede the segment's first.
func (e *Encoder) ExpectFirstRow(expectation Expectation) { e.chooser.expectation = expectation }

// NeedsPreparation reports whether a frame without rows would name model for the segment's first row.
func (e *Encoder) NeedsPreparation(model ModelHash) bool {
	return e.events != nil && !e.scans.HasScan() && model != 0 && model != e.predictors.selection.hash
}

// codePreparation follows the scans of a frame that leaves the segment without any. chooser is nil when decoding.
func (l *lane) codePreparation(chooser *chooser) {
	c, selected := &l.coder, &l.predictors.selection
	var expected Expectation
	if chooser != nil {
		expected = chooser.expectation
	}
	previousMs := l.scans.GetExpectedMs()
	change := (cmp.Or(expected.TimeMs, previousMs) - previousMs) / expectedTimeUnitMs
	l.scans.SetExpectedMs(previousMs + c.CodeInteger(new(entropy.IntegerModel), change)*expectedTimeUnitMs)
	if c.CodeRawBit(expected.Model != 0 && expected.Model != selected.hash) {
		selected.hash = ModelHash(c.CodeRawBits(uint64(expected.Model), modelHashBits))
	}
	// The first row brings the first allocation.
	l.parameters.hasNewAllocation = entropy.NewBitModel(0.25, 1)
	l.checksum.Add(uint64(l.scans.GetExpectedMs()))
	l.checksum.Add(uint64(selected.hash))
}
