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
	dataID = regexp.MustCompile(`(?i)(?:^|\.)(` + machineWords + `)[_-]?data\.(?:id|number)$`)
	// collectorName matches a field that names something which can serve several machines.
	collectorName = regexp.MustCompile(`(?i)station|logger`)
)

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

// checkMachine refuses an input that gives one channel the values of several machines.
func (d *Decoder) checkMachine(r *rawRecord) error {
	var indexes [machineFieldCount]int
	for position, b := range r.bindings {
		if position == 0 || b.scope != r.bindings[position-1].scope {
			indexes = r.findMachineFields(b)
		}
		for kind, index := range indexes {
			if index < 0 {
				continue
			}
			machine, first := r.texts[index], d.machineByChannel[b.channel]
			if first[kind] == "" {
				first[kind] = strings.Clone(machine)
				d.machineByChannel[b.channel] = first
			} else if !strings.EqualFold(machine, first[kind]) {
				advice := fmt.Sprintf("set filter to {%s: NAME}", r.getFilterKey(index))
				if dataID.MatchString(r.fields[index].name) {
					advice += ", or list that field as a channel if it counts records"
				}
				return fmt.Errorf("the input has rows of both %.40q and %.40q; %s", first[kind], machine, advice)
			}
		}
	}
	return nil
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

// isRecordID reports whether path is a dataID whose kind of machine has a field of its own in s, such as "turbineId".
func (r *rawRecord) isRecordID(path string, s *scope) bool {
	match := dataID.FindStringSubmatch(path)
	return match != nil && slices.ContainsFunc(r.listQualifiers(s), func(index int) bool {
		f := &r.fields[index]
		return f.info.qualifier == machineQualifier &&
			strings.HasPrefix(strings.ToLower(getLastKey(f.name)), strings.ToLower(match[1]))
	})
}

const machineFieldCount = 3

// findMachineFields returns the nearest fields that can name the machine of b's value, each -1 if there is none: a
// turbine's, one that is no collector's, and any. Each of them can be constant while another changes.
func (r *rawRecord) findMachineFields(b binding) [machineFieldCount]int {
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
	findField := func(name *regexp.Regexp, isMatch bool) int {
		return b.scope.findNearestField(func(index int) bool {
			return isMachine(index) && name.MatchString(r.fields[index].name) == isMatch
		})
	}
	return [...]int{findField(turbineName, true), findField(collectorName, false), b.scope.findNearestField(isMachine)}
}
