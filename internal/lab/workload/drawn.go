package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

// drawnName is the workload whose site, storm and link all depend on the seed. A controller is
// judged on many of its seeds, so that it cannot be fitted to one scenario.
const drawnName = "drawn"

const (
	// baseKbps is the part of a drawn rate that does not grow with the site.
	baseKbps = 30
	// A drawn rate per turbine lies between those of 600 turbines on 150 kbps and on 4 Mbps.
	minTurbineKbps, maxTurbineKbps = 0.2, 6.6
)

// generator draws the parameters of a scenario.
type generator struct{ *rand.Rand }

func (g generator) drawUniform(low, high float64) float64 { return low + (high-low)*g.Float64() }

func (g generator) drawLogUniform(low, high float64) float64 {
	return math.Round(100*low*math.Pow(high/low, g.Float64())) / 100
}

func (g generator) drawOption(options ...float64) float64 { return options[g.IntN(len(options))] }

// draw replaces the defaults in b. deviceCount, unless it is 0, replaces the drawn size of the site.
func (b *builtIn) draw(seed uint64, deviceCount int) {
	g := generator{rand.New(rand.NewPCG(seed, 2))}
	b.deviceCount = cmp.Or(deviceCount, int(g.drawLogUniform(20, DefaultDeviceCount)))
	b.Storm = true
	b.StormShape = stormShape{
		CrossingS: defaultStormShape.CrossingS, CalmS: defaultStormShape.CalmS,
		RiseS: g.drawLogUniform(1, 60), PlateauS: g.drawLogUniform(10, 120), Height: g.drawUniform(0.4, 1.2),
	}
	b.DurationS = Seconds(math.Ceil(stormStart + b.StormShape.CrossingS + b.StormShape.getLength() + stormDecay))
	b.priorities = g.drawPriorities()

	turbineKbps := g.drawLogUniform(2*minTurbineKbps, maxTurbineKbps)
	getRate := func(turbineKbps float64) float64 { return math.Round(baseKbps + turbineKbps*float64(b.deviceCount)) }
	b.Link = linkemu.Conditions{
		RateKbps:    getRate(turbineKbps),
		DelayMs:     g.drawOption(20, 100, 300, 300, 300, 450),
		JitterMs:    g.drawOption(0, 0, 10, 30, 100, 300),
		QueueMs:     g.drawOption(50, 200, 600, 600, 2000),
		LossPercent: g.drawOption(0, 1, 1, 1, 3, 5),
		LossBurst:   g.drawOption(1, 1, 4),
	}
	for range g.IntN(4) {
		fadedKbps := getRate(g.drawLogUniform(minTurbineKbps, turbineKbps))
		b.Events = append(b.Events, g.drawLinkChange(b.DurationS, "rate_kbps", fadedKbps))
	}
	if g.IntN(4) == 0 {
		b.Events = append(b.Events,
			g.drawLinkChange(b.DurationS, "delay_ms", b.Link.DelayMs+g.drawOption(50, 150, 300)))
	}
}

// drawPriorities moves up to a third of the sensors to a random priority.
func (g generator) drawPriorities() []schema.Priority {
	movedShare := g.drawOption(0, 0, 0.1, 0.33)
	priorities := make([]schema.Priority, len(sensors))
	for index := range sensors {
		priorities[index] = sensors[index].Priority
		if g.Float64() < movedShare {
			priorities[index] = schema.Priority(g.IntN(schema.PriorityCount))
		}
	}
	return priorities
}

func (g generator) drawLinkChange(duration Seconds, field string, value float64) Event {
	start := Seconds(math.Round(g.drawUniform(15, float64(duration)-20)))
	return Event{
		AtS:    start,
		ForS:   new(min(Seconds(math.Round(g.drawLogUniform(5, 60))), duration-10-start)),
		Action: ActionSetLink,
		Link:   fmt.Appendf(nil, `{%q: %v}`, field, value),
	}
}
