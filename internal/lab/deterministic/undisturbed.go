package deterministic

import (
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// sufficientRateKbps carries the few devices of a run with Options.Stress at any bound.
	sufficientRateKbps = 4000
	// maxRecoveryTime is how long after its end a fault can explain a lag or an interruption.
	maxRecoveryTime = 10 * time.Second
	// maxGatewayChangeTime is high's lag limit, and the 3 s for which docs/failures.md lets an impaired gateway leave
	// it stale.
	maxGatewayChangeTime = 5 * time.Second
)

// isUndisturbedSince reports whether nothing from timeMs until now can explain a lag or an interruption of the device.
func (d *deviceProcess) isUndisturbedSince(timeMs int64) bool {
	// No row can become live if all are below the as-of floor of a replaced disk.
	if d.rollbackCount > 0 && len(d.diskReplacedMs) > 0 && !slices.ContainsFunc(d.writtenRows,
		func(row writtenRow) bool { return !row.isRefused && !d.mayPrecedeReplacedDisk(row.timeMs) }) {
		return false
	}
	// A start sends no row of an earlier one live that is stale by then, so it needs a row of its own.
	if last := len(d.writtenRows) - 1; last >= 0 && last < d.firstRowIndex &&
		getTimeMs(d.startedAt)-d.writtenRows[last].timeMs >= schema.DefaultLagLimits()[schema.High].Milliseconds() {
		return false
	}
	link, fromAt := &d.Scenario.Link, time.Duration(timeMs-epochMs)*time.Millisecond-maxRecoveryTime
	if d.lastRestartEnd != 0 && fromAt <= d.lastRestartEnd {
		return false
	}
	if impairment := d.GatewayImpairment; impairment != nil && d.start+impairment.Start <= d.now &&
		fromAt+maxRecoveryTime <= d.start+impairment.Start+maxGatewayChangeTime {
		return false
	}
	return d.Stress && link.RateKbps >= sufficientRateKbps && link.LossPercent == 0 &&
		(d.usesOwnClock || !d.repeatsTimestamps) && (!d.clusterTime.hasLagged || d.clusterTime.lastLagAt < fromAt) &&
		d.getMaxClockLeadMs() == 0 && !slices.ContainsFunc(d.Scenario.Events, func(event workload.Event) bool {
		end, _ := event.GetEnd()
		return d.start+event.AtS.Duration() <= d.now && fromAt <= d.start+max(end, event.AtS.Duration())
	})
}

// checkInterruption requires a cause for the skip that the last update, of stream, attributes to an interruption.
func (u *subscriber) checkInterruption(stream check.Stream) {
	device := u.devices[stream.Device]
	if afterMs, hasSkipped := u.client.GetSkip(); hasSkipped && device.isUndisturbedSince(afterMs) {
		device.require(fmt.Errorf("channel %s was interrupted after %d, although no fault is in effect",
			device.schema.Channels[stream.Channel].Name, afterMs))
	}
}
