package localcluster

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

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

// RoleSupervisor is the name and the role of the calling process in the result of ListUsage.
const RoleSupervisor = "supervisor"

// Usage is the resource use of one node's processes since the cluster started.
type Usage struct {
	Name, Role string
	// ThreadCount is the most cores that the node can use, or 0 if the cluster has set no limit.
	ThreadCount int
	CPU         time.Duration
	// PeakMemoryBytes is the highest resident size. It is 0 without /proc.
	PeakMemoryBytes uint64
}

func (m *usageMeter) getUsage(name, role string, threadCount int) Usage {
	return Usage{name, role, threadCount, m.exitedCPU + m.runningCPU, m.peakMemoryBytes}
}

// ListUsage returns the resource use of every node, always in the same order.
func (c *Cluster) ListUsage() (usages []Usage) {
	for _, node := range c.nodes {
		node.mutex.Lock()
		if node.current != nil {
			node.usage.sample(node.lastPID)
		}
		usages = append(usages, node.usage.getUsage(node.name, node.role, node.threadCount))
		node.mutex.Unlock()
	}
	var own usageMeter
	own.sample(os.Getpid())
	return append(usages, own.getUsage(RoleSupervisor, RoleSupervisor, 0))
}
