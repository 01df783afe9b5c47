package codec

import (
	"math"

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
	// end is the End of the previous frame, and lastMs the time of the segment's last scan.
	end    uint64
	lastMs int64
	// rowSum and durationSumMs are decaying sums over the frames that continued their predecessor.
	rowSum, durationSumMs int64

	isIrregular entropy.BitModel
	// isScanCount is indexed by whether the frame is decimated.
	isScanCount     [2]entropy.BitModel
	jump, deviation entropy.IntegerModel
}

// codeRows follows the scans of table.
func (l *lane) codeRows(rows schema.FrameRows, table *scan.Table) {
	c, m, current := &l.coder, &l.rows, &l.parameters.current
	start, lacksSamples := m.end, false
	if c.CodeFlag(&m.isIrregular, rows.Start != m.end || rows.LacksSamples) {
		lacksSamples = c.CodeRawBit(rows.LacksSamples)
		start += uint64(c.CodeInteger(&m.jump, int64(rows.Start-m.end)))
	}
	var durationMs int64
	if len(table.Times) > 0 {
		lastMs := table.Times[len(table.Times)-1]
		if start == m.end && m.lastMs != 0 {
			durationMs = min(max(lastMs-m.lastMs, 0), maxRateTerm)
		}
		m.lastMs = lastMs
	}
	count := int64(len(table.Times) - numeric.ToInt(table.IsContinued))
	if actual := int64(rows.End - rows.Start); !c.CodeFlag(&m.isScanCount[numeric.ToInt(current.Decimated)],
		actual == count) {
		count = (durationMs*m.rowSum + m.durationSumMs/2) / max(m.durationSumMs, 1)
		count = c.CheckLimit("row count", count+c.CodeInteger(&m.deviation, actual-count), math.MaxInt64)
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

func (m *rowModel) visitState(v *entropy.StateVisitor) {
	entropy.VisitUnsigned(v, &m.end, math.MaxUint64)
	entropy.VisitSigned(v, &m.lastMs, &m.rowSum, &m.durationSumMs)
	entropy.VisitSigned(v, &m.isIrregular, &m.isScanCount[0], &m.isScanCount[1])
	v.VisitIntegerModels(&m.jump, &m.deviation)
}
