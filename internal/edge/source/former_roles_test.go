package source

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/table"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestUpgradedDeviceKeepsFormerRolesUntilItsMappingChanges(t *testing.T) {
	settings, logger := &config.Device{DataDirectory: t.TempDir()}, slog.New(slog.DiscardHandler)
	expect.Equal(t, "the result for a new device", keepsFormerRoles(settings, logger), false)
	for _, name := range []string{"0-0-0.spool", "owner.json"} {
		expect.NoError(t, os.WriteFile(filepath.Join(settings.DataDirectory, name), nil, 0o600))
		expect.Equal(t, "the result with "+name, keepsFormerRoles(settings, logger), true)
	}
	settings.Source.Mapping = table.Mapping{table.RoleIgnore: {"id"}}
	expect.Equal(t, "the result with another mapping", keepsFormerRoles(settings, logger), false)
}

func TestFormerRolesRefuseNoFieldThatOnlyMayHaveARole(t *testing.T) {
	for _, text := range []string{
		`{"id": 1, "serial": 1, "header": {"id": 1}, "fault": 0, "ok": 1, "count": 1}
		{"id": 2, "serial": 2, "header": {"id": 2}, "fault": 7, "ok": 0, "count": 2}`,
		"serial_no,control.source,gearbox.device,source,count\n1,a,a,scada,1\n2,b,b,historian,2",
	} {
		s, r := newSource(t, Options{Input: NewInput(strings.NewReader(text + "\n")), ignoresPossibleRoles: true},
			inputChannels)
		expect.Equal(t, "the error", s.Run(t.Context(), r), io.EOF)
		expect.Equal(t, "the number of samples", len(r.getSamples("count")), 2)
	}
}
