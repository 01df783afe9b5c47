package device

import (
	"cmp"

	"twinsync.example/twinsync/internal/base/clock"
)

// Status is a device's state. Counts but RowsLost start at Open. A row is the samples of one write.
type Status struct {
	// Gateway is the address of the gateway in use, or empty.
	Gateway string
	// Connected means that the gateway answers, and LinkUp that it reaches shore.
	Connected, LinkUp bool
	// Accepted means that shore has registered the device. Of the samples written before, only each
	// channel's latest becomes a live value. All of them reach history.
	Accepted bool
	// Refusal is why a gateway or shore refuses the device, or empty.
	Refusal string
	// Epoch is the site's epoch as the device last learned it, or empty. When it changes, rows that
	// counted as saved can be pending again.
	Epoch string
	// Model names the site's trained model once the device has it, and is empty before.
	Model string
	// The first RowsSaved of RowsWritten are saved at nominal bounds, or are among RowsLost.
	RowsWritten, RowsSaved uint64
	// BackfillPending counts the rows, of earlier runs too, that backfill has yet to save.
	BackfillPending uint64
	// Interruptions counts the times that a lane left rows to backfill because shore was unreachable.
	Interruptions uint64
	// RowsLost counts the unsaved rows that a full or damaged spool has lost, in earlier runs too.
	RowsLost uint64
	// TimestampsRefused counts rows with a backward or future timestamp.
	TimestampsRefused uint64
	// Readings counts written samples, and Corrections the live ones that prediction did not cover.
	Readings, Corrections uint64
	// Keyframes counts live segments, and Rejections the segments that shore could not decode.
	Keyframes, Rejections uint64
	// GatewaySwitches counts the times that the device left a gateway that was silent or did not reach shore.
	GatewaySwitches uint64
	SpoolBytes      int64
}

// Status returns the device's current state.
func (d *Device) Status() Status {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	s := d.sender.GetStatus(clock.Now())
	status := Status{
		Connected:         s.Connected,
		LinkUp:            s.LinkUp,
		Accepted:          s.Accepted,
		Refusal:           cmp.Or(s.Refusal, d.gatewayRefusal),
		RowsWritten:       s.RowsWritten,
		RowsSaved:         s.RowsSaved,
		BackfillPending:   s.BackfillPending,
		RowsLost:          s.LostRowCount,
		TimestampsRefused: s.RefusedTimestampCount,
		Readings:          s.ReadingCount,
		Corrections:       s.CorrectionCount,
		Keyframes:         s.KeyframeCount,
		Interruptions:     s.InterruptionCount,
		Rejections:        s.RejectionCount,
		GatewaySwitches:   d.gateways.GetSwitchCount(),
		SpoolBytes:        s.SizeBytes,
		Epoch:             d.spool.GetEpoch().String(),
	}
	if s.Model != 0 {
		status.Model = s.Model.String()
	}
	if active, isConnected := d.gateways.GetActive().(*connection); isConnected {
		status.Gateway = active.address
	}
	return status
}
