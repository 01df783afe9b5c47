package record

import (
	"fmt"
	"math"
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
			var isFlag bool
			if isInvalid, isFlag = parseFlag(role, text); !isFlag && r.header != nil && r.header.roles[index] == "" &&
				d.refusesPossibleFaults() && !d.isTimeName(r.fields[index].name) && !resemblesTime(text) {
				advisedRoles := map[qualifier]table.Role{validFlag: table.RoleQuality, invalidFlag: table.RoleFault}
				return Reading{}, r.newError(index, newPossibleFaultError(text, advisedRoles[role]))
			}
		case statusText, statusCode, errorColumn:
			if isInvalid = role != errorColumn && isBadStatus(role, text); isInvalid {
				break
			}
			var err error
			if isInvalid, err = d.checkErrorColumn(r, b, index); err != nil {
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
		if isInvalid && (d.format.QualityField == "" || r.header != nil && isVerdictRole(r.header.roles[index])) {
			reading = NewFault(fmt.Errorf("the source reports %.40q in the field %.80q", text, r.fields[index].name))
		}
	}
	return reading, nil
}

// isBadStatus reads the text of a statusText or a statusCode.
func isBadStatus(role qualifier, text string) bool {
	return badStatus.MatchString(text) || role == statusCode && isBadOPCUACode(text)
}

// parseFlag reads the text of a validFlag or an invalidFlag. Access and Visual Basic write true as -1, and
// a validFlag can count the valid samples of a mean.
func parseFlag(role qualifier, text string) (isInvalid, isFlag bool) {
	word := strings.ToLower(text)
	number, isNumber := parseFaultCode(text)
	if flag := commonWords[word]; flag.Quality == schema.Good {
		number, isNumber = flag.Number.Float(), true
	} else if letterIndex := slices.Index([]string{"f", "n", "t", "y", "j"}, word); letterIndex >= 0 {
		number, isNumber = float64(min(letterIndex/2, 1)), true
	}
	switch {
	case role != validFlag && role != invalidFlag:
		return false, false
	case isNumber && (number == 0 || math.Abs(number) == 1 || number > 0 && role == validFlag):
		return (number == 0) == (role == validFlag), true
	case badQuality.MatchString(text), word == "nok":
		return true, true
	}
	isMissing := commonWords[word].Quality == schema.NoData || word == "nan"
	return false, goodQuality.MatchString(text) || noFault.MatchString(text) && !isMissing ||
		isMissing && role == invalidFlag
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
