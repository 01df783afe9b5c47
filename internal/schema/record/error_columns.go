package record

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/table"
)

// findColumnRole returns the role that the mapping gives a table's column, or "". subject is what a wildcard matches.
func (s *ruleSet) findColumnRole(name string) (role table.Role, subject string) {
	if found := s.exact[name]; found != nil {
		return found.role, ""
	}
	key := table.NormalizeName(name)
	for _, path := range slices.Sorted(maps.Keys(s.exact)) {
		if table.NormalizeName(path) == key {
			return s.exact[path].role, ""
		}
	}
	for _, r := range s.wildcards {
		rest, hasPrefix := strings.CutPrefix(key, table.NormalizeName(r.prefix))
		subject, hasSuffix := strings.CutSuffix(rest, table.NormalizeName(r.suffix))
		// A bare * is meant for the members of a JSON object, and would take every column.
		if hasPrefix && hasSuffix && subject != "" && subject != key {
			return r.role, subject
		}
	}
	return "", ""
}

// withQualifier returns a copy of info.
func withQualifier(info *nameInfo, role qualifier) *nameInfo {
	marked := *info
	marked.qualifier = role
	return &marked
}

// isVerdictRole reports whether a field with role says whether the values beside it are good.
func isVerdictRole(role table.Role) bool { return role == table.RoleFault || role == table.RoleQuality }

// splitErrorSuffix returns "wind" and "err" for a name such as "wind_err", or "" and name.
func splitErrorSuffix(name string) (subject, suffix string) {
	for index, character := range name {
		if rest := name[index+1:]; index > 0 && strings.ContainsRune(" ._/-", character) &&
			(faultKey.MatchString(rest) || successKey.MatchString(rest)) {
			return name[:index], rest
		}
	}
	return "", name
}

// isTrueIfGood reports whether a column's name, such as "ok" or "wind_valid", makes it a flag of a good value.
func (d *Decoder) isTrueIfGood(name string) bool {
	if parts := d.describeName(name).tagParts; parts != nil {
		name = parts[2]
	}
	_, suffix := splitErrorSuffix(name)
	return successKey.MatchString(table.NormalizeName(suffix)) || d.describeName(name).qualifier == validFlag
}

// addErrorColumn makes f, the column at index, one of the channel with the address subject, if there is one.
func (d *Decoder) addErrorColumn(ownColumns map[int][]int, f *field, index int, subject string) bool {
	found := d.addresses.findChannel(subject)
	if subject == "" || found.channel < 0 {
		return false
	}
	f.info, ownColumns[found.channel] = withQualifier(f.info, errorColumn), append(ownColumns[found.channel], index)
	return true
}

// markErrorColumns gives the qualifier errorColumn to each column that may mark a failed reading. It returns those that
// a channel reads too, which only the mapping can make one.
func (d *Decoder) markErrorColumns(h *header, isBound map[int]bool) (bound []int) {
	for index := range h.fields {
		f := &h.fields[index]
		key, role := table.NormalizeName(f.name), h.roles[index]
		switch {
		case h.isLong() && (index == h.tag.id || index == h.tag.value):
		case role == table.RoleIdentity && !isBound[index]:
			f.info = withQualifier(f.info, machineQualifier)
		case isVerdictRole(role) && isBound[index]:
			if _, subject := d.rules.findColumnRole(f.name); subject == "" {
				f.info, bound = withQualifier(f.info, errorColumn), append(bound, index)
			}
		case isBound[index], f.info.qualifier == statusCode, role == table.RoleQuality && index == h.tag.quality:
		case isVerdictRole(role),
			f.info.qualifier == noQualifier && (faultKey.MatchString(key) || successKey.MatchString(key)):
			f.info = withQualifier(f.info, errorColumn)
		}
	}
	return bound
}

// checkErrorColumn reports whether the mapping makes the column at index a fault of b. Without a role there, a cell
// that may mark a failed reading is an error.
func (d *Decoder) checkErrorColumn(r *rawRecord, b binding, index int) (isFault bool, _ error) {
	if r.header == nil || index == b.field {
		return false, nil
	}
	f, text, role := &r.fields[index], r.texts[index], r.header.roles[index]
	isInvalid, isFlag := parseFlag(validFlag, text)
	isTrueIfGood := d.isTrueIfGood(f.name)
	switch {
	case role == table.RoleQuality && (!isTrueIfGood || d.format.GoodQuality != nil):
		reading, err := d.qualities.parse(text, f.name, d.addresses.channels[b.channel].Address)
		return reading.Quality != schema.Good, err
	case isVerdictRole(role) && isTrueIfGood:
		return isInvalid || !isFlag, nil
	case role != "":
		return role == table.RoleFault && isFaultSet(text), nil
	case !d.refusesPossibleFaults():
		return false, nil
	}
	isSet, advisedRole := isBadOPCUACode(text), table.RoleFault
	if f.info.qualifier == errorColumn && isTrueIfGood {
		isSet, advisedRole = isInvalid || !isFlag, table.RoleQuality
	} else if f.info.qualifier == errorColumn {
		// A column with a fraction holds a measurement, such as a controller's error.
		code, isNumber := parseFaultCode(text)
		r.header.hasFraction[index] = r.header.hasFraction[index] || isNumber && code != math.Trunc(code)
		isSet = isFaultSet(text) && (!isNumber || !r.header.hasFraction[index] && !mayBeDeviation(f.name, text))
	}
	if isSet {
		return false, newPossibleFaultError(text, advisedRole)
	}
	return false, nil
}

// mayBeDeviation reports whether the number text, under a name such as "yaw_err", is more likely a measurement than an
// error code of that channel.
func mayBeDeviation(name, text string) bool {
	subject, suffix := splitErrorSuffix(name)
	return subject != "" && (strings.EqualFold(suffix, "error") ||
		strings.EqualFold(suffix, "err") && strings.ContainsAny(text, ".,-"))
}

func (d *Decoder) refusesPossibleFaults() bool {
	return !d.ignoresPossibleRoles && !d.isTrace && d.format.QualityField == ""
}

func newPossibleFaultError(text string, role table.Role) error {
	return fmt.Errorf("%.40q may mark a failed reading; list the column in mapping.%s if it does, "+
		"and otherwise in mapping.ignore", text, role)
}
