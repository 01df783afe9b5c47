package devicehost

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strconv"
	"time"

	"twinsync.example/twinsync/device"
)

// writer writes the rows of the host's devices from firstIndex on, and their part of the ledger.
type writer struct {
	host       *host
	firstIndex int
	devices    []hostedDevice
	sessions   []Session
	// startMs is Schedule.StartMs, or 0 until the sessions have started.
	startMs      int64
	ledgerBuffer []byte
}

// run makes at most one write per device between two updates of the ledger, so a SIGKILL
// leaves at most one write per device in doubt.
func (w *writer) run(ctx context.Context) error {
	var nextPoll time.Time
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		}
		now := time.Now()
		if err := w.followSchedule(now); err != nil {
			return err
		}
		if !now.Before(nextPoll) {
			w.copyStatus()
			nextPoll = now.Add(PollInterval)
		}
		wakeTime, err := w.writeDueRows(now, nextPoll)
		if err = errors.Join(err, w.writeLedger()); err != nil {
			return err
		}
		timer.Reset(time.Until(wakeTime))
	}
}

func (w *writer) writeLedger() (err error) {
	w.ledgerBuffer, err = w.host.ledger.write(w.ledgerBuffer, w.firstIndex, w.sessions)
	return err
}

// copyStatus copies the devices' status into their sessions.
func (w *writer) copyStatus() {
	for index := range w.devices {
		status, session := w.devices[index].Status(), &w.sessions[index]
		session.SavedCount, session.IsAccepted = int64(status.RowsSaved), status.Accepted
		session.ModelHash, _ = strconv.ParseUint(status.Model, 16, 64) // It is 0 for an empty Model.
		session.IsDrained = session.IsFinished && status.RowsSaved == status.RowsWritten && status.BackfillPending == 0
	}
}

// followSchedule starts the sessions once the run has a start time.
func (w *writer) followSchedule(now time.Time) error {
	startMs, err := w.host.followSchedule(now)
	if err != nil || startMs == w.startMs {
		return err
	}
	hasStarted := w.startMs != 0
	if w.startMs = startMs; hasStarted {
		return nil
	}
	err = runInParallel(len(w.devices), func(index int) error {
		hosted := &w.devices[index]
		hosted.session.FirstMs, hosted.session.IsStarted = w.host.firstMs, true
		if err := hosted.feed.SkipTo(w.host.firstMs); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		return hosted.readWrite()
	})
	return errors.Join(err, w.writeLedger())
}

// writeDueRows returns when the next row is due, or wakeTime if that is earlier.
func (w *writer) writeDueRows(now, wakeTime time.Time) (time.Time, error) {
	for index := range w.devices {
		if hosted := &w.devices[index]; w.isDue(now, hosted) {
			w.makeNextWrite(hosted)
		}
	}
	// The next rows are generated last, or each device would write late by that work for all earlier ones.
	for index := range w.devices {
		hosted := &w.devices[index]
		if w.isDue(now, hosted) && !hosted.isRefusing {
			if err := hosted.readWrite(); err != nil {
				return wakeTime, err
			}
		}
		// A row that the device refused is offered again at the next wake-up.
		if hosted.isWriting() && !hosted.isRefusing {
			if dueTime := time.UnixMilli(w.getDueMs(hosted)); dueTime.Before(wakeTime) {
				wakeTime = dueTime
			}
		}
	}
	return wakeTime, nil
}

func (d *hostedDevice) isWriting() bool { return d.session.IsStarted && !d.session.IsFinished }

func (w *writer) getDueMs(hosted *hostedDevice) int64 { return w.startMs + hosted.next.DueMs }

func (w *writer) isDue(now time.Time, hosted *hostedDevice) bool {
	return hosted.isWriting() && w.getDueMs(hosted) <= now.UnixMilli()
}

func (w *writer) makeNextWrite(hosted *hostedDevice) {
	skewMs := w.host.workload.Scenario.SourceSkewS.Duration().Milliseconds()
	hosted.session.MaxLateMs = max(hosted.session.MaxLateMs, time.Now().UnixMilli()-w.getDueMs(hosted))
	hosted.isRefusing = !hosted.writeRows(w.startMs + skewMs)
}

// writeRows adds offsetMs to the times of d.next, and reports whether the device took it.
func (d *hostedDevice) writeRows(offsetMs int64) bool {
	times := d.rows.Times[:0]
	for _, timeMs := range d.next.Times {
		times = append(times, timeMs+offsetMs)
	}
	d.rows = d.next.RowTable
	d.rows.Times = times
	err := d.WriteRows(&d.rows)
	if err != nil && !d.hasWarned {
		slog.Warn("a write reported a problem", "device", d.name, "error", err)
	}
	d.hasWarned = err != nil
	if err != nil && !device.IsWarning(err) {
		return false
	}
	d.session.WrittenCount += int64(len(times))
	return true
}

func (d *hostedDevice) readWrite() error {
	err := d.feed.NextWrite(&d.next)
	d.session.IsFinished = errors.Is(err, io.EOF)
	if err != nil && !d.session.IsFinished {
		return fmt.Errorf("read the next row of %s: %w", d.name, err)
	}
	return nil
}
