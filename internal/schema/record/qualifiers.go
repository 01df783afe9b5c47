package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// qualifier is the role of a field that changes the meaning of the values in its scope.
type qualifier uint8

const (
	noQualifier qualifier = iota
	// validFlag is false, and invalidFlag true, for a value that must not be used.
	validFlag
	invalidFlag
	// faultFlag is a JSON field with the role fault.
	faultFlag
	// statusText can be a machine's state, so it counts only if it is a quality of OPC.
	statusText
	// statusCode is a statusText that can also be the number of an OPC UA status.
	statusCode
	unitQualifier
	zoneQualifier
	machineQualifier
	nanosecondQualifier
	// errorColumn is a table's column that can mark a failed reading, or hold a machine's own code.
	errorColumn
)

const (
	turbineWords = `(wind)?turbine|wtg|wec|wea|anlage`
	machineWords = turbineWords + `|device|asset|machine|station|logger`
)

var (
	turbineName = regexp.MustCompile(`(?i)` + turbineWords)
	// qualifierPatterns apply to the same form of a name as timePatterns.
	qualifierPatterns = [...]*regexp.Regexp{
		validFlag:     regexp.MustCompile(`^(is)?(good|valid)$`),
		invalidFlag:   regexp.MustCompile(`^(is)?(questionable|invalid|null|stale)$`),
		statusText:    regexp.MustCompile(`^status$`),
		statusCode:    regexp.MustCompile(`^statuscode$`),
		unitQualifier: regexp.MustCompile(`^((eng|engineering)?units?|unitsabbreviation|uom|eu|u|einheit)$`),
		zoneQualifier: regexp.MustCompile(`^(timezone|tz|tzcd|zeitzone|(utc|gmt|tz)offset)$`),
		machineQualifier: regexp.MustCompile(
			`^(` + machineWords + `)(name|id|no|nr|num|number|nummer|idx|index)?$`),
		nanosecondQualifier: regexp.MustCompile(`^(offsetin)?(nanos|nanosec|nanoseconds|nsecs?)$`),
	}
	// hostKey can name a machine too.
	hostKey   = regexp.MustCompile(`^(host(name)?|node|source|serial(no|nr|num|number)?)$`)
	badStatus = regexp.MustCompile(`(?i)^(bad|uncertain|invalid)`)
)

func findQualifier(key string) qualifier {
	return qualifier(max(0, slices.IndexFunc(qualifierPatterns[:], func(pattern *regexp.Regexp) bool {
		return pattern != nil && pattern.MatchString(key)
	})))
}

// mayNameMachine reports whether name, or the end of a flattened path such as tags.device, can name a machine.
func mayNameMachine(name string) bool {
	isMachineKey := func(text string) bool {
		key := nameFiller.ReplaceAllString(strings.ToLower(text), "")
		return hostKey.MatchString(key) || findQualifier(key) == machineQualifier
	}
	return isMachineKey(name) || strings.Contains(name, ".") &&
		(identityPath.MatchString(name) || isMachineKey(getLastKey(name)))
}

// listEnclosingFields returns the fields of s and of the scopes that enclose it, the innermost first.
func (s *scope) listEnclosingFields() (indexes []int) {
	for ; s != nil; s = s.parent {
		indexes = append(indexes, s.fields...)
	}
	return indexes
}

// listQualifiers returns those enclosing fields of s that are qualifiers and not empty.
func (r *rawRecord) listQualifiers(s *scope) []int {
	return slices.DeleteFunc(s.listEnclosingFields(), func(index int) bool {
		return r.fields[index].info.qualifier == noQualifier || r.texts[index] == ""
	})
}

// findField returns the first of indexes that has role, or -1.
func (r *rawRecord) findField(indexes []int, role qualifier) int {
	for _, index := range indexes {
		if r.fields[index].info.qualifier == role {
			return index
		}
	}
	return -1
}

// applyQualifiers returns reading, or a sensor fault if one of the fields at indexes marks it as invalid.
func (d *Decoder) applyQualifiers(r *rawRecord, b binding, indexes []int, reading Reading) (Reading, error) {
	for _, index := range indexes {
		role, text := r.fields[index].info.qualifier, r.texts[index]
		var isInvalid bool
		switch role {
		case validFlag, invalidFlag:
			isInvalid, _ = parseFlag(role, text)
		case statusText, statusCode, errorColumn:
			if isInvalid = role != errorColumn && isBadStatus(role, text); isInvalid {
				break
			}
			var err error
			if isInvalid, err = d.checkErrorColumn(r, index); err != nil {
				return Reading{}, r.newError(index, err)
			} else if !isInvalid {
				continue
			}
		case unitQualifier:
			// Only a tag has one unit. A record with several channels cannot say whose it is.
			if r.header != nil && r.fields[b.field].info.valueRank < 0 {
				continue
			}
			if err := d.checkUnit(b.channel, text); err != nil {
				return Reading{}, r.newError(index, err)
			}
		default:
			continue
		}
		r.markUsed(index)
		if isInvalid && (d.format.QualityField == "" || r.header != nil && r.header.roles[index] == table.RoleFault) {
			reading = NewFault(fmt.Errorf("the source reports %.40q in the field %.80q", text, r.fields[index].name))
		}
	}
	return reading, nil
}

// isBadStatus reads the text of a statusText or a statusCode.
func isBadStatus(role qualifier, text string) bool {
	return badStatus.MatchString(text) || role == statusCode && isBadOPCUACode(text)
}

// parseFlag reads the text of a validFlag or an invalidFlag.
func parseFlag(role qualifier, text string) (isInvalid, isFlag bool) {
	flag := commonWords[strings.ToLower(text)]
	if text == "0" || text == "1" {
		flag = NewReading(table.NewInt(int64(text[0] - '0')))
	}
	isFlag = flag.Quality == schema.Good && (role == validFlag || role == invalidFlag)
	return isFlag && (flag.Number.Float() == 0) == (role == validFlag), isFlag
}

func (r *rawRecord) markUsed(indexes ...int) {
	r.unused = slices.DeleteFunc(r.unused, func(f unusedField) bool { return slices.Contains(indexes, f.index) })
}

func (d *Decoder) checkUnit(channelIndex int, unit string) error {
	channel := &d.addresses.channels[channelIndex]
	savedUnit := channel.SourceUnit
	err := channel.CheckUnit(unit)
	if channel.SourceUnit != savedUnit && d.saveUnit != nil {
		d.saveUnit()
	}
	return err
}
