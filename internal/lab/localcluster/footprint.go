package localcluster

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// Footprint is what one process holds at one time. A leak shows as growth under one PID.
type Footprint struct {
	AtS             int     `json:"at_s"`
	Name            string  `json:"name"`
	PID             int     `json:"pid"`
	MemoryMB        float64 `json:"memory_mb"`
	FileDescriptors int     `json:"file_descriptors"`
	DiskMB          float64 `json:"disk_mb"`
}

// ListFootprints returns one Footprint per running process. It returns none without /proc.
func (c *Cluster) ListFootprints() []Footprint {
	var footprints []Footprint
	for _, node := range c.nodes {
		node.mutex.Lock()
		pid, isRunning := node.lastPID, node.current != nil
		node.mutex.Unlock()
		process, err := procfs.NewProc(pid)
		if !isRunning || err != nil {
			continue
		}
		stat, statErr := process.Stat()
		descriptorCount, err := process.FileDescriptorsLen()
		if statErr != nil || err != nil {
			continue // A fault has just ended the process.
		}
		footprints = append(footprints, Footprint{
			AtS:             int(time.Since(c.StartTime).Seconds()),
			Name:            node.name,
			PID:             pid,
			MemoryMB:        float64(stat.ResidentMemory()) / 1e6,
			FileDescriptors: descriptorCount,
			DiskMB:          float64(sumFileSizes(node.dataDirectory)) / 1e6,
		})
	}
	return footprints
}

// sumFileSizes skips files that the directory's owner deletes during the walk.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
