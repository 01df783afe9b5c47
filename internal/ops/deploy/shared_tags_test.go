package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestDevicesThatWouldReadTheSameTagsAreRefused(t *testing.T) {
	const park, broker = "opc.tcp://park", "mqtt://broker/"
	newGroup := func(url string, names ...string) DeviceGroup {
		return DeviceGroup{Names: names, Channels: "channels.csv", Source: config.Source{URL: url}}
	}
	separate, filtered, secondUnit := newGroup(park, "a", "b"), newGroup(broker+"all", "a",
		"b"), newGroup("modbus://plc", "b")
	separate.SeparateNetworks, secondUnit.Source.UnitID = true, new(uint8(2))
	filtered.Source.Filter = map[string]string{"turbine": "{device}"}
	sharedID, ownID := newGroup(broker+"{device}", "a", "b"), newGroup(broker+"{device}", "a", "b")
	sharedID.Source.ClientID, ownID.Source.ClientID = "scada", "scada-{device}"
	for _, test := range []struct {
		groups            []DeviceGroup
		address, expected string
	}{
		{[]DeviceGroup{newGroup(park, "a", "b")}, "ns=2;s=Speed", "refusal"},
		{[]DeviceGroup{newGroup(park, "a"), newGroup("opc.tcp://PARK:4840", "b")}, "ns=2;s=Speed", "refusal"},
		{[]DeviceGroup{newGroup(broker+"park/#", "a", "b")}, "speed", "refusal"},
		{[]DeviceGroup{newGroup("modbus://plc", "a", "b")}, "coil:0", "refusal"},
		{[]DeviceGroup{newGroup("opc.tcp://localhost", "a", "b")}, "ns=2;s=Speed", "warning"},
		{[]DeviceGroup{newGroup(park, "a", "b")}, "ns=2;s={device}.Speed", ""},
		{[]DeviceGroup{newGroup("opc.tcp://{device}", "a", "b")}, "ns=2;s=Speed", ""},
		{[]DeviceGroup{newGroup(broker+"park/{device}", "a", "b")}, "speed", ""},
		{[]DeviceGroup{newGroup("modbus://plc", "a"), secondUnit}, "coil:0", ""},
		{[]DeviceGroup{newGroup("", "a", "b")}, "speed", ""},
		{[]DeviceGroup{separate}, "ns=2;s=Speed", ""},
		{[]DeviceGroup{filtered}, "speed", ""},
		{[]DeviceGroup{sharedID}, "speed", "refusal"},
		{[]DeviceGroup{ownID}, "speed", ""},
	} {
		path := filepath.Join(t.TempDir(), "channels.csv")
		expect.NoError(t,
			os.WriteFile(path, []byte("channel,bound,max_bound,priority,address\nx,0,0,low,"+test.address), 0o600))
		plan := NewPlan(Site{Name: "park", LinkKbps: 100, Devices: test.groups}, []string{"t1", "t2", "t3"},
			[]string{"g"})
		result, err := Create(filepath.Join(t.TempDir(), "d"), plan, map[string]string{"channels.csv": path})
		actual := ""
		if strings.Contains(fmt.Sprint(err), "the devices a and b would") {
			actual = "refusal"
		} else if expect.NoError(t, err); strings.Contains(fmt.Sprint(result.Warnings), "the same tags") {
			actual = "warning"
		}
		expect.Equal(t, fmt.Sprint(test.groups[0].Source.URL, " with ", test.address), actual, test.expected)
	}
}
