package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

// A trained expert of a normal or low lane can take the device's high lane as an input. A frame
// refers only to scans of high that shore has confirmed, so it never waits for another frame. Shore
// stores it with a copy of those scans, so history reads one lane without the other.

const (
	// referenceScanCount is the number of its last scans that a high lane keeps for the others. A frame
	// uses at most the newest maxReferenceAge of them, which leaves the rest for its time in transit.
	referenceScanCount, maxReferenceAge = 384, 192
	// minReferencedScanCount is the least number of scans for which a reference pays.
	minReferencedScanCount = 8
	// attachmentTrailerSize is the length of an attachment's size and of the zero byte that marks it.
	attachmentTrailerSize = 4
)

// ErrReferenceUnavailable means that a frame refers to scans of the high lane that its decoder cannot get.
var ErrReferenceUnavailable = errors.New("the frame refers to scans of a high segment that are gone")

// referenceRing holds the last scans of a high lane, in reference levels. Scan i of the segment is in
// row i modulo referenceScanCount.
type referenceRing struct {
	levels []int32
	width  int
	// start is the first scan that the ring has received, and end the one after the last.
	start, end uint64
	times      [referenceScanCount]int64
}

func newReferenceRing(width int) *referenceRing {
	return &referenceRing{levels: make([]int32, referenceScanCount*width), width: width}
}

func (r *referenceRing) getRow(scan uint64) []int32 {
	return r.levels[int(scan%referenceScanCount)*r.width:][:r.width]
}

// getIntervalMs returns the time from the previous scan to scan.
func (r *referenceRing) getIntervalMs(scan uint64) int32 {
	return int32(r.times[scan%referenceScanCount] - r.times[(scan+referenceScanCount-1)%referenceScanCount])
}

// predictsTimes reports whether the intervals from scan first on predict those of times better than these
// predict each other. They do if the source's scans jitter as a whole.
func (r *referenceRing) predictsTimes(times []int64, first uint64) bool {
	advantage := 0
	for index := 2; index < len(times); index++ {
		intervalMs := times[index] - times[index-1]
		advantage += numeric.ToInt(intervalMs == int64(r.getIntervalMs(first+uint64(index)))) -
			numeric.ToInt(intervalMs == times[index-1]-times[index-2])
	}
	return 4*advantage > len(times)
}

func (r *referenceRing) getOldest() uint64 { return max(r.start, r.end-min(r.end, referenceScanCount)) }

// referenceModel is a lane's state as a reference, or as a lane that refers to one.
type referenceModel struct {
	// ring is nil until the encoder of a high lane has a model that refers to it.
	ring *referenceRing
	// tag is a part of the identity of the last high segment that a frame referred to. offset is the
	// index there of this lane's scan 0.
	tag    uint16
	offset int64

	// These are not shared. source is the high lane for the next frame, whose first sourceEnd scans
	// are usable. attachment holds the GuardSet that the last frame named, and the levels that it took from source.
	source     *lane
	sourceEnd  uint64
	attachment []byte

	startsRing, hasReference, hasNewTag, sharesTimes entropy.BitModel
	offsetChange, unreferencedCount                  entropy.FineIntegerModel
}

// SetReference lets the next frame of e refer to high, the encoder of the device's live high segment, which may be nil.
func (e *Encoder) SetReference(high *Encoder) {
	e.reference.source = nil
	if high != nil {
		e.reference.source, e.reference.sourceEnd = &high.lane, high.confirmedScanCount
	}
}

// CountRowsToSend returns how many of the rows at times the next frame of e should hold. The newest are
// cheaper in a later frame, once they can refer to confirmed scans of high. At least half are sent.
func (e *Encoder) CountRowsToSend(high *Encoder, times []int64) int {
	ring := high.reference.ring
	if ring == nil || !e.predictors.selection.isTrained || !e.chooser.mayRefer(&e.lane) ||
		high.confirmedScanCount < ring.getOldest()+trained.ReferenceMargin {
		return len(times)
	}
	endMs, count := ring.times[(high.confirmedScanCount-trained.ReferenceMargin)%referenceScanCount], len(times)
	for count > 0 && times[count-1] >= endMs {
		count--
	}
	if 2*count < len(times) {
		return len(times)
	}
	return count
}

// ConfirmFrames tells the encoder of a high segment that shore has saved its first frameCount frames.
func (e *Encoder) ConfirmFrames(frameCount uint64) {
	firstFrame := e.frameCount - uint64(len(e.frameEnds))
	if frameCount > firstFrame && frameCount <= e.frameCount {
		e.confirmedScanCount = e.frameEnds[frameCount-firstFrame-1]
		e.frameEnds = slices.Delete(e.frameEnds, 0, int(frameCount-firstFrame))
	}
}

// recordFrameEnd follows each frame. Its last scan does not count, because the next frame can still add to it.
func (e *Encoder) recordFrameEnd() {
	e.frameCount++
	if e.reference.ring != nil {
		e.frameEnds = append(e.frameEnds[max(len(e.frameEnds)-referenceScanCount, 0):],
			max(e.scans.GetScanCount(), 1)-1)
	}
}

// SetReference gives the next frame of d the decoder of the device's live high segment, which may be nil.
func (d *Decoder) SetReference(high *Decoder) {
	d.reference.source = nil
	if high != nil && high.frozen == nil && high.err == nil {
		d.reference.source, d.reference.sourceEnd = &high.lane, high.scans.GetScanCount()
	}
}

// MakeSelfContained returns frame, which d has just decoded, in a form that needs no reference or GuardSet.
func (d *Decoder) MakeSelfContained(frame []byte) []byte {
	attachment := d.reference.attachment
	if len(attachment) == 0 {
		return frame
	}
	end := len(frame) - getChecksumSize(d.hasShortChecksum)
	trailer := binary.LittleEndian.AppendUint32(nil, uint32(len(attachment)))
	return slices.Concat(frame[:end], attachment, trailer, frame[end:])
}

// splitAttachment undoes MakeSelfContained for a frame's body. No body that an Encoder writes ends with a zero byte.
func splitAttachment(stored []byte) (body, attachment []byte, err error) {
	if len(stored) == 0 || stored[len(stored)-1] != 0 {
		return stored, nil, nil
	}
	end := len(stored) - attachmentTrailerSize
	if end < 0 {
		return nil, nil, wire.ErrTruncated
	}
	size := int(binary.LittleEndian.Uint32(stored[end:]))
	if size == 0 || size > end {
		return nil, nil, fmt.Errorf("attachment size %d is outside 1 to %d", size, end)
	}
	return stored[:end-size], stored[end-size : end], nil
}

// codeRingStart precedes the scans of a high lane's frame.
func (l *lane) codeRingStart(chooser *chooser) {
	m, width := &l.reference, len(l.bounds.Columns)
	if m.ring != nil || !l.mayHaveExperts() || width > trained.MaxChannelCount ||
		l.channels[0].Priority != schema.High {
		return
	}
	if l.coder.CodeFlag(&m.startsRing, chooser != nil && chooser.model.refersToHigh()) {
		m.ring = newReferenceRing(width)
		m.ring.start, m.ring.end = l.scans.GetScanCount(), l.scans.GetScanCount()
	}
}

// recordReference adds the decoded scans of table to the ring. A sample without a number repeats the previous one.
func (l *lane) recordReference(table *scan.Table) {
	ring := l.reference.ring
	for index, timeMs := range table.Times {
		if index > 0 || !table.IsContinued {
			copy(ring.getRow(ring.end), ring.getRow(ring.end+referenceScanCount-1))
			ring.times[ring.end%referenceScanCount] = timeMs
			ring.end++
		}
		levels := ring.getRow(ring.end + referenceScanCount - 1)
		qualities, values := table.Row(index)
		for channel, column := range l.bounds.Columns {
			if qualities[column] == schema.Good {
				levels[channel] = trained.ToReferenceLevel(values[column].Float(), l.bounds.Quantizers[channel].Unit)
			}
		}
	}
}

// findReference returns how many of an encoder's scans at times have confirmed scans of the source,
// one to one and with their margins, and the first of those.
func (m *referenceModel) findReference(times []int64, width int) (count int, first uint64) {
	if m.source == nil || m.source.reference.ring == nil || m.source.reference.ring.width != width {
		return 0, 0
	}
	ring := m.source.reference.ring
	oldest := max(ring.start, ring.end-min(ring.end, maxReferenceAge))
	var buffer [maxReferenceAge]int64
	sourceTimes := buffer[:0]
	for scan := oldest; scan < m.sourceEnd; scan++ {
		sourceTimes = append(sourceTimes, ring.times[scan%referenceScanCount])
	}
	start, count := trained.AlignScans(times, sourceTimes)
	count = min(count, len(sourceTimes)-start-trained.ReferenceMargin)
	if count < minReferencedScanCount || start < trained.ReferenceMargin {
		return 0, 0
	}
	return count, oldest + uint64(start)
}

// codeReference codes how many of the frame's new scans may refer to the high lane, and whether their times do.
func (l *lane) codeReference(w *workspace, chooser *chooser, attachment []byte) {
	c, m := &l.coder, &l.reference
	times := w.table.Times[numeric.ToInt(w.table.IsContinued):]
	w.referencedCount = 0
	w.reference, w.intervalsMs = w.reference[:0], w.intervalsMs[:0]
	if len(times) < minReferencedScanCount || !l.mayHaveExperts() || l.channels[0].Priority == schema.High {
		return
	}
	count := 0
	first := uint64(0)
	tag := uint16(0)
	if chooser != nil && chooser.mayRefer(l) {
		count, first = m.findReference(times, len(chooser.part.ReferenceCenters))
	}
	if !c.CodeFlag(&m.hasReference, count > 0) {
		return
	}
	if m.source != nil {
		tag = uint16(m.source.identity)
	}
	if c.CodeFlag(&m.hasNewTag, tag != m.tag) {
		m.tag = uint16(c.CodeRawBits(uint64(tag), 16))
	}
	ownFirst := int64(l.scans.GetScanCount())
	m.offset += c.CodeFineInteger(&m.offsetChange, int64(first)-ownFirst-m.offset)
	unreferencedCount := c.CodeFineInteger(&m.unreferencedCount, int64(len(times)-count))
	unreferencedCount = c.CheckLimit("unreferenced scan count", unreferencedCount, int64(len(times)-1))
	w.referencedCount = len(times) - int(unreferencedCount)
	w.referenceStart = uint64(ownFirst + m.offset - trained.ReferenceMargin)
	if c.CodeFlag(&m.sharesTimes, chooser != nil && m.source.reference.ring.predictsTimes(times[:count], first)) {
		w.intervalsMs = numeric.ResizeAndClear(w.intervalsMs, w.referencedCount)
		l.loadReference(w, attachment)
	}
}

// loadReference fills w.reference and w.intervalsMs, once per frame. A decoder takes them from attachment, or
// else makes one.
func (l *lane) loadReference(w *workspace, attachment []byte) {
	m, coder := &l.reference, &w.trial.coder
	rowCount := w.referencedCount + 2*trained.ReferenceMargin
	switch {
	case len(w.reference) > 0:
	case len(attachment) > 0:
		coder.StartDecoding(attachment[1:])
		w.reference = numeric.Resize(w.reference, rowCount*int(attachment[0]))
		codeLevels(coder, w.reference, int(attachment[0]))
		codeLevels(coder, w.intervalsMs, 1)
	case !m.loadLevels(w, w.referenceStart, rowCount):
		l.coder.Fail(ErrReferenceUnavailable)
	case l.coder.IsDecoding:
		width := len(w.reference) / rowCount
		coder.StartEncoding(append(m.attachment, byte(width)))
		codeLevels(coder, w.reference, width)
		codeLevels(coder, w.intervalsMs, 1)
		m.attachment = coder.FinishEncoding()
	}
}

// loadLevels copies rowCount scans of the source from start on to w, if it has them.
func (m *referenceModel) loadLevels(w *workspace, start uint64, rowCount int) bool {
	if m.source == nil || m.source.reference.ring == nil || uint16(m.source.identity) != m.tag {
		return false
	}
	ring := m.source.reference.ring
	if start < ring.getOldest() || start > m.sourceEnd || start+uint64(rowCount) > m.sourceEnd {
		return false
	}
	for scan := range uint64(rowCount) {
		w.reference = append(w.reference, ring.getRow(start+scan)...)
	}
	for index := range w.intervalsMs {
		w.intervalsMs[index] = ring.getIntervalMs(start + trained.ReferenceMargin + uint64(index))
	}
	return true
}

// codeLevels codes rows of width levels, each as a difference from the row before.
func codeLevels(c *entropy.Coder, levels []int32, width int) {
	for channel := range width {
		var model entropy.IntegerModel
		var previous int64
		for cell := channel; cell < len(levels); cell += width {
			previous = c.CodeChange(&model, previous, int64(levels[cell]))
			levels[cell] = int32(previous)
		}
	}
}

func (m *referenceModel) visitState(v *entropy.StateVisitor, width int) {
	entropy.VisitSigned(v, &m.startsRing, &m.hasReference, &m.hasNewTag, &m.sharesTimes)
	entropy.VisitUnsigned(v, &m.tag, math.MaxUint16)
	entropy.VisitSigned(v, &m.offset)
	v.VisitFineIntegerModels(&m.offsetChange, &m.unreferencedCount)
	if width > trained.MaxChannelCount ||
		!visitPresence(v, &m.ring, func() *referenceRing { return newReferenceRing(width) }) {
		return
	}
	entropy.VisitUnsigned(v, &m.ring.start, math.MaxUint64)
	entropy.VisitUnsigned(v, &m.ring.end, math.MaxUint64)
	var previousMs int64
	for index := range m.ring.times {
		intervalMs := m.ring.times[index] - previousMs
		entropy.VisitSigned(v, &intervalMs)
		previousMs += intervalMs
		if v.Reader != nil {
			m.ring.times[index] = previousMs
		}
	}
	for cell := range m.ring.levels {
		var previous int32
		if cell >= width {
			previous = m.ring.levels[cell-width]
		}
		change := m.ring.levels[cell] - previous
		entropy.VisitSigned(v, &change)
		if v.Reader != nil {
			m.ring.levels[cell] = previous + change
		}
	}
}
