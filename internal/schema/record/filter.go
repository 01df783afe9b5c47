package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

var (
	// machineObject matches the key of an object that describes a machine, and identityKey a member that names it.
	machineObject = regexp.MustCompile(`(?i)^(end[_-]?)?(` + machineWords + `)[_-]?` +
		`(info(rmation)?|details|ids|identity|meta(data)?|data|properties)?$`)
	identityKey = regexp.MustCompile(`(?i)^(id|name|number|serial([_-]?(no|number))?)$`)
	// dataID matches a path such as "turbineData.id", which can identify a machine or a record.
	dataID      = regexp.MustCompile(`(?i)(?:^|\.)(` + machineWords + `)[_-]?data\.(?:id|number)$`)
	machineWord = regexp.MustCompile(`(?i)` + machineWords)
)

const turbineKind = "turbine"

// isSelected reports whether r has the values that Format.Filter asks for. A JSON document can hold the
// records of several machines, so it loses the bindings of the others.
func (d *Decoder) isSelected(r *rawRecord) (bool, error) {
	for name, expected := range d.format.Filter {
		index := slices.IndexFunc(r.fields, func(f field) bool {
			return table.NormalizeName(f.name) == table.NormalizeName(name)
		})
		if index < 0 && r.header != nil {
			return false, &SettingError{fmt.Sprintf("the header has no column %q, which filter names", name)}
		}
		if index >= 0 && !strings.EqualFold(r.texts[index], expected) {
			return false, nil
		} else if index < 0 {
			r.bindings = slices.DeleteFunc(r.bindings, func(b binding) bool {
				inner := b.scope.findNearestField(func(index int) bool {
					return len(findNamedFields(r.fields, []int{index}, name)) > 0
				})
				return inner < 0 || !strings.EqualFold(r.texts[inner], expected)
			})
		}
	}
	return true, nil
}

// machineName is the value of a field that names a machine.
type machineName struct {
	// key is the field's path without array indexes, and kind its getMachineKind.
	key, kind, text string
	// field is the field's index in the record that had it.
	field int
}

// maxMachineNameCount bounds the names that are kept of one channel.
const maxMachineNameCount = 32

// checkMachine refuses an input that gives one channel the values of several machines.
func (d *Decoder) checkMachine(r *rawRecord) error {
	var names []machineName
	for position, b := range r.bindings {
		if position == 0 || b.scope != r.bindings[position-1].scope {
			names = r.listMachineNames(b)
		}
		known := d.machineByChannel[b.channel]
		for _, name := range names {
			if other := findOtherMachine(known, names, name); other != "" {
				advice := fmt.Sprintf("set filter to {%s: NAME}", r.getFilterKey(name.field))
				if dataID.MatchString(r.fields[name.field].name) {
					advice += ", or list that field as a channel if it counts records"
				}
				return fmt.Errorf("the input has rows of both %.40q and %.40q; %s", other, name.text, advice)
			}
		}
		for _, name := range names {
			if len(known) < maxMachineNameCount && !slices.ContainsFunc(known, name.hasSameKey) {
				name.text = strings.Clone(name.text)
				known = append(known, name)
				d.machineByChannel[b.channel] = known
			}
		}
	}
	return nil
}

func (n machineName) hasSameKey(other machineName) bool { return n.key == other.key }

func (n machineName) hasSameText(other machineName) bool {
	return strings.EqualFold(n.text, other.text)
}

// findOtherMachine returns the text in known that name, one of a record's names, contradicts, or "". A new field
// replaces one that the record lacks: one of its kind, or any if the record has no known field.
func findOtherMachine(known, names []machineName, name machineName) string {
	index := slices.IndexFunc(known, name.hasSameKey)
	if index < 0 && !slices.ContainsFunc(known, name.hasSameText) {
		isPresent := func(earlier machineName) bool {
			return slices.ContainsFunc(names, earlier.hasSameKey) || slices.ContainsFunc(names, earlier.hasSameText)
		}
		index = slices.IndexFunc(known, func(earlier machineName) bool {
			return !isPresent(earlier) && (earlier.kind == name.kind || !slices.ContainsFunc(known, isPresent))
		})
	}
	if index < 0 || name.hasSameText(known[index]) {
		return ""
	}
	return known[index].text
}

// getFilterKey returns the key of Format.Filter for the field at index, which names a machine.
func (r *rawRecord) getFilterKey(index int) string {
	name := r.fields[index].name
	if r.fields[index].info.qualifier != machineQualifier {
		return joinPath(getLastKey(getParentPath(name)), getLastKey(name))
	} else if r.header == nil {
		return getLastKey(name)
	}
	return name
}

// isRecordID reports whether path is a dataID in a record that names its turbine, as by "turbineId". Another kind of
// machine can be the collector of several.
func (r *rawRecord) isRecordID(path string, s *scope) bool {
	return dataID.MatchString(path) && slices.ContainsFunc(r.listQualifiers(s), func(index int) bool {
		return r.fields[index].info.qualifier == machineQualifier && getMachineKind(r.fields[index].name) == turbineKind
	})
}

// isNoName reports whether the field at index has a physical unit or a word such as N/A.
func (r *rawRecord) isNoName(index int) bool {
	_, unit := splitUnit(r.fields[index].name)
	_, isWord := commonWords[strings.ToLower(r.texts[index])]
	return isWord || unit != "" && findUnitFamily(unit) >= 0
}

// getMachineKind returns the last of machineWords in path, with "turbine" for each of turbineWords.
func getMachineKind(path string) string {
	words := machineWord.FindAllString(path, -1)
	if len(words) == 0 {
		return ""
	}
	if kind := strings.ToLower(words[len(words)-1]); !turbineName.MatchString(kind) {
		return kind
	}
	return turbineKind
}

// listMachineNames returns the fields that can name the machine of b's value: of each kind, those in the nearest
// object that has one. Each of them can be constant while another changes.
func (r *rawRecord) listMachineNames(b binding) (names []machineName) {
	isMachine := func(index int) bool {
		f := &r.fields[index]
		isQualifier := f.info.qualifier == machineQualifier
		if r.texts[index] == "" || !isQualifier && (r.header != nil || !identityKey.MatchString(getLastKey(f.name))) {
			return false
		}
		// In another object than a header, as in "last_alarm.device", only a turbine is the record's machine.
		if isQualifier && (slices.Contains(b.scope.listEnclosingFields(), index) || headerPath.MatchString(f.name) ||
			turbineName.MatchString(f.name)) {
			return true
		}
		// An object such as "deviceInfo" describes the values of the object that holds it.
		object := getParentPath(f.name)
		key := getLastKey(object)
		return machineObject.MatchString(key) && !r.isRecordID(f.name, b.scope) &&
			strings.HasPrefix(r.fields[b.field].name, strings.TrimSuffix(object, key))
	}
	parentByKind := map[string]string{}
	b.scope.findNearestField(func(index int) bool {
		if !isMachine(index) || len(names) > 0 && r.isNoName(index) {
			return false
		}
		path := r.fields[index].name
		kind := getMachineKind(path)
		if _, hasTurbine := parentByKind[turbineKind]; hasTurbine &&
			slices.Contains([]string{"logger", "device", "machine"}, kind) {
			return false // It is a part of that turbine.
		}
		if parent, exists := parentByKind[kind]; !exists || r.header != nil || parent == getParentPath(path) {
			parentByKind[kind] = getParentPath(path)
			names = append(names, machineName{removeArrayIndexes(path), kind, r.texts[index], index})
		}
		return len(names) == maxMachineNameCount
	})
	return names
}
