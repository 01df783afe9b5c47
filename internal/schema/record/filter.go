package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

var machineWord = regexp.MustCompile(`(?i)` + machineWords)

// TopicKey is the Origin.Key of a message's topic.
const TopicKey = "#topic"

const turbineKind = "turbine"

// isSelected reports whether r has the values that Format.Filter asks for. A JSON document can hold the
// records of several machines, so it loses the bindings of the others.
func (d *Decoder) isSelected(r *rawRecord) (bool, error) {
	for name, expected := range d.format.Filter {
		if r.header == nil {
			r.bindings = slices.DeleteFunc(r.bindings, func(b binding) bool {
				found := findNamedFields(r.fields, b.scope.fields, name)
				return found == nil || !strings.EqualFold(r.texts[found[0]], expected)
			})
			continue
		}
		index := slices.IndexFunc(r.fields, func(f field) bool {
			return table.NormalizeName(f.name) == table.NormalizeName(name)
		})
		if index < 0 {
			return false, &SettingError{fmt.Sprintf("the header has no column %q, which filter names", name)}
		} else if !strings.EqualFold(r.texts[index], expected) {
			return false, nil
		}
	}
	return true, nil
}

// Origin is a message's topic, or the value of a field that names a machine.
type Origin struct {
	// Key is TopicKey, a column's name, or a JSON path without the indexes of records.
	Key string `json:"key"`
	// Kind is a column's getMachineKind, and empty for a topic.
	Kind string `json:"kind,omitempty"`
	Text string `json:"text"`
}

// maxOriginCount bounds Channel.Origins.
const maxOriginCount = 32

// checkOrigins refuses a record that would give a channel the values of a second topic or machine. It only removes
// a missing value of such a channel, which belongs to other records.
func (d *Decoder) checkOrigins(r *rawRecord) error {
	var origins []Origin
	var foreign []int
	extended := map[int][]Origin{}
	for position, b := range r.bindings {
		if position == 0 || b.scope != r.bindings[position-1].scope {
			origins = d.listOrigins(r, b.scope)
		}
		if d.discoverOrigin != nil {
			for index := 0; index < len(origins) && r.fields[b.field].kind != missingValue; index++ {
				d.discoverOrigin(b.channel, origins[index])
			}
			continue
		}
		if slices.Equal(origins, d.addresses.channels[b.channel].Origins) && len(extended) == 0 {
			continue
		}
		channel, isMissing := &d.addresses.channels[b.channel], r.fields[b.field].kind == missingValue
		known, exists := extended[b.channel]
		if !exists {
			known = channel.Origins
		}
		if err := compareOrigins(channel, known, origins); err != nil && isMissing {
			foreign = append(foreign, b.field)
			continue
		} else if err != nil {
			return err
		}
		for _, origin := range origins {
			if len(known) < maxOriginCount && !isMissing && !slices.ContainsFunc(known, origin.hasSameKey) {
				origin.Text = strings.Clone(origin.Text)
				known = append(slices.Clip(known), origin)
				extended[b.channel] = known
			}
		}
	}
	if foreign != nil {
		r.bindings = slices.DeleteFunc(r.bindings, func(b binding) bool {
			_, isForeign := slices.BinarySearch(foreign, b.field) // Missing values have ascending fields.
			return isForeign
		})
	}
	for index, known := range extended {
		if d.addresses.channels[index].Origins = known; d.saveOrigins != nil {
			d.saveOrigins()
		}
	}
	return nil
}

func (o Origin) hasSameKey(other Origin) bool { return o.Key == other.Key }

func (o Origin) hasSameText(other Origin) bool {
	return o.Text == other.Text || o.Key != TopicKey && strings.EqualFold(o.Text, other.Text)
}

// compareOrigins returns an error if one of a record's origins contradicts one in known. A new column replaces one
// that the record lacks: one of its kind, or any if the record has no known column.
func compareOrigins(channel *Channel, known, origins []Origin) error {
	isPresent := func(earlier Origin) bool {
		return earlier.Kind != "" &&
			(slices.ContainsFunc(origins, earlier.hasSameKey) || slices.ContainsFunc(origins, earlier.hasSameText))
	}
	for _, origin := range origins {
		index := slices.IndexFunc(known, origin.hasSameKey)
		if index < 0 && origin.Kind != "" && !slices.ContainsFunc(known, origin.hasSameText) {
			index = slices.IndexFunc(known, func(earlier Origin) bool {
				return earlier.Kind != "" && !isPresent(earlier) &&
					(earlier.Kind == origin.Kind || !slices.ContainsFunc(known, isPresent))
			})
		}
		switch {
		case index < 0 || origin.hasSameText(known[index]):
		case origin.Key == TopicKey:
			return fmt.Errorf("the channel %q has taken values from the topic %.200q, and takes no second one; "+
				"put the right topic in source.topic or in its topic column", channel.Name, known[index].Text)
		default:
			return fmt.Errorf("the input has rows of both %.40q and %.40q; set filter to {%s: NAME}%s",
				known[index].Text, origin.Text, origin.Key, formatIgnoreAdvice(origin.Key))
		}
	}
	return nil
}

// formatIgnoreAdvice is empty for a field that is named after a machine.
func formatIgnoreAdvice(key string) string {
	if IsMachineName(key) {
		return ""
	}
	return ", or list that field in mapping.ignore if it names no machine"
}

// getMachineKind returns the last of machineWords in name, with "turbine" for each of turbineWords.
func getMachineKind(name string) string {
	words := append([]string{"machine"}, machineWord.FindAllString(name, -1)...)
	if kind := strings.ToLower(words[len(words)-1]); !turbineName.MatchString(kind) {
		return kind
	}
	return turbineKind
}

// listOrigins returns those of the values in s. Each of them can be constant while another changes.
func (d *Decoder) listOrigins(r *rawRecord, s *scope) (origins []Origin) {
	hasTurbine := false
	for _, index := range r.listQualifiers(s) {
		f, text := &r.fields[index], r.texts[index]
		if f.info.qualifier != machineQualifier || r.header != nil && r.header.roles[index] == table.RoleIgnore {
			continue
		} else if r.header == nil {
			origins = append(origins, Origin{f.name, "machine", text})
			continue
		}
		_, unit := splitUnit(f.name)
		_, isWord := commonWords[strings.ToLower(text)]
		// A further column can hold a measurement, a word such as N/A, or a part of the turbine.
		if kind := getMachineKind(f.name); (origins == nil || !isWord && (unit == "" || findUnitFamily(unit) < 0)) &&
			(!hasTurbine || !slices.Contains([]string{"logger", "device", "machine"}, kind)) {
			origins, hasTurbine = append(origins, Origin{f.name, kind, text}), hasTurbine || kind == turbineKind
		}
	}
	if d.topic != "" {
		return slices.Insert(origins, 0, Origin{Key: TopicKey, Text: d.topic})
	}
	return origins
}
