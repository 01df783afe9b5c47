package record

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema"
)

// qualityKeys name the member that holds a structured quality's code, the surest first.
var qualityKeys = []string{"code", "value", "validity", "symbol", "name"}

// codeKey matches the keys under which a number can be a quality.
var codeKey = regexp.MustCompile(
	`(?i)^(q|qc|ok|level|bits|raw|id)$|code|flag|stat(e|us)|qual|valid|good|bad|err|fault|fail|severity`)

// findMember returns the member of node whose key is name in any letter case, or nil.
func findMember(node any, name string) any {
	members, _ := node.(map[string]any)
	for key, member := range members {
		if strings.EqualFold(key, name) {
			return member
		}
	}
	return nil
}

// flattenQualities replaces a structured quality by its code. OPC UA writes {"Code": 2147483648},
// IEC 61850 {"validity": "invalid"}, and Sparkplug a typed value among the metric's properties.
func (b *jsonBinder) flattenQualities(members map[string]any, position jsonPosition) {
	isTag := false
	for key := range members {
		isTag = isTag || b.describeName(key).valueRank >= 0
	}
	if quality := findMember(members["properties"], "quality"); isTag && quality != nil && members["quality"] == nil {
		members["quality"] = quality
		maps.DeleteFunc(members["properties"].(map[string]any), func(key string, _ any) bool {
			return strings.EqualFold(key, "quality")
		})
	}
	for key, member := range members {
		if isScalar(member) {
			continue
		}
		info := b.describeName(key)
		if parts := info.tagParts; parts != nil && info.qualityRank < 0 && members[parts[1]] != nil {
			info = b.describeName(parts[2])
		}
		if info.qualityRank < 0 || !isTag && b.containsChannel(member, position.enter(key)) {
			continue
		}
		status, isObject := member.(map[string]any)
		_, hasCode := status["Code"].(json.Number)
		switch code := b.reduceQuality(member); {
		case code != nil && (info.isRecordQuality() || isObject && (isTag || hasCode || info.qualifier == statusCode)):
			members[key] = code
		case info.isRecordQuality() && (isTag || b.format.QualityField != "" || b.resemblesQuality(member)):
			text, _ := json.Marshal(member) // As an unknown quality, it asks for a setting.
			members[key] = string(text)
		}
	}
}

// resemblesQuality tells an unknown structure of codes, flags or verdicts from measurements such as {"thd": 3.1}.
func (b *jsonBinder) resemblesQuality(node any) bool {
	switch node := node.(type) {
	case []any:
		return slices.ContainsFunc(node, b.resemblesQuality)
	case map[string]any:
		for key, member := range node {
			_, isNumber := member.(json.Number)
			if codeKey.MatchString(key) || b.resemblesQuality(member) && (!isNumber || b.isChannelKey(key)) {
				return true
			}
		}
		return false
	case json.Number:
		return !strings.Contains(node.String(), ".")
	}
	return goodQuality.MatchString(fmt.Sprint(node)) || badQuality.MatchString(fmt.Sprint(node))
}

// isChannelKey reports whether key is the last key of a selected channel's address.
func (b *jsonBinder) isChannelKey(key string) bool {
	return slices.ContainsFunc(b.addresses.selection, func(index int) bool {
		return strings.EqualFold(getLastKey(b.addresses.channels[index].Address), key)
	})
}

// reduceQuality returns the scalar that a structured quality amounts to, or nil if that is unknown.
func (b *jsonBinder) reduceQuality(node any) any {
	var code any
	switch node := node.(type) {
	case []any:
		for _, element := range node {
			if inner := b.reduceQuality(element); inner == nil || badQuality.MatchString(fmt.Sprint(inner)) {
				return inner
			} else if code == nil || goodQuality.MatchString(fmt.Sprint(code)) {
				code = inner
			} else if code != inner {
				return nil
			}
		}
		if len(node) == 0 {
			return ""
		}
	case map[string]any:
		flagCount := 0
		for key, member := range node {
			info, text := b.describeName(key), fmt.Sprint(member)
			isInvalid, isFlag := parseFlag(info.qualifier, text)
			if isInvalid || info.qualityRank >= 0 && badStatus.MatchString(text) {
				return "Bad"
			}
			if isFlag {
				flagCount++
			}
			// An unset flag such as "stale" says nothing about the other members.
			if isFlag && info.qualifier == validFlag || flagCount == len(node) {
				code = "Good"
			}
		}
		for _, name := range qualityKeys {
			if member := findMember(node, name); member != nil && isScalar(member) {
				return member
			}
		}
		if len(node) == 0 {
			return "" // OPC UA omits the code of Good.
		}
	default:
		return node
	}
	return code
}

// containsChannel reports whether a channel has the address of node or of one of its members.
func (b *jsonBinder) containsChannel(node any, position jsonPosition) bool {
	isChannel := func(p jsonPosition) bool {
		return b.addresses.findChannel(p.path).channel >= 0 || b.addresses.findChannel(p.alias).channel >= 0
	}
	members, _ := node.(map[string]any)
	for key := range members {
		if isChannel(position.enter(key)) {
			return true
		}
	}
	return isChannel(position)
}

// hoistHeaderQualities moves the quality and the flags of a member such as "meta" to the object that it describes.
// A good one stays, because it could hide another that is bad.
func (b *jsonBinder) hoistHeaderQualities(members map[string]any, position jsonPosition) {
	for key, member := range members {
		header, _ := member.(map[string]any)
		if header == nil || !headerPath.MatchString(key) {
			continue
		}
		for name, quality := range header {
			info := b.describeName(name)
			if !isScalar(quality) {
				if b.containsChannel(quality, position.enter(key).enter(name)) {
					continue
				}
				b.distributeMap(members, position, key, name, quality)
				// A longer list can have one entry per tag or sample.
				if list, _ := quality.([]any); len(list) > 1 || info.qualityRank < 0 || b.mayBeGood(quality) {
					continue
				}
				quality = b.reduceQuality(quality)
			}
			text := fmt.Sprint(quality)
			if (info.qualifier == statusText || info.qualifier == statusCode) && isBadStatus(info.qualifier, text) &&
				b.format.QualityField == "" && !b.containsChannel(header, position.enter(key)) {
				// describeName reads the parentheses as a unit. They keep a member called name.
				members[fmt.Sprintf("%s (%s)", name, key)] = quality
				delete(header, name)
				continue
			}
			isInvalid, isFlag := parseFlag(info.qualifier, text)
			isUnknown := members[name] == nil && !goodQuality.MatchString(text)
			if (isInvalid || !isFlag && info.isRecordQuality() && !b.isMeasurement(quality) &&
				(isUnknown || badQuality.MatchString(text) || isBadOPCUACode(text))) &&
				!b.containsChannel(header, position.enter(key)) && !b.containsChannel(nil, position.enter(name)) {
				members[name] = quality
				delete(header, name)
			}
		}
	}
}

// distributeQualities moves each member of "quality": {"wind": "Bad"} to the value that it names: a sibling, or else a
// member of a sibling such as "values".
func (b *jsonBinder) distributeQualities(members map[string]any, position jsonPosition) {
	for key, member := range members {
		b.distributeMap(members, position, key, key, member)
	}
}

// distributeMap is distributeQualities for member, which has key in members or else in its header outerKey. A header's
// good quality stays, because it could hide another that is bad.
func (b *jsonBinder) distributeMap(members map[string]any, position jsonPosition, outerKey, key string, member any) {
	qualities, _ := member.(map[string]any)
	qualityKey, isStatus := key, b.describeName(key).qualifier == statusText && b.format.QualityField == ""
	if isStatus || strings.EqualFold(key, "qualities") && b.format.QualityField == "" {
		qualityKey = "quality"
	}
	if len(qualities) == 0 || !b.describeName(qualityKey).isRecordQuality() ||
		b.containsChannel(member, position.enter(key)) {
		return
	}
	for name, quality := range qualities {
		text := fmt.Sprint(quality)
		if name == outerKey || slices.Contains(qualityKeys, strings.ToLower(name)) ||
			b.describeName(name).qualifier != noQualifier || b.isMeasurement(quality) ||
			isStatus && !badStatus.MatchString(text) ||
			outerKey != key && b.mayBeGood(quality) {
			continue
		}
		for _, owner := range b.listOwners(members, position, outerKey, name) {
			if tag, isObject := owner[name].(map[string]any); !isObject {
				owner[name+".quality"] = quality
			} else if tag[qualityKey] == nil {
				tag[qualityKey] = quality
			}
			delete(qualities, name)
		}
	}
}

// mayBeGood reports whether node is an unknown structure, or a quality that would make a reading good.
func (b *jsonBinder) mayBeGood(node any) bool {
	code := b.reduceQuality(node)
	format := qualityFormat{
		goodValues: b.format.GoodQuality, hasOPCDACode: map[string]bool{}, isOPCDAField: map[string]bool{},
	}
	text := strings.TrimSpace(fmt.Sprint(code))
	reading, _ := format.parse(text, "", "") // An ambiguous code is not good.
	return code == nil || text == "" || reading.Quality == schema.Good ||
		goodQuality.MatchString(text) && !badQuality.MatchString(text)
}

// isMeasurement reports whether node is a fraction, which is no quality unless a setting says so.
func (b *jsonBinder) isMeasurement(node any) bool {
	text, _ := node.(json.Number)
	number, _ := text.Float64()
	return number != math.Trunc(number) && b.format.QualityField == "" && len(b.format.GoodQuality) == 0
}

// listOwners returns members if it has name, or else those of its objects, other than qualityKey, that have it or in
// which a channel expects it.
func (b *jsonBinder) listOwners(
	members map[string]any, position jsonPosition, qualityKey, name string,
) (owners []map[string]any) {
	if _, exists := members[name]; exists {
		return append(owners, members)
	}
	for key, member := range members {
		object, isObject := member.(map[string]any)
		if !isObject || key == qualityKey {
			continue
		}
		inner := position.enter(key)
		if _, exists := object[name]; exists || b.containsChannel(nil, inner.enter(name)) {
			owners = append(owners, object)
		}
	}
	return owners
}
