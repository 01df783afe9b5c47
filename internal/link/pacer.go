package link

import "time"

// MaxBurstTime is how much sending time a Pacer makes up for after a late Poll.
const MaxBurstTime = 3 * PollInterval

// maxDebt, in bytes, keeps datagrams that bypass a Pacer for hours from delaying those after a takeover.
const maxDebt = 2 * MaxMTU

// Pacer is a token bucket of bytes that may be overdrawn by one datagram.
type Pacer struct {
	tokens     float64
	refillTime time.Duration
}

// Refill adds the tokens since the last call. rate is in bytes per second.
func (p *Pacer) Refill(now time.Duration, rate float64) {
	p.tokens = min(p.tokens+rate*(now-p.refillTime).Seconds(), rate*MaxBurstTime.Seconds())
	p.refillTime = now
}

// CanSend reports whether a datagram of any size may be sent.
func (p *Pacer) CanSend() bool { return p.tokens > 0 }

// Charge takes the tokens for size bytes.
func (p *Pacer) Charge(size int) { p.ChargeUpTo(size, maxDebt) }

// ChargeUpTo is Charge with another limit of the debt that it adds to, in bytes.
func (p *Pacer) ChargeUpTo(size, debtLimit int) {
	p.tokens = min(max(p.tokens-float64(size), -float64(debtLimit)), p.tokens)
}
