package truth

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
)

func TestSurgeMeterTimesTheFirstWideningThatWasSentAfterTheStep(t *testing.T) {
	scenario := &workload.Scenario{Link: linkemu.Conditions{DelayMs: 300}}
	meter, idleMeter := NewSurgeMeter(scenario, 1000, 40*time.Second), NewSurgeMeter(scenario, 1000, 0)
	for _, m := range []*SurgeMeter{&meter, &idleMeter} {
		m.ObserveAnnouncement(41_299, 0, 1)
		m.ObserveAnnouncement(41_400, 1, 0)
		m.ObserveAnnouncement(41_450, 1, 1)
		m.ObserveAnnouncement(41_520, 0, 2)
		m.ObserveAnnouncement(41_600, 0, 2)
	}
	if meter.ResponseMs == nil || *meter.ResponseMs != 220 || idleMeter.ResponseMs != nil {
		t.Errorf("the meters are %+v with a surge and %+v without, expected 220 ms and no response", meter, idleMeter)
	}
}
