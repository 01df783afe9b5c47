package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// Phase is the time from the start or end of one event to the next such moment. Its times are
// as subscribers saw them, from AtS, to within check.SampleIntervalMs.
type Phase struct {
	AtS   float64 `json:"at_s"`
	Event string  `json:"event"`
	// BlindMsMax is the longest blind time that reaches into the phase, from its own start to the phase's end at most.
	BlindMsMax int64 `json:"blind_ms_max"`
	// HighLagMsMax is the worst lag of any high stream at any subscriber.
	HighLagMsMax int64 `json:"high_lag_ms_max"`
	// The next three say from when on every high stream was fresh, every stream was fresh, and no
	// stream was widened. 0 means throughout, and null means not by the end of the phase.
	HighFreshAfterMs *int64 `json:"high_fresh_after_ms"`
	AllFreshAfterMs  *int64 `json:"all_fresh_after_ms"`
	NominalAfterMs   *int64 `json:"nominal_after_ms"`
	// WidenedAfterMs is when the first widened value was held, or null if there was none.
	WidenedAfterMs *int64 `json:"widened_after_ms"`
	// ReplicasReadyAfterMs says from when on all replicas served, to within monitorInterval.
	ReplicasReadyAfterMs *int64 `json:"replicas_ready_after_ms"`
	// TwinCoresMax is the highest mean CPU use of one twin, to within usageInterval.
	TwinCoresMax float64 `json:"twin_cores_max"`
	// These describe the answered point reads that began in the phase, to within a second.
	PointReadMsP50 float64 `json:"point_read_ms_p50"`
	PointReadMsP99 float64 `json:"point_read_ms_p99"`
}

func (b *benchmark) addPhaseLatencies() {
	to := b.cluster.StartTime.Add(b.duration)
	for index := range slices.Backward(b.result.Phases) {
		phase := &b.result.Phases[index]
		from := b.cluster.StartTime.Add(workload.Seconds(phase.AtS).Duration())
		phase.PointReadMsP50, phase.PointReadMsP99 = b.pointLatency.getPercentilesMs(from, to)
		to = from
	}
}

// listPhases returns the phases of a run, with only AtS and Event set.
func listPhases(records []localcluster.EventRecord, duration time.Duration) []Phase {
	phases := []Phase{{Event: "start"}}
	// Equal events of several sites are one.
	getKey := func(record *localcluster.EventRecord) string {
		return fmt.Sprint(record.ListPeriods(), record)
	}
	siteCounts := map[string]int{}
	for _, record := range records {
		if record.Site != "" {
			record.Site = ""
			siteCounts[getKey(&record)]++
		}
	}
	for _, record := range records {
		name := record.String()
		if record.Site != "" {
			record.Site = ""
			count := siteCounts[getKey(&record)]
			if count == 0 {
				continue
			} else if count > 1 {
				name = fmt.Sprintf("%v at %d sites", record, count)
			}
			delete(siteCounts, getKey(&record))
		}
		phases = append(phases, Phase{AtS: record.AtS.Duration().Seconds(), Event: name})
		if end, ends := record.GetEnd(); ends && end < duration {
			phases = append(phases, Phase{AtS: end.Seconds(), Event: "end of " + name})
		}
	}
	slices.SortStableFunc(phases, func(a, b Phase) int { return cmp.Compare(a.AtS, b.AtS) })
	merged := phases[:1]
	for _, phase := range phases[1:] {
		if last := &merged[len(merged)-1]; last.AtS == phase.AtS {
			last.Event += "; " + phase.Event
		} else {
			merged = append(merged, phase)
		}
	}
	return merged
}

// measurePhases fills in phases from the checker's timeline, whose first sample is at time 0.
func measurePhases(phases []Phase, timeline []check.LagSample, unreadyRanges []timeRange) {
	findSample := func(phaseIndex int) int {
		if phaseIndex == len(phases) {
			return len(timeline)
		}
		return min(len(timeline), int(phases[phaseIndex].AtS*1000+check.SampleIntervalMs-1)/check.SampleIntervalMs)
	}
	for index := range phases {
		phase := &phases[index]
		if samples := timeline[findSample(index):findSample(index+1)]; len(samples) > 0 {
			phase.measure(samples, timeline[0].TimeMs+int64(phase.AtS*1000), func(sample check.LagSample) bool {
				return containsTime(unreadyRanges, time.Duration(sample.TimeMs-timeline[0].TimeMs)*time.Millisecond)
			})
		}
	}
}

func (p *Phase) measure(samples []check.LagSample, startMs int64, isUnready func(check.LagSample) bool) {
	isStale := func(counts check.LagCounts) bool { return counts.FreshCount < counts.StreamCount }
	isHighStale := func(sample check.LagSample) bool { return isStale(sample.Priorities[schema.High]) }
	isAnyStale := func(sample check.LagSample) bool { return slices.ContainsFunc(sample.Priorities[:], isStale) }
	isAnyWidened := func(sample check.LagSample) bool {
		return slices.ContainsFunc(sample.Priorities[:], func(counts check.LagCounts) bool {
			return counts.NominalCount < counts.StreamCount
		})
	}
	findRecovery := func(isDegraded func(check.LagSample) bool) *int64 {
		for index, sample := range slices.Backward(samples) {
			if !isDegraded(sample) {
				continue
			}
			if index == len(samples)-1 {
				return nil
			}
			return new(samples[index+1].TimeMs - startMs)
		}
		return new(int64(0))
	}
	p.HighFreshAfterMs = findRecovery(isHighStale)
	p.AllFreshAfterMs = findRecovery(isAnyStale)
	p.NominalAfterMs = findRecovery(isAnyWidened)
	p.ReplicasReadyAfterMs = findRecovery(isUnready)
	if index := slices.IndexFunc(samples, isAnyWidened); index >= 0 {
		p.WidenedAfterMs = new(samples[index].TimeMs - startMs)
	}
	for _, sample := range samples {
		p.BlindMsMax = max(p.BlindMsMax, sample.BlindMs)
		p.HighLagMsMax = max(p.HighLagMsMax, sample.Priorities[schema.High].MaxLagMs)
	}
}
