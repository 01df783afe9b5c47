package workload

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPartsDivideAFleetWithoutChangingItsSites(t *testing.T) {
	options := Options{Name: "fleet", SiteCount: 12, Seed: 3}
	describe := func(part Part, seeds map[string]uint64) (outageCount int, readRate float64) {
		options.Part = part
		fleet := expect.Must(OpenFleet(options))
		defer func() { expect.NoError(t, fleet.Close()) }()
		for _, site := range fleet.Sites {
			_, isListed := seeds[site.Name]
			expect.Equal(t, "is in two parts", isListed, false)
			seeds[site.Name] = site.Options.Seed
		}
		expect.Equal(t, "has sites", len(fleet.Sites) > 0, true)
		// Every part has the zone's fault.
		return len(fleet.Scenario.Events) - 1, fleet.Scenario.Readers.PointReadsPerS
	}
	expectedSeeds, seeds := map[string]uint64{}, map[string]uint64{}
	outageCount, readRate := describe(Part{}, expectedSeeds)
	for number := 1; number <= 3; number++ {
		count, rate := describe(Part{number, 3}, seeds)
		outageCount, readRate = outageCount-count, readRate-rate
	}
	expect.Equal(t, "seeds", seeds, expectedSeeds)
	expect.Equal(t, "outages in no part", outageCount, 0)
	expect.Equal(t, "reads in no part", readRate, 0)
}

func TestMalformedPartIsRefused(t *testing.T) {
	for _, text := range []string{"", "2", "0/3", "4/3", "1/3x"} {
		expect.Equal(t, "has an error for "+text, new(Part).Set(text) != nil, true)
	}
}
