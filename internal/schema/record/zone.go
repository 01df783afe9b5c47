package record

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

const zoneAbbreviations = `(?i:[ECMP][SD]T|[CEW]ES?T|MES?Z|[ABGHIJKS]ST|A[CEKW][SD]T|NZ[SD]T|MSK|SAST|BRT|SGT|HKT)`

// These patterns are wider than what can be parsed, so that a zone in an unknown spelling is refused and not ignored.
var (
	offsetInName = regexp.MustCompile(`(?:UTC|GMT)(?:\s*[-+−–]\s*\d+(?:[:.,]\d+)?)?`)
	zoneInName   = regexp.MustCompile(`(?:^|[ _(\[])(` + zoneAbbreviations + `|` +
		`(?:Africa|America|Asia|Atlantic|Australia|Europe|Pacific|US)/[\w/-]+|[-+−–]\d\d?:?\d\d|` +
		`(?i:[\pL. ]*(?:standard|daylight|summer|winter|eastern|central|mountain|pacific|european) time)` +
		`)[)\]]?$|[(\[]([A-Z]{1,4}T|Eastern|Central|Mountain|Pacific)[)\]]`)
	abbreviationInName = regexp.MustCompile(`\b` + zoneAbbreviations + `\b`)
	// zonelessWord matches what only resembles an abbreviation of a zone. LT is local time.
	zonelessWord = regexp.MustCompile(`^(LT|DT|START|FIRST|LAST|EVENT|PLANT|UNIT|HOST|TEXT|INT|FLOAT)$`)
	// seasonalZone matches the abbreviations that are also IANA zones with daylight saving time.
	seasonalZone   = regexp.MustCompile(`^[CEW]ET$`)
	offsetSpelling = strings.NewReplacer("−", "-", "–", "-", " ", "")
)

// statedZone is a time zone in an input. It is zero if the input states none.
type statedZone struct {
	location *time.Location
	// unknownZone is the text of a zone that could not be parsed.
	unknownZone string
}

// parseZone reads text as a zone. An offset such as -300 is unknown, because it can count minutes.
func parseZone(text string) statedZone {
	const offsetStepMinutes, maxOffsetMinutes = 15, 14 * 60
	name := strings.Clone(strings.TrimSuffix(offsetSpelling.Replace(text), ".0"))
	minutes, err := strconv.Atoi(name)
	canBeMinutes := err == nil && len(name) == len("-300") && minutes != 0 && minutes%offsetStepMinutes == 0 &&
		max(minutes, -minutes) <= maxOffsetMinutes
	location, err := table.ParseTimezone(name)
	if err != nil || canBeMinutes {
		return statedZone{unknownZone: strings.Clone(text)}
	}
	return statedZone{location: location}
}

// findZone returns the zone in the name or the unit of a field.
func (d *Decoder) findZone(text string) statedZone {
	if offset := offsetInName.FindString(strings.ToUpper(text)); offset != "" {
		return parseZone(offset)
	}
	// A name such as "Time (CET)" leaves open whether summer time applies, so the setting comes first.
	if d.format.Timezone != "" {
		return statedZone{}
	}
	abbreviations := abbreviationInName.FindAllString(strings.ToUpper(strings.ReplaceAll(text, "_", " ")), -1)
	if len(abbreviations) > 1 {
		return statedZone{unknownZone: strings.Join(abbreviations, "/")}
	}
	for _, match := range zoneInName.FindAllStringSubmatch(text, -1) {
		name := match[1] + match[2]
		if !strings.ContainsAny(name, "/ ") {
			name = strings.ToUpper(name)
		}
		if zonelessWord.MatchString(name) {
			continue
		}
		// "Zeit MEZ" can denote a fixed offset or the local time of all seasons.
		if slices.Contains(abbreviations, name) && !seasonalZone.MatchString(name) &&
			!strings.ContainsAny(match[0], "([") {
			return statedZone{unknownZone: name}
		}
		return parseZone(name)
	}
	return statedZone{}
}

// matchesLocalZone reports whether one of abbreviations, which slashes separate, has the offset of time.Local at wall.
func matchesLocalZone(abbreviations string, wall time.Time) bool {
	localInstants, _ := (&table.Timestamp{Wall: wall}).ListInstants(time.Local)
	return slices.ContainsFunc(strings.Split(abbreviations, "/"), func(abbreviation string) bool {
		if abbreviation == "" || strings.ContainsAny(abbreviation, "0123456789") {
			return false
		}
		instants, err := (&table.Timestamp{Wall: wall, Zone: abbreviation}).ListInstants(time.Local)
		return err == nil && slices.Contains(localInstants, instants[0])
	})
}
