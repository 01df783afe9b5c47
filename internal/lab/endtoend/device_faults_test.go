//go:build faults

package endtoend_test

import (
	"fmt"
	"math"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// TestP3WrongTimestampsLoseNoReading gives second readings values whose intervals can overlap those
// of the first, so that only their identity tells them apart.
func TestP3WrongTimestampsLoseNoReading(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitUntilFresh(speedStream, "the start")
	p.stopStream()
	const rowCount = 20
	first, future := slices.Clone(p.readings), time.Now().Add(3*time.Second)
	for index := range rowCount {
		p.writeRow(future.Add(time.Duration(index)*time.Millisecond), 500)
		p.writeRow(time.UnixMilli(first[0].timeMs), first[0].value+1.0625*float64(index+1))
	}
	s.waitForStatus(fmt.Sprint(2*rowCount, " timestamps refused"))
	values, err := s.client.GetValues(t.Context(), speedStream)
	s.requireSuccess(err)
	expect.Equal(t, "as-of after the refused rows", values[0].AsOf.UnixMilli(), first[len(first)-1].timeMs)

	time.Sleep(time.Until(future) + time.Second)
	for index := range rowCount {
		p.writeRow(future.Add(time.Duration(index)*time.Millisecond), 501.0625)
	}
	readings := p.finish()
	// The next run does not know which timestamps this one has used.
	p = s.startProducer(deviceNode, "speed")
	for _, written := range first {
		p.writeRow(time.UnixMilli(written.timeMs), written.value-1.0625)
	}
	readings = append(readings, p.finish()...)
	s.expectHistory(speedStream, readings)

	// The newest reading holds for 250 ms, which must have passed.
	time.Sleep(time.Second)
	for _, length := range []time.Duration{time.Minute, 10 * time.Minute} {
		series, err := s.client.GetWindows(t.Context(), client.Query{Patterns: []string{speedStream}, From: s.start},
			length)
		s.requireSuccess(err)
		for _, window := range series[0].GetWindows() {
			fromMs, toMs := window.GetFrom().AsTime().UnixMilli(), window.GetTo().AsTime().UnixMilli()
			count, expectedMean := computeWindow(readings, fromMs, toMs)
			if mean := window.GetMean(); window.GetGoodCount() != count ||
				math.Abs(mean.GetValue()-expectedMean) > mean.GetBound() {
				t.Errorf("the window is {%v}, expected %v readings with a mean of %v", window, count, expectedMean)
			}
		}
	}
}

// computeWindow returns the count and the mean by time of the readings of a high channel without an
// interval. Readings with one time share the time until the next, or 250 ms if that is above 2 s.
func computeWindow(readings []reading, fromMs, toMs int64) (count uint64, mean float64) {
	var sum, weight float64
	for _, written := range readings {
		distanceMs, shareCount := int64(math.MaxInt64), 0.0
		for _, other := range readings {
			if other.timeMs == written.timeMs {
				shareCount++
			} else if other.timeMs > written.timeMs {
				distanceMs = min(distanceMs, other.timeMs-written.timeMs)
			}
		}
		if distanceMs > 2000 {
			distanceMs = 250
		}
		share := float64(max(min(written.timeMs+distanceMs, toMs)-max(written.timeMs, fromMs), 0)) / shareCount
		sum, weight = sum+share*written.value, weight+share
		if written.timeMs >= fromMs && written.timeMs < toMs {
			count++
		}
	}
	return count, sum / weight
}

func TestSecondDeviceWithOneNameIsRefusedAndSpools(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	const copyNode = deviceNode + "-copy"
	s.requireSuccess(os.CopyFS(s.getPath(copyNode), os.DirFS(s.getPath(deviceNode))))
	first := s.startProducer(deviceNode, "speed")
	first.startStream(0)
	s.waitUntilFresh(speedStream, "the start")
	second, start := s.startProducer(copyNode, "speed"), time.Now()
	second.startStream(1000)
	s.waitForStatus("name was in use")
	t.Logf("`twinsync status` reported the second device after %v", time.Since(start).Round(100*time.Millisecond))
	s.waitForLog(gatewayNode, `another device named \"pump\"`)
	s.waitForLog(copyNode, "refused")
	for range 20 {
		if value := s.waitUntilFresh(speedStream, "the previous value"); value.Number.Float() > 500 {
			t.Fatalf("the value is {%v}, expected one of the first device", value.GetProto())
		}
	}
	readings := first.finish()
	s.waitUntilFresh(speedStream, "the first device stopped")
	s.expectHistory(speedStream, append(readings, second.finish()...))
}

func TestChangedChannelListKeepsSpooledReadings(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	writeChannels := func(lines string) {
		s.requireSuccess(os.WriteFile(s.getPath(deviceNode, "channels.csv"),
			[]byte("channel,unit,bound,max_bound,priority\n"+lines), 0o600))
	}
	writeChannels("speed,rpm,0.5,2,high\noil,degC,0.1,1,low\n")
	before := s.startProducer(deviceNode, "speed", "oil")
	before.startStream(0)
	s.waitUntilFresh(speedStream, "the start")
	s.stopNode(gatewayNode, syscall.SIGKILL)
	time.Sleep(2 * time.Second)
	before.stopStream()
	s.requireSuccess(before.input.Close())
	s.waitForLog(deviceNode, "standard input has ended")
	s.stopNode(deviceNode, syscall.SIGKILL)

	// One channel is new, one is gone, and one has another position, bound and priority.
	writeChannels("flow,l/s,0.2,1,high\nspeed,rpm,0.05,1,normal\n")
	after := s.startProducer(deviceNode, "flow", "speed")
	after.startStream(1000)
	s.startNode("gateway", gatewayNode, nil)
	s.waitUntilFresh(deviceNode+"/flow", "the gateway's start")
	expect.Equal(t, "bound of speed", s.waitUntilFresh(speedStream, "flow").Bound, 0.05)
	s.requireSuccess(findText(s.runCommand("announcements", "--lanes"), "speed 0.5 -> 0.05"))
	s.expectHistory(deviceNode+"/flow", after.finish())
	s.expectHistory(deviceNode+"/oil", before.readings)
	s.expectHistory(speedStream, append(before.readings, after.readings...))
}

func TestFullSpoolLeavesExactlyALostGap(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{SpoolMaxBytes: spool.MinMaxBytes})
	s.stopNode(gatewayNode, syscall.SIGKILL)
	p := s.startProducer(deviceNode, "speed")
	for index := range 5000 {
		p.writeRow(s.start.Add(time.Duration(index)*100*time.Millisecond), float64(index%97))
	}
	s.waitForLog(deviceNode, "spool is full")
	p.startStream(0)
	s.startNode("gateway", gatewayNode, nil)
	s.waitUntilFresh(speedStream, "the gateway's start")
	var samples []client.HistorySample
	var gaps []*apiv1.Gap
	waitUntil(t, func() error {
		samples, gaps = s.readHistory(s.client,
			speedStream)
		if samples[0].TimeMs > s.start.Add(500*time.Second).UnixMilli() {
			return fmt.Errorf("the first sample is %+v, expected one from the outage", samples[0])
		}
		return nil
	})
	lostCount := int(samples[0].TimeMs-s.start.UnixMilli()) / 100
	s.waitForStatus(fmt.Sprint(lostCount, " rows lost"))
	s.expectHistory(speedStream, p.finishWithLoss("spool is full")[lostCount:])
	_, gaps = s.readHistory(s.client, speedStream)
	if gap := gaps[0]; gap.GetReason() != apiv1.GapReason_GAP_REASON_LOST ||
		gap.GetFrom().AsTime().UnixMilli() != s.start.UnixMilli() ||
		gap.GetTo().AsTime().UnixMilli() != samples[0].TimeMs {
		t.Errorf("the first gap is {%v}, expected a lost one from %v to the first sample, %+v", gap, s.start,
			samples[0])
	}
	t.Logf("%d rows were lost", lostCount)
}

// finishWithLoss ends the input of a device that has lost rows. It must exit with status 1 and name cause.
func (p *producer) finishWithLoss(cause string) []reading {
	p.t.Helper()
	p.stopStream()
	p.requireSuccess(p.input.Close())
	if err := p.waitForExit(p.node); fmt.Sprint(err) != "exit status 1" {
		p.t.Fatalf("the device ended with %v, expected exit status 1", err)
	}
	p.waitForLog(p.node, " rows were lost: "+cause)
	return p.readings
}
