package localcluster

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is the resource use of one role's processes since the cluster started.
type Usage struct {
	ProcessCount int
	// CPU is the total over the role's processes.
	CPU time.Duration
	// PeakMemoryBytes is the highest resident size of one process. It is 0 without /proc.
	PeakMemoryBytes uint64
}

// usageMeter accumulates the resource use of a node's successive processes.
type usageMeter struct {
	exitedCPU, runningCPU time.Duration
	peakMemoryBytes       uint64
}

func (m *usageMeter) addExited(state *os.ProcessState) {
	m.exitedCPU, m.runningCPU = m.exitedCPU+state.UserTime()+state.SystemTime(), 0
}

// sample reads /proc, because the maximum resident size that wait4 reports includes the parent's.
func (m *usageMeter) sample(pid int) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		m.runningCPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := process.NewStatus(); err == nil {
		m.peakMemoryBytes = max(m.peakMemoryBytes, status.VmHWM)
	}
}

func (u *Usage) add(meter *usageMeter) {
	u.ProcessCount++
	u.CPU += meter.exitedCPU + meter.runningCPU
	u.PeakMemoryBytes = max(u.PeakMemoryBytes, meter.peakMemoryBytes)
}

// RoleSupervisor is the key of the calling process in the result of GetUsage.
const RoleSupervisor = "supervisor"

// GetUsage returns the resource use of each role.
func (c *Cluster) GetUsage() map[string]Usage {
	roles := map[string]Usage{}
	add := func(role string, meter *usageMeter) {
		usage := roles[role]
		usage.add(meter)
		roles[role] = usage
	}
	for _, node := range c.nodes {
		node.mutex.Lock()
		if node.current != nil {
			node.usage.sample(node.lastPID)
		}
		add(node.role, &node.usage)
		node.mutex.Unlock()
	}
	var own usageMeter
	own.sample(os.Getpid())
	add(RoleSupervisor, &own)
	return roles
}
