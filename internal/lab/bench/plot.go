package bench

import (
	"bytes"
	"fmt"
	"html"
	"math"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

// The plot's geometry, in pixels.
const (
	plotWidth, plotLeft, plotRight = 900, 60, 20
	panelHeight, panelGap          = 130, 50
)

// lineStyles differ in dash pattern as well as colour.
var lineStyles = [...]string{
	`stroke="#0072b2"`, `stroke="#d55e00" stroke-dasharray="6 3"`, `stroke="#009e73" stroke-dasharray="2 2"`,
}

type point struct{ seconds, value float64 }

type series struct {
	name   string
	points []point
}

type panel struct {
	title  string
	series []series
}

// RenderPlot returns an SVG image of link use, widened and stale streams, and lag over the run.
func (r *Result) RenderPlot() []byte {
	panels := []panel{
		{"Link, kbps", []series{
			{"uplink", getRatePoints(r.uplinkBytes)}, {"link rate", r.linkRates},
			{"downlink", getRatePoints(r.downlinkBytes)},
		}},
		r.newLagPanel("Streams widened, %", func(c *check.LagCounts) float64 {
			return 100 - 100*c.GetFraction(c.NominalCount)
		}),
		r.newLagPanel("Streams stale, %", func(c *check.LagCounts) float64 {
			return 100 - 100*c.GetFraction(c.FreshCount)
		}),
		r.newLagPanel("Worst lag, s", func(c *check.LagCounts) float64 { return float64(c.MaxLagMs) / 1000 }),
	}
	image := &plot{duration: r.DurationS}
	height := panelGap + len(panels)*(panelHeight+panelGap)
	image.printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`,
		plotWidth, height)
	image.printf(`<rect width="100%%" height="100%%" fill="white"/>`)
	for index, phase := range r.Phases[1:] {
		x := image.getX(phase.AtS)
		image.printf(`<path d="M%.1f %dV%d" stroke="#999"><title>%s</title></path>`, x, panelGap, height-panelGap,
			html.EscapeString(phase.Event))
		image.printf(`<text x="%.1f" y="%d" font-size="10" text-anchor="middle">%s</text>`, x, height-20+index%2*12,
			html.EscapeString(phase.Event))
	}
	for index, panel := range panels {
		image.drawPanel(panel, float64(panelGap+index*(panelHeight+panelGap)))
	}
	image.printf(`</svg>`)
	return image.Bytes()
}

// getRatePoints averages the link emulator's byte counts over half seconds.
func getRatePoints(intervals []int64) (points []point) {
	const groupSize = 5
	seconds := linkemu.IntervalLength.Seconds()
	for first := 0; first+groupSize <= len(intervals); first += groupSize {
		points = append(points, point{
			(float64(first) + groupSize/2.0) * seconds, getKbps(intervals[first : first+groupSize]),
		})
	}
	return points
}

func (r *Result) newLagPanel(title string, getValue func(*check.LagCounts) float64) panel {
	result := panel{title: title}
	for priority := range schema.Priority(schema.PriorityCount) {
		line := series{name: priority.String()}
		for index := range r.Timeline {
			line.points = append(line.points, point{
				float64(index*check.SampleIntervalMs) / 1000, getValue(&r.Timeline[index].Priorities[priority]),
			})
		}
		result.series = append(result.series, line)
	}
	return result
}

type plot struct {
	bytes.Buffer
	duration float64
}

func (p *plot) printf(format string, arguments ...any) { fmt.Fprintf(p, format+"\n", arguments...) }

func (p *plot) getX(seconds float64) float64 {
	return plotLeft + seconds/p.duration*(plotWidth-plotLeft-plotRight)
}

// getTickStep returns the least of 1, 2 or 5 times a power of 10 that covers span in tickCount steps.
func getTickStep(span float64, tickCount int) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/float64(tickCount))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*float64(tickCount) >= span {
			return factor * power
		}
	}
	return 10 * power
}

func (p *plot) drawPanel(content panel, top float64) {
	highest := 1.0
	for _, line := range content.series {
		for _, point := range line.points {
			highest = max(highest, point.value)
		}
	}
	step := getTickStep(highest, 5)
	tickCount := math.Ceil(highest / step)
	getY := func(value float64) float64 { return top + panelHeight*(1-value/(step*tickCount)) }
	p.printf(`<text x="%d" y="%.0f" font-weight="bold">%s</text>`, plotLeft, top-10, content.title)
	for tick := range int(tickCount) + 1 {
		value := float64(tick) * step
		p.printf(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.6g</text>`,
			plotLeft, getY(value), plotWidth-plotRight, plotLeft-6, getY(value)+4, value)
	}
	for seconds := 0.0; seconds <= p.duration; seconds += getTickStep(p.duration, 12) {
		p.printf(`<text x="%.1f" y="%.0f" text-anchor="middle">%.6g s</text>`, p.getX(seconds), top+panelHeight+15,
			seconds)
	}
	for index, line := range content.series {
		x := plotWidth - plotRight - 100*(len(content.series)-index)
		p.printf(`<path d="M%d %.0fh24" stroke-width="2" %s/><text x="%d" y="%.0f">%s</text>`, x, top-14,
			lineStyles[index], x+28, top-10, line.name)
		fmt.Fprintf(p, `<polyline fill="none" stroke-width="1.3" %s points="`, lineStyles[index])
		for _, point := range line.points {
			fmt.Fprintf(p, "%.1f,%.1f ", p.getX(point.seconds), getY(point.value))
		}
		p.printf(`"/>`)
	}
}
