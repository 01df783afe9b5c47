package twin

import (
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// updateBacklog accounts for the frame in payload, which has decoded to w.rows. The lane's values must not
// include those rows yet.
func (w *worker) updateBacklog(device *deviceState, source *segment, payload []byte, parameters *schema.Parameters) {
	target := &device.lanes[source.span.Priority]
	if !source.span.IsBackfill && !parameters.Decimated && parameters.Skip == schema.SkipNone &&
		target.backlog.IsEmpty() {
		return
	}
	isFuture := func(timeMs int64) bool { return clock.IsFuture(timeMs, w.site.timeMs) }
	if source.span.IsBackfill {
		if parameters.Skip != schema.SkipNone && len(w.rows.Times) > 0 && !isFuture(w.rows.Times[0]) {
			w.writer.WriteSkipsBefore(device.name, source.span.Priority, &target.backlog, w.rows.Times[0])
		}
		// decodeFrame has split the same payload without an error.
		tags, _, _ := source.span.SplitPayload(payload)
		target.backlog.AddBackfillFrame(&source.span, &w.rows, tags, isFuture)
		return
	}
	target.backlog.AddLiveFrame(history.LiveFrame{
		Span: &source.span, Rows: &w.rows, Parameters: parameters, IsFuture: isFuture,
		IsReplaced: !device.isLive(source),
		GetAsOfMs: func(column int) int64 {
			if !device.isLive(source) {
				return 0
			}
			return target.values[column].AsOfMs
		},
	})
	w.writer.WriteLostSkips(device.name, source.span.Priority, &target.backlog)
}

// applyLostRange records that the device's spool has dropped readings.
func (s *Site) applyLostRange(device *deviceState, lost *protocol.LostRange) {
	if lost.FromMs > lost.ToMs {
		return
	}
	writer := s.workers[0].writer
	writer.WriteLostRange(device.name, lost.FromMs, lost.ToMs)
	s.lastLossMs = s.timeMs
	// An end in the future is a wrong timestamp, and does not say which rows are left.
	if clock.IsFuture(lost.ToMs, s.timeMs) {
		return
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		backlog := &device.lanes[priority].backlog
		backlog.AddLostRange(lost.FromMs, lost.ToMs)
		writer.WriteLostSkips(device.name, priority, backlog)
	}
}

// listPending returns the pending ranges of the channel called name, in any of the device's channel lists.
func (d *deviceState) listPending(name string) (pending []history.PendingRange) {
	for priority := range schema.Priority(schema.PriorityCount) {
		pending = d.lanes[priority].backlog.AppendPending(pending, priority, name, d.refill.checkpoint.TimeMs)
	}
	return pending
}
