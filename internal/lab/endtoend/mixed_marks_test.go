//go:build faults

package endtoend_test

import (
	"testing"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// A twin of the former release cannot decode the compact marks, so the other two would outvote it.
func TestHeldFlagsSurviveTheActivationOfCompactMarks(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.executables["twin-3"] = buildRelease(t, "a4617861")
	s := startSite(planned, deploy.DeviceGroup{})
	f, opened := &farm{operator: s.newOperator()}, s.openDevice(0)
	var readings []reading
	writeReadings := func() {
		for range 30 {
			index, quality := len(readings), device.QualityHeld
			if index%3 == 0 {
				quality = schema.Good
			}
			next := reading{time.Now().UnixMilli(), float64(index / 3)}
			readings = append(readings, next)
			s.requireSuccess(opened.WriteRow(next.timeMs, []device.Quality{quality},
				[]device.Value{schema.FloatValue(next.value)}))
			time.Sleep(100 * time.Millisecond)
		}
		s.requireSuccess(opened.WaitUntilSaved(t.Context()))
		s.expectHistory(speedStream, readings)
		f.expectAgreement()
	}
	writeReadings()
	f.switchRelease("twin-3", executable)
	for _, twin := range s.plan.Twins {
		s.waitForLog(twin.Name, `capabilities are active","site":"`+siteName)
	}
	writeReadings()
	f.switchTwins(executable)
	writeReadings()
	samples, _ := s.readHistory(s.client, speedStream)
	for index, sample := range samples {
		expect.Equal(t, "held flag", sample.IsHeld, index%3 != 0)
	}
	expect.Equal(t, "rejected segments", opened.Status().Rejections, 0)
}

// Such a device cannot parse a directive with capabilities.
func TestDeviceOfTheFormerReleaseWorksWhileCompactMarksAreActive(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.executables[deviceNode] = buildRelease(t, "a4617861")
	s := startSite(planned, deploy.DeviceGroup{})
	s.waitForLog("twin-1", "compact-marks")
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitUntilFresh(speedStream, "the start")
	s.expectHistory(speedStream, p.finish())
}
