package commission

import (
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNumbersNameMachinesOnlyIfTheFieldsNameOrAnOptionSaysSo(t *testing.T) {
	declared := Options{Source: config.Source{Format: table.Format{Mapping: table.Mapping{table.RoleIdentity: {"id"}}}}}
	for name, test := range map[string]struct {
		field     string
		values    []string
		options   Options
		isRefused bool
	}{
		"message numbers":     {"id", []string{"1000", "1001"}, Options{}, true},
		"a reading as text":   {"tags.display", []string{"-0.1 m/s", "-0.2 m/s"}, Options{}, true},
		"names":               {"node", []string{"wtg1", "wtg2"}, Options{}, false},
		"a machine's numbers": {"turbine", []string{"1", "2"}, Options{}, false},
		"a declared identity": {"id", []string{"1", "2"}, declared, false},
		"a selected device":   {"id", []string{"1", "2"}, Options{Device: "2"}, false},
	} {
		err := checkNumericIdentity(test.field, test.values, &test.options)
		expect.Equal(t, name, err != nil && strings.Contains(err.Error(), "mapping.ignore"), test.isRefused)
	}
}
