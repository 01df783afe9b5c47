package gateway

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// frameOverhead is what a frame costs whatever it holds: its checksum and the range coder's tail.
	frameOverhead = 3
	// demandMemory is the time constant of a lane's demand estimate.
	demandMemory = time.Second
	// Until its first frames a lane is assumed to need priorSampleSize bytes per channel and row,
	// with a row every priorRowPeriod.
	priorSampleSize = 0.1
	priorRowPeriod  = 100 * time.Millisecond
	// levelGain is the most that a level saves, in bytes per sample: nearly one bit.
	levelGain = 0.9 / 8
	// maxModelExponent keeps the model finite; a lane this expensive gains levelGain per level.
	maxModelExponent = 64
)

// lane holds the demand and the allocation of one lane of one device.
type lane struct {
	channelCount float64
	// topLevel is the level beyond which widening gains nothing.
	topLevel uint8

	level    uint8
	isShed   bool
	reason   schema.Reason
	decision uint16

	// byteCount and rowCount are decaying sums over the same frames, which cover seconds.
	// byteCount is converted to level and excludes frameOverhead.
	byteCount, rowCount, seconds float64
	frameTime                    time.Duration
	// isMeasuring means that the next frame holds only rows from after frameTime.
	isMeasuring bool
	// surprise is the latest frame's size relative to the estimate, until the allocator takes it.
	surprise surge
	// wasRestored means that the next frame shows the error of a prediction, not a change of demand.
	wasRestored bool
	// payloadRate, at level, and rowRate are the estimates per second that the allocator last took.
	payloadRate, rowRate float64
}

func newLane(now time.Duration, channelCount uint32, topLevel uint8) lane {
	return lane{
		channelCount: float64(channelCount), topLevel: topLevel, frameTime: now,
		byteCount: priorSampleSize * float64(channelCount), rowCount: 1, seconds: priorRowPeriod.Seconds(),
	}
}

// convertSize predicts the size at level to of rowCount rows that take size at level from.
// A sample costs about log2(1 + deviation/bound) bits, so a level halves the cost of a quiet lane
// and takes only one bit per sample off a busy one.
func (l *lane) convertSize(size, rowCount float64, from, to uint8) float64 {
	scale := levelGain * l.channelCount * rowCount
	if from == to || scale == 0 {
		return size
	}
	exponent := min(size/scale, maxModelExponent)
	return size + scale*(math.Log2(1+math.Ldexp(math.Exp2(exponent)-1, int(from)-int(to)))-exponent)
}

// recordFrame updates the demand. Keyframes and resent frames are no sign of it: they show as backlog.
func (l *lane) recordFrame(now time.Duration, frame *lan.Frame) {
	if frame.Resent {
		// The device comes from another gateway, which knew the link's capacity. Its level stands.
		l.level, l.reason = min(frame.Level, l.topLevel), schema.ReasonOverload
	}
	period := now - l.frameTime
	elapsed := period.Seconds()
	l.frameTime = now
	wasMeasuring := l.isMeasuring
	if l.isMeasuring = !frame.Resent; !wasMeasuring || frame.Resent || frame.Sequence == 0 || l.isShed {
		return
	}
	// This falls faster than an exponential for a long frame, which is a good estimate by itself.
	decay := max(1-elapsed/demandMemory.Seconds()/2, 0) / (1 + elapsed/demandMemory.Seconds()/2)
	rowCount := float64(frame.RowCount)
	size := l.convertSize(float64(max(len(frame.Payload)-frameOverhead, 0)), rowCount, min(frame.Level, l.topLevel), l.level)
	if !l.wasRestored {
		l.surprise = surge{(size + frameOverhead) / (l.byteCount/max(l.rowCount, 1)*rowCount + frameOverhead), period}
	}
	l.wasRestored = false
	l.byteCount = l.byteCount*decay + size
	l.rowCount, l.seconds = l.rowCount*decay+rowCount, l.seconds*decay+elapsed
}

// updateEstimate takes the current demand, which decays once the lane is overdue by maxInterval.
func (l *lane) updateEstimate(now, maxInterval time.Duration, change surge) {
	seconds := max(l.seconds, priorRowPeriod.Seconds()) + max(now-l.frameTime-maxInterval, 0).Seconds()
	l.payloadRate, l.rowRate = l.byteCount/seconds*change.getFactor(now-l.frameTime), l.rowCount/seconds
}

func (l *lane) getSampleRate() float64 { return l.channelCount * l.rowRate }

func (l *lane) getNominalRate() float64 { return l.convertSize(l.payloadRate, l.rowRate, l.level, 0) }

func (l *lane) setNominalRate(rate float64) {
	l.payloadRate = l.convertSize(rate, l.rowRate, 0, l.level)
}

// setAllocation converts the estimates to level. A lane that resumes continues from the estimate
// that was extrapolated while it was shed.
func (l *lane) setAllocation(now time.Duration, level uint8, isShed bool) {
	if l.isShed && !isShed {
		// The first frame pays for the gap, so it is no measurement.
		l.frameTime, l.byteCount, l.isMeasuring = now, l.payloadRate*l.seconds, false
	}
	l.byteCount, l.payloadRate = l.convertSize(l.byteCount, l.rowCount, l.level, level), l.convertSize(l.payloadRate, l.rowRate, l.level, level)
	l.wasRestored = l.wasRestored || level < l.level || l.isShed && !isShed
	l.level, l.isShed = level, isShed
}

// predictRate returns the bytes per second in blocks that the lane needs if it is not shed.
func (l *lane) predictRate(level uint8, interval time.Duration) float64 {
	frameRate := l.rowRate
	if interval > 0 {
		frameRate = min(frameRate, 1/interval.Seconds())
	}
	return l.convertSize(l.payloadRate, l.rowRate, l.level, level) + frameRate*(frameOverhead+send.ChunkOverhead)
}
