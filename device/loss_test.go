package device_test

import (
	"context"
	"errors"
	"testing"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// overflowSpool returns a device that has dropped rows in an outage, which continues.
func overflowSpool(t *testing.T, site *testSite) *device.Device {
	site.setPaused(true)
	config := site.newConfig()
	config.SpoolMaxBytes = 64 << 10
	d := openDevice(t, config)
	for index := uint64(0); d.Status().RowsLost == 0; index++ {
		if err := d.Write(device.Uint("energy", index)); !device.IsWarning(err) {
			expect.NoError(t, err)
		}
	}
	return d
}

func (s *testSite) setPaused(isPaused bool) {
	s.runLocked(func() { s.gateways[0].isPaused, s.gateways[1].isPaused = isPaused, isPaused })
}

func waitUntilSaved(t *testing.T, d *device.Device) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testTimeout)
	defer cancel()
	err := d.WaitUntilSaved(ctx)
	expect.NoError(t, ctx.Err())
	return err
}

func TestEarlierLossFailsSyncAndEveryWait(t *testing.T) {
	t.Parallel()
	site := newSite(t)
	d := overflowSpool(t, site)
	syncErr := d.Sync()
	site.setPaused(false)
	for index, err := range []error{syncErr, waitUntilSaved(t, d), waitUntilSaved(t, d)} {
		if !errors.Is(err, device.ErrSpoolFull) {
			t.Errorf("error %d is %v, expected ErrSpoolFull", index, err)
		}
	}
}

func TestLossOfAnEarlierRunFailsTheRunThatReportsIt(t *testing.T) {
	t.Parallel()
	site := newSite(t)
	expect.NoError(t, overflowSpool(t, site).Close())
	site.setPaused(false)
	d := openDevice(t, site.newConfig())
	if waitUntilSaved(t, d) == nil {
		t.Error("WaitUntilSaved() = nil, expected the loss of the earlier run")
	}
	expect.NoError(t, d.Close(), waitUntilSaved(t, openDevice(t, site.newConfig())))
}
