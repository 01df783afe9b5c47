package source

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
)

// formerRolesName is in the data directory. It has the mapping and the filter with which the device was upgraded.
const formerRolesName = "former-roles"

// keepsFormerRoles reports whether the device has run release 0.5.0 or older, with the present mapping and filter. It
// then goes on ignoring a field such as id or err, because a refusal would stop its readings at the upgrade.
func keepsFormerRoles(settings *config.Device, logger *slog.Logger) bool {
	path := filepath.Join(settings.DataDirectory, formerRolesName)
	present := fmt.Sprintln(settings.Source.Mapping, settings.Source.Filter)
	if saved, err := os.ReadFile(path); err == nil {
		return string(saved) == present
	} else if !device.IsFromEarlierRelease(settings.DataDirectory) {
		return false
	}
	if err := atomicfile.Write(path, []byte(present)); err != nil {
		logger.Warn("cannot write "+formerRolesName, "error", err)
	}
	return true
}
