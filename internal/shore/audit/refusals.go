package audit

import (
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Anybody can cause a refusal, so each actor, and each unknown host, has a rate limit. Beyond maxSourceCount, further
// sources share one.
const (
	refusalInterval = time.Minute
	refusalBurst    = 30
	maxSourceCount  = 256
)

type refusalSource struct {
	*rate.Limiter
	omittedCount uint64
}

type refusalLimiter struct {
	mutex    sync.Mutex
	bySource map[string]*refusalSource
}

// admit reports whether a refusal of source is recorded, and if so how many before it were not.
func (r *refusalLimiter) admit(source string) (omittedCount uint64, isAdmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.bySource == nil {
		r.bySource = map[string]*refusalSource{}
	}
	if r.bySource[source] == nil && len(r.bySource) >= maxSourceCount {
		for key, other := range r.bySource {
			if other.Tokens() >= refusalBurst {
				delete(r.bySource, key)
				omittedCount += other.omittedCount
			}
		}
		if len(r.bySource) >= maxSourceCount {
			source = ""
		}
	}
	if r.bySource[source] == nil {
		r.bySource[source] = &refusalSource{Limiter: rate.NewLimiter(rate.Every(refusalInterval), refusalBurst)}
	}
	s := r.bySource[source]
	if s.omittedCount += omittedCount; !s.Allow() {
		s.omittedCount++
		return 0, false
	}
	omittedCount, s.omittedCount = s.omittedCount, 0
	return omittedCount, true
}

// RecordRefusal is Record within the rate limit of the event's source.
func (l *Log) RecordRefusal(event Event) error {
	source := "actor " + event.Actor
	if event.Actor == "" {
		source, _, _ = net.SplitHostPort(event.Address)
	}
	var isAdmitted bool
	if event.OmittedCount, isAdmitted = l.refusals.admit(source); !isAdmitted {
		return nil
	}
	const maxRefusalTextLength = 500
	event.Method = event.Method[:min(len(event.Method), maxRefusalTextLength)]
	event.Kind, event.Error = Refusal, event.Error[:min(len(event.Error), maxRefusalTextLength)]
	return l.Record(event)
}
