// Package build identifies the running program.
package build

import (
	"runtime/debug"
	"strings"
)

// GetVersion returns the main module's tag, or the commit of an untagged build, or "(devel)".
func GetVersion() string {
	info, found := debug.ReadBuildInfo()
	if !found || info.Main.Version == "" {
		return "(devel)"
	}
	// A pseudo-version is vX.Y.Z-TIME-COMMIT. Every byte of the result crosses the link.
	if parts := strings.Split(info.Main.Version, "-"); len(parts) > 2 {
		return parts[len(parts)-1]
	}
	return info.Main.Version
}
