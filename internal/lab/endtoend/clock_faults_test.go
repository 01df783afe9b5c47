//go:build faults

package endtoend_test

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/lab/supervise"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
)

// restartTwins kills all twins, and after downtime starts them with their wall clocks offset. The
// result steps all those clocks.
func (s *site) restartTwins(downtime time.Duration, offsets ...time.Duration) (stepClocks func(time.Duration)) {
	for _, twin := range s.plan.Twins {
		s.stopNode(twin.Name, syscall.SIGKILL)
	}
	time.Sleep(downtime)
	var inputs []io.Writer
	stepClock := func(input io.Writer, offset time.Duration) {
		fault := supervise.Fault{Action: supervise.ClockStep, OffsetSeconds: offset.Seconds()}
		s.requireSuccess(json.NewEncoder(input).Encode(fault))
	}
	for index, twin := range s.plan.Twins {
		reader, writer, err := os.Pipe()
		s.requireSuccess(err)
		s.t.Cleanup(func() { _ = errors.Join(reader.Close(), writer.Close()) })
		stepClock(writer, offsets[index])
		s.startNode("twin", twin.Name, reader, supervise.Environment+"=1")
		inputs = append(inputs, writer)
	}
	return func(offset time.Duration) { stepClock(io.MultiWriter(inputs...), offset) }
}

func (s *site) waitForSpeed() (value *client.Value) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		values, err := s.client.GetValues(s.t.Context(), speedStream)
		if err == nil {
			value = &values[0]
		}
		return err
	})
	return value
}

func TestP2ValueFromBeforeAStartWithSlowClocksIsStale(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][]time.Duration{
		{-time.Minute, -time.Minute, 0}, {-time.Minute, -time.Minute, -time.Minute},
	} {
		s := newSite(t, deploy.DeviceGroup{})
		p := s.startProducer(deviceNode, "speed")
		p.startStream(0)
		s.waitUntilPlaced()
		s.waitUntilFresh(speedStream, "the start")
		p.stopStream()
		stepClocks := s.restartTwins(5*time.Second, offsets...)
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			askedAt := time.Now()
			if value := s.waitForSpeed(); !value.IsStale() || value.GetAge() < askedAt.Sub(value.AsOf) {
				t.Fatalf("with clock offsets %v, a value from %v ago is {%v}", offsets, askedAt.Sub(value.AsOf),
					value.GetProto())
			}
		}
		if offsets[2] != 0 {
			stepClocks(time.Minute)
		}
		p.startStream(0)
		s.waitUntilFresh(speedStream, "the start with slow clocks")
	}
}

func TestClocksThatWereSlowBeforeAPowerLossLeaveClusterTimeRight(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	s.waitUntilPlaced()
	stepClocks := s.restartTwins(0, 0, 0, 0)
	s.startProducer(deviceNode, "speed").startStream(0)
	s.waitUntilFresh(speedStream, "the start")
	stepClocks(-time.Minute)
	time.Sleep(8 * time.Second)
	s.restartTwins(0, 0, 0, 0)
	s.waitUntilFresh(speedStream, "the start with corrected clocks")
}

// openDevice runs the site's device in this process, with its wall clock offset.
func (s *site) openDevice(offset time.Duration) *device.Device {
	s.t.Helper()
	var settings config.Device
	s.requireSuccess(config.Load(s.getPath(deviceNode, "config.yaml"), &settings))
	opened, err := device.Open(device.Config{
		CredentialFile: settings.Credential,
		DataDirectory:  settings.DataDirectory,
		Gateways:       settings.Gateways,
		Channels:       []device.Channel{{Name: "speed", Unit: "rpm", Bound: 0.5, MaxBound: 2, Priority: device.High}},
		WallClock:      func() int64 { return time.Now().Add(offset).UnixMilli() },
	})
	s.requireSuccess(err)
	s.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func TestSourceClockUpToTwoSecondsAheadIsLive(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	s.waitUntilPlaced()
	for _, skew := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 1950 * time.Millisecond} {
		writtenAt := time.Now()
		p.writeRow(writtenAt.Add(skew), 1)
		waitUntil(t, func() error {
			if value := s.waitForSpeed(); value.AsOf.UnixMilli() != writtenAt.Add(skew).UnixMilli() {
				return errors.New("the row is not live")
			}
			return nil
		})
		// The device had read the row before it became live.
		liveAt := time.Now()
		sampleCount := 0
		query := client.Query{Patterns: []string{speedStream}, From: s.start}
		s.requireSuccess(s.client.ReadHistory(t.Context(), query, func(series *client.Series) error {
			sampleCount += len(series.Samples)
			return nil
		}))
		time.Sleep(100 * time.Millisecond)
		minAge := time.Since(liveAt)
		if age := s.waitForSpeed().GetAge(); age < minAge || sampleCount != len(p.readings) {
			t.Errorf("with a skew of %v, the age is %v after %v, and the default range has %d of %d samples",
				skew, age, minAge, sampleCount, len(p.readings))
		}
	}
}

func TestFutureRowsFromBeforeTheFirstHeartbeatAreReported(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	s.stopNode(gatewayNode, syscall.SIGKILL)
	opened := s.openDevice(0)
	writeRow := func(skew time.Duration) error {
		time.Sleep(2 * time.Millisecond)
		return opened.WriteAt(time.Now().Add(skew), device.Float("speed", 1))
	}
	for range 7 {
		s.requireSuccess(writeRow(3 * time.Second))
	}
	s.startNode("gateway", gatewayNode, nil)
	s.waitForStatus("7 timestamps refused")
	if err := writeRow(0); !errors.Is(err, device.ErrTimestampFuture) || findText(err.Error(), "7 rows") != nil {
		t.Errorf("the next write returned %v, expected a report of 7 future rows", err)
	}
	s.requireSuccess(writeRow(0))
	s.waitForSpeed()
}

func TestRowsOfARunThatNeverReachedShoreHaveEstimatedTimes(t *testing.T) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	s.stopNode(gatewayNode, syscall.SIGKILL)
	var opened *device.Device
	var writeTimes []time.Time
	for run, offset := range []time.Duration{0, 45 * time.Second} {
		if opened != nil {
			s.requireSuccess(opened.Close())
		}
		opened = s.openDevice(offset)
		writeTimes = append(writeTimes, time.Now())
		s.requireSuccess(opened.Write(device.Float("speed", float64(run))))
		time.Sleep(time.Second)
	}
	s.startNode("gateway", gatewayNode, nil)
	s.requireSuccess(opened.WaitUntilSaved(t.Context()))
	samples, _ := s.readHistory(s.client, speedStream)
	if len(samples) != len(writeTimes) {
		t.Fatalf("history is %+v, expected one sample per run", samples)
	}
	for run, sample := range samples {
		if timeError := time.UnixMilli(sample.TimeMs).Sub(writeTimes[run]); timeError.Abs() > time.Second ||
			sample.IsTimeEstimated != (run == 0) {
			t.Errorf("the sample of run %d is %+v, %v from its write", run, sample, timeError)
		}
	}
}
