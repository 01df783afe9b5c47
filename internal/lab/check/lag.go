package check

import (
	"math"
	"sync"

	"github.com/HdrHistogram/hdrhistogram-go"

	"twinsync.example/twinsync/internal/schema"
)

// SampleIntervalMs is the period of lag sampling. It is prime, so that the samples visit every
// phase of the devices' sample period.
const SampleIntervalMs = 97

// maxLagMs is the histograms' range. A greater lag counts as maxLagMs in the percentiles.
const maxLagMs = 24 * 3600 * 1000

// LagCounts summarizes the streams of one priority, over all subscribers.
type LagCounts struct {
	StreamCount int64
	// FreshCount counts streams under their lag limit, NominalCount those not widened, and
	// FreshNominalCount those that are both.
	FreshCount, NominalCount, FreshNominalCount int64
	// FreshCompleteCount and FreshNominalCompleteCount leave out the streams whose latest update
	// skipped a reading, as a decimated lane's does.
	FreshCompleteCount, FreshNominalCompleteCount int64
	MaxLagMs                                      int64
}

func (l *LagCounts) add(other *LagCounts) {
	l.StreamCount += other.StreamCount
	l.FreshCount += other.FreshCount
	l.NominalCount += other.NominalCount
	l.FreshNominalCount += other.FreshNominalCount
	l.FreshCompleteCount += other.FreshCompleteCount
	l.FreshNominalCompleteCount += other.FreshNominalCompleteCount
	l.MaxLagMs = max(l.MaxLagMs, other.MaxLagMs)
}

// LagSample holds one instant of the sampling schedule.
type LagSample struct {
	TimeMs     int64
	Priorities [schema.PriorityCount]LagCounts
	// BlindMs is the longest unbroken time, up to TimeMs, for which a subscriber has been blind to a device.
	BlindMs int64
	// highLagCounts counts the high streams by lag, rounded up to a multiple of lagBucketMs. The last
	// bucket holds all greater lags.
	highLagCounts [lagBucketCount]uint32
}

const lagBucketMs, lagBucketCount = 10, 160

func (s *LagSample) add(other *LagSample) {
	s.BlindMs = max(s.BlindMs, other.BlindMs)
	for priority := range s.Priorities {
		s.Priorities[priority].add(&other.Priorities[priority])
	}
	for bucket, count := range other.highLagCounts {
		s.highLagCounts[bucket] += count
	}
}

// deviceLag holds the lag of one device's slowest high stream, over all subscribers. Subscribers
// sample in parallel, so they share no lock that covers more than one device.
type deviceLag struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func newDeviceLags(deviceCount int) []deviceLag {
	devices := make([]deviceLag, deviceCount)
	for index := range devices {
		devices[index].histogram = hdrhistogram.New(1, maxLagMs, 2)
	}
	return devices
}

func (d *deviceLag) record(lagMs int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	recordLag(d.histogram, lagMs, 1)
}

func newLagHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxLagMs, 3) }

func recordLag(histogram *hdrhistogram.Histogram, lagMs, count int64) {
	// RecordValues fails only for a value outside the histogram's range.
	_ = histogram.RecordValues(min(max(lagMs, 0), maxLagMs), count)
}

// SampleLag takes every scheduled sample up to nowMs from the values that the subscriber holds.
// Calling it before each batch and at the end of the run makes a stall count in full.
func (c *Client) SampleLag(nowMs int64) {
	options := &c.checker.options
	for ; ; c.sampleIndex++ {
		timeMs := options.StartMs + int64(c.sampleIndex)*SampleIntervalMs
		if timeMs > min(nowMs, options.EndMs) {
			return
		}
		c.takeSample(timeMs)
	}
}

func (c *Client) takeSample(timeMs int64) {
	checker := c.checker
	sample := &LagSample{TimeMs: timeMs}
	for _, deviceIndex := range c.followed {
		if timeMs > checker.devices[deviceIndex].endMs.Load() {
			continue
		}
		oldestAsOfMs := int64(math.MaxInt64)
		for priority := range schema.Priority(schema.PriorityCount) {
			counts, newestAsOfMs := c.sampleLane(deviceIndex, priority, sample)
			if counts.StreamCount == 0 {
				continue
			}
			sample.Priorities[priority].add(&counts)
			oldestAsOfMs = min(oldestAsOfMs, newestAsOfMs)
			if priority == schema.High {
				checker.deviceLags[deviceIndex].record(counts.MaxLagMs)
				c.sampleBlindTime(deviceIndex, &counts, sample)
			}
		}
		if oldestAsOfMs != math.MaxInt64 && c.sampleIndex%heldTimesPeriod == 0 {
			c.publishHeldTimes(deviceIndex, oldestAsOfMs)
		}
	}
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if c.sampleIndex == len(checker.timeline) {
		checker.timeline = append(checker.timeline, LagSample{TimeMs: timeMs})
	}
	checker.timeline[c.sampleIndex].add(sample)
}

// sampleLane records the lag of each stream of a lane that has been sampled by the time of sample.
// Until its first value arrives, a stream's lag counts from its first reading.
func (c *Client) sampleLane(
	deviceIndex int, priority schema.Priority, sample *LagSample,
) (counts LagCounts, newestAsOfMs int64) {
	checker, timeMs := c.checker, sample.TimeMs
	device, histogram := checker.devices[deviceIndex], c.lagHistograms[priority]
	held := c.held[checker.firstStreams[deviceIndex]:]
	firstSampledAtMs := device.window.Load().firstSampledAtMs
	staleAfterMs := checker.staleAfterMs[checker.firstStreams[deviceIndex]:]
	newestAsOfMs = never
	// A lane's streams usually share one lag, so equal lags are recorded as a run.
	var runLagMs, runLength int64
	recordRun := func() {
		recordLag(histogram, runLagMs, runLength)
		if priority == schema.High {
			sample.highLagCounts[min(max(runLagMs+lagBucketMs-1, 0)/lagBucketMs, lagBucketCount-1)] += uint32(runLength)
		}
	}
	for _, channel := range checker.lanes[getLaneID(deviceIndex, priority)] {
		value := held[channel]
		if value.asOfMs == never {
			value.sampledAtMs = firstSampledAtMs[channel]
			if value.sampledAtMs == never || value.sampledAtMs > timeMs {
				continue
			}
		}
		lagMs := timeMs - value.sampledAtMs
		if lagMs != runLagMs && runLength > 0 {
			recordRun()
			runLength = 0
		}
		runLagMs, runLength = lagMs, runLength+1
		newestAsOfMs = max(newestAsOfMs, value.asOfMs)
		counts.addStream(lagMs, lagMs < staleAfterMs[channel], &value)
	}
	if runLength > 0 {
		recordRun()
	}
	return counts, newestAsOfMs
}

func (l *LagCounts) addStream(lagMs int64, isFresh bool, value *heldValue) {
	isNominal := !value.isWidened
	l.StreamCount++
	l.MaxLagMs = max(l.MaxLagMs, lagMs)
	if isFresh {
		l.FreshCount++
	}
	if isNominal {
		l.NominalCount++
	}
	if isFresh && isNominal {
		l.FreshNominalCount++
	}
	if isFresh && !value.hasSkipped {
		l.FreshCompleteCount++
		if isNominal {
			l.FreshNominalCompleteCount++
		}
	}
}
