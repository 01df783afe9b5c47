package source

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// expectRefusalOnlyOnANewDevice takes the text of listUnflaggedSamples.
func expectRefusalOnlyOnANewDevice(t *testing.T, text string) {
	t.Helper()
	expect.Equal(t, "the good samples of a new device in "+text, len(listUnflaggedSamples(t, text, false)), 0)
	expect.Equal(t, "the good samples of an upgraded device in "+text, len(listUnflaggedSamples(t, text, true)), 1)
}

func TestFailedReadingWithAnIntegerStatusOrErrorCodeIsNotGood(t *testing.T) {
	for _, text := range []string{
		`{"time": 1799323200, "speed": 12, "status": 0}
		{"time": 1799323201, "speed": 99, "status": 2156658688}`,
		`{"time": 1799323200, "speed": 12, "status": 0}
		{"time": 1799323201, "speed": 99, "status": 3}`,
		"time,speed,err\n1799323200,12,0\n1799323201,99,7",
		"time,speed,err\n1799323200,12,\n1799323201,99,3.0",
		"time,speed,error\n1799323200,12,\n1799323201,99,Sensor timed out.",
		"time,speed,Error Code\n1799323200,12,0\n1799323201,99,3",
		"time,speed,ok\n1799323200,12,1\n1799323201,99,0",
		"time,speed,status\n1799323200,12,0\n1799323201,99,2156658688",
		"time,tag,value,error_code\n1799323200,speed,12,\n1799323201,speed,99,7",
	} {
		expectRefusalOnlyOnANewDevice(t, text)
	}
}

// readTable gives the rows of header the speeds 1, 2 and so on, followed by cells, and returns the stored speeds.
func readTable(t *testing.T, format table.Format, header string, cells ...string) (speeds []string) {
	text := "time,speed," + header + "\n"
	for index, cell := range cells {
		text += fmt.Sprintf("%d,%d,%s\n", 1799323200+index, index+1, cell)
	}
	settings := config.Source{Format: format}
	s, r := newSource(t, Options{Input: NewInput(strings.NewReader(text)), Settings: settings}, inputChannels)
	expect.Equal(t, "the error for "+text, s.Run(t.Context(), r), io.EOF)
	for _, stored := range r.getSamples("speed") {
		speeds = append(speeds, stored.text)
	}
	return speeds
}

func TestOrdinaryUnreadColumnRefusesNoRow(t *testing.T) {
	for header, cells := range map[string][]string{
		"id":         {"1", "2", "3"},
		"Error":      {"No error", "kein Fehler", "None"},
		"Error Code": {"0.0", `"0,0"`, "NaN"},
		"err":        {"0.3", "2.0", "-1"},
	} {
		expect.Equal(t, "the speeds beside "+header, readTable(t, table.Format{}, header, cells...),
			[]string{"1", "2", "3"})
	}
}

func TestMappingGivesAColumnItsRole(t *testing.T) {
	for _, test := range []struct {
		role                        table.Role
		entry, header, qualityField string
		expected                    string
	}{
		{table.RoleIgnore, "err", "ERR", "", "2"},
		{table.RoleFault, "err", "err", "", "sensor_fault"},
		{table.RoleFault, "err", "err", "Quality", "sensor_fault"},
		{table.RoleFault, "err", "err", table.NoField, "sensor_fault"},
		{table.RoleFault, "diag", "Diag", "", "sensor_fault"},
		{table.RoleFault, "*_err", "speed_err", "", "sensor_fault"},
		{table.RoleFault, "*_err", "other_err", "", "2"},
	} {
		format := table.Format{Mapping: table.Mapping{test.role: {test.entry}}, QualityField: test.qualityField}
		speeds := readTable(t, format, "Quality,"+test.header, "Good,0.0", "Good,3.0", "Good,0")
		expect.Equal(t, fmt.Sprint("the speeds with ", test), speeds, []string{"1", test.expected, "3"})
	}
}
