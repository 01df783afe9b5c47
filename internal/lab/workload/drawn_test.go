package workload

import (
	"reflect"
	"testing"
)

func TestDrawnScenariosAreValidReproducibleAndVaried(t *testing.T) {
	sizes, rates := map[int]bool{}, map[float64]bool{}
	for seed := range uint64(100) {
		options := Options{Name: drawnName, Seed: seed}
		first, second := openWorkload(t, options), openWorkload(t, options)
		if !reflect.DeepEqual(first.Scenario, second.Scenario) || !reflect.DeepEqual(first.Devices, second.Devices) {
			t.Errorf("seed %d gives two different workloads", seed)
		}
		sizes[len(first.Devices)], rates[first.Scenario.Link.RateKbps] = true, true
	}
	if len(sizes) < 50 || len(rates) < 50 {
		t.Errorf("100 seeds give %d sizes and %d rates, expected at least 50 of each", len(sizes), len(rates))
	}
}
