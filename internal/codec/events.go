package codec

import (
	"cmp"

	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/schema"
)

// separateEvents enables what version 5 adds for decimated frames. A lane can have too few to learn their statistics.
func (l *lane) separateEvents() {
	l.events = new(scan.NewEventModel())
	var rate rowModel
	rate.startRate(l.channels, 0)
	l.scans.DeclaredIntervalMs = rate.durationSumMs
	l.scans.SetPriors()
	l.parameters.setPriors()
	l.exactModel.SetPriors(l.exactChannels)
}

// mayHaveEvents reports whether the next frame codes its event rows apart, if it has a scan.
func (l *lane) mayHaveEvents(isDecimated bool) bool {
	return l.events != nil && isDecimated && len(l.exactChannels) > 0 && l.scans.HasScan()
}

// groupRows fills the tables of w.
func (l *lane) groupRows(w *workspace, rows *schema.RowTable, isDecimated bool) {
	w.events.Clear(len(l.channels))
	if l.mayHaveEvents(isDecimated) && len(rows.Times) > 1 {
		rows = new(w.events.TakeEvents(rows, l.channels))
	}
	l.scans.Group(&w.table, rows, l.channels)
}

// expandRows appends the rows of the tables of w to out.
func (l *lane) expandRows(w *workspace, out *schema.RowTable) error {
	rowLimit := GetRowLimit(len(l.channels))
	return cmp.Or(w.events.Expand(out, rowLimit), w.table.Expand(out, rowLimit))
}

// codeEvents follows the times of w.table. The previous frame's last sample has previousMs.
func (l *lane) codeEvents(w *workspace, previousMs int64) {
	w.exactColumns = w.exactColumns[:0]
	for index := range l.exactChannels {
		w.exactColumns = append(w.exactColumns, int(l.exactChannels[index].Column))
	}
	l.events.Code(&l.coder, &w.events, scan.EventContext{
		ExactColumns: w.exactColumns, FromMs: previousMs, ToMs: w.table.Times[0], UnitMs: l.scans.GetUnitMs(),
		CountLimit: GetRowLimit(len(l.channels)),
	})
	if len(w.events.Times) == 0 {
		return
	}
	l.codeExactSamples(&w.events)
	for event := range w.events.Times {
		for index, column := range l.bounds.Columns {
			w.events.Bounds[event*w.events.Width+int(column)] = l.bounds.Quantizers[index].Bound
		}
	}
	l.hashTable(&w.events)
}
