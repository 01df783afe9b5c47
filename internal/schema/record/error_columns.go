package record

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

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

func asErrorColumn(info *nameInfo) *nameInfo {
	marked := *info
	marked.qualifier = errorColumn
	return &marked
}

// markErrorColumns gives the qualifier errorColumn to each unread column that may mark a failed reading.
func (d *Decoder) markErrorColumns(h *header) {
	for _, index := range h.unbound {
		f := &h.fields[index]
		key, isFault := table.NormalizeName(f.name), h.roles[index] == table.RoleFault
		if h.isLong() && (index == h.tag.id || index == h.tag.value) {
			continue
		} else if f.info.qualifier == invalidFlag && isFault ||
			f.info.qualifier == noQualifier && (isFault || faultKey.MatchString(key) || successKey.MatchString(key)) {
			f.info = asErrorColumn(f.info)
		}
	}
}

// checkErrorColumn reports whether the mapping makes the column at index a fault. Without a role there, a cell that may
// mark a failed reading is an error.
func (d *Decoder) checkErrorColumn(r *rawRecord, index int) (isFault bool, _ error) {
	f, text := &r.fields[index], r.texts[index]
	if r.header == nil {
		return false, nil
	} else if role := r.header.roles[index]; role != "" {
		return role == table.RoleFault && isFaultSet(text), nil
	} else if d.ignoresPossibleRoles || d.isTrace || d.format.QualityField != "" {
		return false, nil
	}
	isSet := isBadOPCUACode(text)
	advice := "list the column in mapping.fault if it does, and otherwise in mapping.ignore"
	if f.info.qualifier == errorColumn && successKey.MatchString(table.NormalizeName(f.name)) {
		isSet, _ = parseFlag(validFlag, text)
		advice = "name the column in quality_field, or list it in mapping.ignore"
	} else if f.info.qualifier == errorColumn {
		// A column with a fraction holds a measurement, such as a controller's error.
		code, isNumber := parseFaultCode(text)
		r.header.hasFraction[index] = r.header.hasFraction[index] || isNumber && code != math.Trunc(code)
		isSet = isFaultSet(text) && (!isNumber || !r.header.hasFraction[index])
	}
	if isSet {
		return false, fmt.Errorf("%.40q may mark a failed reading; %s", text, advice)
	}
	return false, nil
}
