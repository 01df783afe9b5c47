package twin

import (
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
)

// These are parts of the digest of 0.5.0, which a site computes until capability.FrameDigests is active.

// digestTaskFrameCount is the number of frames that one task hashes, in about 0.2 ms.
const digestTaskFrameCount = 256

func (i *ingester) listNamedDevices() []*deviceState {
	// A control message changes a device's ledgers without touching it.
	devices := slices.Clip(i.entry.touched)
	for index := range i.entry.Messages {
		if device := i.deviceByName[i.entry.Messages[index].Segment.Device]; device != nil && !device.isTouched {
			devices = append(devices, device)
		}
	}
	return devices
}

// hashLiveLanes covers the streams of each lane that had a live frame.
func (i *ingester) hashLiveLanes() uint64 {
	var sum atomic.Uint64
	tasks := slices.Collect(slices.Chunk(i.entry.outcomes, digestTaskFrameCount))
	i.runParallel(len(tasks), i.selectWorkerCount(len(tasks)/tasksPerWorker), func(w *worker, index int) {
		for outcomeIndex := range tasks[index] {
			if update := &tasks[index][outcomeIndex].update; update.Device != nil {
				live := &i.deviceByName[update.Device.Name].lanes[update.Priority]
				w.buffer = w.buffer[:0]
				for column := range live.values {
					w.buffer = appendValueWords(w.buffer, &live.values[column])
					w.buffer = live.summaries[column].AppendAccumulators(w.buffer)
				}
				sum.Add(xxhash.Sum64(w.buffer))
			}
		}
	})
	return sum.Load()
}
