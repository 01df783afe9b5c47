package source

import (
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/schema"
)

// withdrawalInterval spaces the searches of the spool.
const withdrawalInterval = time.Second

// lateChanges collects the changes from before the device's last Open, which can contradict an earlier run's samples.
type lateChanges struct {
	openedAt, withdrawnAt time.Time
	// valuesByChannel holds up to two different values: the first can be the held one, which the second has ended.
	valuesByChannel map[int][]schema.Value
	pending         []device.LateChange
}

func (s *deviceSink) ReportChange(channel int, timeMs int64, value schema.Value) {
	l, sampled := &s.lateChanges, s.start.Add(time.UnixMilli(timeMs).Sub(s.startTimestamp))
	if !sampled.Before(l.openedAt) {
		return
	}
	if values := l.valuesByChannel[channel]; len(values) == 0 || len(values) == 1 && values[0] != value {
		l.valuesByChannel[channel] = append(values, value)
		l.pending = append(l.pending, device.LateChange{
			Channel: channel, Sampled: sampled, Kind: s.setup.device.Channels[channel].Kind, Value: value,
		})
	}
}

func (s *deviceSink) withdrawEarlierSamples() {
	l := &s.lateChanges
	if len(l.pending) == 0 || time.Since(l.withdrawnAt) < withdrawalInterval {
		return
	}
	pending, err := s.WithdrawEarlierSamples(l.pending)
	if err != nil && len(pending) < len(l.pending) {
		s.logger.Warn("the device took the withdrawal of held samples with a warning", "error", err)
	}
	l.pending, l.withdrawnAt = pending, time.Now()
}
