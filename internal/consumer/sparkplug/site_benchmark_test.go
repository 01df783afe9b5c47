//go:build interop

package sparkplug

import (
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

var (
	siteDeviceCount = flag.Int("devices", workload.DefaultDeviceCount, "devices in BenchmarkSite")
	siteWorkload    = flag.String("workload", "normal", "built-in workload of BenchmarkSite")
	siteBinary      = flag.String("binary", "", "twinsync for the benchmarks, on a machine that cannot build it")
	siteDuration    = flag.Duration("duration", 30*time.Second, "length of each measurement of BenchmarkSite")
)

const warmUpDuration = 10 * time.Second

// startProgram runs binary until stop is called or the benchmark ends.
func startProgram(b *testing.B, binary string, arguments ...string) (stop func() *os.ProcessState) {
	command := exec.Command(binary, arguments...)
	command.Stderr = os.Stderr
	expect.NoError(b, command.Start())
	stop = func() *os.ProcessState {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
		return command.ProcessState
	}
	b.Cleanup(func() { stop() })
	return stop
}

// siteDevice regenerates a simulated device's readings, to check what the host receives.
type siteDevice struct {
	channels map[string]int
	priority []schema.Priority
	source   workload.Source
	// rows holds the newest readings by their time from the start.
	rows         map[int64]*schema.RowTable
	generatedMs  int64
	newestHighMs int64
}

func (d *siteDevice) getRow(b *testing.B, timeMs int64) *schema.RowTable {
	const retentionMs = 30_000
	for d.generatedMs < timeMs {
		row := new(schema.RowTable)
		expect.NoError(b, d.source.Next(row))
		d.generatedMs, d.rows[row.Times[0]] = row.Times[0], row
		delete(d.rows, d.generatedMs-retentionMs)
	}
	return d.rows[timeMs]
}

func openSiteDevices(b *testing.B, workloadName string) map[string]*siteDevice {
	w, err := workload.Open(workload.Options{Name: workloadName, DeviceCount: *siteDeviceCount, Endless: true})
	expect.NoError(b, err)
	devices := map[string]*siteDevice{}
	for index, description := range w.Devices {
		d := &siteDevice{channels: map[string]int{}, rows: map[int64]*schema.RowTable{}, generatedMs: -1}
		for position, channel := range description.Channels {
			d.channels[channel.Name], d.priority = position, append(d.priority, channel.Priority)
		}
		d.source, err = w.OpenSource(index)
		expect.NoError(b, err)
		devices[description.Name] = d
	}
	return devices
}

// siteDemo is a running demo.
type siteDemo struct {
	binary, directory string
	start             time.Time
}

func startDemo(b *testing.B, workloadName string) *siteDemo {
	demo := &siteDemo{binary: *siteBinary, directory: filepath.Join(b.TempDir(), "demo")}
	if demo.binary == "" {
		demo.binary = filepath.Join(b.TempDir(), "twinsync")
		build := exec.Command("go", "build", "-o", demo.binary, "../../../cmd/twinsync")
		if output, err := build.CombinedOutput(); err != nil {
			b.Fatalf("go build: %v: %s", err, output)
		}
	}
	startProgram(b, demo.binary, "demo", "--data-dir", demo.directory, "--workload", workloadName, "--devices",
		fmt.Sprint(*siteDeviceCount))
	newTestHost(b).waitUntil("the demo", func() bool {
		run, err := runfile.Read(demo.directory)
		if err == nil {
			demo.start, err = time.Parse(runfile.TimeLayout, run.StartTime)
		}
		return err == nil
	})
	return demo
}

func (d *siteDemo) startPublisher(b *testing.B, m *peertest.Mosquitto, options ...string) func() *os.ProcessState {
	return startProgram(b, d.binary, append([]string{
		"sparkplug", "--state-dir=", "--data-dir", d.directory, "--broker", "mqtts://127.0.0.1:" + m.Port,
		"--broker-ca", m.CertificatePath, "--broker-username", m.Username, "--broker-password-file", m.PasswordPath,
	}, options...)...)
}

// BenchmarkSite publishes a whole demo through Mosquitto with TLS, and checks every number that a
// host receives against the true reading. Run it with -benchtime 1x.
func BenchmarkSite(b *testing.B) {
	demo := startDemo(b, *siteWorkload)
	for _, option := range []string{"--newest-only=false", "--newest-only=true"} {
		b.Run(strings.TrimPrefix(option, "--"), func(b *testing.B) {
			m := peertest.ConfigureMosquitto(b)
			m.Start(b)
			measureSite(b, m, demo.start.UnixMilli(), func() func() *os.ProcessState {
				return demo.startPublisher(b, m, option)
			})
		})
	}
}

func measureSite(b *testing.B, m *peertest.Mosquitto, startMs int64, startPublisher func() func() *os.ProcessState) {
	host, devices := newTestHost(b), openSiteDevices(b, *siteWorkload)
	for _, d := range devices {
		d.getRow(b, time.Now().UnixMilli()-startMs)
	}
	var metricCount, staleCount, byteCount float64
	host.visit = func(g *tag) {
		d := devices[g.device]
		channel := d.channels[g.name]
		metricCount++
		if g.quality == qualityStale {
			staleCount++
		}
		if d.priority[channel] == schema.High {
			d.newestHighMs = max(d.newestHighMs, g.value.TimestampMs)
		}
		if !g.value.IsNull {
			row, number := d.getRow(b, g.value.TimestampMs-startMs), schema.Value(g.value.Bits)
			host.require(row != nil &&
				(number == row.Values[channel] ||
					math.Abs(number.Float()-row.Values[channel].Float()) <= g.bound && g.bound > 0),
				"a value is within its bound of the reading at its timestamp")
		}
	}
	subscribeToGroup(b, loadBroker(b, m), func(topic string, data []byte) {
		host.receive(topic, data)
		host.withLock(func() { byteCount += float64(len(data)) })
	})
	launchedAt, stopPublisher := time.Now(), startPublisher()
	host.waitForMessages(DeviceBirth, len(devices))
	time.Sleep(warmUpDuration)

	host.withLock(func() {
		metricCount, staleCount = 0, 0
		byteCount = 0
	})
	lags := hdrhistogram.New(1, time.Hour.Milliseconds(), 3)
	for now, end := time.Now(),
		time.Now().Add(*siteDuration); now.Before(end); now = now.Add(check.SampleIntervalMs * time.Millisecond) {
		time.Sleep(time.Until(now))
		host.withLock(func() {
			for _, d := range devices {
				_ = lags.RecordValue(max(now.UnixMilli()-max(d.newestHighMs, startMs), 0))
			}
		})
	}
	host.withLock(func() {
		b.ReportMetric(metricCount/siteDuration.Seconds(), "metrics/s")
		b.ReportMetric(byteCount/siteDuration.Seconds()/1e6, "MB/s")
		b.ReportMetric(staleCount, "stale-metrics")
		b.ReportMetric(float64(host.messageCounts[NodeBirth]), "NBIRTHs")
	})
	for _, quantile := range []float64{50, 99, 100} {
		b.ReportMetric(float64(lags.ValueAtQuantile(quantile)), fmt.Sprintf("high-lag-p%v-ms", quantile))
	}
	usage := stopPublisher()
	b.ReportMetric(float64(usage.UserTime()+usage.SystemTime())/float64(time.Since(launchedAt)), "publisher-cores")
	b.ReportMetric(0, "ns/op")
}
