package record

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

// maxCachedNameCount bounds the memory that an input with ever new field names can take.
const maxCachedNameCount = 1 << 16

// timeRank says how surely a name denotes the record's time. The highest rank in a record is taken.
type timeRank uint8

const (
	notTime timeRank = iota
	// possibleTime is a name such as "t", which counts only if its value looks like a time.
	possibleTime
	// receiptTime is a name such as "received_at", and sampleTime one such as "sample_time".
	receiptTime
	sampleTime
	plainTime
)

// The patterns apply to a name without its unit, in lower case and with letters and digits only.
var (
	timePatterns = [...]*regexp.Regexp{
		possibleTime: regexp.MustCompile(`^(t|ts|tst|tm|dt|at|when|secs?|seconds)$`),
		receiptTime: regexp.MustCompile(
			`^(received?|created?|updated?|published|sent|server|message|last(update|updated|changed?))(at|on|ts|` +
				timeWord + `)?` + timeSuffix),
		sampleTime: regexp.MustCompile(`^((sampled?|source|event|measured?|measurement|observed|observation|reading|` +
			`recorded|record|logged|log|data|scan|device|pc|system|local|utc|gmt|iso|unix|epoch|elapsed)(at|ts|` +
			timeWord + `)|epoch|unix|utc|tmstamp|timestring|ts(ms|utc|unix))` + timeSuffix),
		plainTime: regexp.MustCompile(`^` + timeWord + timeSuffix),
	}
	// calendarPatterns names the parts of a time that is spread over one field for each.
	calendarPatterns = [...]*regexp.Regexp{
		regexp.MustCompile(`^(year|yyyy|yy|yr|jahr)$`), regexp.MustCompile(`^(month|mo|monat)$`),
		regexp.MustCompile(`^(day|dd|dy)$`), regexp.MustCompile(`^(hour|hh|hr|stunde)$`),
		regexp.MustCompile(`^(minute|min|mn)$`), regexp.MustCompile(`^(second|sec|ss|sekunde)$`),
		regexp.MustCompile(`^(milliseconds?|millis|millitm|msec|ms)$`),
	}
	// The names of a tag's fields, the surest first.
	idNames = []string{
		"tagname", "tag", "tagpath", "nodeid", "itemid", "pointname", "variable", "varname", "signal", "channel",
		"metric", "parameter", "point", "item", "sensor", "field", "key", "name", "tagid", "id", "n",
	}
	valueNames   = []string{"value", "val", "v", "varvalue", "valuey", "reading", "wert"}
	qualityNames = []string{"opcquality", "quality", "qualitycode", "validity", "statuscode", "q", "qc", "status"}

	unitSuffix  = regexp.MustCompile(`^(.+?)\s*(?:\(([^()]*)\)|\[([^\[\]]*)\])$`)
	nameFiller  = regexp.MustCompile(`[^\pL\d]`)
	clockWord   = regexp.MustCompile(`time|zeit|tijd|tid`)
	elapsedUnit = regexp.MustCompile(`(?i)(?:^|[ _/(\[])(ms|s|secs?|seconds|min|minutes|h|hours)[)\]]?$`)
	unitLengths = map[string]time.Duration{"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour}
)

const (
	timeWord = `((date|datum)(and|und)?)?(time|timestamp|zeit|uhrzeit|zeitstempel|date|datum|timeofday|tijd|tid|` +
		`yyyymmdd(hhmm(ss)?)?)`
	timeSuffix = `(local|iso|unix|epoch|ms|us|ns|s|secs?|(in)?seconds|min|h|(utc|gmt)\d*)?\d*$`
	// recordQualityCount is the number of qualityNames that also apply to a record with several channels,
	// where q can be reactive power and a status or its code a machine's state.
	recordQualityCount = 4
)

// These are indexes into calendarPatterns.
const (
	yearPart        = 0
	monthPart       = 1
	hourPart        = 3
	minutePart      = 4
	millisecondPart = 6
)

// nameInfo is what a column's or JSON key's name suggests about its content.
type nameInfo struct {
	timeRank  timeRank
	qualifier qualifier
	// isDate means that a time's name mentions a date, so that a number cannot be elapsed seconds.
	isDate bool
	// isDateOnly means that it does not also mention a time of day.
	isDateOnly bool
	// statedZone and timeUnit are what a time's name states, as in "Time (UTC)" or "t [ms]", or zero.
	statedZone
	timeUnit time.Duration
	// tagParts is the match of tagColumn, or nil.
	tagParts []string
	// These are indexes into calendarPatterns, idNames, valueNames and qualityNames, or -1.
	calendarPart, idRank, valueRank, qualityRank int
}

// isRecordQuality reports whether the name denotes a quality in any record.
func (n *nameInfo) isRecordQuality() bool {
	return n.qualityRank >= 0 && n.qualityRank < recordQualityCount
}

// splitUnit separates "wind (m/s)" into its name and unit. Without a unit it returns name itself.
func splitUnit(name string) (string, string) {
	if match := unitSuffix.FindStringSubmatch(name); match != nil {
		return match[1], match[2] + match[3]
	}
	return name, ""
}

// parseTimeUnit returns the unit at the end of text, or 0.
func parseTimeUnit(text string) time.Duration {
	match := elapsedUnit.FindStringSubmatch(strings.ToLower(text))
	if match == nil {
		return 0
	}
	return cmp.Or(unitLengths[match[1]], unitLengths[match[1][:1]])
}

// describeName classifies a name. A field that a setting names is the only one with that role.
func (d *Decoder) describeName(name string) *nameInfo {
	if info := d.names[name]; info != nil {
		return info
	}
	bare, unit := splitUnit(name)
	key := nameFiller.ReplaceAllString(strings.ToLower(bare), "")
	findRole := func(setting string, names []string) int {
		if setting != "" {
			return slices.Index([]string{table.NormalizeName(setting)}, table.NormalizeName(name))
		}
		return slices.Index(names, key)
	}
	info := &nameInfo{
		qualifier:    findQualifier(key),
		tagParts:     tagColumn.FindStringSubmatch(strings.Clone(name)),
		isDate:       strings.Contains(key, "dat"),
		isDateOnly:   strings.Contains(key, "dat") && !strings.Contains(key, "update") && !clockWord.MatchString(key),
		statedZone:   d.findZone(name),
		timeUnit:     parseTimeUnit(name),
		calendarPart: slices.IndexFunc(calendarPatterns[:], func(p *regexp.Regexp) bool { return p.MatchString(key) }),
		idRank:       findRole(d.format.IDField, idNames),
		valueRank:    findRole(d.format.ValueField, valueNames),
		qualityRank:  findRole(d.format.QualityField, qualityNames),
	}
	if info.qualifier == noQualifier && !d.ignoresPossibleRoles && mayNameMachine(bare) {
		info.qualifier = machineQualifier
	}
	for rank := possibleTime; rank <= plainTime; rank++ {
		if timePatterns[rank].MatchString(key) {
			info.timeRank = rank
		}
	}
	if info.timeRank > notTime && info.statedZone == (statedZone{}) && d.format.Timezone == "" {
		info.location, _ = table.ParseTimezone(unit)
	}
	if len(d.names) >= maxCachedNameCount {
		clear(d.names)
	}
	d.names[strings.Clone(name)] = info
	return info
}

// findRole returns the one of indexes whose field has the lowest rank from 0 to below rankCount, or -1.
func findRole(fields []field, indexes []int, rankCount int, getRank func(*nameInfo) int) int {
	best := -1
	for _, index := range indexes {
		if rank := getRank(fields[index].info); rank >= 0 && rank < rankCount {
			best, rankCount = index, rank
		}
	}
	return best
}

// tagFields holds the indexes of the fields that describe one tag, or -1.
type tagFields struct{ id, value, quality int }

// findTagFields looks among indexes. Unless isTag or a value field shows that they describe one tag, only a
// name such as "quality" is a quality.
func findTagFields(fields []field, indexes []int, isTag bool) tagFields {
	tag := tagFields{
		id:    findRole(fields, indexes, len(idNames), func(info *nameInfo) int { return info.idRank }),
		value: findRole(fields, indexes, len(valueNames), func(info *nameInfo) int { return info.valueRank }),
	}
	rankCount := len(qualityNames)
	if tag.value < 0 && !isTag {
		rankCount = recordQualityCount
	}
	tag.quality = findRole(fields, indexes, rankCount, func(info *nameInfo) int { return info.qualityRank })
	return tag
}
