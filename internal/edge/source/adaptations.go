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
	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	adaptationsName    = "source-channels.json"
	adaptationsVersion = 2
)

// adaptations is the file of the types, modes and intervals that the source has decided. Without it, a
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
	// Mode and PeriodMs are an assembler.Stamping.
	Mode     string `json:"mode,omitempty"`
	PeriodMs int64  `json:"period_ms,omitempty"`
	// KeptIntervalMs is from an earlier release, and applies while the channel list has DeclaredIntervalMs.
	KeptIntervalMs     int64 `json:"kept_interval_ms,omitempty"`
	DeclaredIntervalMs int64 `json:"declared_interval_ms,omitempty"`
	learnedCadence
	tagDefinition
	// SourceUnit applies while the channel also has Conversion.
	SourceUnit string `json:"source_unit,omitempty"`
	Conversion string `json:"conversion,omitempty"`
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
	if err := json.Unmarshal(text, &file); err != nil || file.Version < adaptationsWithoutModes ||
		file.Version > adaptationsVersion {
		return fmt.Errorf("%s is not a file of version 1 to %d; delete it", path, adaptationsVersion)
	}
	for index := range s.channels {
		channel := &s.channels[index]
		saved, isSaved := file.Channels[channel.Name]
		if !isSaved {
			channel.SourceUnit = s.findUnitBeforeRename(&file, channel)
		}
		if saved.Address != channel.Address {
			continue
		}
		if kind := slices.Index(table.KindNames, saved.Type); kind >= 0 && !channel.HasType &&
			channel.Kind == schema.Int {
			channel.Kind = schema.Kind(kind)
		}
		if s.tags != nil {
			saved.migrate(s.tags.declaredIntervals[index])
			channel.Interval = max(channel.Interval, s.tags.restoreTag(index, &saved))
		}
		if isSaved && saved.Conversion == channel.FormatConversion() {
			channel.SourceUnit = saved.SourceUnit
		}
	}
	return nil
}

// findUnitBeforeRename returns the SourceUnit of a name that is no longer listed, with the address and the conversion
// of channel, or "".
func (s *Source) findUnitBeforeRename(file *adaptations, channel *record.Channel) string {
	for name, saved := range file.Channels {
		if saved.Address == channel.Address && saved.Conversion == channel.FormatConversion() &&
			!slices.ContainsFunc(s.channels, func(listed record.Channel) bool { return listed.Name == name }) {
			return saved.SourceUnit
		}
	}
	return ""
}

// restoreTag applies saved unless the channel list overrides it, and returns the interval until the first subscription.
func (t *tagStates) restoreTag(index int, saved *adaptation) (interval time.Duration) {
	if mode, err := schema.ParseMode(saved.Mode); err == nil && !t.saved[index].IsDeclared {
		t.saved[index] = assembler.Stamping{Mode: mode, Period: time.Duration(saved.PeriodMs) * time.Millisecond}
		t.holding.Stampings[index] = t.saved[index]
	}
	if saved.DeclaredIntervalMs == t.declaredIntervals[index].Milliseconds() {
		t.keptIntervals[index] = time.Duration(saved.KeptIntervalMs) * time.Millisecond
	}
	if stamping := &t.holding.Stampings[index]; stamping.IsDeclared && stamping.Period > 0 {
		stamping.Period = max(stamping.Period, t.keptIntervals[index])
	}
	if saved.Hash == t.definitions[index].Hash {
		t.definitions[index] = saved.tagDefinition
	}
	if t.declaredIntervals[index] > 0 {
		return t.keptIntervals[index]
	}
	return time.Duration(saved.IntervalMs) * time.Millisecond
}

func (t *tagStates) saveTag(index int, saved *adaptation) {
	saved.tagDefinition = t.definitions[index]
	if stamping := t.holding.Stampings[index]; !stamping.IsDeclared {
		saved.Mode, saved.PeriodMs = stamping.Mode.String(), stamping.Period.Milliseconds()
	}
	if saved.KeptIntervalMs = t.keptIntervals[index].Milliseconds(); saved.KeptIntervalMs > 0 {
		saved.DeclaredIntervalMs = t.declaredIntervals[index].Milliseconds()
	}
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
		saved := adaptation{Address: channel.Address}
		if channel.Kind != listed[index].Kind {
			saved.Type = table.KindNames[channel.Kind]
		}
		if channel.Interval != listed[index].Interval {
			saved.IntervalMs = channel.Interval.Milliseconds()
		}
		if s.tags != nil {
			s.tags.saveTag(index, &saved)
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
