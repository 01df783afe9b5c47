package table

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Role says what a field of a JSON document means.
type Role string

// The roles are described in docs/format/input.md.
const (
	RoleTag         Role = "tag"
	RoleValue       Role = "value"
	RoleTime        Role = "time"
	RoleNanoseconds Role = "nanoseconds"
	RoleTimezone    Role = "timezone"
	RoleQuality     Role = "quality"
	RoleFault       Role = "fault"
	RoleUnit        Role = "unit"
	RoleIdentity    Role = "identity"
	RoleIgnore      Role = "ignore"
)

var roles = []Role{
	RoleTag, RoleValue, RoleTime, RoleNanoseconds, RoleTimezone, RoleQuality, RoleFault, RoleUnit, RoleIdentity,
	RoleIgnore,
}

// Mapping lists the paths of the JSON fields that have each role. A path has no index of a record, and one * in it
// matches any text. An entry of RoleTime can also be "DATE+TIME", or TimeArrival.
type Mapping map[Role][]string

// ListPaths returns the paths in the entry of role.
func ListPaths(role Role, entry string) []string {
	if role != RoleTime {
		return []string{entry}
	}
	return strings.Split(entry, "+")
}

// Add appends entry to those of role unless it is among them.
func (m Mapping) Add(role Role, entry string) {
	if !slices.Contains(m[role], entry) {
		m[role] = append(slices.Clip(m[role]), entry)
	}
}

func (m Mapping) validate() error {
	roleByPath := map[string]Role{}
	for _, role := range slices.Sorted(maps.Keys(m)) {
		if !slices.Contains(roles, role) {
			return fmt.Errorf("%q is no role; expected one of %v", role, roles)
		}
		for _, entry := range m[role] {
			for _, path := range ListPaths(role, entry) {
				if other, exists := roleByPath[path]; exists && other != role {
					return fmt.Errorf("%q is listed under both %s and %s", path, other, role)
				} else if path == "" || strings.Count(path, "*") > 1 {
					return fmt.Errorf("%s lists %q; expected a path with at most one *", role, entry)
				}
				roleByPath[path] = role
			}
		}
	}
	return nil
}

// String returns m as one line of YAML. It uses single quotation marks, which a JSON log does not escape.
func (m Mapping) String() string {
	var members []string
	for _, role := range roles {
		var entries []string
		for _, entry := range m[role] {
			quoted := strconv.Quote(entry)
			if quoted == `"`+entry+`"` && !strings.Contains(entry, "'") {
				quoted = "'" + entry + "'"
			}
			entries = append(entries, quoted)
		}
		if entries != nil {
			members = append(members, fmt.Sprintf("%s: [%s]", role, strings.Join(entries, ", ")))
		}
	}
	return "{" + strings.Join(members, ", ") + "}"
}
