package bench

import (
	"sort"
	"time"

	"github.com/prometheus/procfs"

	"twinsync.example/twinsync/internal/lab/localcluster"
)

const usageInterval = time.Second

// Resources describes the processes of one role, or one twin, during the run.
type Resources struct {
	Processes int `json:"processes"`
	// Cores is the mean CPU use of all of them together.
	Cores float64 `json:"cores"`
	// PeakMemoryMB is the highest resident size of one of them.
	PeakMemoryMB float64 `json:"peak_memory_mb"`
}

// TwinResult describes one twin during the run.
type TwinResult struct {
	Cores        float64 `json:"cores"`
	PeakMemoryMB float64 `json:"peak_memory_mb"`
	// UnansweredMsMax is Latency.UnansweredMsMax of the plain HTTP requests to this twin.
	UnansweredMsMax int64 `json:"unanswered_ms_max"`
}

// usageSample holds the cumulative resource use at one time from the start.
type usageSample struct {
	at    time.Duration
	nodes []localcluster.Usage
	// machineIdleS and machineTotalS sum over all cores. They are 0 without /proc.
	machineIdleS, machineTotalS float64
}

func (b *benchmark) sampleUsage() {
	sample := usageSample{at: time.Since(b.cluster.StartTime), nodes: b.cluster.ListUsage()}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat() // It is zero after an error.
		cpu := stat.CPUTotal
		sample.machineIdleS = cpu.Idle + cpu.Iowait
		sample.machineTotalS = sample.machineIdleS + cpu.User + cpu.Nice + cpu.System +
			cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	b.usageSamples = append(b.usageSamples, sample)
}

// getCores returns the mean CPU use of the node with nodeIndex from s until later.
func (s *usageSample) getCores(later *usageSample, nodeIndex int) float64 {
	return (later.nodes[nodeIndex].CPU - s.nodes[nodeIndex].CPU).Seconds() / max(later.at-s.at, 1).Seconds()
}

// findUsageSample returns the sample that is nearest to atS seconds.
func (b *benchmark) findUsageSample(atS float64) *usageSample {
	return &b.usageSamples[sort.Search(len(b.usageSamples)-1, func(index int) bool {
		return (b.usageSamples[index].at + usageInterval/2).Seconds() >= atS
	})]
}

// addResources sets the resource use by role and by twin, and that of the twins in each phase.
func (b *benchmark) addResources() {
	result, first, last := &b.result, &b.usageSamples[0], &b.usageSamples[len(b.usageSamples)-1]
	result.Resources, result.Twins = map[string]Resources{}, map[string]TwinResult{}
	for index, usage := range last.nodes {
		cores, memoryMB := first.getCores(last, index), float64(usage.PeakMemoryBytes)/1e6
		role := result.Resources[usage.Role]
		result.Resources[usage.Role] = Resources{
			role.Processes + 1, role.Cores + cores, max(role.PeakMemoryMB, memoryMB),
		}
		if usage.Role != localcluster.RoleTwin {
			continue
		}
		result.Twins[usage.Name] = TwinResult{cores, memoryMB, b.plainLatency.getUnansweredMs(usage.Name)}
		for phaseIndex := range result.Phases {
			phase, end := &result.Phases[phaseIndex], last
			if phaseIndex+1 < len(result.Phases) {
				end = b.findUsageSample(result.Phases[phaseIndex+1].AtS)
			}
			phase.TwinCoresMax = max(phase.TwinCoresMax, b.findUsageSample(phase.AtS).getCores(end, index))
		}
	}
}
