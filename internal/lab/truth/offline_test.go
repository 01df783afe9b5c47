package truth

import (
	"encoding/json"
	"testing"

	"twinsync.example/twinsync/internal/lab/workload"
)

func TestDeviceIsOfflineOnlyWithoutAnyWayToShore(t *testing.T) {
	var scenario workload.Scenario
	if err := json.Unmarshal([]byte(`{"link": {"rate_kbps": 100}, "backup_link": {}, "events": [
		{"at_s": 1, "action": "link_down", "for_s": 8},
		{"at_s": 2, "action": "link_down", "target": "link:backup", "for_s": 3, "on_s": 1, "off_s": 1},
		{"at_s": 6, "action": "link_down", "target": "link:backup", "direction": "down", "for_s": 1},
		{"at_s": 7, "action": "pause", "target": "device:b", "for_s": 1},
		{"at_s": 8, "action": "kill", "target": "gateway", "for_s": 1}]}`), &scenario); err != nil {
		t.Fatal(err)
	}
	schedule := NewOfflineSchedule(&scenario, []workload.Device{{Name: "a"}, {Name: "b"}}, 1000)
	// Each character stands for one second.
	for deviceIndex, expected := range []string{"..x.x.....", "..x.x..x.."} {
		for second, state := range expected {
			isOffline := schedule.IsDeviceOffline(deviceIndex, int64(1000+1000*second))
			if isOffline != (state == 'x') {
				t.Errorf("IsDeviceOffline is %v for device %d at %d s", isOffline, deviceIndex, second)
			}
		}
	}
	for second, state := range "..x.x..x.." {
		if isOffline := schedule.IsAnyDeviceOffline(int64(1000 + 1000*second)); isOffline != (state == 'x') {
			t.Errorf("IsAnyDeviceOffline is %v at %d s", isOffline, second)
		}
	}
}
