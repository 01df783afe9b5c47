package record

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// These bound the work for one document.
const maxDescriptorCount, maxBindingCount = 256, 1 << 21

// A JSON field's nameInfo follows from its role, and not from its name.
var (
	plainInfo  = nameInfo{qualityRank: -1}
	infoByRole = map[table.Role]*nameInfo{
		table.RoleQuality: {}, table.RoleFault: {qualifier: faultFlag}, table.RoleUnit: {qualifier: unitQualifier},
		table.RoleTimezone: {qualifier: zoneQualifier}, table.RoleNanoseconds: {qualifier: nanosecondQualifier},
		table.RoleIdentity: {qualifier: machineQualifier}, table.RoleTag: {}, table.RoleTime: {},
	}
)

// newDocument applies rules to root, and finds the channel of each field.
func (d *Decoder) newDocument(root any) (*jsonDocument, error) {
	j := &jsonDocument{Decoder: d}
	if err := j.addNode(root, nil, "", true, 0); err != nil {
		return nil, err
	}
	for _, n := range j.nodes {
		for name := range d.format.Filter {
			if (n.rule == nil || n.rule.role == table.RoleIgnore) && hasName(n.path, name) {
				n.rule = &rule{role: table.RoleIdentity}
			}
		}
		if err := j.addDescriptor(n); err != nil {
			return nil, err
		}
	}
	for _, n := range j.nodes {
		if n.field < 0 {
			continue
		}
		addresses := j.listAddresses(n)
		if found := d.rules.findRule(addresses[0]); n.getRole() == table.RoleValue && found != nil &&
			found.role == table.RoleTime { // This tag is the time of the others.
			n.rule, n.isPinned = found, true
			if err := j.addDescriptor(n); err != nil {
				return nil, err
			}
		} else {
			j.bindValue(n, addresses)
		}
	}
	j.record.bindings = keepClosestMatches(j.record.bindings)
	return j, nil
}

func (j *jsonDocument) bindValue(n *jsonNode, addresses []string) {
	if found := j.findChannel(addresses); found.channel >= 0 {
		n.channel = found.channel
		j.record.bindings = append(j.record.bindings, binding{match: found, field: n.field, quality: -1, node: n})
	}
}

// addDescriptor enters n in the descriptors of its record, if its role describes values. Without a wildcard, it is
// entered under each path around it, so that a value finds the nearest one first.
func (j *jsonDocument) addDescriptor(n *jsonNode) error {
	role, record := n.getRole(), n.record
	if n.field < 0 || infoByRole[role] == nil {
		return nil
	}
	if j.record.fields[n.field].info = infoByRole[role]; role == table.RoleTime {
		j.record.fields[n.field].info = j.describeName(n.key) // It can state a zone or a unit.
	}
	keys := listPrefixes(getParentPath(n.path))
	if n.rule.isWildcard {
		if keys = []string{n.rule.prefix + n.subject}; n.rule.prefix != "" {
			keys = append(keys, "*"+n.subject)
		}
	} else if n.isPinned {
		record = j.nodes[0]
	}
	if record.descriptors == nil {
		record.descriptors = map[string][]*jsonNode{}
	}
	for _, key := range keys {
		record.descriptors[key] = append(record.descriptors[key], n)
		list := record.descriptors[key]
		if len(list) > maxDescriptorCount {
			return fmt.Errorf("more than %d fields, such as %.80q, describe one value", maxDescriptorCount, n.path)
		}
		slices.SortStableFunc(list, func(a, b *jsonNode) int { return a.rule.entry - b.rule.entry })
	}
	return nil
}

// listPrefixes returns path and each path around it, down to "".
func listPrefixes(path string) (prefixes []string) {
	for ; path != ""; path = getParentPath(path) {
		prefixes = append(prefixes, path)
	}
	return append(prefixes, "")
}

// listDescriptors returns those of a value in record, the nearest first. A wildcard such as quality.* selects it by
// the end of its address.
func listDescriptors(record *jsonNode, path, address string) (found []*jsonNode) {
	var keys []string
	for ; record != nil; record = record.getOuterRecord() {
		if record.descriptors != nil && keys == nil {
			for rest := address; rest != ""; _, rest, _ = strings.Cut(rest, ".") {
				keys = append(keys, "*"+rest)
			}
			keys = slices.Insert(listPrefixes(path), min(len(path), 1), keys...)
		}
		for _, key := range keys {
			for _, n := range record.descriptors[key] {
				if !slices.Contains(found, n) {
					found = append(found, n)
				}
			}
		}
	}
	return found
}

// listAddresses returns what a channel's address can be to read n. The first is the one to suggest.
func (j *jsonDocument) listAddresses(n *jsonNode) []string {
	var tag, base string
	var tagRecord *jsonNode
	for _, d := range listDescriptors(n.record, n.path, "") {
		if d.getRole() != table.RoleTag || d.record == tagRecord {
			continue
		}
		if tagRecord == nil {
			if base = d.parent.path; !strings.HasPrefix(n.path+".", base+".") {
				base = d.record.path
			}
		}
		tag, tagRecord = joinPath(d.text, tag), d.record
	}
	addTag := func(path string) string {
		return joinPath(tag, strings.TrimPrefix(strings.TrimPrefix(path, base), "."))
	}
	addresses := []string{addTag(n.path)}
	if tagRecord == nil && n.indexedPath != n.path {
		addresses = append(addresses, n.indexedPath)
	}
	switch {
	case n.getRole() == table.RoleValue && n.rule.isWildcard:
		return append([]string{addTag(n.rule.prefix + n.subject)}, addresses...)
	case n.getRole() != table.RoleValue && n.record != n:
		return addresses
	case n.record != n:
		addresses = slices.Insert(addresses, 0, addTag(n.parent.path))
	}
	if tagRecord != nil {
		return slices.Insert(addresses, 0, tag)
	} else if addresses[0] == "" && j.takesBareValue && n.field >= 0 {
		addresses[0] = j.addresses.channels[j.addresses.selection[0]].Address
	}
	return addresses
}

func (j *jsonDocument) findChannel(addresses []string) match {
	for _, address := range addresses {
		if found := j.addresses.findChannel(address); found.channel >= 0 {
			return found
		}
	}
	return noMatch
}

// bindJSON returns a document as a record, or a SettingError if a field lacks its role.
func (d *Decoder) bindJSON(root any) (*rawRecord, error) {
	j, err := d.newDocument(root)
	if err != nil {
		return nil, err
	}
	if n := j.applyDefaultRoles(); n != nil && j.passesFilter() {
		return nil, &SettingError{fmt.Sprintf("the field %.80q has no role; check and set this source field, which "+
			"`twinsync probe` proposes from more documents (filter selects one value of an identity): mapping: %.4000s",
			n.path, d.proposeMapping([]any{root}))}
	}
	j.bindFailures()
	if len(j.record.bindings) > maxBindingCount {
		return nil, fmt.Errorf("the document has more than %d readings", maxBindingCount)
	}
	var previous []*jsonNode
	for index := range j.record.bindings {
		b := &j.record.bindings[index]
		address := d.addresses.channels[b.channel].Address
		if index > 0 && len(d.rules.wildcards) == 0 && b.node.parent == j.record.bindings[index-1].node.parent &&
			b.node.field >= 0 && j.record.bindings[index-1].node.field >= 0 {
			b.scope = j.record.bindings[index-1].scope
			continue
		}
		descriptors := listDescriptors(b.node.record, cmp.Or(b.path, b.node.path), address)
		if index > 0 && slices.Equal(descriptors, previous) {
			b.scope = j.record.bindings[index-1].scope
		} else {
			b.scope, previous = newScope(descriptors, address), descriptors
		}
	}
	j.listUnused()
	return &j.record, nil
}

// passesFilter reports whether any record of the document can be one that Format.Filter selects.
func (j *jsonDocument) passesFilter() bool {
	for name, expected := range j.format.Filter {
		hasField := func(n *jsonNode) bool { return hasName(n.path, name) }
		isMatch := func(n *jsonNode) bool { return hasField(n) && strings.EqualFold(n.text, expected) }
		if slices.ContainsFunc(j.nodes, hasField) && !slices.ContainsFunc(j.nodes, isMatch) {
			return false
		}
	}
	return true
}

// newScope takes the nearest time of descriptors, and all their qualities.
func newScope(descriptors []*jsonNode, address string) *scope {
	s := &scope{key: address}
	var times []*jsonNode
	for _, n := range descriptors {
		switch role := n.getRole(); {
		case role == table.RoleQuality, role == table.RoleFault:
			s.qualities = append(s.qualities, n.field)
		case role != table.RoleTime:
			s.fields = append(s.fields, n.field)
		case times == nil,
			n.rule.entry == times[0].rule.entry && n.rule != times[0].rule && n.parent == times[0].parent:
			times = append(times, n)
		}
	}
	slices.SortFunc(times, func(a, b *jsonNode) int { return a.rule.part - b.rule.part })
	for _, n := range times {
		s.times = append(s.times, n.field)
	}
	return s
}

// bindFailures binds the channels that the document describes without giving their value, because a source can report
// a failed reading in another shape than a good one.
func (j *jsonDocument) bindFailures() {
	type key struct {
		node    *jsonNode
		channel int
	}
	// The channel -1 stands for any value, also one that no channel reads.
	hasValue := map[key]bool{}
	mark := func(n *jsonNode, channel int) {
		for ; n != nil && !hasValue[key{n, channel}]; n = n.parent {
			hasValue[key{n, channel}] = true
		}
	}
	bind := func(n *jsonNode, found match, kind valueKind, path string) {
		if found.channel < 0 || hasValue[key{n, found.channel}] || len(j.record.bindings) > maxBindingCount {
			return
		}
		mark(n, found.channel)
		j.record.bindings = append(j.record.bindings,
			binding{match: found, field: len(j.record.fields), quality: -1, node: n, path: path})
		j.record.fields = append(j.record.fields, field{name: n.path, info: &plainInfo, kind: kind})
		j.record.texts = append(j.record.texts, "")
	}
	if !slices.ContainsFunc(j.nodes[1:], func(n *jsonNode) bool { return n.field < 0 || n.isQuality() }) &&
		len(j.record.bindings) > 0 {
		return
	}
	for _, n := range j.nodes {
		if n.channel >= 0 {
			mark(n, n.channel)
		}
		if n.field >= 0 && (n.channel >= 0 || n.rule == nil || n.rule.role == table.RoleValue) {
			mark(n, -1)
		}
	}
	for _, n := range slices.Backward(j.nodes) {
		switch isEmpty := !hasValue[key{n, -1}]; {
		case n.isQuality() && n.rule.isWildcard && n.field >= 0:
			subject := &jsonNode{record: n.record, path: n.rule.prefix + n.subject}
			subject.indexedPath = subject.path
			bind(n.record, j.findChannel(append(j.listAddresses(subject), n.subject)), missingValue, subject.path)
		case n.field >= 0 || n.hasRecords || len(n.children) == 0 && n.kind != structureValue:
		case isEmpty && n.record == n && slices.ContainsFunc(n.descriptors[""], (*jsonNode).isQuality):
			prefix := j.listAddresses(n)[0]
			for _, index := range j.addresses.selection {
				if prefix == "" || strings.HasPrefix(j.addresses.channels[index].Address+".", prefix+".") {
					bind(n, match{channel: index}, missingValue, "")
				}
			}
		case !isEmpty,
			!slices.ContainsFunc(n.children, func(c *jsonNode) bool { return c.isQuality() || c.field < 0 }):
			bind(n, j.findChannel(j.listAddresses(n)), structureValue, "")
		}
	}
}

func (n *jsonNode) isQuality() bool {
	return n.getRole() == table.RoleQuality || n.getRole() == table.RoleFault
}

// listUnused notes the values that no channel reads.
func (j *jsonDocument) listUnused() {
	for _, n := range j.nodes {
		isFlag := j.discoverField != nil && n.getRole() == table.RoleIgnore && (n.text == "true" || n.text == "false")
		if j.ignore == nil || n.field < 0 || n.channel >= 0 ||
			n.rule != nil && n.rule.role != table.RoleValue && !isFlag {
			continue
		}
		unused := unusedField{index: n.field, kind: "field", address: j.listAddresses(n)[0]}
		for _, d := range listDescriptors(n.record, n.path, unused.address) {
			if d.getRole() == table.RoleUnit {
				unused.unit = cmp.Or(unused.unit, d.text)
			}
			unused.hasTime = unused.hasTime || d.getRole() == table.RoleTime
		}
		if !j.addresses.isUnselected[unused.address] {
			j.record.unused = append(j.record.unused, unused)
		}
	}
}
