package devicehost

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// PollInterval is the longest time that a host writes rows without reading the schedule again.
const PollInterval = 250 * time.Millisecond

// Schedule is the part of a run that is decided after its hosts have started. It is a file, so
// that a host that a script restarts finds it too.
type Schedule struct {
	// StartMs is the Unix time of row time 0.
	StartMs int64 `json:"start_ms"`
	// Storms only grows. Each is a time from the start, added more than PollInterval in advance.
	Storms []time.Duration `json:"storms_ns"`
}

func getSchedulePath(runDirectory string) string { return filepath.Join(runDirectory, "schedule.json") }

// WriteSchedule publishes schedule to the hosts of a run.
func WriteSchedule(runDirectory string, schedule Schedule) error {
	text, err := json.Marshal(schedule)
	if err != nil {
		return err
	}
	return atomicfile.Write(getSchedulePath(runDirectory), text)
}

// readSchedule returns the zero Schedule until the run has started.
func readSchedule(runDirectory string) (schedule Schedule, err error) {
	text, err := os.ReadFile(getSchedulePath(runDirectory))
	if os.IsNotExist(err) {
		return schedule, nil
	}
	if err == nil {
		err = json.Unmarshal(text, &schedule)
	}
	if err != nil {
		return schedule, fmt.Errorf("read the run's schedule: %w", err)
	}
	return schedule, nil
}
