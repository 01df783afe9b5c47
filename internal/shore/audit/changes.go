package audit

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// An actor's changes may fill the log at changeBytesPerSecond, which is about six ordinary commands, after a burst.
const (
	changeBytesPerSecond = 4 << 10
	changeBurstBytes     = 64 << 20
	// eventOverheadBytes stands for an event's short fields.
	eventOverheadBytes = 256
)

// ErrRateLimit means that an actor has exceeded its share of the log.
var ErrRateLimit = errors.New("the limit of the audit log is exceeded")

// changeLimiter holds a *rate.Limiter of bytes for each actor. Only tokens and users are actors, so they are few.
type changeLimiter struct{ byActor sync.Map }

func (c *changeLimiter) getLimiter(actor string) *rate.Limiter {
	limiter, _ := c.byActor.LoadOrStore(actor, rate.NewLimiter(changeBytesPerSecond, changeBurstBytes))
	return limiter.(*rate.Limiter)
}

func (e *Event) estimateSize() (byteCount int) {
	for _, text := range e.listTexts() {
		byteCount += min(len(*text), maxTextLength)
	}
	return byteCount + eventOverheadBytes
}

// RecordChange is Record for a Change or its Result. It refuses a Change beyond the rate limit of its actor, since one
// that is left out would hide what it did.
func (l *Log) RecordChange(event Event) error {
	limiter := l.changes.getLimiter(event.Actor)
	if event.Kind != Change {
		limiter.ReserveN(time.Now(), event.estimateSize())
	} else if !limiter.AllowN(time.Now(), event.estimateSize()) {
		return fmt.Errorf("%w: the changes of %s may add %d bytes a second; repeat the request later", ErrRateLimit,
			event.Actor, changeBytesPerSecond)
	}
	return l.Record(event)
}
