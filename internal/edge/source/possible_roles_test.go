package source

import (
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
		"time,speed,ok\n1799323200,12,1\n1799323201,99,0",
		"time,speed,status\n1799323200,12,0\n1799323201,99,2156658688",
		"time,tag,value,error_code\n1799323200,speed,12,\n1799323201,speed,99,7",
	} {
		expectRefusalOnlyOnANewDevice(t, text)
	}
}

func TestMachinesWithAnIntegerIDShareNoChannel(t *testing.T) {
	expectRefusalOnlyOnANewDevice(t, "time,id,speed\n1799323200,1,12\n1799323201,2,99")
}

func TestMappingGivesAColumnItsRole(t *testing.T) {
	const text = "time,id,speed,err\n1799323200,1,12,0\n1799323201,2,99,7\n"
	for expected, mapping := range map[string]table.Mapping{
		"99":           {table.RoleIgnore: {"id", "err"}},
		"sensor_fault": {table.RoleIgnore: {"id"}, table.RoleFault: {"err"}},
	} {
		settings := config.Source{Format: table.Format{Mapping: mapping}}
		s, r := newSource(t, Options{Input: NewInput(strings.NewReader(text)), Settings: settings}, inputChannels)
		expect.Equal(t, "the error", s.Run(t.Context(), r), io.EOF)
		r.checkSamples(t, "speed", sample{1799323200_000, "12"}, sample{1799323201_000, expected})
	}
}
