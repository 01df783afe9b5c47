package codec

import (
	"math"
	"math/bits"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/schema"
)

// maxRateTerm limits the terms of rowModel's rate, so that their products cannot overflow.
const maxRateTerm = 1 << 24

// rowModel codes schema.FrameRows. A lane that has a sample in every row covers one row per scan. A slow or decimated
// lane covers more, at a rate that follows the time. Either costs a small fraction of a bit per frame.
type rowModel struct {
	// end is the End of the previous frame, and lastMs the time of the segment's last sample.
	end    uint64
	lastMs int64
	// rowSum and durationSumMs are decaying sums over the frames that continued their predecessor.
	rowSum, durationSumMs int64

	isIrregular, differsFromScans, differsFromRate entropy.BitModel
	jump, deviation                                entropy.IntegerModel
}

// codeRows follows the scans of table.
func (l *lane) codeRows(rows schema.FrameRows, omitted rangeset.Set, table *scan.Table) {
	c, m, current := &l.coder, &l.rows, &l.parameters.current
	start, lacksSamples := m.end, false
	current.Omissions = schema.Omissions{IsStated: l.statesOmissions}
	if c.CodeFlag(&m.isIrregular, rows.Start != m.end || rows.LacksSamples || len(omitted) > 0) {
		lacksSamples = c.CodeRawBit(rows.LacksSamples)
		start += uint64(c.CodeInteger(&m.jump, int64(rows.Start-m.end)))
		if l.statesOmissions {
			current.Omissions.Channels = l.codeChannelSet(omitted)
		}
	}
	if m.lastMs == 0 && len(table.Times) > 0 {
		m.startRate(l.channels, table.Times[0])
	}
	var durationMs int64
	if len(table.Times) > 0 && l.scans.GetLastSampleMs() > 0 {
		lastMs := l.scans.GetLastSampleMs()
		if start == m.end {
			durationMs = min(max(lastMs-m.lastMs, 0), maxRateTerm)
		}
		m.lastMs = lastMs
	}
	count, actual := int64(len(table.Times)-numeric.ToInt(table.IsContinued)), int64(rows.End-rows.Start)
	if current.Decimated || c.CodeFlag(&m.differsFromScans, actual != count) {
		count = (durationMs*m.rowSum + m.durationSumMs/2) / max(m.durationSumMs, 1)
		if c.CodeFlag(&m.differsFromRate, actual != count) {
			count = c.CheckLimit("row count", c.CodeChange(&m.deviation, count, actual), math.MaxInt64)
		}
	}
	if durationMs > 0 {
		m.rowSum, m.durationSumMs = m.rowSum+min(count, maxRateTerm), m.durationSumMs+durationMs
		// Halving both sums rounds them, so it is rare.
		if m.rowSum > 1<<12 || m.durationSumMs > maxRateTerm {
			m.rowSum, m.durationSumMs = m.rowSum/2, m.durationSumMs/2
		}
	}
	m.end = start + uint64(count)
	current.Rows = schema.FrameRows{IsStated: true, Start: start, End: m.end, LacksSamples: lacksSamples}
	l.checksum.Add(start<<1 | uint64(numeric.ToInt(lacksSamples)))
	l.checksum.Add(m.end)
}

// codeChannelSet codes ranges of channel indexes, each as its distance from the previous one and its length.
func (l *lane) codeChannelSet(channels rangeset.Set) (coded rangeset.Set) {
	c, width := &l.coder, uint64(len(l.channels))
	codeOffset := func(offset, limit uint64) uint64 {
		if limit == 0 {
			return 0
		} else if c.IsDecoding {
			offset = 0
		}
		return uint64(codeLimited(c, "omitted channel", int64(offset), int64(limit), bits.Len64(limit)))
	}
	for first := uint64(0); first < width && c.CodeRawBit(len(coded) < len(channels)); {
		var next rangeset.Range
		if !c.IsDecoding {
			next = channels[len(coded)]
		}
		start := first + codeOffset(next.Start-first, width-1-first)
		end := start + 1 + codeOffset(next.End-1-start, width-1-start)
		l.checksum.Add(start<<32 | end)
		// The ranges of a set are never adjacent.
		coded, first = append(coded, rangeset.Range{Start: start, End: end}), end+1
	}
	return coded
}

// startRate expects a row at the shortest declared interval, from the segment's first scan at firstMs on.
func (m *rowModel) startRate(channels []schema.Channel, firstMs int64) {
	m.rowSum, m.durationSumMs = 0, 0
	for index := range channels {
		intervalMs := min(channels[index].Interval.Milliseconds(), maxRateTerm)
		if intervalMs > 0 && (m.rowSum == 0 || intervalMs < m.durationSumMs) {
			m.rowSum, m.durationSumMs = 1, intervalMs
		}
	}
	m.lastMs = firstMs - m.durationSumMs
}

func (m *rowModel) visitState(v *entropy.StateVisitor) {
	entropy.VisitUnsigned(v, &m.end, math.MaxUint64)
	entropy.VisitSigned(v, &m.lastMs, &m.rowSum, &m.durationSumMs)
	entropy.VisitSigned(v, &m.isIrregular, &m.differsFromScans, &m.differsFromRate)
	v.VisitIntegerModels(&m.jump, &m.deviation)
}
