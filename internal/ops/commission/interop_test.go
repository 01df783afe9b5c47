//go:build interop

package commission

import (
	"fmt"
	"log/slog"
	"math"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/mqtt"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func startOPCUAServer(t *testing.T, limits string) (config.Source, *peertest.Server) {
	t.Parallel()
	port := peertest.ReservePort(t)
	server := peertest.StartServer(t, port, "node", "../../edge/source/testdata/opcua_server.js", port, t.TempDir(),
		limits)
	return config.Source{URL: "opc.tcp://127.0.0.1:" + port}, server
}

// repeatScans calls scan every 200 ms until the test ends.
func repeatScans(t *testing.T, scan func(count int, scanTime time.Time)) {
	go func() {
		for count, start := 0, time.Now(); t.Context().Err() == nil; count++ {
			scan(count, start.Add(time.Duration(count)*200*time.Millisecond))
			clock.Sleep(t.Context(), time.Until(start.Add(time.Duration(count+1)*200*time.Millisecond)))
		}
	}()
}

func TestOPCUAParkGivesOneListForAllTurbines(t *testing.T) {
	settings, server := startOPCUAServer(t, `{"capabilities": {"maxSessions": 1}}`)
	repeatScans(t, func(count int, scanTime time.Time) {
		for _, name := range []string{"WTG01", "WTG02"} {
			setValue := func(tag, fields string) {
				fmt.Fprintf(server.Input, `{"object": %q, "name": "%[1]s.%s", "namespace": "urn:park", "timeMs": %d, `+
					"%s}\n", name, tag, scanTime.UnixMilli(), fields)
			}
			wave := math.Sin(float64(count))
			if count == 0 {
				setValue("Power", `"value": 3000, "unit": "kilowatt"`)
			}
			setValue("Power", fmt.Sprintf(`"value": %v`, 3000+100*wave))
			setValue("Pitch", fmt.Sprintf(`"value": [%v, %v]`, 5+wave, 6+wave))
			setValue("Energy", fmt.Sprintf(`"value": %d, "type": "UInt32"`, count))
			if count%5 == 0 {
				setValue("Oil", `"value": 61.5`)
			}
			if count == 0 {
				setValue("Brake", `"value": true, "type": "Boolean"`)
				setValue("Label", `"value": "x", "type": "String"`)
			}
		}
	})
	time.Sleep(time.Second)
	options := newOptions(t, settings, 10*time.Second)
	options.Suggest.High = []string{"Power"}
	group, list := runCommission(t, options, "unit", "priority", "type", "mode", "interval", "counter", "address",
		"member")
	expect.Equal(t, "the devices", group.Names, []string{"WTG01", "WTG02"})
	expect.Equal(t, "the interval", group.Source.Interval, 200*time.Millisecond)
	expect.Equal(t, "the channels", strings.ReplaceAll(list, "nsu=urn:park;s=", ""), `
Power|+|kW|high|float||||{device}.Power|
Pitch.0|+||normal|float||||{device}.Pitch|[0]
Pitch.1|+||normal|float||||{device}.Pitch|[1]
Energy|0||normal|int|||yes|{device}.Energy|
Oil|0||normal|float|cyclic|1s||{device}.Oil|
Brake|0||normal|int|on_change|||{device}.Brake|`)
}

func browseServer(t *testing.T, settings config.Source) (string, error) {
	device := config.Device{
		Credential: "none", DataDirectory: t.TempDir(), Gateways: []string{"127.0.0.1:1"}, Source: settings,
		Channels: "none",
	}
	var list strings.Builder
	err := Browse(t.Context(), peertest.WriteFile(t, string(expect.Must(config.Encode(device)))), "", &list,
		slog.New(slog.DiscardHandler))
	return list.String(), err
}

func TestBrowseIsCompleteWithinTheLimitsOrFails(t *testing.T) {
	settings, server := startOPCUAServer(t, `{"capabilities": {"maxBrowseContinuationPoints": 1},
		"transport": {"receiveBufferSize": 8192, "sendBufferSize": 8192, "maxMessageSize": 16384, "maxChunkCount": 2}}`)
	for index := range 600 {
		fmt.Fprintf(server.Input, `{"object": "o%d", "name": "v%d", "value": 1}`+"\n", index%3, index)
	}
	fmt.Fprintln(server.Input, `{"name": "Oil/Temp", "namespace": "urn:a;b", "value": 61.5, "unit": "degree_celsius"}`)
	var list string
	var err error
	expect.WaitUntil(t, func() bool {
		list, err = browseServer(t, settings)
		return strings.Contains(list, "\nTurbine.Oil_Temp,°C,0,0,normal,float,nsu=urn:a%3Bb;s=Oil/Temp\n")
	}, func() string { return fmt.Sprint(list, err) })
	expect.Equal(t, "the number of lines", strings.Count(list, "\n"), 602)
	fmt.Fprintln(server.Input, `{"object": "o1", "name": "v1", "value": 1, "browseStatus": "BadNoContinuationPoints"}`)
	expect.WaitUntil(t, func() bool {
		_, err = browseServer(t, settings)
		return strings.Contains(fmt.Sprint(err), "BadNoContinuationPoints")
	}, func() string { return fmt.Sprint("the error is ", err) })
}

func TestBrowseListsTheMembersOfAStructure(t *testing.T) {
	t.Parallel()
	port := peertest.ReservePort(t)
	peertest.StartServer(t, port, "bin/python", "../../edge/source/testdata/opcua_server.py", port)
	list, err := browseServer(t, config.Source{URL: "opc.tcp://127.0.0.1:" + port, Security: config.SecurityNone})
	expect.NoError(t, err)
	expect.Equal(t, "the list", list, `channel,unit,bound,max_bound,priority,type,address,member
Rotor.State,,0,0,normal,int,ns=1;s=Rotor,State
Rotor.Blades.0.Pitch,,0,0,normal,float,ns=1;s=Rotor,Blades[0].Pitch
Rotor.Blades.0.IsHeated,,0,0,normal,int,ns=1;s=Rotor,Blades[0].IsHeated
Rotor.Blades.1.Pitch,,0,0,normal,float,ns=1;s=Rotor,Blades[1].Pitch
Rotor.Blades.1.IsHeated,,0,0,normal,int,ns=1;s=Rotor,Blades[1].IsHeated
Rotor.Speed,,0,0,normal,float,ns=1;s=Rotor,Speed
`)
}

func TestMQTTParkGivesOneListAndAMapping(t *testing.T) {
	for name, test := range map[string]struct {
		// messages has topics and payloads, with NAME, TIME and NUMBER to be replaced.
		messages               [][2]string
		settings, expectedList string
	}{
		"a topic per machine": {
			[][2]string{
				{"park/NAME/data", `{"ts": TIME, "wind": {"value": NUMBER, "q": "Good"}, "state": 3, "fw": "a"}`},
			},
			"park/{device}/data map[]", "\nstate|0|state|park/{device}/data\nwind|+|wind|park/{device}/data",
		},
		"a topic per tag": {
			[][2]string{{"park/NAME/wind", "NUMBER"}, {"park/NAME/rotor/state", "3"}},
			"park/{device}/+/# map[]", "\nrotor.state|0||park/{device}/rotor/state\nwind|+||park/{device}/wind",
		},
		"an identity beside a tag": {
			[][2]string{{"park/all", `{"ts": TIME, "node": "NAME", "name": "wind", "value": NUMBER}`}},
			" map[node:{device}]", "\nwind|+|wind|park/all",
		},
		"an identity column": {
			[][2]string{{"park/all", "time,deviceId,tags.device,wind\nTIME,gw1,NAME,NUMBER\n"}},
			" map[tags.device:{device}]", "\nwind|+|wind|park/all",
		},
		"more measurements than machines": {
			[][2]string{
				{"park/all", `[{"ts": TIME, "group": "a", "rack": "NAME", "wind": NUMBER}, ` +
					`{"ts": TIME, "group": "b", "rack": "NAME", "x": 1}, ` +
					`{"ts": TIME, "group": "c", "rack": "NAME", "y": 1}]`},
			},
			" map[rack:{device}]", "\nwind|+|wind|park/all\nx|0|x|park/all\ny|0|y|park/all",
		},
		"an envelope without a time": {
			[][2]string{{"park/NAME", `{"seq": 4, "vals": [{"id": "wind", "ts": TIME, "val": NUMBER}]}`}},
			"park/{device} map[]", "\nwind|+|wind|park/{device}",
		},
		"a serial number beside a name": {
			[][2]string{{"park/all", `{"ts": TIME, "turbine": "NAME", "serial": "7NAME", "wind": NUMBER}`}},
			" map[turbine:{device}]", "\nwind|+|wind|park/all",
		},
		"an identity field": {
			[][2]string{{"park/all", `{"ts": TIME, "turbine": "NAME", "wind": NUMBER}`}},
			" map[turbine:{device}]", "\nwind|+|wind|park/all",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			port := peertest.ReservePort(t)
			peertest.StartServer(t, port, "sbin/mosquitto", "-c",
				peertest.WriteFile(t, "user root\nallow_anonymous true\nlistener "+port+" 127.0.0.1\n"))
			publisher := expect.Must((&mqtt.Broker{Address: "127.0.0.1:" + port}).Connect(t.Context(), mqtt.Options{
				KeepAlive: time.Minute, PingInterval: time.Second, Timeout: expect.Timeout, Filters: []string{"none"},
				MaxMessageSize: 99,
			}))
			t.Cleanup(publisher.Close)
			repeatScans(t, func(count int, scanTime time.Time) {
				for _, name := range []string{"wtg1", "wtg2"} {
					replacer := strings.NewReplacer("NAME", name, "TIME", fmt.Sprint(scanTime.UnixMilli()),
						"NUMBER", fmt.Sprintf("%.2f", 8+math.Sin(float64(count))))
					for _, message := range test.messages {
						publisher.Publish(replacer.Replace(message[0]), []byte(replacer.Replace(message[1])))
					}
				}
				publisher.Flush()
			})
			options := newOptions(t, config.Source{URL: "mqtt://127.0.0.1:" + port + "/park/#"}, 3*time.Second)
			group, list := runCommission(t, options, "address", "topic")
			expect.Equal(t, "the devices", group.Names, []string{"wtg1", "wtg2"})
			expect.Equal(t, "the settings", fmt.Sprint(group.Source.Topic, " ", group.Source.Filter), test.settings)
			expect.Equal(t, "the channels", list, test.expectedList)
		})
	}
}
