package session

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// A sample whose prediction error is deviation times its bound takes levelGain*log2(1+deviation) bytes. The
// deviation is a cheap predictor's, times a gain that real frames calibrate.
// journal/decisions/overload-cost-estimate.md has the errors of this model.
const (
	// levelGain is the most that a level saves, in bytes per sample: nearly one bit.
	levelGain = 0.9 / 8
	// eventSize is the bytes that an event adds to a decimated frame: its time, its channel and its value.
	eventSize = 3
	// rateMemory is the time constant of the reported rates. A step of demand shows in them within two rows at 10 Hz.
	rateMemory = 300 * time.Millisecond
	// minSilenceMemory is the least time constant with which the rates of a lane decay once it has stopped writing.
	minSilenceMemory = 2 * time.Second
	// calibrationMemory is the span of frames that replaces the calibration. Shorter ones are too coarse by themselves.
	calibrationMemory = time.Second
	// fixedSizeMemory is how long a fixed size holds without a frame, and its time constant afterwards. Only a frame
	// can show that such a cost has ended, so a lane that was shed or decimated for it must be tried again.
	fixedSizeMemory = 30 * time.Second
	// The codec is rarely worse than the cheap predictor, so cost beyond maxGain is taken for one that no bound
	// changes, such as that of timestamps and exact channels. minGain keeps a quiet lane able to show a surge.
	minGain, maxGain = 1.0 / 32, 2
	// initialDecimatedGain is the mean that lanes show in their first decimated frames.
	initialDecimatedGain = 1.5
	// maxDeviation keeps the estimate finite after an overflow.
	maxDeviation = 1 << 32
)

// activity describes the samples of some rows.
type activity struct {
	sampleCount float64
	// logSum is the sum of log2(1+deviation) at nominal bounds.
	logSum float64
	// eventCount counts the samples that decimation keeps.
	eventCount float64
}

func (a activity) add(other activity, weight float64) activity {
	return activity{
		sampleCount: a.sampleCount + weight*other.sampleCount,
		logSum:      a.logSum + weight*other.logSum,
		eventCount:  a.eventCount + weight*other.eventCount,
	}
}

// getDeviation returns the deviation of a typical sample.
func (a activity) getDeviation() float64 {
	return math.Exp2(max(a.logSum, 0)/max(a.sampleCount, 1e-9)) - 1
}

// channelTrend is the state of the cheap predictor.
type channelTrend struct {
	// inverseBound is 0 for an exact channel.
	inverseBound, value, difference float64
}

// costEstimator predicts the size of a lane's frames without encoding them.
type costEstimator struct {
	trends []channelTrend
	// recent, rowCount and seconds are sums over the rows up to writtenAt, which decay with rateMemory.
	recent            activity
	rowCount, seconds float64
	writtenAt         time.Duration
	gains             [schema.MaxLevel + 1]float64
	// gainTimes holds when a frame or a trial last measured each gain. trial is nil unless one is running.
	gainTimes [schema.MaxLevel + 1]time.Duration
	trial     *costTrial
	// fixedSize is in bytes per sample.
	fixedSize    float64
	calibratedAt time.Duration
	// decimatedGain is the ratio of a decimated frame's real size to the model's, as of decimatedAt.
	decimatedGain float64
	decimatedAt   time.Duration
}

func newCostEstimator(now time.Duration, channels []schema.Channel) costEstimator {
	e := costEstimator{trends: make([]channelTrend, len(channels)), writtenAt: now}
	e.decimatedGain = initialDecimatedGain
	// The codec's predictors have yet to learn, and a start that is underestimated is widened too late.
	for level := range e.gains {
		e.gains[level], e.gainTimes[level] = maxGain, now
	}
	for index, channel := range channels {
		e.trends[index].value = math.NaN()
		if channel.Bound > 0 {
			e.trends[index].inverseBound = 1 / channel.Bound
		}
	}
	return e
}

// measureSample adds a sample to row. Its deviation is the lesser of those from the last value and the last trend.
func (e *costEstimator) measureSample(row *activity, column int, quality schema.Quality, value schema.Value) {
	row.sampleCount++
	trend := &e.trends[column]
	if !quality.IsGood() || trend.inverseBound == 0 {
		return
	}
	difference := value.Float() - trend.value
	deviation := min(math.Abs(difference), math.Abs(difference-trend.difference)) * trend.inverseBound
	trend.value, trend.difference = value.Float(), difference
	// NaN, as for the first two samples, fails the comparison.
	if deviation > 0 {
		row.logSum += approximateLog2(1 + min(deviation, maxDeviation))
	}
}

// approximateLog2 interpolates linearly between powers of two, for a number of at least 1.
func approximateLog2(number float64) float64 {
	const mantissaBits = 52
	return float64(int64(math.Float64bits(number)-math.Float64bits(1))) / (1 << mantissaBits)
}

func (e *costEstimator) addRow(now time.Duration, row activity) {
	elapsed := (now - e.writtenAt).Seconds()
	decay := math.Exp(-elapsed / rateMemory.Seconds())
	e.recent, e.writtenAt = row.add(e.recent, decay), now
	if now-e.calibratedAt > fixedSizeMemory {
		e.fixedSize *= math.Exp(-elapsed / fixedSizeMemory.Seconds())
	}
	if now-e.decimatedAt > fixedSizeMemory && e.decimatedGain > initialDecimatedGain {
		e.decimatedGain = max(e.decimatedGain*math.Exp(-elapsed/fixedSizeMemory.Seconds()), initialDecimatedGain)
	}
	e.rowCount, e.seconds = 1+decay*e.rowCount, elapsed+decay*e.seconds
}

// getSampleSize returns the bytes per sample at level for the cheap predictor's deviation.
func (e *costEstimator) getSampleSize(deviation float64, level uint8) float64 {
	return e.fixedSize + levelGain*math.Log2(1+math.Ldexp(e.gains[level]*deviation, -int(level)))
}

// getRecentSeconds returns the time that the recent sums cover. It grows once the rows have stopped, and is long
// enough that a lane's first rows, which may come in a burst, are no high rate.
func (e *costEstimator) getRecentSeconds(now time.Duration) float64 {
	return max(e.seconds, (now - e.writtenAt).Seconds(), rateMemory.Seconds())
}

// getRecentActivity returns the recent sums, which decay once the lane has been silent for twice the time that they
// cover. The end of an import would otherwise count as a rate for many minutes.
func (e *costEstimator) getRecentActivity(now time.Duration) activity {
	memory := max(e.seconds, minSilenceMemory.Seconds())
	return activity{}.add(e.recent, math.Exp(min(2-(now-e.writtenAt).Seconds()/memory, 0)))
}

// predictDecimatedSize returns the uncalibrated bytes that replace the samples of rows. The error of a prediction
// grows with the number of samples that it skips.
func (e *costEstimator) predictDecimatedSize(rows activity, level uint8) float64 {
	channelCount := min(float64(len(e.trends)), rows.sampleCount)
	if channelCount == 0 {
		return 0
	}
	deviation := rows.getDeviation() * rows.sampleCount / channelCount
	return 1 + eventSize*rows.eventCount + channelCount*e.getSampleSize(deviation, level)
}

// calibrate takes the size of the frames that carried rows, which were written within span.
func (e *costEstimator) calibrate(rows activity, span time.Duration, step lan.Step, size float64) {
	weight := min(span.Seconds()/calibrationMemory.Seconds(), 1)
	if step.Decimated {
		e.decimatedGain += weight * (max(size, 0)/e.predictDecimatedSize(rows, step.Level) - e.decimatedGain)
		e.decimatedAt = e.writtenAt
		return
	}
	e.calibratedAt = e.writtenAt
	deviation := rows.getDeviation()
	predicted := e.getSampleSize(deviation, step.Level)
	sampleSize := max(predicted+weight*(size/rows.sampleCount-predicted), 0)
	if deviation > 0 {
		e.setGain(step.Level, computeGain(step.Level, deviation, sampleSize), sampleSize)
	}
	e.fixedSize = max(e.fixedSize+sampleSize-e.getSampleSize(deviation, step.Level), 0)
}

// computeGain returns the gain with which a sample with a positive deviation takes sampleSize bytes at level.
func computeGain(level uint8, deviation, sampleSize float64) float64 {
	return min(max(math.Ldexp(math.Exp2(sampleSize/levelGain)-1, int(level))/deviation, minGain), maxGain)
}

// lowerGain takes the size that a costTrial has measured for rows. That is an upper bound, because a trial has neither
// a trained model nor a reference lane. It reports whether the gain fell.
func (e *costEstimator) lowerGain(level uint8, rows activity, size float64) bool {
	previous := e.gains[level]
	if deviation := rows.getDeviation(); deviation > 0 {
		e.gains[level] = min(previous, computeGain(level, deviation, size/rows.sampleCount))
	}
	return e.gains[level] < previous
}

// setGain takes the gain that frames at level have shown, at sampleSize bytes per sample. It holds for the wider
// levels too. A narrower one magnifies its error, so each level of distance halves its weight. A frame that suppresses
// nearly every sample says nothing about narrower bounds, so the weight also falls with sampleSize below one bit.
func (e *costEstimator) setGain(level uint8, gain, sampleSize float64) {
	for other, previous := range e.gains {
		weight := 1.0
		if other < int(level) {
			weight = math.Ldexp(min(sampleSize/levelGain, 1), other-int(level))
		} else {
			e.gainTimes[other] = e.writtenAt
		}
		e.gains[other] = previous * math.Pow(gain/previous, weight)
	}
}

// estimate fills in the costs of a lane whose unsent rows have the activity unsent.
func (e *costEstimator) estimate(report *lan.LaneReport, now, maxInterval time.Duration, unsent activity) {
	recent, seconds := e.getRecentActivity(now), e.getRecentSeconds(now)
	recentDeviation, unsentDeviation := e.recent.getDeviation(), unsent.getDeviation()
	for level := range report.TopLevel + 1 {
		report.Levels[level] = lan.LevelCost{
			Rate:    e.getSampleSize(recentDeviation, level) * recent.sampleCount / seconds,
			Backlog: e.getSampleSize(unsentDeviation, level) * unsent.sampleCount,
		}
	}
	report.RowRate, report.FrameOverhead = e.rowCount/seconds, codec.FrameOverhead
	// A full buffer is sent without a request, so it can take several decimated frames to cover maxInterval.
	frameCount := max(report.RowRate*maxInterval.Seconds()*float64(len(e.trends))/maxBufferedSampleCount, 1)
	frameRows := activity{}.add(recent, maxInterval.Seconds()/seconds/frameCount)
	report.DecimatedSize = frameCount * e.decimatedGain * e.predictDecimatedSize(frameRows, report.TopLevel)
}
