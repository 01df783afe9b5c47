package codec

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

const (
	checksumBits                     = 16
	checksumFactor, checksumRotation = 0x9e3779b97f4a7c15, 29
	// AuditRowCount is the number of rows after which the checksum takes in the whole state. That
	// exposes a corruption that has affected no value yet, before it enters a second checkpoint.
	AuditRowCount = 512
)

// checksum is a running hash of everything that a segment has decoded to.
type checksum uint64

// add is a bijection of the state for every word, so a divergence never heals by itself.
func (h *checksum) add(word uint64) {
	*h = checksum(bits.RotateLeft64((uint64(*h)^word)*checksumFactor, checksumRotation))
}

func (h checksum) getDigest() uint64 {
	return (uint64(h) ^ uint64(h)>>32) * 0xd6e8feb86659fd93 >> (64 - checksumBits)
}

// lane is the state that the encoder and the decoder of one segment keep identical.
type lane struct {
	coder           rangeCoder
	checksum        checksum
	correctionCount uint64
	hasKeyframe     bool
	rowCount        int64 // of the previous frame
	unauditedRows   int64
	channels        []schema.Channel
	exact           []exactChannel
	bounded         []boundedChannel
	// filterNumbers and filterInputs back the slices of all filters.
	filterNumbers []float32
	filterInputs  []input
	// selector chooses predictors. It is nil in a decoder.
	selector *selector

	history       history
	mixer         scaleMixer
	qualities     qualityModel
	times         timeModel
	rowCountModel integerModel
	parameters    parameterModel
	predictors    predictorModel
	residuals     residualModel
	exactModel    exactModel
	guards        guardModel
}

func isBounded(channel *schema.Channel) bool {
	return channel.Kind == schema.Float && channel.Bound > 0
}

// allocate prepares a zero lane for startSegment. It leaves no garbage: when a fleet starts, every allocated
// page is a page fault on the path of the first frames.
func (l *lane) allocate(channels []schema.Channel) {
	boundedCount := 0
	for index := range channels {
		boundedCount += toInt(isBounded(&channels[index]))
	}
	l.channels, l.qualities = channels, newQualityModel(len(channels))
	l.bounded, l.exact = make([]boundedChannel, 0, boundedCount), make([]exactChannel, 0, len(channels)-boundedCount)
	l.residuals.exceeds = initialDigitModels
	for index, channel := range channels {
		if isBounded(&channel) {
			l.bounded = append(l.bounded, newBoundedChannel(index, channel.Bound))
		} else {
			l.exact = append(l.exact, exactChannel{index: uint16(index), isFloat: channel.Kind == schema.Float})
		}
	}
	l.history = newHistory(len(l.bounded))
	l.mixer = newScaleMixer(len(l.bounded))
	l.allocateFilters()
	l.applyParameters()
}

func (l *lane) startSegment(identity uint64) {
	l.predictors.phase = uint8(identity % changeInterval)
	l.unauditedRows = int64(identity % AuditRowCount) // spreads the audits of lanes that start together
	l.checksum.add(identity)
	for index := range l.channels {
		l.checksum.add(uint64(l.channels[index].Kind))
	}
}

// CorrectionCount returns how many Good samples of the segment were not suppressed.
func (l *lane) CorrectionCount() uint64 { return l.correctionCount }

// InjectDivergence corrupts the predictors, for fault tests.
func (e *Encoder) InjectDivergence() { e.corrupt(1) }

// InjectDivergence corrupts the predictors, for fault tests. Real faults are independent, so it
// differs from the Encoder's: one on each end must not cancel out.
func (d *Decoder) InjectDivergence() { d.corrupt(0x5bd1e996) }

// corrupt also changes the checksum, so that the next frame fails even if it has no Good sample.
func (l *lane) corrupt(checksumError checksum) {
	for index := range l.bounded {
		l.bounded[index].estimate += l.bounded[index].unit
	}
	l.checksum += checksumError
}

// codeFrame reads rows and p when encoding. When decoding, it fills the empty block rows.
func (l *lane) codeFrame(rows *schema.Block, p schema.Parameters) {
	c := &l.coder
	l.prefetchState()
	if l.unauditedRows >= AuditRowCount {
		l.unauditedRows = 0
		l.checksum.add(l.hashState())
	}
	if !l.hasKeyframe {
		l.hasKeyframe = true
		l.codeVersion()
	}
	l.codeParameters(p)
	l.rowCount = c.codeChange(&l.rowCountModel, l.rowCount, int64(len(rows.Times)))
	l.rowCount = c.checkLimit("row count", l.rowCount, int64(GetRowLimit(len(l.channels))))
	if c.isDecoding {
		resizeBlock(rows, int(l.rowCount))
	}
	var group channelGroup
	for row := 0; row < int(l.rowCount) && c.err == nil; row++ {
		l.codeRow(&group, rows, row)
	}
	l.unauditedRows += l.rowCount
	l.checksum.add(uint64(l.rowCount))
	if digest := l.checksum.getDigest(); c.codeRawBits(digest, checksumBits) != digest {
		c.fail(ErrChecksum)
	}
}

// PrefetchHeader starts loading the fields through which Decode finds the rest of the state. d may be nil.
func (d *Decoder) PrefetchHeader() {
	prefetch.Load((*[unsafe.Offsetof(lane{}.times)]byte)(unsafe.Pointer(d)))
}

// prefetchState requests what the first row needs all at once. A site's lanes take turns, so none
// of it is cached, and waiting for one miss after the other would take longer than the coding.
func (l *lane) prefetchState() {
	prefetch.Load(l)
	prefetch.LoadSlice(l.bounded)
	prefetch.LoadSlice(l.exact)
	prefetch.LoadSlice(l.qualities.row)
	prefetch.LoadSlice(l.filterInputs)
	l.history.prefetchRows()
	if l.selector != nil {
		prefetch.LoadSlice(l.qualities.patterns)
		prefetch.LoadSlice(l.selector.current)
	}
	prefetch.LoadSlice(l.filterNumbers)
}

// codeVersion codes the version as the keyframe's first byte, outside the range code.
func (l *lane) codeVersion() {
	c := &l.coder
	switch {
	case !c.isDecoding:
		c.startEncoding(append(c.data, Version))
	case len(c.data) == 0:
		c.fail(wire.ErrTruncated)
	case c.data[0] != Version:
		c.fail(fmt.Errorf("codec version %d is not supported: this build reads version %d", c.data[0], Version))
	default:
		c.startDecoding(c.data[1:])
	}
}

func resizeBlock(block *schema.Block, rowCount int) {
	sampleCount := rowCount * block.Width
	block.Times = slices.Grow(block.Times, rowCount)[:rowCount]
	block.Qualities = slices.Grow(block.Qualities, sampleCount)[:sampleCount]
	block.Values = slices.Grow(block.Values, sampleCount)[:sampleCount]
	block.Bounds = slices.Grow(block.Bounds, sampleCount)[:sampleCount]
	clear(block.Values)
}

func (l *lane) codeRow(group *channelGroup, rows *schema.Block, row int) {
	c := &l.coder
	timeMs := l.times.codeTime(c, rows.Times[row])
	l.checksum.add(uint64(timeMs))
	rowQualities, values := rows.Row(row)
	qualities := l.codeQualities(rowQualities, values)
	var bounds []float64
	if c.isDecoding {
		rows.Times[row] = timeMs
		copy(rowQualities, qualities)
		bounds = rows.Bounds[row*rows.Width:][:rows.Width]
	}
	for index := range l.exact {
		channel := &l.exact[index]
		var value schema.Value
		if qualities[channel.index] == schema.Good {
			value = l.codeExact(channel, values[channel.index])
		}
		l.checksum.add(uint64(value) + uint64(qualities[channel.index]))
		if c.isDecoding {
			values[channel.index], bounds[channel.index] = value, 0
		}
	}
	if len(l.bounded) > 0 {
		l.codeBoundedSamples(group, &sampleRow{qualities, values, bounds})
	}
}

func isFinite(number float64) bool { return math.Abs(number) <= math.MaxFloat64 }
