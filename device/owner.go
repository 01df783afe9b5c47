package device

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// ownerFile is in the data directory.
const ownerFile = "owner.json"

// directoryOwner is the device whose rows a data directory holds.
type directoryOwner struct {
	Site   string `json:"site"`
	Device string `json:"device"`
}

// checkOwner refuses the locked data directory of another device, whose rows shore would store under this one's name.
// A directory that names no owner becomes this device's.
func (d *Device) checkOwner() error {
	path, own := filepath.Join(d.dataDirectory, ownerFile), directoryOwner{d.name.Site, d.name.Node}
	var saved directoryOwner
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &saved) != nil {
		text, _ = json.Marshal(own) // It has only strings.
		if err := atomicfile.Write(path, text); err != nil {
			// A full disk must not stop live data.
			d.logger.Warn("cannot record the data directory's owner", "error", err)
		}
	} else if saved != own {
		return fmt.Errorf("%s has the readings of %s/%s, and the credential is that of %s/%s; use an empty data "+
			"directory, or delete %s to send all of its readings under the new name",
			d.dataDirectory, saved.Site, saved.Device, own.Site, own.Device, path)
	}
	return nil
}

// IsFromEarlierRelease reports whether only releases up to 0.5.0 have opened dataDirectory.
func IsFromEarlierRelease(dataDirectory string) bool {
	entries, _ := os.ReadDir(dataDirectory) // Open reports a directory that cannot be read.
	hasFile := func(suffix string) bool {
		return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			return strings.HasSuffix(entry.Name(), suffix)
		})
	}
	return hasFile(".spool") && !hasFile(ownerFile)
}
