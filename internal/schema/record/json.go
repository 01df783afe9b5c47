package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	maxJSONDepth  = 32
	maxPathLength = 1024
)

// jsonToken matches a string, a bracket, or the NaN and infinities that Python and printf write unquoted.
var jsonToken = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[\[\]{}]|-?\b(?i:nan|inf|infinity)\b`)

// updateBracketStack pushes the brackets that line opens, and pops those that it closes.
func updateBracketStack(stack []byte, line string) []byte {
	for _, token := range jsonToken.FindAllString(line, -1) {
		switch token {
		case "{", "[":
			stack = append(stack, token[0])
		case "}", "]":
			stack = stack[:max(len(stack)-1, 0)]
		}
	}
	return stack
}

func parseJSON(document string) (any, error) {
	lowerCase := strings.ToLower(document)
	if strings.Contains(lowerCase, "nan") || strings.Contains(lowerCase, "inf") {
		document = jsonToken.ReplaceAllStringFunc(document, func(token string) string {
			if token[0] == '"' || len(token) == 1 {
				return token
			}
			return `"NaN"`
		})
	}
	decoder := json.NewDecoder(strings.NewReader(document))
	decoder.UseNumber()
	var root any
	if err := decoder.Decode(&root); err != nil {
		return nil, fmt.Errorf("parse JSON: %s", err.Error()) // Not wrapped: io.EOF here is not the end of the input.
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("text follows the JSON value")
	}
	return root, nil
}

// jsonPosition is where a value lies in its document.
type jsonPosition struct {
	// path has every key and array index. alias leaves out the indexes of objects, and starts anew with the
	// ID of an object that has one.
	path, alias string
	// elementID is the ID of the enclosing array element, whose index is no stable address.
	elementID string
	depth     int
	scope     *scope
	// shared holds the fields of all objects of the enclosing array element or document, any of which can
	// be the time, as "header.timestamp" can.
	shared  *scope
	quality int
}

func joinPath(prefix, key string) string {
	if prefix == "" {
		return key
	}
	return prefix + "." + key
}

var arrayIndex = regexp.MustCompile(`(^|\.)(\d+\.)+`)

// removeArrayIndexes returns the name that the field at path has in every element of its arrays.
func removeArrayIndexes(path string) string { return arrayIndex.ReplaceAllString(path, "$1") }

func getLastKey(path string) string { return path[strings.LastIndex(path, ".")+1:] }

func getParentPath(path string) string { return path[:max(strings.LastIndex(path, "."), 0)] }

func (p jsonPosition) enter(key string) jsonPosition {
	p.path, p.alias = joinPath(p.path, key), joinPath(p.alias, key)
	p.depth++
	return p
}

// jsonBinder assigns the scalars of one document to channels.
type jsonBinder struct {
	*Decoder
	record rawRecord
	// positionErr reports an address that selects an array element by index although it has an ID.
	positionErr error
}

// bindJSON returns a document as a record.
func (d *Decoder) bindJSON(document string) (*rawRecord, error) {
	root, err := parseJSON(document)
	if err != nil {
		return nil, err
	}
	b := &jsonBinder{Decoder: d}
	shared := &scope{isShared: true}
	if err := b.visit(root, jsonPosition{scope: shared, shared: shared, quality: -1}); err != nil {
		return nil, err
	}
	b.record.bindings = keepClosestMatches(b.record.bindings)
	sortByField(b.record.bindings)
	if b.positionErr != nil {
		return nil, b.positionErr
	}
	return &b.record, nil
}

func (b *jsonBinder) visit(node any, position jsonPosition) error {
	if position.depth > maxJSONDepth || len(position.path) > maxPathLength {
		return fmt.Errorf("the JSON value is nested deeper than %d levels or has a path of more than %d bytes",
			maxJSONDepth, maxPathLength)
	}
	switch node := node.(type) {
	case map[string]any:
		return b.visitObject(node, position, false)
	case []any:
		// An element can be the time of the others, as in [1799323200000, 7.5].
		position.scope = &scope{parent: position.scope, key: position.alias}
		for index, element := range node {
			inner := position.enter(strconv.Itoa(index))
			var err error
			if object, isObject := convertPair(element).(map[string]any); isObject && inner.depth <= maxJSONDepth {
				inner.alias, inner.shared = position.alias, &scope{parent: position.scope, isShared: true}
				inner.scope = inner.shared
				err = b.visitObject(object, inner, true)
			} else {
				err = b.visit(element, inner)
			}
			if err != nil {
				return err
			}
		}
	default:
		index := b.addField(node, position.path, "")
		if !b.bindField(index, position, position.alias) {
			position.scope.fields = append(position.scope.fields, index)
			b.markUnused(index, position.alias)
		}
	}
	return nil
}

func (b *jsonBinder) addField(scalar any, path, key string) int {
	f, text := field{name: path, info: b.describeName(key)}, ""
	switch scalar := scalar.(type) {
	case nil:
		f.kind = nullValue
	case json.Number:
		f.kind, text = plainNumberValue, scalar.String()
	default:
		text = strings.TrimSpace(fmt.Sprint(scalar))
	}
	b.record.fields, b.record.texts = append(b.record.fields, f), append(b.record.texts, text)
	return len(b.record.fields) - 1
}

// jsonObject is an object's members, split into scalars and the rest.
type jsonObject struct {
	// scalars holds the fields of scalarKeys.
	scalars                []int
	scalarKeys, nestedKeys []string
	tag                    tagFields
}

func (b *jsonBinder) addObject(members map[string]any, position jsonPosition) jsonObject {
	var o jsonObject
	var unaddressed []int
	hasNestedValue := false
	for _, key := range slices.Sorted(maps.Keys(members)) {
		member, info := members[key], b.describeName(key)
		switch member.(type) {
		case map[string]any, []any:
			o.nestedKeys, hasNestedValue = append(o.nestedKeys, key), hasNestedValue || info.valueRank >= 0
		default:
			path := joinPath(position.path, key)
			index := b.addField(member, path, key)
			o.scalars, o.scalarKeys = append(o.scalars, index), append(o.scalarKeys, key)
			if info.valueRank >= 0 || b.addresses.findChannel(path).channel < 0 {
				unaddressed = append(unaddressed, index)
			}
		}
	}
	o.tag = findTagFields(b.record.fields, unaddressed, true)
	if o.tag.value >= 0 || hasNestedValue {
		return o
	}
	address := position.alias
	if o.tag.id >= 0 {
		address = b.record.texts[o.tag.id]
	}
	if o.tag.quality < 0 || b.addresses.findChannel(address).channel < 0 {
		o.tag = findTagFields(b.record.fields, unaddressed, false)
		return o
	}
	// A tag of bad quality can lack its value.
	o.tag.value = b.addField(nil, joinPath(position.path, valueNames[0]), valueNames[0])
	o.scalars, o.scalarKeys = append(o.scalars, o.tag.value), append(o.scalarKeys, valueNames[0])
	return o
}

// visitObject gives the object a scope, so that its own time and quality apply to its values.
func (b *jsonBinder) visitObject(members map[string]any, position jsonPosition, isElement bool) error {
	b.hoistHeaderQualities(members, position)
	b.distributeQualities(members, position)
	rows := b.extractRows(members)
	b.flattenQualities(members, position)
	o, objectAlias := b.addObject(members, position), position.alias
	hasValue := o.tag.value >= 0 ||
		slices.ContainsFunc(o.nestedKeys, func(key string) bool { return b.describeName(key).valueRank >= 0 })
	if o.tag.id >= 0 && (isElement || hasValue) {
		position.alias = b.record.texts[o.tag.id]
		if isElement {
			position.elementID = position.alias
		}
	} else {
		o.tag.id = -1
	}
	if isElement { // An element that is no tag is an event, unless its array is a header.
		position.shared.parent.ownsTimes = !hasValue && !headerPath.MatchString(objectAlias)
	}
	position.scope = &scope{parent: position.scope, key: position.alias}
	// In {"meta": {"v": 2, "timestamp": ...}}, v can be a version and the time that of the record.
	canBeHeader := headerPath.MatchString(getLastKey(position.path)) &&
		b.addresses.findChannel(position.alias).channel < 0
	position.scope.ownsTimes = hasValue && !canBeHeader && !b.hasTimeName(position.alias) ||
		slices.ContainsFunc(o.scalarKeys, func(key string) bool {
			return b.isChannelMember(key, position, objectAlias)
		})
	if b.hasReactivePower(o, position, objectAlias) {
		o.tag.quality = -1
	}
	if o.tag.quality >= 0 {
		position.quality = o.tag.quality
	}
	bindingCount := len(b.record.bindings)
	ownFields := b.bindScalars(o, position, objectAlias)
	if len(rows) > 0 {
		if err := b.visit(rows, position); err != nil {
			return err
		}
	}
	for _, key := range o.nestedKeys {
		inner := b.applySiblings(position, key, ownFields[key]).enter(key)
		if o.tag.id >= 0 && b.describeName(key).valueRank >= 0 {
			inner.alias = position.alias // {"id": ..., "value": {"value": ..., "time": ...}}
		}
		sharedCount := len(position.shared.fields)
		if err := b.visit(members[key], inner); err != nil {
			return err
		}
		if b.describeName(key).timeRank > notTime { // {"timestamp": {"seconds": ...}}
			position.scope.fields = append(position.scope.fields, position.shared.fields[sharedCount:]...)
		}
	}
	if o.tag.quality >= 0 && !hasValue && len(b.record.bindings) == bindingCount {
		b.markUnused(o.tag.quality, joinPath(position.alias, getLastKey(b.record.fields[o.tag.quality].name)))
	}
	return nil
}

// isChannelMember reports whether a channel reads the member key of the object at position.
func (b *jsonBinder) isChannelMember(key string, position jsonPosition, objectAlias string) bool {
	return slices.ContainsFunc([]string{position.path, position.alias, objectAlias}, func(prefix string) bool {
		return b.addresses.findChannel(joinPath(prefix, key)).channel >= 0
	})
}

// hasReactivePower reports whether the apparent quality of o is a number Q in a record of named channels.
func (b *jsonBinder) hasReactivePower(o jsonObject, position jsonPosition, objectAlias string) bool {
	offset := slices.Index(o.scalars, o.tag.quality)
	return offset >= 0 && b.format.QualityField == "" && strings.EqualFold(o.scalarKeys[offset], "q") &&
		isNumeric(b.record.texts[o.tag.quality]) && slices.ContainsFunc(o.scalarKeys, func(key string) bool {
		info := b.describeName(key)
		return info.valueRank < 0 && info.qualityRank < 0 && b.isChannelMember(key, position, objectAlias)
	})
}

// bindScalars assigns the scalars of the object at position. A member such as "wind_quality" that is no
// channel describes its sibling "wind", as it does in a table. It returns those fields by their sibling's key.
func (b *jsonBinder) bindScalars(o jsonObject, position jsonPosition, objectAlias string) map[string][]int {
	isChannel := func(key string) bool { return b.isChannelMember(key, position, objectAlias) }
	ownFields := map[string][]int{}
	var describing []int
	for offset, index := range o.scalars {
		parts, text := b.record.fields[index].info.tagParts, b.record.texts[index]
		if parts == nil || isChannel(o.scalarKeys[offset]) ||
			!isChannel(parts[1]) && !slices.Contains(o.nestedKeys, parts[1]) {
			continue
		}
		// "run_time" can be a duration. The copy leaves the member a candidate for the other values' time.
		if info := b.describeName(parts[2]); info.qualityRank >= 0 || info.qualifier == validFlag ||
			resemblesTime(text) && isChannel(parts[1]) {
			own := b.addField(text, b.record.fields[index].name, parts[2])
			ownFields[parts[1]], describing = append(ownFields[parts[1]], own), append(describing, index)
		}
	}
	for offset, index := range o.scalars {
		key := o.scalarKeys[offset]
		b.bindMember(index, key, o.tag, b.applySiblings(position, key, ownFields[key]), objectAlias)
	}
	if len(describing) > 0 {
		b.record.markUsed(describing...)
	}
	return ownFields
}

// applySiblings returns position with the scope and the quality of the fields that describe its member key.
func (b *jsonBinder) applySiblings(position jsonPosition, key string, fields []int) jsonPosition {
	if len(fields) > 0 {
		position.scope = &scope{fields: fields, parent: position.scope, key: joinPath(position.alias, key)}
		if quality := findTagFields(b.record.fields, fields, false).quality; quality >= 0 {
			position.quality = quality
		}
	}
	return position
}

// bindMember assigns a scalar of the object at position. objectAlias is the object's alias without its ID.
func (b *jsonBinder) bindMember(index int, key string, tag tagFields, position jsonPosition, objectAlias string) {
	inner := position.enter(key)
	aliases := []string{inner.alias, joinPath(objectAlias, key)}
	if index == tag.value {
		aliases = append([]string{position.alias, objectAlias}, aliases...)
		if position.depth == 0 && tag.id < 0 && b.takesBareValue {
			aliases = append(aliases, b.addresses.channels[b.addresses.selection[0]].Address)
		}
	}
	isBound := b.bindField(index, inner, aliases...)
	if !isBound && index == tag.value {
		b.addNestedTime(index, position.alias, position.scope)
	} else if !isBound {
		b.addNestedTime(index, inner.alias, position.scope)
	}
	switch {
	case index == tag.value && !isBound:
		b.markUnused(index, cmp.Or(position.alias, key))
	case index == tag.value || index == tag.quality || index == tag.id || isBound && !b.isExplicitTime(key):
	default:
		position.scope.fields = append(position.scope.fields, index)
		if tag.value < 0 {
			position.shared.fields = append(position.shared.fields, index)
		}
		if !isBound && (b.record.fields[index].info.timeRank == notTime || !resemblesTime(b.record.texts[index])) {
			b.markUnused(index, inner.alias)
		}
	}
}

// addNestedTime adds the field at index to the nestedTimes of s and its parents, if alias and text denote a time.
func (b *jsonBinder) addNestedTime(index int, alias string, s *scope) {
	if !b.hasTimeName(alias) || !resemblesTime(b.record.texts[index]) {
		return
	}
	if f := &b.record.fields[index]; f.info.valueRank >= 0 {
		f.name, f.info = alias, b.describeName(getLastKey(alias))
	}
	for ; s != nil; s = s.parent {
		s.nestedTimes = append(s.nestedTimes, index)
		if s.ownsTimes {
			break
		}
	}
}

func (b *jsonBinder) hasTimeName(path string) bool {
	key := getLastKey(path)
	return b.describeName(key).timeRank > notTime || b.isTimeName(key)
}

func (b *jsonBinder) markUnused(index int, name string) {
	if b.ignore != nil && !b.addresses.isUnselected[name] {
		b.record.unused = append(b.record.unused, unusedField{index, "field", name})
	}
}

// bindField assigns the field at index to the channel whose address is its path or one of aliases.
func (b *jsonBinder) bindField(index int, position jsonPosition, aliases ...string) bool {
	found := b.addresses.findChannel(position.path)
	if position.elementID != "" {
		found = b.findElementChannel(found, position)
	}
	for _, alias := range aliases {
		if found.channel < 0 && alias != position.path {
			found = b.addresses.findChannel(alias)
		}
	}
	if found.channel >= 0 {
		b.record.bindings = append(b.record.bindings,
			binding{match: found, field: index, quality: position.quality, scope: position.scope})
	}
	return found.channel >= 0
}

// findElementChannel handles an address such as values.0.v for elements that have IDs. A source that
// reports by exception moves tags between indexes, so the index only serves to tie the channel to an ID,
// and only to one that ends with the channel's name.
func (b *jsonBinder) findElementChannel(byIndex match, position jsonPosition) match {
	if channel, isTied := b.channelByID[position.alias]; isTied {
		return match{channel: channel}
	}
	if byIndex.channel < 0 || slices.Contains(slices.Collect(maps.Values(b.channelByID)), byIndex.channel) {
		return noMatch
	}
	channel, id := &b.addresses.channels[byIndex.channel], position.elementID
	if !strings.EqualFold(id[strings.LastIndexAny(id, "./:=")+1:], channel.Name) {
		address := position.alias
		if b.describeName(getLastKey(address)).valueRank >= 0 {
			address = id
		}
		b.positionErr = &SettingError{fmt.Sprintf("the address %q of the channel %q selects by index from tags that "+
			"have IDs; use the tag's ID as the address, which for this element is %q", channel.Address, channel.Name,
			address)}
		return noMatch
	}
	b.channelByID[position.alias] = byIndex.channel
	if b.tieChannel != nil {
		b.tieChannel(byIndex.channel, position.alias)
	}
	return byIndex
}
