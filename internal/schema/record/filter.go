package record

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/schema/table"
)

// machineColumn is the name of a column that says which machine a row belongs to.
var machineColumn = regexp.MustCompile(
	`^((wind)?turbine|wtg|wec|wea|anlage|device|asset|machine|station|logger)(name|id|no|nr|number)?$`)

// isSelected reports whether r has the values that Format.Filter asks for.
func (d *Decoder) isSelected(r *rawRecord) (bool, error) {
	for name, expected := range d.format.Filter {
		index := slices.IndexFunc(r.fields, func(f field) bool {
			return table.NormalizeName(f.name) == table.NormalizeName(name)
		})
		if index < 0 && r.header != nil {
			return false, &SettingError{fmt.Sprintf("the header has no column %q, which filter names", name)}
		}
		if index < 0 || !strings.EqualFold(r.texts[index], expected) {
			return false, nil
		}
	}
	return true, nil
}

// checkMachine refuses a table with the rows of several machines, which would all become one device's.
func (d *Decoder) checkMachine(r *rawRecord) error {
	if r.header == nil || r.header.machineColumn < 0 || r.texts[r.header.machineColumn] == "" {
		return nil
	}
	machine := r.texts[r.header.machineColumn]
	if d.machine == "" {
		d.machine = strings.Clone(machine)
	}
	if strings.EqualFold(machine, d.machine) {
		return nil
	}
	name := r.fields[r.header.machineColumn].name
	return fmt.Errorf("the table has rows of both %.40q and %.40q; set filter to {%s: NAME}", d.machine, machine, name)
}
