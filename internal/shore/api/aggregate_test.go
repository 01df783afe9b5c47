package api_test

import (
	"math"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestCircularMeanOfNearlyOppositeDirectionsIsRightOrAbsent(t *testing.T) {
	c := apitest.New(t)
	channel := schema.Channel{Name: "yaw", Bound: 2, MaxBound: 2, Period: 360, Interval: time.Hour}
	first, second := c.AddDevice(site, "a", channel), c.AddDevice(site, "b", channel)
	reader := c.NewClient(apitest.ReadToken)
	for mean := 0.0; mean < 360; mean += 12.7 {
		for _, deviation := range []float64{80, 88.6, 89.3, 89.9} {
			first.Write(readings{"yaw": math.Mod(mean-deviation+360, 360)})
			second.Write(readings{"yaw": math.Mod(mean+deviation, 360)})
			actual := expect.Must(reader.GetAggregate(t.Context(), "fenmark/*/yaw")).Mean
			if actual == nil && deviation == 80 ||
				actual != nil && math.Abs(math.Remainder(actual.Value-mean, 360)) > actual.Bound {
				t.Fatalf("the mean of %v ± %v is %v", mean, deviation, actual)
			}
		}
	}
}

func TestAggregateAcceptsTwoSpellingsOfOneUnit(t *testing.T) {
	c := apitest.New(t)
	for name, unit := range map[string]string{"a": "°C", "b": "degC"} {
		c.AddDevice(site, name, schema.Channel{Name: "oil", Unit: unit}).Write(readings{"oil": 60.0})
	}
	aggregate, err := c.NewClient(apitest.ReadToken).GetAggregate(t.Context(), "fenmark/*/oil")
	expect.NoError(t, err)
	expect.Equal(t, "memberCount", aggregate.MemberCount, 2)
}
