//go:build linux

package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// timestamp is Unix ms, and 0 if the field is absent.
type timestamp int64

func (t *timestamp) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		return nil
	}
	parsed, err := time.Parse(`"`+time.RFC3339Nano+`"`, string(text))
	*t = timestamp(parsed.UnixMilli())
	return err
}

// String gives seconds since the start of the audit.
func (t timestamp) String() string { return fmt.Sprintf("%.3f", float64(int64(t)-startMs)/1000) }

func formatTime[T ~int64](timeMs T) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339Nano)
}

func formatDuration[T ~int64](durationMs T) string {
	return fmt.Sprintf("%.3fs", float64(durationMs)/1000)
}

type sample struct {
	Time          timestamp
	Value, Bound  float64
	IntValue      string
	Quality       string
	TimeEstimated bool
	Unit          string
}

func (s *sample) getNumber() float64 {
	if s.IntValue == "" {
		return s.Value
	}
	number, _ := strconv.ParseFloat(s.IntValue, 64)
	return number
}

type value struct {
	sample
	Stream, Age, StaleAfter, Priority string
	NominalBound                      float64
	AsOf                              timestamp
	Stale, Shed, Decimated            bool
}

type gap struct {
	From, To  timestamp
	Reason    string
	Uncertain bool
}

type series struct {
	Stream, Unit string
	Samples      []sample
	Gaps         []gap
}

type progress struct {
	Cursor, Epoch          string
	Index                  int64 `json:",string"`
	ElapsedUs              int64 `json:",string"`
	Snapshot, EpochChanged bool
	Missed                 *struct{}
}

func parseStream(stream string) (*deviceRecord, string) {
	parts := strings.Split(stream, "/")
	id, _ := strconv.Atoi(parts[1][1:])
	return devices[id], parts[2]
}

func parseDurationMs(text string) int64 {
	seconds, _ := strconv.ParseFloat(strings.TrimSuffix(text, "s"), 64)
	return int64(seconds*1000 + 0.5)
}
