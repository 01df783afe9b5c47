package scan

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// Model is the state with which both ends predict a lane's times and qualities.
type Model struct {
	// DeclaredIntervalMs stands in for the full rate's interval until that is known. It is no part of the state.
	DeclaredIntervalMs int64
	// hasPriors is no part of the state either.
	hasPriors bool
	patterns  []field.SamplingPattern
	// offsets is nil while all are zero, which they stay as long as each sample has the time of its scan.
	offsets []offset
	// sampleCounts holds each channel's number of samples, up to maxOffsetCount.
	sampleCounts []uint8
	// isSteady caches checkSteady.
	isSteady bool
	// current holds the qualities of the last scan, which the next frame can continue.
	current                             []schema.Quality
	scanMs, firstSampleMs, lastSampleMs int64
	scanCount                           uint64

	// isContinued is indexed by wasCut.
	isContinued [2]entropy.BitModel
	isCut       entropy.BitModel
	wasCut      bool
	// These two are indexed by whether the scan is only a part of one.
	hasMisses [2]entropy.BitModel
	// isMiss is then indexed by whether Absent is predicted, whether the previous channel was
	// mispredicted, and the channel's last two misses.
	isMiss [2][16]entropy.BitModel
	// quality holds a binary tree for each predicted quality.
	quality       [16]entropy.BitModel
	hasDeviations entropy.BitModel
	// rates is indexed by whether the lane is decimated. Most frames need nothing after its first element.
	rates [2]rateModel

	cutOffset entropy.FineIntegerModel
	// deviations is indexed by offset.getContext.
	deviations [3]entropy.FineIntegerModel
	// intervalDeviation codes the error of an interval that another lane predicts.
	intervalDeviation entropy.FineIntegerModel
	isMultiple        entropy.BitModel
}

// rateModel holds what depends on the rate at which a lane sends scans.
type rateModel struct {
	clock clock
	// meanCount is the mean number of new scans per frame.
	meanCount int64
	count     entropy.FineIntegerModel
}

// NewModel returns the Model of a segment's start.
func NewModel(channelCount int) Model {
	m := Model{
		patterns: field.NewSamplingPatterns(channelCount), sampleCounts: make([]uint8, channelCount),
		current: make([]schema.Quality, channelCount),
	}
	entropy.InitializeRare(&m.isContinued[0], &m.isCut, &m.hasMisses[0], &m.hasDeviations)
	return m
}

// HasScan reports whether the segment has a scan.
func (m *Model) HasScan() bool { return m.scanCount > 0 }

// SetPriors expects one scan in a decimated frame, at an interval that varies by a few units.
func (m *Model) SetPriors() {
	m.hasPriors = true
	m.rates[0].count.InitializeFine(0.5, 0.75)
	rate := &m.rates[1]
	rate.meanCount, m.isMultiple = toFixed(1), entropy.NewBitModel(0.9, 2)
	rate.count.InitializeSmall(0.15, 0.3)
	rate.clock.deviation.InitializeFine(0.6, 0.75)
}

// GetExpectedMs returns the time against which the segment's first scan is coded. HasScan must be false.
func (m *Model) GetExpectedMs() int64 { return m.scanMs }

// SetExpectedMs replaces the result of GetExpectedMs.
func (m *Model) SetExpectedMs(timeMs int64) { m.scanMs = timeMs }

// GetScanMs returns the time of the last scan, or 0 if there is none.
func (m *Model) GetScanMs() int64 { return m.scanMs * int64(numeric.ToInt(m.HasScan())) }

// GetScanCount returns the number of the segment's scans.
func (m *Model) GetScanCount() uint64 { return m.scanCount }

// GetLastSampleMs returns the latest time in the last scan, or math.MinInt64 if that has no sample.
func (m *Model) GetLastSampleMs() int64 { return m.lastSampleMs }

// GetUnitMs returns the usual interval of the scans that a decimated lane skips, or 0.
func (m *Model) GetUnitMs() int64 { return cmp.Or(m.rates[0].clock.intervalMs, m.DeclaredIntervalMs) }

// PrefetchModels requests the fields that most frames need.
func (m *Model) PrefetchModels() {
	prefetch.Load((*[unsafe.Offsetof(m.rates) + unsafe.Sizeof(m.rates[0])]byte)(unsafe.Pointer(m)))
}

// Prefetch requests the state of the channels.
func (m *Model) Prefetch() {
	if !m.isSteady {
		prefetch.LoadSlice(m.patterns)
		prefetch.LoadSlice(m.sampleCounts)
	}
	if m.offsets != nil {
		prefetch.LoadSlice(m.offsets)
		prefetch.Load(&m.deviations)
	}
	prefetch.LoadSlice(m.current)
}

// CodeCount codes the number of scans of t, which is at most scanLimit. CodeScans must follow.
func (m *Model) CodeCount(c *entropy.Coder, t *Table, scanLimit int, isDecimated bool) {
	rate := &m.rates[numeric.ToInt(isDecimated)]
	t.IsContinued = m.HasScan() && c.CodeFlag(&m.isContinued[numeric.ToInt(m.wasCut)], t.IsContinued)
	continuedCount := numeric.ToInt(t.IsContinued)
	// A decimated lane's first frame has the first scan beside the newest.
	firstCount := int64(numeric.ToInt(m.hasPriors && isDecimated && !m.HasScan()))
	predicted := roundFixed(rate.meanCount) + firstCount
	newCount := predicted + c.CodeFineInteger(&rate.count, int64(len(t.Times)-continuedCount)-predicted)
	newCount = c.CheckLimit("scan count", newCount, int64(scanLimit-continuedCount))
	difference := toFixed(max(newCount-firstCount, firstCount)) - rate.meanCount
	if numeric.GetMagnitude(difference) > uint64(rate.meanCount/3) {
		rate.meanCount += difference
	} else {
		rate.meanCount += difference / 4
	}
	if c.IsDecoding {
		t.resize(len(m.current), int(newCount)+continuedCount)
	}
}

// CodeScans codes the times and qualities of t. Decoding leaves its values 0. intervalsMs predicts the time
// from the previous scan for as many of the new scans as it has elements.
func (m *Model) CodeScans(c *entropy.Coder, t *Table, isDecimated bool, intervalsMs []int32) {
	clock, continuedCount := &m.rates[numeric.ToInt(isDecimated)].clock, numeric.ToInt(t.IsContinued)
	for scan := range t.Times {
		isNew := scan >= continuedCount
		qualities, times := t.Qualities[scan*t.Width:][:t.Width], t.SampleTimes[scan*t.Width:][:t.Width]
		m.codeQualities(c, qualities, isNew, scan == len(t.Times)-1)
		if isNew {
			predictedMs, deviation := clock.predictDifference(), &clock.deviation
			if len(intervalsMs) > 0 {
				predictedMs, deviation = int64(intervalsMs[0]), &m.intervalDeviation
				intervalsMs = intervalsMs[1:]
			}
			if !c.IsDecoding {
				t.Times[scan] = m.selectTime(t, scan, m.scanMs+predictedMs)
			}
			differenceMs := t.Times[scan] - m.scanMs
			// A decimated lane skips whole scans, so it counts in their interval where it can.
			unitMs := m.GetUnitMs()
			if isDecimated && unitMs > 1 && c.CodeFlag(&m.isMultiple, differenceMs%unitMs == 0) {
				predicted := (predictedMs + unitMs/2) / unitMs
				differenceMs = unitMs * (predicted + c.CodeFineInteger(deviation, differenceMs/unitMs-predicted))
			} else {
				differenceMs = predictedMs + c.CodeFineInteger(deviation, differenceMs-predictedMs)
			}
			clock.addDifference(differenceMs)
			m.scanMs += differenceMs
			m.firstSampleMs, m.lastSampleMs = math.MaxInt64, math.MinInt64
		}
		t.Times[scan] = m.scanMs
		m.codeSampleTimes(c, qualities, times)
	}
	t.hasRowPerScan = m.offsets == nil
	if !slices.ContainsFunc(m.offsets, func(o offset) bool { return o != offset{} }) {
		m.offsets = nil
	}
}

// startScan follows the last scan, whose qualities are in current.
func (m *Model) startScan() {
	patterns := m.patterns[:len(m.current)]
	for column, quality := range m.current {
		patterns[column].Update(quality)
	}
	clear(m.current)
}

func (m *Model) predictOffset(column int) int64 {
	if m.offsets == nil {
		return 0
	}
	return m.offsets[column].predict()
}

// predictQuality expects no second sample of a channel in a scan, and none with an offset above cutMs.
func (m *Model) predictQuality(column int, cutMs int64) schema.Quality {
	if m.current[column] != schema.Absent || cutMs != math.MaxInt64 && m.predictOffset(column) > cutMs {
		return schema.Absent
	}
	return m.patterns[column].PredictQuality()
}

func (m *Model) countMisses(qualities []schema.Quality, cutMs int64) (count int) {
	for column, quality := range qualities {
		count += numeric.ToInt(quality != m.predictQuality(column, cutMs))
	}
	return count
}

// findCut returns the offset at which an encoder's frame ends within its last scan, or math.MaxInt64 and false.
func (m *Model) findCut(qualities []schema.Quality) (cutMs int64, isCut bool) {
	missCount := m.countMisses(qualities, math.MaxInt64)
	if missCount == 0 || !hasSample(qualities) {
		return math.MaxInt64, false
	}
	cutMs = math.MinInt64
	for column, quality := range qualities {
		if quality != schema.Absent {
			cutMs = max(cutMs, m.predictOffset(column))
		}
	}
	if m.countMisses(qualities, cutMs) >= missCount {
		return math.MaxInt64, false
	}
	return cutMs, true
}

// codeQualities starts a scan if isNew. Only a frame's last scan can be cut.
func (m *Model) codeQualities(c *entropy.Coder, qualities []schema.Quality, isNew, isLast bool) {
	// While isSteady, startScan is put off until the scan turns out to differ from the last.
	m.isSteady = m.isSteady && isNew && (c.IsDecoding || slices.Equal(qualities, m.current))
	if isNew && m.HasScan() && !m.isSteady {
		m.startScan()
	}
	m.scanCount += uint64(numeric.ToInt(isNew))
	cutMs, isCut, isChoosing := int64(math.MaxInt64), false, !c.IsDecoding && !m.isSteady
	if isLast {
		if isChoosing {
			cutMs, isCut = m.findCut(qualities)
		}
		if m.wasCut = c.CodeFlag(&m.isCut, isCut); m.wasCut {
			cutMs = c.CodeFineInteger(&m.cutOffset, cutMs)
		}
	}
	partial := numeric.ToInt(!isNew || cutMs != math.MaxInt64)
	hasMisses := c.CodeFlag(&m.hasMisses[partial], isChoosing && m.countMisses(qualities, cutMs) > 0)
	if m.isSteady {
		if m.isSteady = !hasMisses && partial == 0; m.isSteady {
			copy(qualities, m.current)
			return
		}
		m.startScan()
	}
	isMiss := false
	for column := range qualities {
		if m.current[column] != schema.Absent {
			continue
		}
		quality := m.predictQuality(column, cutMs)
		if hasMisses {
			pattern := &m.patterns[column]
			context := numeric.ToInt(quality == schema.Absent)<<3 | numeric.ToInt(isMiss)<<2 | int(pattern.Misses&3)
			isMiss = c.CodeFlag(&m.isMiss[partial][context], qualities[column] != quality)
			if isMiss {
				quality = schema.Quality(c.CodeSymbol(m.quality[4*(quality&3):][:4], int(qualities[column])))
			}
			pattern.Misses = pattern.Misses<<1 | uint8(numeric.ToInt(isMiss))
		}
		qualities[column], m.current[column] = quality, quality
	}
}

// checkSteady reports whether patterns predict the qualities of the last scan again, and such a scan would change
// neither them nor sampleCounts.
func (m *Model) checkSteady() bool {
	for column, quality := range m.current {
		if !m.patterns[column].IsSteadyAt(quality) || m.sampleCounts[column] < maxOffsetCount {
			return false
		}
	}
	return len(m.current) > 0
}

// selectTime returns the encoder's reference time for a scan: the one that most samples agree on, or
// predictedMs if their scatter does not contradict it.
func (m *Model) selectTime(t *Table, scan int, predictedMs int64) int64 {
	t.times = t.times[:0]
	for column, quality := range t.Qualities[scan*t.Width:][:t.Width] {
		if quality != schema.Absent && m.sampleCounts[column] > 0 {
			t.times = append(t.times, t.SampleTimes[scan*t.Width+column]-m.predictOffset(column))
		}
	}
	count := len(t.times)
	if count == 0 {
		return t.Times[scan]
	}
	slices.Sort(t.times)
	medianMs, spreadMs := t.times[count/2], t.times[count*3/4]-t.times[count/4]
	if distance := float64(numeric.GetMagnitude(medianMs - predictedMs)); distance*math.Sqrt(float64(count)) <
		float64(2*spreadMs) {
		return predictedMs
	}
	return medianMs
}

func (m *Model) codeSampleTimes(c *entropy.Coder, qualities []schema.Quality, times []int64) {
	hasDeviations := false
	for column := 0; column < len(qualities) && !c.IsDecoding && !hasDeviations; column++ {
		hasDeviations = qualities[column] != schema.Absent && times[column] != m.scanMs+m.predictOffset(column)
	}
	hasDeviations = c.CodeFlag(&m.hasDeviations, hasDeviations)
	if hasDeviations && m.offsets == nil {
		m.offsets = make([]offset, len(qualities))
	}
	times, counts, scanMs := times[:len(qualities)], m.sampleCounts[:len(qualities)], m.scanMs
	if m.offsets == nil {
		for column, quality := range qualities {
			if quality != schema.Absent {
				times[column] = scanMs
			}
		}
		if hasSample(qualities) {
			m.firstSampleMs, m.lastSampleMs = min(m.firstSampleMs, scanMs), max(m.lastSampleMs, scanMs)
		}
	}
	for column := range m.offsets {
		if qualities[column] == schema.Absent {
			continue
		}
		offset := &m.offsets[column]
		offsetMs := offset.predict()
		if hasDeviations {
			model := &m.deviations[offset.getContext(counts[column])]
			offsetMs += c.CodeFineInteger(model, times[column]-scanMs-offsetMs)
		}
		offset.update(offsetMs, counts[column])
		times[column] = scanMs + offsetMs
		m.firstSampleMs, m.lastSampleMs = min(m.firstSampleMs, times[column]), max(m.lastSampleMs, times[column])
	}
	if m.isSteady {
		return
	}
	for column, quality := range qualities {
		counts[column] = min(counts[column]+uint8(numeric.ToInt(quality != schema.Absent)), maxOffsetCount)
	}
	m.isSteady = m.checkSteady()
}

// VisitState visits every field.
func (m *Model) VisitState(v *entropy.StateVisitor) {
	for column := range m.patterns {
		m.patterns[column].VisitState(v)
		var o offset
		if m.offsets != nil {
			o = m.offsets[column]
		}
		if o.visitState(v, &m.sampleCounts[column]); v.Reader != nil && o != (offset{}) {
			m.offsets = append(m.offsets, make([]offset, len(m.patterns)-len(m.offsets))...)
			m.offsets[column] = o
		}
		entropy.VisitUnsigned(v, &m.current[column], schema.NoData)
	}
	if v.Reader != nil {
		m.isSteady = m.checkSteady()
	}
	entropy.VisitSigned(v, &m.scanMs, &m.firstSampleMs, &m.lastSampleMs)
	entropy.VisitUnsigned(v, &m.scanCount, math.MaxUint64)
	v.VisitBool(&m.wasCut)
	entropy.VisitSigned(v, &m.isCut, &m.hasDeviations, &m.isMultiple)
	for index := range 2 {
		rate := &m.rates[index]
		rate.clock.visitState(v)
		entropy.VisitSigned(v, &rate.meanCount)
		v.VisitFineIntegerModels(&rate.count)
		entropy.VisitSigned(v, &m.isContinued[index], &m.hasMisses[index])
		v.VisitModels(m.isMiss[index][:])
	}
	v.VisitModels(m.quality[:])
	v.VisitFineIntegerModels(&m.cutOffset, &m.deviations[0], &m.deviations[1], &m.deviations[2], &m.intervalDeviation)
}
