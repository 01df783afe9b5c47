package assembler

import (
	"math"
	"time"
)

// minRepeatCount is the number of unchanged values in a regular run that shows that the source restamps a tag.
const minRepeatCount = 3

// GetRestampPeriod returns the period at which a channel's timestamp advances without a change of value, or 0 if the
// channel has held samples. The silence of a restamped channel is a delay or a failure, and never evidence.
func (a *Assembler) GetRestampPeriod(channel int) time.Duration {
	return time.Duration(a.tags[channel].restampMs) * time.Millisecond
}

// SetRestampPeriods restores each channel's GetRestampPeriod from an earlier session.
func (a *Assembler) SetRestampPeriods(periods []time.Duration) {
	for channel, period := range periods {
		a.tags[channel].restampMs = period.Milliseconds()
	}
	a.classifySource()
}

// GetRest returns the longest time in which only other channels had timestamps, up to the longest that matters.
func (a *Assembler) GetRest(channel int) time.Duration {
	return time.Duration(min(a.tags[channel].restMs, steadyCount*maxPeriodMs)) * time.Millisecond
}

// SetRest restores a channel's GetRest from an earlier session, so that its movement is not taken for restamping.
func (a *Assembler) SetRest(channel int, rest time.Duration) {
	a.tags[channel].restMs = rest.Milliseconds()
}

// classifyTag follows each notification of t. silenceMs is for how long before it only other tags had timestamps.
// Neither irregular timestamps nor their absence end the classification, because a failing source has both.
func (a *Assembler) classifyTag(t *tag, silenceMs int64, isRepeat bool) {
	c := &t.cadence
	isRegular, periodMs := c.runCount >= steadyCount/2, int64(math.Round(c.runPeriodMs))
	t.restMs = max(t.restMs, silenceMs)
	// A tag with a slow heartbeat also has a timestamp for each change.
	isMovement := periodMs < t.restampMs*3/4 && int64(c.runCount)*periodMs < maxPeriodMs
	switch {
	case isRegular && (c.repeatCount >= minRepeatCount || t.restampMs > 0 && !isMovement):
		t.restampMs, t.restMs = periodMs, 0
	// A noisy tag never repeats its value. Unlike one that is only moving, it never rests either.
	case a.restampMs > 0 && c.isSteady() && t.restMs < steadyCount*periodMs && !isMovement:
		t.restampMs = periodMs
	case !isRepeat && silenceMs >= steadyCount*t.restampMs:
		t.restampMs = 0
	}
}

func (a *Assembler) classifySource() {
	excessCount, shortestMs := 0, int64(Never)
	for index := range a.tags {
		if t := &a.tags[index]; t.restampMs > 0 {
			excessCount, shortestMs = excessCount+1, min(shortestMs, t.restampMs)
		} else if !t.cadence.isSteady() {
			excessCount--
		}
	}
	if a.restampMs = 0; excessCount > 0 {
		a.restampMs = shortestMs
	}
}
