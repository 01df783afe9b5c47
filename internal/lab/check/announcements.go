package check

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// Announcement is one lane's entry in the durable announcement log.
type Announcement struct {
	Device   int
	Priority schema.Priority
	// Level applies to values whose as-of time is at least EffectiveMs.
	Level       uint8
	EffectiveMs int64
	// KeepsLevel means that the entry is neither a widening nor a narrowing. Level is then the lane's present one, and
	// EffectiveMs, which can precede the last narrowing, is that of another change.
	KeepsLevel bool
}

type change[T any] struct {
	effectiveMs int64
	value       T
}

// changes holds announced values in the order of their announcements.
type changes[T any] []change[T]

// getValueAt returns the value of the last change in effect at asOfMs, or the zero value.
func (c changes[T]) getValueAt(asOfMs int64) (value T) {
	for _, entry := range slices.Backward(c) {
		if entry.effectiveMs <= asOfMs {
			return entry.value
		}
	}
	return value
}

// levelUse identifies the values of one lane at one as-of time.
type levelUse struct {
	lane   laneID
	asOfMs int64
}

type announcementLog struct {
	entries map[laneID]changes[uint8]
	// uses holds the highest level that a point read has seen and that is not yet verified.
	uses map[levelUse]uint8
}

// LogAnnouncement adds an entry of the durable log. One goroutine adds all, in log order, before Report.
func (c *Checker) LogAnnouncement(announcement Announcement) {
	lane := getLaneID(announcement.Device, announcement.Priority)
	c.log.entries[lane] = c.appendLevel(c.log.entries[lane], announcement)
}

// appendLevel adds a widening or narrowing to a lane's levels. Any other announcement allows no bound, and must not
// state a level below the present one.
func (c *Checker) appendLevel(levels changes[uint8], announcement Announcement) changes[uint8] {
	if !announcement.KeepsLevel {
		return append(levels, change[uint8]{announcement.EffectiveMs, announcement.Level})
	}
	if present := levels.getValueAt(math.MaxInt64); announcement.Level < present {
		c.reportViolation(&c.violations.UnannouncedWidenings,
			"P5: the %v lane of %s has bound level %d, but an announcement effective at %d states level %d",
			announcement.Priority, c.devices[announcement.Device].Name, present, announcement.EffectiveMs,
			announcement.Level)
	}
	return levels
}

// requireAnnouncement notes that the log must cover the sample's bound, which is at most MaxBound.
func (c *Checker) requireAnnouncement(stream Stream, sample *Sample) {
	channel := c.getChannel(stream)
	level := uint8(0)
	for channel.BoundAt(level) < sample.Bound {
		level++
	}
	use := levelUse{c.findLane(stream, sample), sample.AsOfMs}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.log.uses[use] = max(c.log.uses[use], level)
}

// VerifyUses checks the widened values that were read so far against a log that a rollback will shorten.
// readLog calls LogAnnouncement, and runs only if there are such values.
func (c *Checker) VerifyUses(readLog func() error) (err error) {
	c.mutex.Lock()
	uses := c.log.uses
	c.log.uses = map[levelUse]uint8{}
	c.mutex.Unlock()
	if len(uses) == 0 {
		return nil
	}
	if err = readLog(); err == nil {
		c.verifyAnnouncements(uses)
	}
	clear(c.log.entries)
	return err
}

// verifyAnnouncements checks every use of a widened bound in levels against the log (P5), and empties levels.
func (c *Checker) verifyAnnouncements(levels map[levelUse]uint8) {
	uses := slices.SortedFunc(maps.Keys(levels), func(a, b levelUse) int {
		return cmp.Or(cmp.Compare(a.asOfMs, b.asOfMs), cmp.Compare(a.lane, b.lane))
	})
	for _, use := range uses {
		announced := c.log.entries[use.lane].getValueAt(use.asOfMs)
		if level := levels[use]; level > announced {
			c.reportViolation(&c.violations.UnannouncedWidenings,
				"P5: the %v lane of %s had bound level %d as of %d, but the log announces level %d",
				schema.Priority(use.lane%schema.PriorityCount), c.devices[use.lane/schema.PriorityCount].Name, level,
				use.asOfMs, announced)
		}
	}
	clear(levels)
}

// OscillationWindowMs is the time after a narrowing within which a widening is an oscillation.
const OscillationWindowMs = 5000

func (l *announcementLog) countChanges() (changeCount, oscillationCount int) {
	for _, entries := range l.entries {
		level, narrowedMs := uint8(0), int64(never)
		for _, entry := range entries {
			if entry.value == level {
				continue
			}
			changeCount++
			if entry.value > level && entry.effectiveMs < narrowedMs+OscillationWindowMs {
				oscillationCount++
			}
			narrowedMs = never
			if entry.value < level {
				narrowedMs = entry.effectiveMs
			}
			level = entry.value
		}
	}
	return changeCount, oscillationCount
}
