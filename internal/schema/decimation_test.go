package schema

import "testing"

func TestIsEvent(t *testing.T) {
	good := func(number float64) QualifiedValue { return QualifiedValue{Good, FloatValue(number)} }
	bounded, counter := Channel{Bound: 1}, Channel{Kind: Int, IsCounter: true}
	guards := []float64{5, 10}
	for name, item := range map[string]struct {
		channel           Channel
		previous, current QualifiedValue
		guards            []float64
		expected          bool
	}{
		"first sample":   {bounded, QualifiedValue{}, good(0), nil, true},
		"bounded change": {bounded, good(1), good(100), nil, false},
		"fault":          {bounded, good(0), QualifiedValue{Quality: SensorFault}, nil, true},
		"lasting fault": {
			bounded, QualifiedValue{Quality: NoData}, QualifiedValue{Quality: NoData}, guards, false,
		},
		"status code":            {Channel{Kind: Int}, QualifiedValue{Good, 1}, QualifiedValue{Good, 2}, nil, true},
		"constant status code":   {Channel{Kind: Int}, QualifiedValue{Good, 1}, QualifiedValue{Good, 1}, nil, false},
		"exact float":            {Channel{MaxBound: 1}, good(1), good(1.5), nil, true},
		"counter":                {counter, QualifiedValue{Good, 1}, QualifiedValue{Good, 2}, nil, false},
		"counter's fault":        {counter, QualifiedValue{Good, 1}, QualifiedValue{Quality: NoData}, nil, true},
		"counter across a guard": {counter, QualifiedValue{Good, 4}, QualifiedValue{Good, 6}, guards, true},
		"counter beyond 2^53": {
			counter, QualifiedValue{Good, 1 << 60}, QualifiedValue{Good, 1<<60 + 1}, []float64{1 << 60}, true,
		},
		"between guards":  {bounded, good(6), good(9), guards, false},
		"across a guard":  {bounded, good(9.9), good(10.1), guards, true},
		"up to a guard":   {bounded, good(4), good(5), guards, true},
		"down to a guard": {bounded, good(6), good(5), guards, true},
	} {
		if isEvent := item.channel.IsEvent(item.previous, item.current, item.guards); isEvent != item.expected {
			t.Errorf("%s: IsEvent = %v, expected %v", name, isEvent, item.expected)
		}
	}
}

func TestDecimationSettingsSurviveTheEncoding(t *testing.T) {
	for _, channel := range []Channel{{Name: "a", IsCounter: true}, {Name: "a", ForbidsDecimation: true}} {
		original, err := New([]Channel{channel, {Name: "b"}, {Name: "c", Priority: Low}})
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := Parse(original.Append(nil))
		if err != nil || parsed.Channels[0] != channel {
			t.Fatalf("parsed %+v with error %v, expected %+v", parsed, err, channel)
		}
		if parsed.Lanes[High].AllowsDecimation() == channel.ForbidsDecimation || !parsed.Lanes[Low].AllowsDecimation() {
			t.Errorf("%+v: the setting must apply to the channel's lane and to no other", channel)
		}
	}
}
