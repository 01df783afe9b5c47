package record

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// This file is the only place where the name of a JSON field suggests its role.

var (
	headerKey = regexp.MustCompile(`(?i)^(head(ers?)?|hdr|meta(data)?|info|context|envelope|source|origin|` +
		`labels)$`)
	valueKey = regexp.MustCompile(`(?i)^(body|(double|float|int(eger)?|bool(ean)?)_?value)$`)
	faultKey = regexp.MustCompile(`(?i)^(is_?)?(err(or)?|fail(ed|ure)?|fault|exception|bad)` +
		`[ _-]?(code|msg|message|text)?$`)
	successKey   = regexp.MustCompile(`(?i)^(is_?)?(ok|success)$`)
	singularKeys = strings.NewReplacer("qualities", "quality", "timestamps", "timestamp", "timestamp", "timestamp",
		"times", "time")
	// identityPath matches a member that names a machine, and remarkPath a text that changes on one machine.
	identityPath = regexp.MustCompile(`(?i)(` + machineWords + `)[a-z_-]*\.(id|name|number|serial\w*)$|` +
		`(^|\.)(slave|unit)_?(id|address)$`)
	remarkPath = regexp.MustCompile(`(?i)stat(e|us)|mode|type|kind|m(essa|s)g|note|text|desc|comment|event|alarm|` +
		`level|reason|version|firmware|seq|uuid|request|trace|(^|\.)_id`)
)

// proposal is a role for node, and the entry of a table.Mapping that gives it.
type proposal struct {
	node  *jsonNode
	role  table.Role
	entry string
}

// proposer holds what the fields of one document suggest about each other.
type proposer struct {
	*jsonDocument
	// named is the document's record with each field described by its name.
	named   rawRecord
	objects map[*jsonNode]*jsonObject
	// valueNames holds the keys and the texts that can name a reading. It is nil until findPath needs it.
	valueNames map[string]bool
}

// jsonObject holds the fields that suggest a role in an object.
type jsonObject struct {
	tagFields
	times []int
}

// proposeRoles returns a proposal for each field without a role that is no plain number, or may be no reading.
func (j *jsonDocument) proposeRoles() (proposals []proposal) {
	p := proposer{
		jsonDocument: j, named: rawRecord{fields: slices.Clone(j.record.fields), texts: j.record.texts},
		objects: map[*jsonNode]*jsonObject{},
	}
	var unnamedTimes []*jsonNode
	hasTime, needsTime := j.hasTime(), j.format.TimeFormat != table.TimeArrival
	for _, n := range j.nodes {
		if n.field >= 0 && n.channel < 0 && needsTime && !hasTime && resemblesTime(n.text) {
			if o := p.describeObject(n.parent); n.field == o.value && o.id >= 0 && j.isTimeName(p.named.texts[o.id]) {
				proposals, hasTime = append(proposals, proposal{n, table.RoleTime, p.named.texts[o.id]}), true
			}
		}
		if n.field < 0 || n.rule != nil ||
			(n.channel >= 0 || j.addresses.isUnselected[n.path]) && !j.isExplicitTime(n.key) {
			continue
		}
		if role, entry := p.proposeRole(n); role == "" && resemblesTime(n.text) {
			unnamedTimes = append(unnamedTimes, n)
		} else if role != "" && (role != table.RoleTime || needsTime) {
			proposals, hasTime = append(proposals, proposal{n, role, entry}), hasTime || role == table.RoleTime
		}
	}
	hasText := slices.ContainsFunc(unnamedTimes, func(n *jsonNode) bool { return !isNumeric(n.text) })
	for _, n := range unnamedTimes {
		if needsTime && !hasTime && hasText != isNumeric(n.text) {
			proposals = append(proposals, proposal{n, table.RoleTime, p.findPath(n)})
		} else if needsTime && !isNumeric(n.text) {
			proposals = append(proposals, proposal{n, table.RoleIgnore, p.findPath(n)})
		}
	}
	return proposals
}

// describeKey takes "timestamps" and "qualities" as their singular, and the start of an array as the array.
func (p *proposer) describeKey(n *jsonNode) *nameInfo {
	if n.key == "0" && n.record != n && n.parent.record != n.parent {
		return p.describeKey(n.parent)
	} else if n.field < 0 {
		return p.describeName(singularKeys.Replace(strings.ToLower(n.key)))
	}
	return p.describeName(n.key)
}

func (p *proposer) isValueKey(n *jsonNode) bool {
	return p.describeKey(n).valueRank >= 0 || valueKey.MatchString(n.key)
}

// findQualityNode returns the outermost of n and the nodes around it that has the name of a quality, and that name.
func (p *proposer) findQualityNode(n *jsonNode) (found *jsonNode, name *nameInfo) {
	for ; n.parent != nil; n = n.parent {
		info := p.describeKey(n)
		if info.tagParts != nil && info.qualityRank < 0 {
			info = p.describeName(info.tagParts[2])
		}
		if info.qualityRank >= 0 {
			found, name = n, info
		}
	}
	return found, cmp.Or(name, &plainInfo)
}

// describeObject finds the parts of a tag in n, unless n is a header or has several readings.
func (p *proposer) describeObject(n *jsonNode) *jsonObject {
	if o := p.objects[n]; o != nil {
		return o
	}
	var indexes []int
	var hasChannel, hasNumber, hasValue bool
	for _, child := range n.children {
		info, isValue := p.describeKey(child), p.isValueKey(child)
		if hasValue = hasValue || isValue; child.field < 0 {
			continue
		}
		if child.channel >= 0 && child.rule == nil && !isValue && !p.isExplicitTime(child.key) {
			hasChannel = true
			continue
		}
		if isValue && info.valueRank < 0 {
			info = p.describeName(valueNames[0])
		} else if child.key == "propertyAlias" && p.format.IDField == "" {
			info = p.describeName(idNames[0])
		}
		p.named.fields[child.field].info, indexes = info, append(indexes, child.field)
		hasNumber = hasNumber || child.kind == plainNumberValue && !isValue && info.qualityRank < 0 &&
			info.qualifier == noQualifier && !resemblesTime(child.text)
	}
	o := &jsonObject{tagFields: findTagFields(p.named.fields, indexes, true)}
	o.times, _ = p.selectTimeFields(&p.named, indexes) // Without a choice, proposeRoles takes each time.
	if !hasValue && (n.record != n || n.parent == nil && (hasNumber || !n.hasRecords && o.quality < 0)) {
		o.id = -1
	}
	if hasChannel || headerKey.MatchString(n.key) || n.path == "" && o.id < 0 && hasNumber {
		o.tagFields = tagFields{-1, -1, -1}
	}
	p.objects[n] = o
	return o
}

// proposeRole returns "" for a plain number, and for a time that has no such name.
func (p *proposer) proposeRole(n *jsonNode) (role table.Role, entry string) {
	o, siblings := p.describeObject(n.parent), n.parent.children
	if isArray := siblings[0].key == "0"; isArray && n.record == n.parent && len(siblings) == 2 &&
		resemblesTime(siblings[0].text) {
		return map[string]table.Role{"0": table.RoleTime, "1": table.RoleValue}[n.key], n.path
	} else if isArray && siblings[0].rule == nil && slices.Contains(o.times, siblings[0].field) {
		return table.RoleTime, n.parent.path
	} else if slices.Contains(o.times, n.field) {
		var paths []string
		for _, field := range o.times {
			index := slices.IndexFunc(siblings, func(s *jsonNode) bool { return s.field == field })
			paths = append(paths, p.findPath(siblings[index]))
		}
		return table.RoleTime, strings.Join(paths, "+")
	}
	switch role = p.classifyField(n, o); role {
	case "":
		return "", ""
	case table.RoleIdentity, table.RoleTag:
		return role, n.path
	case table.RoleFault:
		if subject, _ := splitErrorSuffix(n.key); subject != "" && p.isChannel(n, subject) {
			return role, joinPath(n.parent.path, "*") + n.key[len(subject):]
		}
	}
	return role, p.findPath(n)
}

func (p *proposer) classifyField(n *jsonNode, o *jsonObject) table.Role {
	info := p.describeName(n.key)
	if subject := p.findSubject(n); subject != "" {
		if info = p.describeName(info.tagParts[2]); resemblesTime(n.text) && info.timeRank > notTime {
			return table.RoleTime
		}
	}
	qualityNode, quality := p.findQualityNode(n)
	isNumber := n.kind == nullValue || n.text == "NaN" || isNumeric(n.text)
	isCode, isTag := isNumber && !strings.Contains(n.text, "."), o.value >= 0 || o.id >= 0
	mayBeCode := isCode && !p.ignoresPossibleRoles
	isVerdict := goodQuality.MatchString(n.text) || badQuality.MatchString(n.text)
	switch {
	case n.field == o.id:
		return table.RoleTag
	case p.format.QualityField == table.NoField && qualityNode != nil:
	case info.qualifier == invalidFlag,
		faultKey.MatchString(n.key) && (isTag || !isNumber || mayBeCode || qualityNode != nil), p.mayBeErrorCode(n),
		quality.qualifier == statusCode && (isBadOPCUACode(n.text) || n.text == "0" && n.parent.parent != nil),
		quality.qualifier == statusCode && n.text == "0" && isTag,
		mayBeCode && info.qualifier == statusText && isBadOPCUACode(n.text):
		return table.RoleFault
	case successKey.MatchString(n.key) && (isVerdict || mayBeCode && (n.text == "0" || n.text == "1")),
		info.qualifier == validFlag,
		qualityNode != nil && isVerdict, n.field == o.quality && o.value >= 0,
		quality.isRecordQuality() && (isCode || qualityNode == n && !isNumber),
		qualityNode != nil && qualityNode != n && isCode && (quality.qualifier != statusText || info.valueRank >= 0):
		return table.RoleQuality
	case mayBeCode && info.qualifier == statusText && !isTag && n.kind != nullValue && n.text != "0":
		return table.RoleIgnore // It can be a machine's state or a quality, so the mapping has to decide.
	case qualityNode != nil:
	case n.field == o.value && (o.id >= 0 || !resemblesTime(n.text)):
		return table.RoleValue
	case info.qualifier == nanosecondQualifier && o.times != nil:
		return table.RoleNanoseconds
	case info.timeRank > notTime && isNumber && o.value >= 0 && o.times == nil: // It can be an offset.
		return table.RoleTime
	case info.qualifier == zoneQualifier:
		return table.RoleTimezone
	case info.qualifier == unitQualifier && !isNumber && o.value >= 0:
		return table.RoleUnit
	case info.qualifier == machineQualifier && (!p.ignoresPossibleRoles || !remarkPath.MatchString(n.path)),
		mayBeCode && n.kind != nullValue && !isTag && strings.EqualFold(n.key, "id") &&
			(n.parent.record == n.parent || headerKey.MatchString(n.parent.key)):
		return table.RoleIdentity
	case remarkPath.MatchString(n.path):
	// Any other text may name a machine, which is safe to assume: the reader then refuses a second one.
	case identityPath.MatchString(n.path),
		!isNumber && !resemblesTime(n.text) && commonWords[strings.ToLower(n.text)] == Reading{}:
		return table.RoleIdentity
	}
	if isNumber || resemblesTime(n.text) {
		return ""
	}
	return table.RoleIgnore
}

// mayBeErrorCode reports whether n is a whole number other than 0, under a name such as "err" or "wind_err" that has
// had no fraction.
func (p *proposer) mayBeErrorCode(n *jsonNode) bool {
	subject, suffix := splitErrorSuffix(n.key)
	if p.ignoresPossibleRoles || !faultKey.MatchString(suffix) || subject != "" && !p.isChannel(n, subject) {
		return false
	}
	code, isNumber := parseFaultCode(n.text)
	if isNumber && code != math.Trunc(code) && !math.IsNaN(code) && len(p.hasFraction) < maxCachedNameCount {
		p.hasFraction[strings.Clone(n.path)] = true
	}
	return n.kind != nullValue && isFaultSet(n.text) &&
		(!isNumber || !p.hasFraction[n.path] && !mayBeDeviation(n.key, n.text))
}

// isChannel reports whether a channel reads the field called key beside n.
func (p *proposer) isChannel(n *jsonNode, key string) bool {
	return p.addresses.findChannel(joinPath(n.parent.path, key)).channel >= 0
}

// isValueName reports whether name is the key or the tag of a reading in the document, or a channel's address.
func (p *proposer) isValueName(name string) bool {
	if p.valueNames == nil {
		p.valueNames = map[string]bool{}
		for _, n := range p.nodes[1:] {
			if qualityNode, _ := p.findQualityNode(n); n.field < 0 || qualityNode != nil || resemblesTime(n.text) {
				continue
			} else if p.describeKey(n).idRank >= 0 {
				p.valueNames[n.text] = true
			} else if isNumeric(n.text) && p.describeKey(n).qualifier == noQualifier || p.isValueKey(n) {
				for outer := n; outer != nil; outer = outer.parent {
					p.valueNames[outer.key] = true
				}
			}
		}
	}
	return p.valueNames[name] || p.addresses.findChannel(name).channel >= 0
}

// findSubject returns "wind" for a key such as "wind_quality" in a document that has such a reading, and otherwise "".
func (p *proposer) findSubject(n *jsonNode) string {
	if parts := p.describeName(n.key).tagParts; parts != nil && p.isValueName(parts[1]) {
		return parts[1]
	}
	return ""
}

// findPath returns the path of n, with * for the name of the reading that n belongs to, if any.
func (p *proposer) findPath(n *jsonNode) string {
	qualityNode, _ := p.findQualityNode(n)
	path := n.path
	isNamedAfterValue := func(member *jsonNode) bool { return p.isValueName(member.key) }
	if n.parent.children[0].key == "0" && n.record != n.parent && qualityNode != nil {
		path = n.parent.path
	}
	for outer := n; outer.path != ""; outer = outer.parent {
		if outer.record == outer {
			if o := p.describeObject(outer); headerKey.MatchString(outer.parent.key) && o.id < 0 {
				return n.indexedPath
			} else if o.value < 0 || p.hasTag(outer) {
				break
			}
		} else if subject := p.findSubject(outer); subject != "" {
			return joinPath(outer.parent.path, "*") + path[len(outer.path)-len(outer.key)+len(subject):]
		} else if (outer != n || qualityNode != nil) && len(outer.path) <= len(path) && outer != qualityNode &&
			!p.isValueKey(outer) && !headerKey.MatchString(outer.key) && (p.isValueName(outer.key) ||
			outer.parent == qualityNode && slices.ContainsFunc(qualityNode.children, isNamedAfterValue)) {
			return joinPath(outer.parent.path, "*") + path[len(outer.path):]
		}
	}
	return path
}

func (p *proposer) hasTag(n *jsonNode) bool {
	return n != nil && (p.describeObject(n).id >= 0 || p.hasTag(n.parent))
}
