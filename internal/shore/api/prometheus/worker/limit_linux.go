package worker

import (
	"os"
	"syscall"

	"github.com/prometheus/procfs"
)

// getExecutable returns a path of the running program that stays valid when an upgrade replaces its file.
func getExecutable() (string, error) { return "/proc/self/exe", nil }

// limitMemory limits the address space. RLIMIT_DATA would not do: Linux does not count a mapping that
// replaces a reservation, so the Go runtime could make one allocation of any size.
func limitMemory() error {
	// If the whole machine lacks memory, the kernel kills a worker first. A container can forbid the write.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	status, err := self.Stat()
	if err != nil {
		return err
	}
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_AS, &limit); err != nil {
		return err
	}
	limit.Cur = min(limit.Cur, uint64(status.VirtualMemory())+MemoryLimit)
	return syscall.Setrlimit(syscall.RLIMIT_AS, &limit)
}
