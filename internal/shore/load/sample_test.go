package load

import (
	"testing"
	"time"
)

func TestNodeWithOneLaggingSiteIsSaturatedAlthoughSlotsAreFree(t *testing.T) {
	sample, areSaturated := NewNodeSample(0.3, []time.Duration{time.Second})
	if !sample.IsSaturated() || !areSaturated {
		t.Errorf("the sample is %+v, and areSitesSaturated %v", sample, areSaturated)
	}
}

func TestOneStuckSiteAmongOthersDoesNotSaturateItsNode(t *testing.T) {
	sample, areSaturated := NewNodeSample(0.3, []time.Duration{time.Minute, 0, time.Millisecond})
	if sample.IsSaturated() || areSaturated || sample.Delay > maxDelay {
		t.Errorf("the sample is %+v, and areSitesSaturated %v", sample, areSaturated)
	}
}
