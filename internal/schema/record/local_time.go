package record

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// maxLiveDelay is how close to its arrival a repeated local time must be to count as the present.
	maxLiveDelay = 10 * time.Minute
	// maxDisorder is how far a time may step against its sequence and still belong to the same pass of a
	// repeated hour. maxGap is how far it may lie from the expected time.
	maxDisorder = time.Minute
	maxGap      = 2 * time.Hour
)

// timeFormat holds what an input has shown about its times.
type timeFormat struct {
	dates table.DateFormat
	// location is Format.Timezone, and statedLocation what a title row says. Either can be nil.
	location, statedLocation *time.Location
	// unknownZone is a title's zone that could not be parsed. fieldZone and fieldLocation cache a field's.
	unknownZone, fieldZone string
	fieldLocation          *time.Location
	numberKind             numberKind
	sequences              map[string]sequence
	// hasTimeOfDay holds the date fields that have shown a time other than midnight. A key also names the record's
	// other time fields.
	hasTimeOfDay map[string]bool
}

// sequence is the end of a series of times. step is the last difference that was not 0.
type sequence struct {
	last time.Time
	step time.Duration
}

func (f *timeFormat) recordTime(key string, t Time) {
	if t.Kind != UnixTime {
		return
	}
	previous, exists := f.sequences[key]
	next := sequence{last: time.UnixMilli(t.Ms), step: previous.step}
	if exists && !next.last.Equal(previous.last) {
		next.step = next.last.Sub(previous.last)
	}
	if exists || len(f.sequences) < maxCachedNameCount {
		f.sequences[key] = next
	}
}

// loadZone returns the zone that a field names, or nil if there is no such zone.
func (f *timeFormat) loadZone(name string) *time.Location {
	if f.fieldZone != name {
		f.fieldZone = strings.Clone(name)
		f.fieldLocation = parseZone(f.fieldZone).location
	}
	return f.fieldLocation
}

// findLocation returns the time zone of a timestamp in s. named is the zone in the time field's name.
// A zone that the input states is never replaced by the default.
func (d *Decoder) findLocation(
	r *rawRecord, s *scope, named statedZone, timestamp *table.Timestamp,
) (*time.Location, error) {
	f, unknownZone := &d.times, cmp.Or(named.unknownZone, d.times.unknownZone)
	if index := r.findField(r.listQualifiers(s), zoneQualifier); index >= 0 && named.location == nil {
		r.markUsed(index)
		named.location, unknownZone = f.loadZone(r.texts[index]), r.texts[index]
	}
	switch location := cmp.Or(named.location, f.location, f.statedLocation); {
	case location != nil:
		return location, nil
	case unknownZone != "" && timestamp.Zone == "" &&
		(d.isTrace || !matchesLocalZone(unknownZone, timestamp.Wall)):
		return nil, &SettingError{fmt.Sprintf("the input's time zone %.40q does not say which offset applies; "+
			"set timezone, such as Europe/Berlin or +01:00", unknownZone)}
	case d.isTrace:
		return time.UTC, nil
	}
	return time.Local, nil
}

// convertTimestamp applies location. For the hour that is repeated in autumn, it takes the pass that is
// happening at arrival, or else the one that continues the sequence called key.
func (f *timeFormat) convertTimestamp(
	timestamp *table.Timestamp, location *time.Location, key string, arrival time.Time,
) (Time, error) {
	instants, err := timestamp.ListInstants(location)
	if err != nil {
		return Time{}, err
	}
	for _, instant := range instants {
		if len(instants) == 1 || instant.Sub(arrival).Abs() <= maxLiveDelay {
			return Time{UnixTime, instant.UnixMilli()}, nil
		}
	}
	s := f.sequences[key]
	first, second := s.getDistance(instants[0]), s.getDistance(instants[1])
	switch {
	case first < second:
		return Time{UnixTime, instants[0].UnixMilli()}, nil
	case second < first:
		return Time{UnixTime, instants[1].UnixMilli()}, nil
	}
	return Time{},
		fmt.Errorf("%s occurs twice in the time zone %v, and the preceding rows do not show which is meant; "+
			"write the offset, or set timezone to a fixed one such as +01:00", timestamp.Wall.Format(time.DateTime),
			location)
}

// getDistance returns how far instant is from the sequence's expected time, or maxGap if it cannot
// continue the sequence.
func (s sequence) getDistance(instant time.Time) time.Duration {
	advance := instant.Sub(s.last)
	if s.step < -maxDisorder && advance > maxDisorder || s.step > 0 && advance < -maxDisorder {
		return maxGap
	}
	// Rows can share a time, unless the series has one row an hour.
	if advance == 0 && s.step.Abs() < time.Hour {
		return 0
	}
	return min(instant.Sub(s.last.Add(s.step)).Abs(), maxGap)
}
