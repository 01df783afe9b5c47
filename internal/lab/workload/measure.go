package workload

import (
	"errors"
	"fmt"
	"io"
	"math"

	"twinsync.example/twinsync/internal/schema"
)

const (
	updateBits = 64
	// maxMeasuredSeconds limits MeasureHold on an endless or very long workload.
	maxMeasuredSeconds = 3600
)

// HoldFigures describes a workload independently of any codec, by how often a reading breaks the
// hold prediction: it is further than the bound from the last reading that did, or changes quality.
type HoldFigures struct {
	// BreakShare is the share of all readings that break it, and PeakBreakShare that of the second
	// with the most breaks. Each channel's first reading is left out.
	BreakShare     float64 `json:"hold_break_share"`
	PeakBreakShare float64 `json:"hold_break_share_peak"`
	// DemandMbps and PeakDemandMbps are the matching rates at 8 bytes per break.
	DemandMbps     float64 `json:"hold_demand_mbps"`
	PeakDemandMbps float64 `json:"hold_demand_mbps_peak"`
}

func (f HoldFigures) String() string {
	return fmt.Sprintf("hold predictions broken: %.1f%% mean, %.1f%% peak; demand at 8 bytes per update: %.2f Mbps "+
		"mean, %.2f Mbps peak",
		100*f.BreakShare, 100*f.PeakBreakShare, f.DemandMbps, f.PeakDemandMbps)
}

type holdCount struct{ readings, breaks float64 }

// MeasureHold replays the first sampleCount devices, or all if it is 0, for the scenario's
// duration or at most an hour. Demand is extrapolated to all devices.
func (w *Workload) MeasureHold(sampleCount int) (HoldFigures, error) {
	if sampleCount <= 0 || sampleCount > len(w.Devices) {
		sampleCount = len(w.Devices)
	}
	seconds := min(float64(w.Scenario.DurationS), maxMeasuredSeconds)
	counts := make([]holdCount, int(math.Ceil(seconds)))
	for deviceIndex := range sampleCount {
		if err := w.countHoldBreaks(deviceIndex, counts); err != nil {
			return HoldFigures{}, err
		}
	}
	var total, peak holdCount
	for _, count := range counts {
		total.readings += count.readings
		total.breaks += count.breaks
		if count.breaks > peak.breaks {
			peak = count
		}
	}
	megabitsPerBreak := updateBits / 1e6 * float64(len(w.Devices)) / float64(sampleCount)
	return HoldFigures{
		BreakShare: total.breaks / max(1, total.readings), PeakBreakShare: peak.breaks / max(1, peak.readings),
		DemandMbps: total.breaks * megabitsPerBreak / seconds, PeakDemandMbps: peak.breaks * megabitsPerBreak,
	}, nil
}

// countHoldBreaks adds one device to counts, which has one element per second.
func (w *Workload) countHoldBreaks(deviceIndex int, counts []holdCount) error {
	source, err := w.OpenReadings(deviceIndex)
	if err != nil {
		return err
	}
	channels := w.Devices[deviceIndex].Channels
	heldQualities, heldValues := make([]schema.Quality, len(channels)), make([]schema.Value, len(channels))
	var row schema.RowTable
	for {
		if err := source.Next(&row); errors.Is(err, io.EOF) || err == nil && row.Times[0]/1000 >= int64(len(counts)) {
			return nil
		} else if err != nil {
			return err
		}
		count := &counts[row.Times[0]/1000]
		for index, quality := range row.Qualities {
			if quality == schema.Absent {
				continue
			}
			value, bound := row.Values[index], channels[index].Bound
			broken := quality != heldQualities[index] ||
				value != heldValues[index] && (bound == 0 || math.Abs(value.Float()-heldValues[index].Float()) > bound)
			if heldQualities[index] != schema.Absent {
				count.readings++
				if broken {
					count.breaks++
				}
			}
			if broken {
				heldQualities[index], heldValues[index] = quality, value
			}
		}
	}
}

// GetNoiseSigmas returns the standard deviation of the white sensor noise in each channel of a
// simulated device, or nil for a trace. No predictor can remove that noise, so it gives a lower
// limit on any codec's rate. Turbulence adds to the limit.
func (w *Workload) GetNoiseSigmas(deviceIndex int) []float64 {
	if w.farm == nil {
		return nil
	}
	noiseFactor := newTurbine(w.farm.seed, deviceIndex).noiseFactor
	var sigmas []float64
	for _, sensor := range w.farm.listSensors() {
		sigmas = append(sigmas, sensor.noise*noiseFactor)
	}
	return sigmas
}
