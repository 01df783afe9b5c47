package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
)

// The backfill rate is a share of the capacity.
const (
	minBackfillShare = 0.1
	// minBackfillRate, in bytes per second, is that share of 4 Mbps. It delays the site's own frames
	// little, so on a slower link that is no reason to leave capacity unused.
	minBackfillRate = 50_000
	// The share grows by backfillGrowth per backfillStep until shore first falls behind, and by
	// backfillIncrement afterwards. backfillStep exceeds the round trip.
	backfillStep      = 700 * time.Millisecond
	backfillGrowth    = 1.2
	backfillIncrement = 0.01
	backfillBackoff   = 0.7
	// applyDelayLimit is the extra delay from receipt to application, in two consecutive
	// acknowledgements, that means that shore is falling behind.
	applyDelayLimit = 35 * time.Millisecond
	// Other sites delay a busy twin's entries too, so that limit is at least usualExcessFactor times the mean extra
	// delay of about usualExcessCount acknowledgements without backfill. Shore's link.LoadLevel limits the sum.
	usualExcessFactor, usualExcessCount = 4, 32
	// backfillIdleTimeout starts the next backfill slowly again.
	backfillIdleTimeout = 5 * time.Second
)

// backfillLimiter keeps backfill within the spare capacity of shore, as the scheduler keeps it
// within that of the link. A full link of backfill is several times the live readings, and replicas
// apply one log in order, so live frames would wait behind it.
type backfillLimiter struct {
	link.Pacer
	// maxRate is in bytes per second.
	share, maxRate                  float64
	hasBackedOff, wasDelayed        bool
	minDelay                        capacity.WindowedMinimum
	growTime, backoffTime, busyTime time.Duration
	// usualExcess is the mean extra delay while backfill has its least share.
	usualExcess time.Duration
}

// update refills the pacer. isBusy means that backfill is waiting.
func (l *backfillLimiter) update(now time.Duration, capacity float64, isBusy bool) {
	if l.share == 0 || now-l.busyTime > backfillIdleTimeout {
		l.share = minBackfillShare
		l.hasBackedOff = false
		l.growTime = now
	}
	if isBusy {
		l.busyTime = now
	}
	if isBusy && now-l.growTime >= backfillStep && l.share*capacity < l.maxRate {
		increment := l.share * (backfillGrowth - 1)
		if l.hasBackedOff {
			increment = backfillIncrement
		}
		l.share, l.growTime = min(l.share+increment, 1), now
	}
	l.Refill(now, l.getRate(capacity))
}

func (l *backfillLimiter) getRate(capacity float64) float64 {
	return min(max(l.share*capacity, minBackfillRate), capacity, l.maxRate)
}

// observeDelay takes the primary replica's apply delay.
func (l *backfillLimiter) observeDelay(now, delay time.Duration, capacity float64) {
	excess := l.minDelay.GetExcess(now, delay)
	if l.share <= minBackfillShare {
		l.usualExcess += (excess - l.usualExcess) / usualExcessCount
	}
	isDelayed := excess > max(applyDelayLimit, usualExcessFactor*l.usualExcess)
	if isDelayed && l.wasDelayed {
		l.growTime = now
		if now-l.backoffTime >= backfillStep {
			l.share = max(l.getRate(capacity)/capacity*backfillBackoff, minBackfillShare)
			l.hasBackedOff = true
			l.backoffTime = now
		}
	}
	l.wasDelayed = isDelayed
}
