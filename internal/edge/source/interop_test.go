//go:build interop

package source

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func (r *Recorder) waitForLog(t *testing.T, text string, count int) {
	t.Helper()
	r.WaitUntil(t, fmt.Sprintf("%d log entries with %q", count, text), func() bool {
		return strings.Count(r.GetLog(), text) >= count
	})
}

// checkOutage stops the server with stop, checks that the source reports it and writes no sample
// of the channel for that time, and waits for samples after start.
func (r *Recorder) checkOutage(t *testing.T, name string, stop, start func()) {
	t.Helper()
	disconnectCount := strings.Count(r.GetLog(), "disconnected")
	stop()
	r.waitForLog(t, "disconnected", disconnectCount+1)
	sampleCount := len(r.getSamples(name))
	time.Sleep(time.Second)
	restartMs := time.Now().UnixMilli()
	start()
	r.WaitUntil(t, "a sample after the outage", func() bool { return len(r.getSamples(name)) > sampleCount })
	// Modbus stamps a poll when it is sent, which can be up to a timeout before a paused server answers.
	if first := r.getSamples(name)[sampleCount]; first.timeMs < restartMs-1000 {
		t.Errorf("sample %v lies in the outage, which ended at %d", first, restartMs)
	}
}

func signalServer(t *testing.T, server *peertest.Server, signal os.Signal) func() {
	return func() {
		if err := server.Signal(signal); err != nil {
			t.Fatal(err)
		}
	}
}

func StartOPCUAServer(t *testing.T, port, pkiDirectory string, arguments ...string) *peertest.Server {
	t.Helper()
	return peertest.StartServer(t, port, "node",
		append([]string{
			"../../../examples/opcua-server/server.js", "--port", port, "--pki", pkiDirectory,
		}, arguments...)...)
}

func TestOPCUAWithNodeOPCUA(t *testing.T) {
	t.Parallel()
	port, pkiDirectory := peertest.ReservePort(t), t.TempDir()
	server := StartOPCUAServer(t, port, pkiDirectory)
	fmt.Fprint(server.Input, `{"name": "probe", "value": 1.5}
		{"name": "counter", "type": "UInt64", "value": [4294967295, 4294967294]}
		{"name": "flag", "type": "Boolean", "value": true}
		{"name": "label", "type": "String", "value": "text"}`+"\n")
	options := Options{
		Settings:      config.Source{URL: "opc.tcp://127.0.0.1:" + port, Timeout: 2 * time.Second},
		DataDirectory: t.TempDir(),
	}
	r, _ := startSource(t, options,
		",address,type\ngearbox_oil_temperature,1,1,low\nprobe,1,1,high,ns=1;s=probe\ncounter,0,0,low,,uint\n"+
			"flag,0,0,low\nlabel,0,0,low\nmissing,1,1,low\n"+
			"server_state,0,0,low,nsu=http://opcfoundation.org/UA/;i=2259")
	for name, expected := range map[string]string{
		"probe": "1.5", "counter": "18446744073709551614", "flag": "1", "label": "sensor_fault", "missing": "no_data",
		"server_state": "0",
	} {
		r.waitForValue(t, name, expected)
	}
	laterMs := time.Now().UnixMilli() + 1000
	r.WaitUntil(t, "the confirmation of a constant value", func() bool {
		return r.getLatest("gearbox_oil_temperature").timeMs > laterMs
	})

	for _, step := range [][2]string{
		{"BadSensorFailure", "sensor_fault"}, {"BadNoCommunication", "no_data"},
		{"UncertainLastUsableValue", "sensor_fault"}, {"GoodClamped", "7.25"},
	} {
		time.Sleep(20 * time.Millisecond) // The timestamp follows the previous one.
		sourceMs := time.Now().UnixMilli() - 20
		fmt.Fprintf(server.Input, `{"name": "probe", "value": 7.25, "status": %q, "time": %d}`+"\n", step[0], sourceMs)
		r.waitForValue(t, "probe", step[1])
		samples := r.getSamples("probe")
		first := len(samples) - 1
		for samples[first-1].text == step[1] {
			first--
		}
		if samples[first].timeMs != sourceMs {
			t.Errorf("%s has the time %d, expected %d", step[0], samples[first].timeMs, sourceMs)
		}
	}

	fmt.Fprintln(server.Input, `{"name": "missing", "value": 3}`)
	r.waitForValue(t, "missing", "3")
	r.checkOutage(t, "gearbox_oil_temperature", signalServer(t, server, syscall.SIGSTOP),
		signalServer(t, server, syscall.SIGCONT))
	r.checkOutage(t, "gearbox_oil_temperature", server.Kill, func() {
		server = StartOPCUAServer(t, port, pkiDirectory)
	})
	if !slices.IsSortedFunc(r.getSamples("gearbox_oil_temperature"), compareTimes) {
		t.Error("the times of a channel went backward")
	}

	server.Kill()
	StartOPCUAServer(t, port, t.TempDir())
	r.waitForLog(t, "is not the one in", 1)
}

func TestOPCUASecurityModesAndUsers(t *testing.T) {
	t.Parallel()
	port, pkiDirectory := peertest.ReservePort(t), t.TempDir()
	StartOPCUAServer(t, port, pkiDirectory, "--user", "scada:secret")
	settings := config.Source{
		URL: "opc.tcp://127.0.0.1:" + port, Username: "scada", PasswordFile: peertest.WriteFile(t, "secret\n"),
		ServerCertificate: filepath.Join(pkiDirectory, "server", "own", "certs", "certificate.pem"),
	}
	for _, settings.Security = range []string{config.SecurityNone, config.SecuritySign, config.SecuritySignAndEncrypt} {
		modeSettings := settings
		if settings.Security == config.SecurityNone {
			modeSettings.ServerCertificate, modeSettings.InsecurePassword = "", true
		}
		r, stop := startSource(t, Options{Settings: modeSettings, DataDirectory: t.TempDir()},
			"\nyaw_brake_state,0,0,low")
		r.waitForValue(t, "yaw_brake_state", "1")
		stop()
	}
	settings.PasswordFile = peertest.WriteFile(t, "mistyped")
	r, _ := startSource(t, Options{Settings: settings, DataDirectory: t.TempDir()}, "\nyaw_brake_state,0,0,low")
	r.waitForLog(t, "check the user", 1)
	if strings.Contains(r.GetLog(), "mistyped") {
		t.Error("the log holds the password")
	}
}

func TestModbusWithPymodbus(t *testing.T) {
	t.Parallel()
	port := peertest.ReservePort(t)
	var server *peertest.Server
	start := func() { server = peertest.StartServer(t, port, "bin/python", "testdata/modbus_server.py", port) }
	start()
	settings := config.Source{URL: "modbus://127.0.0.1:" + port, UnitID: new(uint8(7)), Timeout: time.Second}
	r, _ := startSource(t, Options{Settings: settings}, `,address,data_type,word_order,scale,offset,type,fault_values
		speed,1,1,high,40001,float32
		swapped,1,1,low,holding:2,float32,CDAB
		scaled,1,1,low,holding:4,int16,,0.5,100
		counter,0,0,low,holding:5,uint64,,,,uint
		negative,0,0,low,holding:9,int32,CDAB
		broken,1,1,low,holding:11,float32
		bit,0,0,low,holding:13.3
		beyond,1,1,low,holding:14,int16
		huge,1,1,low,input:0,float64
		sentinel,1,1,low,input:100,int16,,,,,0x8000
		tenth,0,0,low,input:101,int16,,0.1
		before,0,0,low,input:102,int16
		failure,0,0,low,input:103,int16
		between,0,0,low,input:104,uint32
		unreachable,0,0,low,input:106,int16
		after,0,0,low,input:107,int16
		vendor,0,0,low,input:108,int16
		coil,0,0,low,coil:1
		contact,0,0,low,10001`)
	for name, expected := range map[string]string{
		"speed":       "12.5",
		"swapped":     "-0.15625",
		"scaled":      "-7.5",
		"counter":     "18446744073709551614",
		"negative":    "-100000",
		"broken":      "sensor_fault",
		"bit":         "1",
		"beyond":      "no_data",
		"huge":        "1e+300",
		"coil":        "1",
		"contact":     "1",
		"sentinel":    "sensor_fault",
		"tenth":       "0.1",
		"before":      "2",
		"failure":     "sensor_fault",
		"between":     "262149",
		"unreachable": "no_data",
		"after":       "7",
		"vendor":      "sensor_fault",
	} {
		r.waitForValue(t, name, expected)
	}
	r.checkOutage(t, "speed", signalServer(t, server, syscall.SIGSTOP), signalServer(t, server, syscall.SIGCONT))
	r.checkOutage(t, "speed", server.Kill, start)
}

func TestMQTTWithMosquitto(t *testing.T) {
	t.Parallel()
	mosquitto := peertest.ConfigureMosquitto(t)
	broker := mosquitto.Start(t)
	publish := func(topic, payload string, flags ...string) {
		t.Helper()
		flags = append(flags, "-h", "127.0.0.1", "-p", mosquitto.Port, "--cafile", mosquitto.CertificatePath, "-u",
			mosquitto.Username, "-P", mosquitto.Password)
		if output, err := peertest.NewCommand(t, "bin/mosquitto_pub",
			append(flags, "-q", "1", "-t", topic, "-m", payload)...).CombinedOutput(); err != nil {
			t.Fatalf("mosquitto_pub: %v: %s", err, output)
		}
	}
	publish("plant/old", `{"old": 99}`, "-r")
	publish("plant/data", `{"time": 1799323200, "rotor": {"speed": 11}}`, "-r")

	const channels = ",address,topic\nspeed,1,1,high,rotor.speed\nstate,0,0,low,,plant/state\nold,0,0,low"
	settings := config.Source{
		URL: "mqtts://127.0.0.1:" + mosquitto.Port, Topic: "plant/#", Username: mosquitto.Username,
		PasswordFile: mosquitto.PasswordPath, ServerCertificate: mosquitto.CertificatePath,
	}
	r, _ := startSource(t, Options{Settings: settings}, channels)
	r.waitForValue(t, "speed", "11")
	publish("plant/data", "not JSON")
	publish("plant/data", `{"timestamp": "2027-01-07T12:00:00.100Z", "rotor": {"speed": null}, "state": 1}`)
	publish("plant/state", "9007199254740993")
	r.waitForValue(t, "state", "9007199254740993")
	r.checkSamples(t, "speed", sample{noonMs, "11"}, sample{noonMs + 100, "no_data"})
	r.checkSamples(t, "old")
	r.checkOutage(t, "state", broker.Kill, func() {
		mosquitto.Start(t)
		r.waitForLog(t, "connected to the source", 2)
		publish("plant/state", `{"state": 4}`)
	})

	settings.PasswordFile = peertest.WriteFile(t, "mistyped")
	r, _ = startSource(t, Options{Settings: settings}, channels)
	r.waitForLog(t, "the broker refused the connection", 1)
	settings.ServerCertificate = ""
	r, _ = startSource(t, Options{Settings: settings}, channels)
	r.waitForLog(t, "unknown authority", 1)
}
