package device_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDataDirectoryOfAnotherDeviceIsRefused(t *testing.T) {
	config := newSite(t).newConfig()
	expect.NoError(t, expect.Must(device.Open(config)).Close())
	path := filepath.Join(config.DataDirectory, "owner.json")
	owner := string(expect.Must(os.ReadFile(path)))
	for _, field := range []string{`"site":"`, `"device":"`} {
		expect.NoError(t, os.WriteFile(path, []byte(strings.Replace(owner, field, field+"other", 1)), 0o600))
		_, err := device.Open(config)
		expect.Equal(t, fmt.Sprint("whether the owner is named in ", err),
			strings.Contains(fmt.Sprint(err), "other"), true)
	}
	expect.NoError(t, os.Remove(path))
	openDevice(t, config)
}
