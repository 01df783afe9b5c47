package demo

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// maxReadingsSpan limits a reply to the newest part of its range.
const maxReadingsSpan = time.Hour

// readingsReply holds a stream's true readings. A value is null unless its quality is good.
type readingsReply struct {
	TimesMs []int64 `json:"times_ms"`
	Values  []any   `json:"values"`
}

// deviceCursor is a source whose rows before row have been consumed.
type deviceCursor struct {
	source workload.Source
	row    schema.RowTable
	// consumedMs is the time before which no row can be returned any more.
	consumedMs int64
}

// readingSource regenerates the simulated sensors' readings.
type readingSource struct {
	site     string
	workload *workload.Workload
	startMs  int64

	mutex sync.Mutex
	// cursors lets a chart that polls for newer readings continue without replaying the run.
	cursors map[int]*deviceCursor
}

func newReadingSource(site string, w *workload.Workload, startTime time.Time) *readingSource {
	return &readingSource{site: site, workload: w, startMs: startTime.UnixMilli(), cursors: map[int]*deviceCursor{}}
}

// read answers a query with stream, from_ms and optionally to_ms, both inclusive Unix times.
func (s *readingSource) read(query url.Values, now time.Time) (*readingsReply, error) {
	deviceIndex, channelIndex, err := s.findStream(query.Get("stream"))
	if err != nil {
		return nil, err
	}
	toMs := now.UnixMilli()
	fromMs, err := strconv.ParseInt(query.Get("from_ms"), 10, 64)
	if err == nil && query.Has("to_ms") {
		toMs, err = strconv.ParseInt(query.Get("to_ms"), 10, 64)
	}
	if err != nil {
		return nil, fmt.Errorf("from_ms and to_ms must be Unix milliseconds: %w", err)
	}
	toMs = max(s.startMs-1, min(toMs, now.UnixMilli())) - s.startMs
	fromMs = max(max(fromMs, s.startMs)-s.startMs, toMs-maxReadingsSpan.Milliseconds())
	reply := &readingsReply{TimesMs: []int64{}, Values: []any{}}
	if fromMs <= toMs {
		err = s.appendReadings(reply, deviceIndex, channelIndex, fromMs, toMs)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return reply, err
}

func (s *readingSource) findStream(name string) (deviceIndex, channelIndex int, err error) {
	deviceName, channelName, _ := strings.Cut(strings.TrimPrefix(name, s.site+"/"), "/")
	deviceIndex = slices.IndexFunc(s.workload.Devices, func(d workload.Device) bool {
		return d.Name == deviceName
	})
	if deviceIndex >= 0 {
		channelIndex = slices.IndexFunc(s.workload.Devices[deviceIndex].Channels, func(c schema.Channel) bool {
			return c.Name == channelName
		})
	}
	if deviceIndex < 0 || channelIndex < 0 {
		return 0, 0, fmt.Errorf("stream %q is not in the demo", name)
	}
	return deviceIndex, channelIndex, nil
}

func (s *readingSource) appendReadings(
	reply *readingsReply, deviceIndex, channelIndex int, fromMs, toMs int64,
) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cursor := s.cursors[deviceIndex]
	// After an error or the end of the source, the cursor stays deleted.
	delete(s.cursors, deviceIndex)
	if cursor == nil || cursor.consumedMs > fromMs {
		cursor = &deviceCursor{}
		if cursor.source, err = s.workload.OpenReadings(deviceIndex); err != nil {
			return err
		}
		if err := errors.Join(cursor.source.SkipTo(fromMs), cursor.source.Next(&cursor.row)); err != nil {
			return err
		}
	}
	kind := s.workload.Devices[deviceIndex].Channels[channelIndex].Kind
	for row := &cursor.row; row.Times[0] <= toMs; {
		if quality := row.Qualities[channelIndex]; row.Times[0] >= fromMs && quality != schema.Absent {
			reply.TimesMs = append(reply.TimesMs, s.startMs+row.Times[0])
			reply.Values = append(reply.Values, getNumber(kind, quality, row.Values[channelIndex]))
		}
		if err := cursor.source.Next(row); err != nil {
			return err
		}
	}
	cursor.consumedMs, s.cursors[deviceIndex] = toMs+1, cursor
	return nil
}

func getNumber(kind schema.Kind, quality schema.Quality, value schema.Value) any {
	switch {
	case !quality.IsGood():
		return nil
	case kind == schema.Float:
		return value.Float()
	case kind == schema.Int:
		return int64(value)
	default:
		return uint64(value)
	}
}
