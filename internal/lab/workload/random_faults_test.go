package workload

import (
	"reflect"
	"testing"
	"time"
)

func TestDrawnFaultsAreValidReproducibleAndDisjoint(t *testing.T) {
	events := DrawFaults(1, 10*time.Second, time.Hour)
	if len(events) != 359 {
		t.Fatalf("event count = %d, expected 359", len(events))
	}
	if !reflect.DeepEqual(events, DrawFaults(1, 10*time.Second, time.Hour)) ||
		reflect.DeepEqual(events, DrawFaults(2, 10*time.Second, time.Hour)) {
		t.Error("expected equal events for equal seeds only")
	}
	var previousEnd time.Duration
	for index, event := range events {
		if err := event.validate(&Scenario{}, []Device{{Name: "wtg0001"}}); err != nil {
			t.Errorf("events[%d]: %v", index, err)
		}
		if event.AtS.Duration() < previousEnd {
			t.Errorf("events[%d] starts at %v s, before the previous end of %v", index, event.AtS, previousEnd)
		}
		previousEnd, _ = event.GetEnd()
	}
}
