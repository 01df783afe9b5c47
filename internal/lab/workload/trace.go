package workload

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

// trace replays a trace directory from its binary copy.
type trace struct {
	file *os.File
	traceIndex
	// loops is set if there are more devices than files. Every device then plays its file forward
	// and backward in turn, so that no value jumps at the end. Otherwise a device ends with its file.
	loops bool
}

func openTrace(options Options) (*Workload, error) {
	channelsPath, devicePaths, err := listTraceFiles(options.TraceDirectory)
	if err != nil {
		return nil, err
	}
	t, err := openTraceCache(options.CacheDirectory, channelsPath, devicePaths)
	if err != nil {
		return nil, err
	}
	deviceCount := cmp.Or(options.DeviceCount, len(t.Recordings))
	t.loops = deviceCount > len(t.Recordings)
	w := &Workload{trace: t, Devices: t.listDevices(deviceCount, options.BoundScale), Scenario: newDefaultScenario()}
	scenarioPath := filepath.Join(options.TraceDirectory, "scenario.json")
	if options.IgnoresScenario {
		w.Scenario.DurationS = Seconds(options.Duration.Seconds())
	} else if err := readScenario(scenarioPath, &w.Scenario, w.Devices); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", scenarioPath, err), w.Close())
	}
	if t.IsElapsed && w.Scenario.DurationS.Duration().Milliseconds() > t.OriginMs {
		t.OriginMs = min(t.OriginMs, 0) // The scenario covers the time before the first row.
	}
	if t.IsElapsed {
		w.TraceOffset = time.Duration(t.OriginMs) * time.Millisecond
	}
	if w.Scenario.DurationS == 0 {
		for _, recording := range t.Recordings[:min(deviceCount, len(t.Recordings))] {
			w.Scenario.DurationS = max(w.Scenario.DurationS,
				Seconds(recording.LastMs+recording.getRowIntervalMs()-t.OriginMs)/1000)
		}
	}
	return w, nil
}

func listTraceFiles(directory string) (channelsPath string, devicePaths []string, err error) {
	devicePaths, err = listCSVFiles(filepath.Join(directory, "devices"))
	return filepath.Join(directory, "channels.csv"), devicePaths, err
}

// formatName is the optional file with the settings for a trace's text.
const formatName = "format.yaml"

// formatFile is the content of formatName.
type formatFile struct {
	table.Format `yaml:",inline"`
}

// Complete implements config.File.
func (f *formatFile) Complete(string) error {
	if f.TimeFormat == table.TimeArrival {
		return errors.New("time_format is arrival, but a trace needs times of its own")
	}
	return f.Validate("")
}

func readFormat(path string) (table.Format, error) {
	var file formatFile
	if err := config.Load(path, &file); !errors.Is(err, fs.ErrNotExist) {
		return file.Format, err
	}
	return table.Format{}, nil
}

// readScenario leaves scenario unchanged if there is no file at path.
func readScenario(path string, scenario *Scenario, devices []Device) error {
	if err := readJSON(path, scenario); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return scenario.validate(devices)
}

// listDevices names the first devices after their files, and the copies of file NAME "NAME-2" and so on.
func (t *trace) listDevices(deviceCount int, boundScale float64) []Device {
	devices := make([]Device, deviceCount)
	isUsed := make(map[string]bool, deviceCount)
	for index := range devices {
		if index < len(t.Recordings) {
			recording := &t.Recordings[index]
			devices[index] = Device{recording.Name, scaleBounds(recording.Channels, boundScale)}
		} else {
			devices[index] = devices[index%len(t.Recordings)]
			devices[index].Name += "-" + strconv.Itoa(1+index/len(t.Recordings))
			for isUsed[devices[index].Name] {
				devices[index].Name += "c"
			}
		}
		isUsed[devices[index].Name] = true
	}
	return devices
}

// recording locates one device file in the binary copy.
type recording struct {
	Name string
	// Channels holds the file's channels in the order of channels.csv.
	Channels []schema.Channel
	// Offset is the position of the first of RowCount rows. FirstMs and LastMs are row times.
	Offset, RowCount, FirstMs, LastMs int64
	// timeKind is set during the conversion only.
	timeKind record.TimeKind
}

// A row is a little-endian int64 time and one cell per channel. A cell is a tag and 8 bytes: tag
// 0 is an empty cell, and any other but noDataTag is 1 plus the Kind of a table.Number.
const (
	noDataTag = 0xFF
	timeSize  = 8
	cellSize  = 9
)

func (r *recording) getRowSize() int64 { return timeSize + cellSize*int64(len(r.Channels)) }

// getRowIntervalMs returns the mean time between rows.
func (r *recording) getRowIntervalMs() int64 {
	if r.RowCount == 1 {
		return 1000
	}
	return (r.LastMs - r.FirstMs) / (r.RowCount - 1)
}

// traceIndex describes the binary copy.
type traceIndex struct {
	Recordings []recording
	// OriginMs is the row time at which the run starts: the earliest one, rounded down to a second if
	// IsElapsed says that the times are seconds from the trace's start.
	OriginMs  int64
	IsElapsed bool
}

func (t *traceIndex) setOrigin() error {
	earliest := slices.MinFunc(t.Recordings, func(a, b recording) int { return cmp.Compare(a.FirstMs, b.FirstMs) })
	t.OriginMs, t.IsElapsed = earliest.FirstMs, earliest.timeKind == record.ElapsedTime
	if t.IsElapsed && t.OriginMs > 0 {
		t.OriginMs -= t.OriginMs % 1000
	}
	if index := slices.IndexFunc(t.Recordings, func(r recording) bool {
		return r.timeKind != earliest.timeKind
	}); index >= 0 {
		return fmt.Errorf(
			"device %s has seconds from the start and device %s has dates or Unix times; use one kind of time",
			earliest.Name, t.Recordings[index].Name)
	}
	return nil
}
