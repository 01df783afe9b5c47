package codec

import (
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
)

func TestRescaledModelKeepsItsSaving(t *testing.T) {
	data, err := trainTestModel(2, siteSignal{gain: 12})
	original := parseTestModel(t, data, err)
	channels := slices.Clone(testSchema.Channels)
	for index, factor := range map[int]float64{0: 0.5, 1: 2, 3: 3, 5: 0.5} {
		channels[index].Bound, channels[index].MaxBound = factor*channels[index].Bound, factor*channels[index].MaxBound
	}
	changed, err := schema.New(channels)
	if err != nil {
		t.Fatal(err)
	}
	data, err = train.Rescale(data, testSchema, changed)
	rescaled := parseTestModel(t, data, err)
	measure := func(model *Model) float64 {
		s := newSite(nil, 3)
		for priority := range s.lanes {
			s.lanes[priority] = newSegment(changed.Lanes[priority].Channels...)
		}
		s.lanes[schema.Normal].high = s.lanes[schema.High]
		s.setModels(model)
		s.measure(t, 7, schema.Parameters{})
		return s.measure(t, 20, schema.Parameters{Level: 4})[schema.Normal]
	}
	bits := measure(rescaled)
	checkCost(t, "against no model", bits, 0.75*measure(nil))
	checkCost(t, "against the model of the former bounds", bits, 0.75*measure(original))
}

func TestCostRatioShowsWeatherThatTheModelHasNotSeen(t *testing.T) {
	for _, c := range []struct{ trainedGain, minRatio, maxRatio float64 }{{12, 0.7, 1.3}, {1, 2, 100}} {
		data, err := trainTestModel(2, siteSignal{gain: c.trainedGain})
		model := parseTestModel(t, data, err)
		s := newSite(model, 3)
		s.measure(t, 10, schema.Parameters{})
		ratio, _ := NewCostMeter(model).MeasureRatio(s.lanes[schema.High].decoder)
		if ratio < c.minRatio || ratio > c.maxRatio {
			t.Errorf("the ratio is %v, expected %+v", ratio, c)
		}
	}
}
