package source

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	adaptationsName    = "source-channels.json"
	adaptationsVersion = 1
)

// adaptations is the file of the types and intervals that the source has changed. Without it, a
// channel would return to its listed type at every start.
type adaptations struct {
	Version  int                   `json:"version"`
	Channels map[string]adaptation `json:"channels"`
}

// adaptation applies while its channel has Address.
type adaptation struct {
	Address    string `json:"address"`
	Type       string `json:"type,omitempty"`
	IntervalMs int64  `json:"interval_ms,omitempty"`
	RestampMs  int64  `json:"restamp_ms,omitempty"`
	RestMs     int64  `json:"rest_ms,omitempty"`
	TagID      string `json:"tag_id,omitempty"`
	// SourceUnit applies while the channel also has Conversion.
	SourceUnit string `json:"source_unit,omitempty"`
	Conversion string `json:"conversion,omitempty"`
}

// learnedPeriods is what an OPC UA source knows about its tags beyond one session.
type learnedPeriods struct {
	// restampPeriods holds each channel's assembler.GetRestampPeriod, and rests its GetRest.
	restampPeriods, rests []time.Duration
	// numbers holds the decimal mark of each channel's texts.
	numbers []table.NumberFormat
}

func (s *Source) loadAdaptations(directory string) error {
	s.directory = directory
	path := filepath.Join(directory, adaptationsName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var file adaptations
	if err := json.Unmarshal(text, &file); err != nil || file.Version != adaptationsVersion {
		return fmt.Errorf("%s is not a file of version %d; delete it", path, adaptationsVersion)
	}
	for index := range s.channels {
		channel := &s.channels[index]
		saved := file.Channels[channel.Name]
		if saved.Address != channel.Address {
			continue
		}
		channel.TagID = saved.TagID
		if kind := slices.Index(table.KindNames, saved.Type); kind >= 0 && !channel.HasType &&
			channel.Kind == schema.Int {
			channel.Kind = schema.Kind(kind)
		}
		if s.learned != nil { // The interval applies until a subscription derives it anew.
			channel.Interval = max(channel.Interval, time.Duration(saved.IntervalMs)*time.Millisecond)
			s.learned.restampPeriods[index] = time.Duration(saved.RestampMs) * time.Millisecond
			s.learned.rests[index] = time.Duration(saved.RestMs) * time.Millisecond
		}
		if saved.Conversion == channel.FormatConversion() {
			channel.SourceUnit = saved.SourceUnit
		}
	}
	for _, decoder := range s.decoders {
		decoder.RestoreTies()
	}
	return nil
}

// flushAdaptations saves what the source has learned since the last successful call.
func (w *rowWriter) flushAdaptations() {
	if !w.hasUnsavedAdaptations || w.directory == "" || time.Since(w.saveFailedAt) < adaptationInterval {
		return
	}
	err := w.saveAdaptations(w.directory, w.listed)
	if w.hasUnsavedAdaptations = err != nil; err != nil {
		w.saveFailedAt = time.Now()
		w.warn(adaptationWarning, "cannot save "+adaptationsName+"; retrying", err)
	}
}

// saveAdaptations writes how the channels differ from listed.
func (s *Source) saveAdaptations(directory string, listed []schema.Channel) error {
	file := adaptations{Version: adaptationsVersion, Channels: map[string]adaptation{}}
	for index, channel := range s.channels {
		saved := adaptation{Address: channel.Address, TagID: channel.TagID}
		if channel.Kind != listed[index].Kind {
			saved.Type = table.KindNames[channel.Kind]
		}
		if channel.Interval != listed[index].Interval {
			saved.IntervalMs = channel.Interval.Milliseconds()
		}
		if s.learned != nil {
			saved.RestampMs = s.learned.restampPeriods[index].Milliseconds()
			saved.RestMs = s.learned.rests[index].Milliseconds()
		}
		if channel.SourceUnit != "" {
			saved.SourceUnit, saved.Conversion = channel.SourceUnit, channel.FormatConversion()
		}
		if saved != (adaptation{Address: channel.Address}) {
			file.Channels[channel.Name] = saved
		}
	}
	text, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, adaptationsName), text)
}
