package device_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const testTimeout = 20 * time.Second

func newSite(t testing.TB) *testSite {
	site := startTestSite()
	t.Cleanup(site.close)
	return site
}

func openDevice(t testing.TB, config device.Config) *device.Device {
	t.Helper()
	d, err := device.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { expect.NoError(t, d.Close()) })
	return d
}

func waitUntil(t testing.TB, d *device.Device, condition func(device.Status) bool) {
	t.Helper()
	expect.WaitUntil(t, func() bool {
		return condition(d.Status())
	}, func() string { return fmt.Sprintf("the status is %+v", d.Status()) })
}

// expectSaved waits for shore and expects exactly the energy readings 0 to count-1 in history.
func expectSaved(t *testing.T, site *testSite, d *device.Device, count int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	expect.NoError(t, d.WaitUntilSaved(ctx))
	site.runLocked(func() {
		values := map[device.Value]bool{}
		for _, sample := range site.shore.History["energy"] {
			values[sample.Value] = sample.Value < device.Value(count)
		}
		for value := range device.Value(count) {
			if !values[value] || len(site.shore.History["energy"]) != count {
				t.Fatalf("history has %d samples, expected %d with the value %d", len(site.shore.History["energy"]),
					count, value)
			}
		}
	})
}

func TestStandbyContinuesTheSegments(t *testing.T) {
	for name, fail := range map[string]func(*testGateway){
		"kill":  (*testGateway).kill,
		"pause": func(g *testGateway) { g.site.runLocked(func() { g.isPaused = true }) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := newSite(t)
			d, count := openDevice(t, site.newConfig()), 0
			// Both lanes open their segments before the failure, so any further keyframe is the failover's.
			waitUntil(t, d, func(status device.Status) bool { return status.Accepted && status.Keyframes == 2 })
			expect.NoError(t, d.Write(device.Uint("energy", 0)))
			failed := 0
			if d.Status().Gateway != site.listAddresses()[0] {
				failed = 1
			}
			fail(site.gateways[failed])
			waitUntil(t, d, func(status device.Status) bool {
				count++
				expect.NoError(t, d.Write(device.Int("energy", int64(count))))
				return status.Gateway == site.listAddresses()[1-failed] && status.Connected
			})
			expectSaved(t, site, d, count+1)
			if d.Status().Keyframes != 2 {
				t.Errorf("status %+v, expected one keyframe for each of two lanes", d.Status())
			}
		})
	}
}

func TestReadingsOfAnOutageArriveAfterARestart(t *testing.T) {
	site := newSite(t)
	site.runLocked(func() { site.gateways[0].isPaused, site.gateways[1].isPaused = true, true })
	d := openDevice(t, site.newConfig())
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			for index := range 50 {
				if err := errors.Join(d.Write(device.Int("energy", int64(writer*50+index))), d.Sync()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if _, err := device.Open(site.newConfig()); err == nil || !strings.Contains(err.Error(), "another running device") {
		t.Errorf("second Open() = %v, expected an error that names the lock", err)
	}
	expect.NoError(t, d.Close())
	if err := d.Write(); !errors.Is(err, device.ErrClosed) || device.IsWarning(err) {
		t.Errorf("Write() after Close() = %v, expected ErrClosed", err)
	}
	site.runLocked(func() { site.gateways[0].isPaused, site.gateways[1].isPaused = false, false })
	config := site.newConfig()
	config.Channels = config.Channels[:1]
	expectSaved(t, site, openDevice(t, config), 200)
}

func TestRefusalReachesTheCaller(t *testing.T) {
	for cause, refuse := range map[string]func(*testSite, *testGateway, bool){
		"in use": func(site *testSite, _ *testGateway, isRefused bool) {
			site.shore.Refusal = map[bool]string{true: "name is in use"}[isRefused]
		},
		"connected": func(_ *testSite, g *testGateway, isRefused bool) {
			g.refusal = map[bool]string{true: "name is connected"}[isRefused]
		},
		"certificate": func(site *testSite, g *testGateway, isRefused bool) {
			g.credential.SetRevoked(map[bool][]string{
				true: {expect.Must(pki.Load(site.getPath("wtg0001.pem"))).Serial},
			}[isRefused])
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			site := newSite(t)
			setRefused := func(isRefused bool) {
				site.runLocked(func() {
					refuse(site, site.gateways[0], isRefused)
					refuse(site, site.gateways[1], isRefused)
				})
			}
			setRefused(true)
			d := openDevice(t, site.newConfig())
			waitUntil(t, d, func(status device.Status) bool { return strings.Contains(status.Refusal, cause) })
			if err := d.Write(device.Uint("energy", 0)); !errors.Is(err, device.ErrRefused) || !device.IsWarning(err) {
				t.Fatalf("Write() = %v, expected the warning ErrRefused", err)
			}
			setRefused(false)
			expectSaved(t, site, d, 1)
			expect.NoError(t, d.Write(device.Uint("energy", 1)))
		})
	}
}

func TestInvalidRowsNameTheCauseAndTakeNothing(t *testing.T) {
	d := openDevice(t, newSite(t).newConfig())
	for cause, err := range map[string]error{
		`"sped" is not in`:   d.Write(device.Float("speed", 1), device.Float("sped", 1)),
		"has two samples":    d.Write(device.Fault("speed"), device.NoData("speed")),
		"1.5 does not fit":   d.Write(device.Float("energy", 1.5)),
		"-1 does not fit":    d.Write(device.Int("energy", -1)),
		"the years 1970 and": d.WriteAt(time.Time{}, device.Bool("energy", true)),
		"for 2 channels":     d.WriteRow(1, nil, nil),
	} {
		if !errors.Is(err, device.ErrInvalidRow) || device.IsWarning(err) || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v, expected ErrInvalidRow containing %q", err, cause)
		}
	}
	if status := d.Status(); status.RowsWritten != 0 {
		t.Errorf("status %+v, expected no rows", status)
	}
}

func TestOpenNamesTheCause(t *testing.T) {
	site := newSite(t)
	gatewayFile := site.getPath("gateway.pem")
	expect.NoError(t,
		os.WriteFile(gatewayFile,
			expect.Must(site.authority.Issue(pki.Name{Role: pki.RoleGateway, Site: "fenmark", Node: "g"})), 0o600))
	for cause, edit := range map[string]func(*device.Config){
		"are required":    func(c *device.Config) { c.Gateways = nil },
		"of Gateways":     func(c *device.Config) { c.Gateways = []string{"no-port"} },
		"bound NaN":       func(c *device.Config) { c.Channels[0].Bound = math.NaN() },
		"size limit 5":    func(c *device.Config) { c.SpoolMaxBytes = 5 },
		"not of a device": func(c *device.Config) { c.CredentialFile = gatewayFile },
	} {
		config := site.newConfig()
		edit(&config)
		if _, err := device.Open(config); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Open() = %v, expected an error containing %q", err, cause)
		}
	}
}
