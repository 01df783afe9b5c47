package record

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

const maxJSONDepth, maxPathLength = 32, 1024

// rule is one path of a table.Mapping. entry is its index in the role's list, and part that in "DATE+TIME".
type rule struct {
	role        table.Role
	entry, part int
	// prefix and suffix surround the * of a wildcard.
	prefix, suffix string
	isWildcard     bool
}

// ruleSet is a table.Mapping with the settings that name a single field.
type ruleSet struct {
	// exact is keyed by path, and loose by its table.NormalizeName. The longest of wildcards is the first.
	exact, loose map[string]*rule
	wildcards    []*rule
}

func newRuleSet(format *table.Format) *ruleSet {
	set := &ruleSet{exact: map[string]*rule{}, loose: map[string]*rule{}}
	for _, role := range slices.Sorted(maps.Keys(format.Mapping)) {
		for index, entry := range format.Mapping[role] {
			for part, path := range table.ListPaths(role, entry) {
				r := &rule{role: role, entry: index, part: part}
				if r.prefix, r.suffix, r.isWildcard = strings.Cut(path, "*"); r.isWildcard {
					set.wildcards = append(set.wildcards, r)
				} else {
					set.exact[path] = r
				}
			}
		}
	}
	slices.SortStableFunc(set.wildcards, func(a, b *rule) int {
		return len(b.prefix+b.suffix) - len(a.prefix+a.suffix)
	})
	for role, entry := range map[table.Role]string{
		table.RoleTime: format.TimeField, table.RoleTag: format.IDField, table.RoleValue: format.ValueField,
		table.RoleQuality: format.QualityField,
	} {
		for part, path := range table.ListPaths(role, table.NormalizeName(entry)) {
			if path != "" && path != table.NoField {
				set.loose[path] = &rule{role: role, entry: -1, part: part}
			}
		}
	}
	return set
}

func (s *ruleSet) findRule(path string) *rule {
	if found := s.exact[path]; found != nil || len(s.loose) == 0 {
		return found
	}
	return s.loose[table.NormalizeName(path)]
}

// assignRule sets the rule and the subject of n, which has inherited those of its parent.
func (s *ruleSet) assignRule(n *jsonNode, isScalar bool) {
	if found := s.exact[n.indexedPath]; found != nil && isScalar && n.indexedPath != n.path {
		n.rule, n.isPinned = found, true
		return
	}
	found := s.findRule(n.path)
	if s.assignWildcard(n); found != nil && isScalar && found.role == table.RoleFault && n.isQuality() &&
		n.rule.isWildcard { // It is an exception to the wildcard, and describes the same values.
		n.rule = &rule{role: found.role, prefix: n.rule.prefix, isWildcard: true}
	} else if found != nil {
		n.rule = found
	}
}

func (s *ruleSet) assignWildcard(n *jsonNode) {
	for _, r := range s.wildcards {
		if n.rule == r || n.rule != nil && !n.rule.isWildcard {
			return
		} else if r.role == table.RoleQuality && r.suffix == "" && n.key == "0" {
			continue // In quality.*, the indexes of a list name no values.
		}
		rest, hasPrefix := strings.CutPrefix(n.path, r.prefix)
		if subject, hasSuffix := strings.CutSuffix(rest, r.suffix); hasPrefix && hasSuffix && subject != "" {
			n.rule, n.subject = r, subject
			return
		}
	}
}

// jsonNode is a value in a document. A record is the document, or an array's element that is no scalar.
type jsonNode struct {
	parent, record *jsonNode
	children       []*jsonNode
	// path leaves out the indexes of records, and indexedPath has them.
	key, path, indexedPath string
	// rule is nil unless the node or one around it has a role. subject is the text that a wildcard has matched.
	rule    *rule
	subject string
	// isPinned means that the rule selects the node by its index, so that it describes the whole document.
	isPinned, hasRecords bool
	// field is the index in rawRecord.fields, or -1 for an object or array.
	field int
	text  string
	// kind is structureValue for an object.
	kind valueKind
	// channel is the one that reads the node, or -1.
	channel int
	// descriptors holds a record's times, qualities and so on, by the path of the values that they describe.
	descriptors map[string][]*jsonNode
}

func (n *jsonNode) getRole() table.Role {
	if n.rule == nil {
		return ""
	}
	return n.rule.role
}

// getOuterRecord returns the record around the record n, or nil.
func (n *jsonNode) getOuterRecord() *jsonNode {
	if n.parent == nil {
		return nil
	}
	return n.parent.record
}

func joinPath(prefix, key string) string {
	if prefix == "" || key == "" {
		return prefix + key
	}
	return prefix + "." + key
}

func getLastKey(path string) string { return path[strings.LastIndex(path, ".")+1:] }

func getParentPath(path string) string { return path[:max(strings.LastIndex(path, "."), 0)] }

func isScalar(value any) bool {
	switch value.(type) {
	case map[string]any, []any:
		return false
	}
	return true
}

// jsonDocument is a document's nodes, each before its children, and the record that they are bound to.
type jsonDocument struct {
	*Decoder
	nodes  []*jsonNode
	record rawRecord
}

// addNode adds value, which has key in parent, and everything in it.
func (j *jsonDocument) addNode(value any, parent *jsonNode, key string, isRecord bool, depth int) error {
	n := &jsonNode{parent: parent, key: key, field: -1, channel: -1}
	n.record, j.nodes = n, append(j.nodes, n)
	if parent != nil {
		n.path, n.indexedPath = parent.path, joinPath(parent.indexedPath, key)
		n.rule, n.subject, parent.children = parent.rule, parent.subject, append(parent.children, n)
		if !isRecord {
			n.record, n.path = parent.record, joinPath(parent.path, key)
		}
		for outer := parent; isRecord && outer != nil; outer = outer.parent {
			outer.hasRecords = true
		}
		j.rules.assignRule(n, isScalar(value))
	}
	if depth > maxJSONDepth || len(n.indexedPath) > maxPathLength {
		return fmt.Errorf("the JSON value is nested deeper than %d levels or has a path of more than %d bytes",
			maxJSONDepth, maxPathLength)
	}
	var err error
	elements, _ := value.([]any)
	if members, isObject := value.(map[string]any); isScalar(value) || n.getRole() == table.RoleValue {
		j.addField(n, value)
		return nil
	} else if isObject {
		n.kind = structureValue
		members, elements = j.extractRows(members, n.path)
		for _, key := range slices.Sorted(maps.Keys(members)) {
			err = cmp.Or(err, j.addNode(members[key], n, key, false, depth+1))
		}
	}
	for index, element := range elements {
		err = cmp.Or(err, j.addNode(element, n, strconv.Itoa(index), !isScalar(element), depth+1))
	}
	return err
}

func (j *jsonDocument) addField(n *jsonNode, value any) {
	switch value := value.(type) {
	case nil:
		n.kind = nullValue
	case json.Number:
		n.kind, n.text = plainNumberValue, value.String()
	case string, bool:
		n.text = strings.TrimSpace(fmt.Sprint(value))
	default:
		n.kind = structureValue
	}
	n.field = len(j.record.fields)
	j.record.fields = append(j.record.fields, field{name: n.path, info: &plainInfo, kind: n.kind})
	j.record.texts = append(j.record.texts, n.text)
}

// extractRows splits off an array that has the role time and those of its length, as one record for each time.
func (j *jsonDocument) extractRows(members map[string]any, path string) (rest map[string]any, rows []any) {
	for key, member := range members {
		if column, _ := member.([]any); len(column) > len(rows) && isScalar(column[0]) {
			n := jsonNode{path: joinPath(path, key)}
			if j.rules.assignRule(&n, false); n.getRole() == table.RoleTime {
				rows = make([]any, len(column))
			}
		}
	}
	if rows == nil {
		return members, nil
	}
	for index := range rows {
		rows[index] = map[string]any{}
	}
	rest = maps.Clone(members)
	for key, member := range members {
		if column, _ := member.([]any); len(column) == len(rows) {
			delete(rest, key)
			for index, cell := range column {
				rows[index].(map[string]any)[key] = cell
			}
		}
	}
	return rest, rows
}
