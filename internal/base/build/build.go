// Package build identifies the running program.
package build

import (
	"runtime/debug"
	"sync"
)

// commitLength is short because every byte of GetVersion crosses the link.
const commitLength = 7

// release is the newest version in CHANGELOG.md. It is a variable so that the linker can set it.
var release = "0.5.1"

// GetVersion returns the release, followed by "+" and the commit if the build has recorded one.
func GetVersion() string { return getVersion() }

var getVersion = sync.OnceValue(func() string {
	// In a program that imports the device package, the commit is that program's.
	if info, found := debug.ReadBuildInfo(); found {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return release + "+" + setting.Value[:min(len(setting.Value), commitLength)]
			}
		}
	}
	return release
})
