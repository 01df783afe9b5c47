package source

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// minSlowPeriod is a period that is too short to cause a gap in history.
	minSlowPeriod = 250 * time.Millisecond
	// defaultHeartbeatInterval applies to a heartbeat channel without an interval, unless source.interval is longer.
	defaultHeartbeatInterval = time.Second
)

// tagStates is what an OPC UA source knows about its tags beyond one session. Each slice has an element per channel.
type tagStates struct {
	// holding has the Stampings and the heartbeat of each session's assembler.
	holding assembler.Options
	// saved is holding.Stampings as of the last call of noteStampings.
	saved []assembler.Stamping
	// declaredIntervals holds the channel list's, or 0, and keptIntervals those that an earlier release has learned.
	declaredIntervals, keptIntervals []time.Duration
	// numbers holds the decimal mark of each channel's texts.
	numbers     []table.NumberFormat
	definitions []tagDefinition
}

// tagDefinition identifies the settings that give a channel's numbers their meaning. Its samples before SinceMs, in
// Unix milliseconds, can have another one. SinceMs is 0 until the first subscription with these settings.
type tagDefinition struct {
	Hash    string `json:"definition,omitempty"`
	SinceMs int64  `json:"defined_ms,omitempty"`
}

func newTagStates(options Options) (*tagStates, error) {
	count, settings := len(options.Channels), options.Settings
	t := &tagStates{
		keptIntervals: make([]time.Duration, count),
		numbers:       slices.Repeat([]table.NumberFormat{{AssumedMark: '.'}}, count),
	}
	for index, row := range options.Channels {
		mode, err := row.ParseMode()
		if err != nil {
			return nil, err
		}
		stamping := assembler.Stamping{Mode: mode, IsDeclared: mode != schema.ModeUndeclared}
		if mode == schema.ModeCyclic {
			stamping.Period = max(row.Interval, settings.Interval)
		}
		t.holding.Stampings = append(t.holding.Stampings, stamping)
		t.declaredIntervals = append(t.declaredIntervals, row.Interval)
		hash := xxhash.Sum64(fmt.Appendf(nil, "%q", []string{
			settings.URL, row.Unit, row.GetField("member"), row.GetField("scale"), row.GetField("offset"),
			row.GetField("states"),
		}))
		t.definitions = append(t.definitions, tagDefinition{Hash: fmt.Sprintf("%x", hash)})
		if row.Name == settings.Heartbeat {
			t.holding.HeartbeatChannel = index
			t.holding.HeartbeatTimeout = max(cmp.Or(row.Interval, defaultHeartbeatInterval), settings.Interval) * 3 / 2
		}
	}
	if t.saved = slices.Clone(t.holding.Stampings); settings.Heartbeat != "" && t.holding.HeartbeatTimeout == 0 {
		return nil, fmt.Errorf("source.heartbeat is %q; expected the name of a channel in the channel list",
			settings.Heartbeat)
	}
	return t, nil
}

// ListModes returns each channel's declared mode, or the one that an OPC UA server's timestamps have decided.
func (s *Source) ListModes() []schema.Mode {
	modes := make([]schema.Mode, len(s.channels))
	for index := 0; s.tags != nil && index < len(modes); index++ {
		modes[index] = s.getMode(index)
	}
	return modes
}

// getMode needs an OPC UA source.
func (s *Source) getMode(index int) schema.Mode { return s.tags.holding.Stampings[index].Mode }

// noteStampings saves the modes that the timestamps have decided, and the start of each new definition.
func (w *rowWriter) noteStampings() {
	for index, stamping := range w.tags.holding.Stampings {
		if definition := &w.tags.definitions[index]; definition.SinceMs == 0 {
			definition.SinceMs, w.hasUnsavedAdaptations = w.sink.GetTimestampMs(w.sink.Now().UnixMilli()), true
		}
		if stamping == w.tags.saved[index] {
			continue
		}
		w.tags.saved[index], w.hasUnsavedAdaptations = stamping, true
		channel := &w.channels[index]
		if stamping.Mode == schema.ModeCyclic && stamping.Period > max(channel.Interval*3/2, minSlowPeriod) {
			w.logger.Warn("a cyclic channel has gaps between its timestamps; set their period as its interval",
				"channel", channel.Name, "period", stamping.Period.Round(w.scanInterval).String())
		}
	}
	w.flushAdaptations()
}

// adaptChannels raises each undeclared interval to what the server has granted, so that a constant stays fresh.
func (s *subscriptionState) adaptChannels() {
	w := s.writer
	w.noteStampings()
	for index := range s.items {
		channel, granted := &w.channels[index], s.items[index].grantedInterval
		interval := max(w.listed[index].Interval, w.tags.keptIntervals[index])
		if granted > interval && w.tags.declaredIntervals[index] == 0 {
			interval = granted
		}
		if granted > channel.Interval {
			w.warn(index, "the server samples more slowly than the channel's interval, which is raised unless the "+
				"channel list declares it", nil, "channel", channel.Name, "interval", granted.String())
		}
		if interval != channel.Interval {
			channel.Interval, w.hasNewChannels = interval, true
		}
	}
}
