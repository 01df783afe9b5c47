package record

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema/table"
)

const (
	// maxProposalSize limits the text from which a mapping is proposed.
	maxProposalSize = 8 << 20
	// minSerialCount is the number of distinct texts from which a field that never repeats counts messages.
	minSerialCount = 8
)

// Documents collects JSON documents, up to maxProposalSize, to propose a mapping for all of them.
type Documents struct {
	roots []any
	size  int
}

func (c *Documents) add(root any, size int) {
	if c.size < maxProposalSize {
		c.roots, c.size = append(c.roots, root), c.size+size
	}
}

// ReadDocuments returns the first JSON documents of input, of which a table has none. name identifies it in errors.
func ReadDocuments(input io.Reader, name string, format table.Format) (*Documents, error) {
	documents := &Documents{}
	decoder, err := NewDecoder(Options{Format: format, Documents: documents})
	if err != nil {
		return nil, err
	}
	lines, err := table.NewLineReader(io.LimitReader(input, maxProposalSize+table.MaxRowSize), format.Encoding)
	stream := NewStream(decoder, name, func(Record) error { return nil })
	for stream.onlyCollects = true; err == nil && documents.size < maxProposalSize; {
		var line string
		if line, err = lines.ReadLine(); err == nil && (stream.isJSON || jsonStart.MatchString(line)) {
			err = stream.Push(line, time.Time{})
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return documents, err
}

// ProposeMapping returns format.Mapping with a role for each field of input's JSON documents that needs one.
func ProposeMapping(input io.Reader, name string, format table.Format) (table.Mapping, error) {
	documents, err := ReadDocuments(input, name, format)
	if err != nil {
		return nil, err
	}
	return documents.ProposeMapping(format, nil), nil
}

// ProposeMapping completes format.Mapping. A field that one of channels reads needs no role.
func (c *Documents) ProposeMapping(format table.Format, channels []Channel) table.Mapping {
	indexByAddress := map[string]int{} // Channels with different topics can share one.
	for index := range channels {
		indexByAddress[channels[index].Address] = index
	}
	selection := slices.Sorted(maps.Values(indexByAddress))
	decoder, err := NewDecoder(Options{Format: format, Channels: channels, Selection: selection})
	if err != nil || c.roots == nil {
		return format.Mapping
	}
	return decoder.proposeMapping(c.roots)
}

// proposeMapping completes the decoder's mapping for roots. Of several roles for one entry, the first wins, except
// over RoleIgnore.
func (d *Decoder) proposeMapping(roots []any) table.Mapping {
	var proposals []proposal
	roleByEntry, textCounts := map[string]table.Role{}, map[string]map[string]int{}
	hasArrival, pathRoles := false, map[string]table.Role{}
	for _, root := range roots {
		j, err := d.newDocument(root)
		if err != nil {
			continue // Reading the document reports it.
		}
		own := j.proposeRoles()
		hasArrival = hasArrival || !j.hasTime() &&
			!slices.ContainsFunc(own, func(p proposal) bool { return p.role == table.RoleTime })
		for _, p := range own {
			if roleByEntry[p.entry] == "" {
				proposals, textCounts[p.entry] = append(proposals, p), map[string]int{}
			}
			// The status code 0 is good in OPC UA, unless its field has codes of OPC DA.
			if role := roleByEntry[p.entry]; role == "" || role == table.RoleIgnore ||
				role == table.RoleFault && p.role == table.RoleQuality {
				roleByEntry[p.entry] = p.role
			}
			if pathRoles[p.node.path] != table.RoleQuality && (p.role == table.RoleQuality || p.node.text == "0") {
				pathRoles[p.node.path] = p.role
			}
			textCounts[p.entry][p.node.text]++
		}
	}
	mapping := table.Mapping{}
	maps.Copy(mapping, d.format.Mapping)
	for _, p := range proposals {
		role, counts := roleByEntry[p.entry], slices.Collect(maps.Values(textCounts[p.entry]))
		if role == table.RoleIdentity && len(counts) >= minSerialCount && slices.Max(counts) == 1 &&
			d.describeName(p.node.key).qualifier != machineQualifier {
			role = table.RoleIgnore
		}
		if role == table.RoleFault && d.hasFraction[p.node.path] {
			if role = table.RoleIgnore; len(d.addresses.selection) == 0 {
				continue // It is a measurement, and can become a channel.
			}
		}
		// A failed reading can have a structure where the others have their value.
		if !slices.ContainsFunc(listPrefixes(p.entry)[1:], func(outer string) bool {
			return roleByEntry[outer] == table.RoleValue
		}) {
			mapping.Add(role, p.entry)
		}
	}
	rules := newRuleSet(&table.Format{Mapping: mapping})
	for _, path := range slices.Sorted(maps.Keys(pathRoles)) { // Each field that a wildcard matches has its own codes.
		n := jsonNode{path: path}
		if rules.assignRule(&n, false); pathRoles[path] == table.RoleFault &&
			n.getRole() == table.RoleQuality && n.rule.isWildcard {
			mapping.Add(table.RoleFault, path)
		}
	}
	if hasArrival && mapping[table.RoleTime] != nil {
		mapping.Add(table.RoleTime, table.TimeArrival)
	}
	return mapping
}

func (j *jsonDocument) hasTime() bool {
	return slices.ContainsFunc(j.nodes, func(n *jsonNode) bool { return n.getRole() == table.RoleTime })
}

// applyDefaultRoles takes the only timestamp at the top of a record as its time, unless a time is declared, and
// the only number on a channel's own topic as its value. It returns a field that the mapping has to list, or nil.
func (j *jsonDocument) applyDefaultRoles() (unmapped *jsonNode) {
	proposals := j.proposeRoles()
	timeCounts := map[*jsonNode]int{}
	for _, p := range proposals {
		if p.role == table.RoleTime || p.node.kind == textValue && resemblesTime(p.node.text) {
			timeCounts[p.node.record]++
		}
	}
	for _, p := range proposals {
		n, isNumber := p.node, p.node.kind == plainNumberValue
		code, _ := table.ParsePlainNumber(n.text)
		switch {
		case p.role == table.RoleTime && p.entry == n.key && timeCounts[n.record] == 1 &&
			j.format.TimeField == "" && j.format.Mapping[table.RoleTime] == nil &&
			(!isNumeric(n.text) || j.describeName(n.key).timeRank > notTime),
			// A number that may name a machine is refused when it changes, and a code when it is not good.
			p.role == table.RoleIdentity && isNumber:
			n.rule = &rule{role: p.role}
			if j.addDescriptor(n) == nil {
				continue
			}
		case p.role == table.RoleValue && p.entry == n.key && j.takesBareValue && n.record.parent == nil &&
			len(j.record.bindings) == 0 && len(proposals) == 1+timeCounts[n.record]:
			n.rule = &rule{role: p.role}
			j.bindValue(n, j.listAddresses(n))
			continue
		case p.role == table.RoleQuality && isNumber && code.Float() == minGoodOPCDA && j.format.GoodQuality == nil,
			p.role == table.RoleQuality && isNumber && code.Float() == 1 && successKey.MatchString(n.key),
			p.role == table.RoleFault && (n.kind == nullValue || n.text == "0") && faultKey.MatchString(n.key):
			continue
		}
		unmapped = cmp.Or(unmapped, n)
	}
	return unmapped
}

// ListUnreadFields returns the sorted paths in input's JSON documents that hold a text without a use or a machine's
// name, and those with a time that format does not take.
func ListUnreadFields(input io.Reader, format table.Format) (texts, times []string) {
	documents, err := ReadDocuments(input, "", format)
	decoder, decoderErr := NewDecoder(Options{Format: format})
	if err != nil || decoderErr != nil {
		return nil, nil // Reading the input reports it.
	}
	isTimeByPath := map[string]bool{}
	for _, root := range documents.roots {
		j, err := decoder.newDocument(root)
		if err != nil {
			continue
		}
		for _, n := range j.nodes {
			switch role := n.getRole(); {
			case n.field < 0 || role != "" && role != table.RoleIgnore && role != table.RoleIdentity:
			case resemblesTime(n.text):
				isTimeByPath[n.path] = true
			case n.kind == textValue && !isNumeric(n.text) && !IsMachineName(n.path) &&
				n.text != "true" && n.text != "false":
				isTimeByPath[n.path] = false
			}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(isTimeByPath)) {
		if isTimeByPath[path] {
			times = append(times, path)
		} else {
			texts = append(texts, path)
		}
	}
	return texts, times
}
