package codec

import (
	"math"
	"math/bits"
	"sync"
	"unsafe"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/exact"
	"twinsync.example/twinsync/internal/codec/internal/field"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/codec/internal/trained"
	"twinsync.example/twinsync/internal/schema"
)

// AuditRowCount is the number of scans after which the checksum takes in the whole state. That
// exposes a corruption that has affected no value yet, before it enters a second checkpoint.
const AuditRowCount = 512

// lane is the state that the encoder and the decoder of one segment keep identical.
type lane struct {
	coder            entropy.Coder
	identity         uint64
	checksum         entropy.Checksum
	correctionCount  uint64
	hasKeyframe      bool
	statesRows       bool
	statesOmissions  bool
	hasShortChecksum bool
	unauditedCount   int64
	channels         []schema.Channel
	exactChannels    []exact.Channel
	bounds           field.Bounds
	predictors       predictorSet

	parameters parameterModel
	rows       rowModel
	exactModel exact.Model
	guardSets  guardSetState
	grids      field.Grids
	marks      *markModel
	// events is nil before version 5.
	events    *scan.EventModel
	reference referenceModel
	// scans is last, because it prefetches only the part that it needs.
	scans scan.Model
}

// workspace is the temporary storage of one frame.
type workspace struct {
	// events holds the event rows of a decimated frame, which precede those of table.
	table, events scan.Table
	exactColumns  []int
	// readings and values hold the bounded channels' columns of table.
	readings, values []float64
	// quantizers are those of the predictors, which can be in coarseQuantizers.
	quantizers, coarseQuantizers []residual.Quantizer
	// The first referencedCount new scans may refer to the high lane. reference is empty, or holds its
	// levels from its scan referenceStart on. intervalsMs is empty, or holds its intervals for those scans.
	referencedCount        int
	referenceStart         uint64
	reference, intervalsMs []int32
	// scanIntervalsMs holds the trained.Frame.IntervalsMs of all scans.
	scanIntervalsMs []int64
	frame           trained.Frame
	trial           trialSpace
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// measureIntervals takes the time of the scan before those of w.table, or 0.
func (w *workspace) measureIntervals(previousMs int64) {
	w.scanIntervalsMs = w.scanIntervalsMs[:0]
	for _, timeMs := range w.table.Times {
		intervalMs := max(timeMs-previousMs, 1) * int64(numeric.ToInt(previousMs != 0))
		w.scanIntervalsMs, previousMs = append(w.scanIntervalsMs, intervalMs), timeMs
	}
}

// allocate prepares a zero lane for startSegment.
func (l *lane) allocate(channels []schema.Channel, isSlow bool) {
	l.channels, l.bounds = channels, field.NewBounds(channels)
	l.scans = scan.NewModel(len(channels))
	l.exactChannels = make([]exact.Channel, 0, len(channels)-len(l.bounds.Columns))
	for column := range channels {
		if channel := &channels[column]; !field.IsBounded(channel) {
			l.exactChannels = append(l.exactChannels, exact.Channel{
				Column: uint16(column), IsFloat: channel.Kind == schema.Float,
			})
		}
	}
	entropy.InitializeRare(&l.parameters.hasNewAllocation, &l.parameters.overrides.HasChanges, &l.reference.startsRing,
		&l.reference.hasReference, &l.reference.sharesTimes, &l.rows.isIrregular, &l.rows.differsFromScans,
		&l.rows.differsFromRate, &l.grids.HasChanges)
	l.predictors.allocate(l.bounds.Quantizers, isSlow)
}

func (l *lane) startSegment(identity uint64) {
	l.identity = identity
	l.predictors.startSegment(identity)
	l.unauditedCount = int64(identity % AuditRowCount) // spreads the audits of lanes that start together
	l.checksum.Add(identity)
	for index := range l.channels {
		l.checksum.Add(uint64(l.channels[index].Kind))
	}
}

// corrupt also changes the checksum, so that the next frame fails even if it has no Good sample.
func (l *lane) corrupt(checksumError entropy.Checksum) {
	for index, quantizer := range l.bounds.Quantizers {
		l.predictors.moveEstimate(index, quantizer.Unit)
	}
	l.checksum += checksumError
}

// codeFrame reads w.table and p when encoding. When decoding it fills w.table, and chooser is nil.
func (l *lane) codeFrame(w *workspace, p schema.Parameters, chooser *chooser, attachment []byte) {
	c, table := &l.coder, &w.table
	l.prefetchState()
	if l.unauditedCount >= AuditRowCount {
		l.unauditedCount = 0
		l.checksum.Add(entropy.HashState(l.visitState))
	}
	l.hasKeyframe = true
	l.reference.attachment = l.reference.attachment[:0]
	attachedGuards, attachment := splitGuardSet(attachment)
	l.codeParameters(p, attachedGuards, selectMarkFormat(table, chooser))
	l.codeRingStart(chooser)
	l.scans.CodeCount(c, table, GetRowLimit(len(l.channels)), l.parameters.current.Decimated)
	l.codeReference(w, chooser, attachment)
	mayHaveEvents, previousMs := l.mayHaveEvents(l.parameters.current.Decimated), l.scans.GetLastSampleMs()
	previousScanMs := l.scans.GetScanMs()
	l.scans.CodeScans(c, table, l.parameters.current.Decimated, w.intervalsMs)
	if l.parameters.current.Decimated {
		w.measureIntervals(previousScanMs)
	}
	if l.events != nil && !l.scans.HasScan() {
		l.codePreparation(chooser)
	}
	if mayHaveEvents && len(table.Times) > 0 {
		l.codeEvents(w, previousMs)
	}
	if l.statesRows {
		l.codeRows(p.Rows, p.Omissions.Channels, table)
	}
	l.codeExactSamples(table)
	if len(l.bounds.Columns) > 0 {
		w.readings = numeric.Resize(w.readings, len(table.Times)*len(l.bounds.Columns))
		w.values = numeric.Resize(w.values, len(w.readings))
		l.bounds.LoadReadings(w.readings, &table.RowTable)
		l.codeGrids(w, chooser)
		l.codeBoundedSamples(w, chooser, attachment)
		l.grids.Snap(l.bounds.Quantizers, w.values)
		l.bounds.CodeIntervals(c, &table.RowTable, w.values)
	}
	if l.reference.ring != nil && c.Err() == nil {
		l.recordReference(table)
	}
	if l.marks != nil && c.Err() == nil {
		l.codeMarks(table)
	}
	l.reference.source, l.guardSets = nil, guardSetState{}
	l.unauditedCount += int64(len(table.Times))
	l.hashTable(table)
}

// codeGrids sets w.quantizers, and moves w.readings to the grids. Version 2 has none.
func (l *lane) codeGrids(w *workspace, chooser *chooser) {
	if l.statesRows && len(w.readings) > 0 {
		var finder *field.GridFinder
		if chooser != nil {
			finder = &chooser.gridFinder
		}
		l.grids.Code(&l.coder, finder, w.readings, l.bounds.Quantizers)
	}
	w.quantizers = l.grids.Coarsen(&w.coarseQuantizers, l.bounds.Quantizers, w.readings)
}

// prefetchState requests what the first scan needs all at once. A site's lanes take turns, so none
// of it is cached, and waiting for one miss after the other would take longer than the coding.
func (l *lane) prefetchState() {
	l.predictors.prefetchHeader()
	const length = unsafe.Offsetof(l.reference) + unsafe.Offsetof(l.reference.offsetChange)
	prefetch.Load((*[length]byte)(unsafe.Pointer(l)))
	l.scans.PrefetchModels()
	prefetch.LoadSlice(l.exactChannels)
	prefetch.LoadSlice(l.bounds.Columns)
	prefetch.LoadSlice(l.bounds.Quantizers)
	l.scans.Prefetch()
	l.predictors.prefetchState()
	if l.marks != nil {
		l.marks.prefetchChannels()
	}
}

func (l *lane) codeExactSamples(table *scan.Table) {
	for first := 0; first < len(table.Times)*table.Width && l.coder.Err() == nil; first += table.Width {
		for index := range l.exactChannels {
			channel := &l.exactChannels[index]
			cell := first + int(channel.Column)
			table.Bounds[cell] = 0
			if table.Qualities[cell] == schema.Good {
				value, hasChanged := l.exactModel.Code(&l.coder, channel, table.Values[cell])
				table.Values[cell] = value
				l.correctionCount += uint64(numeric.ToInt(hasChanged))
			}
		}
	}
}

// hashTable adds everything that the frame decodes to.
func (l *lane) hashTable(table *scan.Table) {
	for scan, timeMs := range table.Times {
		l.checksum.Add(uint64(timeMs))
		l.checksum = hashCells(l.checksum, table, scan*table.Width, (scan+1)*table.Width)
	}
	l.checksum.Add(uint64(len(table.Times)))
}

// hashCells returns checksum with the cells of table from first to below end. The products do not wait for each other.
func hashCells(checksum entropy.Checksum, table *scan.Table, first, end int) entropy.Checksum {
	bounds, times, qualities := table.Bounds[first:end], table.SampleTimes[first:end], table.Qualities[first:end]
	for cell, value := range table.Values[first:end] {
		bound := bits.RotateLeft64(math.Float64bits(bounds[cell])*0xd6e8feb86659fd93, 23)
		stamp := (uint64(times[cell]) ^ uint64(qualities[cell])<<62) * 0xbf58476d1ce4e5b9
		checksum = checksum.With(uint64(value) + bound + bits.RotateLeft64(stamp, 41))
	}
	return checksum
}
