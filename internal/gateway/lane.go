package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/lan"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// frameOverhead is what a frame costs whatever it holds: its checksum and the range coder's tail.
	frameOverhead = 3
	// demandMemory is the time constant of a lane's demand estimate.
	demandMemory = time.Second
	// Until its first frames a lane is assumed to need priorChannelRate bytes per second and
	// channel, with a row every priorRowPeriod.
	priorChannelRate = 2
	priorRowPeriod   = 100 * time.Millisecond
)

// levelFactors predicts a lane's payload at each level, relative to nominal bounds. It only has to
// be roughly right: the estimate is measured again at the new level.
var levelFactors = [schema.MaxLevel + 1]float64{1, 0.68, 0.46, 0.31, 0.21, 0.15, 0.11, 0.08}

// lane holds the demand and the allocation of one lane of one device.
type lane struct {
	hasChannels bool
	// topLevel is the level beyond which widening gains nothing.
	topLevel uint8

	level    uint8
	isShed   bool
	reason   schema.Reason
	decision uint16

	// byteCount and rowCount are decaying sums over the same frames, which cover seconds.
	// byteCount is scaled to nominal bounds and excludes frameOverhead.
	byteCount, rowCount, seconds float64
	frameTime                    time.Duration
	// nominalRate and rowRate are the estimates, per second, that the allocator last took.
	nominalRate, rowRate float64
}

func newLane(now time.Duration, channelCount uint32, topLevel uint8) lane {
	seconds := priorRowPeriod.Seconds()
	return lane{
		hasChannels: channelCount > 0, topLevel: topLevel, frameTime: now,
		byteCount: priorChannelRate * float64(channelCount) * seconds, rowCount: 1, seconds: seconds,
	}
}

// recordFrame updates the demand. Keyframes and resent frames are no sign of it: they show as backlog.
func (l *lane) recordFrame(now time.Duration, frame *lan.Frame) {
	elapsed := (now - l.frameTime).Seconds()
	l.frameTime = now
	if frame.Resent || frame.Sequence == 0 || l.isShed {
		return
	}
	// This falls faster than an exponential for a long frame, which is a good estimate by itself.
	decay := max(1-elapsed/demandMemory.Seconds()/2, 0) / (1 + elapsed/demandMemory.Seconds()/2)
	l.byteCount = l.byteCount*decay + float64(max(len(frame.Payload)-frameOverhead, 0))/levelFactors[min(frame.Level, l.topLevel)]
	l.rowCount, l.seconds = l.rowCount*decay+float64(frame.RowCount), l.seconds*decay+elapsed
}

// updateEstimate takes the current demand, which decays once the lane is overdue by maxInterval.
func (l *lane) updateEstimate(now, maxInterval time.Duration) {
	seconds := max(l.seconds, priorRowPeriod.Seconds()) + max(now-l.frameTime-maxInterval, 0).Seconds()
	l.nominalRate, l.rowRate = l.byteCount/seconds, l.rowCount/seconds
}

// resume restarts the measurement from the estimate that was extrapolated while the lane was shed.
func (l *lane) resume(now time.Duration) {
	l.isShed, l.frameTime, l.byteCount = false, now, l.nominalRate*l.seconds
}

// predictRate returns the bytes per second in blocks that the lane needs if it is not shed.
func (l *lane) predictRate(level uint8, interval time.Duration) float64 {
	frameRate := l.rowRate
	if interval > 0 {
		frameRate = min(frameRate, 1/interval.Seconds())
	}
	return l.nominalRate*levelFactors[level] + frameRate*(frameOverhead+link.ChunkOverhead)
}
