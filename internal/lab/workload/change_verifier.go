package workload

import (
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
)

// ErrWrongScan means that the assembler's samples contradict the true readings.
var ErrWrongScan = errors.New("an assembled scan contradicts the readings")

// changeVerifier compares assembled scans with the true readings, and shares no logic with the assembler. Every
// sample must have, bit for bit, a value that its channel had within the time resolution, and every change must
// have a sample of its own, in order. What a checker then finds within its bound of a sample is so of a reading.
type changeVerifier struct {
	channels     []schema.Channel
	resolutionMs int64
	streams      []verifiedStream
	// knownMs is the time up to which all readings were added.
	knownMs int64
}

type verifiedStream struct {
	// sampled is the last change that has a sample, and unsampled holds the later ones.
	sampled   timedValue
	unsampled []timedValue
}

type timedValue struct {
	timeMs int64
	schema.QualifiedValue
}

func newChangeVerifier(channels []schema.Channel) changeVerifier {
	return changeVerifier{
		channels: channels, resolutionMs: channels[0].TimeResolution.Milliseconds(),
		streams: make([]verifiedStream, len(channels)),
	}
}

// addReading reports whether reading differs from its channel's previous one.
func (v *changeVerifier) addReading(reading *assembler.Change) (isChange bool) {
	stream := &v.streams[reading.Channel]
	previous, value := stream.sampled, schema.QualifiedValue{Quality: reading.Quality, Value: reading.Value}
	if count := len(stream.unsampled); count > 0 {
		previous = stream.unsampled[count-1]
	}
	if value != previous.QualifiedValue {
		stream.unsampled = append(stream.unsampled, timedValue{reading.TimeMs, value})
	}
	return value != previous.QualifiedValue
}

// verifyScan checks a scan that is written at nowMs, and returns its Write.LeadMs.
func (v *changeVerifier) verifyScan(scan *assembler.Scan, nowMs int64) (leadMs int64, err error) {
	if scan.IsLate {
		return 0, fmt.Errorf("%w: a late scan at %d ms, although no change was late", ErrWrongScan,
			nowMs-serverEpochMs)
	}
	for row, timeMs := range scan.Times {
		qualities, values := scan.Row(row)
		for channel, quality := range qualities {
			if quality == schema.Absent {
				continue
			}
			sample := timedValue{timeMs, schema.QualifiedValue{Quality: quality.GetBase(), Value: values[channel]}}
			isRepeat := sample.QualifiedValue == v.streams[channel].sampled.QualifiedValue
			readingMs, isTrue := v.matchSample(&v.streams[channel], sample)
			if !isTrue || quality.IsGood() && quality.IsHeld() != isRepeat {
				return 0, fmt.Errorf("%w: the sample of %s at %d ms is neither its next change nor its held value",
					ErrWrongScan, v.channels[channel].Name, timeMs-serverEpochMs)
			}
			leadMs = max(leadMs, timeMs-readingMs)
		}
	}
	return leadMs, v.verifyChangesBefore(nowMs - assembler.MaxLateness.Milliseconds())
}

// matchSample returns the latest time, up to the sample's, at which stream had the sample's value.
func (v *changeVerifier) matchSample(stream *verifiedStream, sample timedValue) (readingMs int64, isTrue bool) {
	earliestMs, latestMs, heldUntilMs := sample.timeMs-v.resolutionMs, sample.timeMs+v.resolutionMs, v.knownMs
	if len(stream.unsampled) > 0 {
		change := stream.unsampled[0]
		if change.QualifiedValue == sample.QualifiedValue {
			stream.sampled, stream.unsampled = change, slices.Delete(stream.unsampled, 0, 1)
			return change.timeMs, earliestMs <= change.timeMs && change.timeMs <= latestMs
		}
		heldUntilMs = change.timeMs - 1
	}
	return min(heldUntilMs, sample.timeMs), stream.sampled.QualifiedValue == sample.QualifiedValue &&
		stream.sampled.timeMs <= latestMs && earliestMs <= heldUntilMs
}

// verifyEnd checks that every change has a sample.
func (v *changeVerifier) verifyEnd() error { return v.verifyChangesBefore(v.knownMs + 1) }

func (v *changeVerifier) verifyChangesBefore(timeMs int64) error {
	for channel := range v.streams {
		if unsampled := v.streams[channel].unsampled; len(unsampled) > 0 && unsampled[0].timeMs < timeMs {
			return fmt.Errorf("%w: the change of %s at %d ms has no sample", ErrWrongScan, v.channels[channel].Name,
				unsampled[0].timeMs-serverEpochMs)
		}
	}
	return nil
}
