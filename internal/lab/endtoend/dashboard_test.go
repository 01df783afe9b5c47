//go:build browser

package endtoend_test

import (
	"errors"
	"fmt"
	"math"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/shore/api/dashboard"
)

const (
	hostileName = `<img src=x onerror=alert(1)>"'&device=a#%41`
	hostileUnit = "<script>alert(1)</script>"
	// allFresh matches the states of the trace's channels; oil is NaN in some rows.
	allFresh = `Fresh\|Fresh\|(Fresh|Sensor fault)`
)

// startTraceDemo runs writeTrace's trace with a hostile name for device c and unit for oil. Its speed is in
// watts, so that it has a power channel.
func startTraceDemo(t *testing.T) *runfile.Run {
	t.Helper()
	trace := writeTrace(t, `{"link": {"delay_ms": 20}}`)
	channelsPath := filepath.Join(trace, "channels.csv")
	channels, err := os.ReadFile(channelsPath)
	if err := errors.Join(err,
		os.WriteFile(channelsPath,
			[]byte(strings.NewReplacer("degC", hostileUnit, "rpm", "W").Replace(string(channels))), 0o600),
		os.Rename(filepath.Join(trace, "devices", "c.csv"),
			filepath.Join(trace, "devices", hostileName+".csv"))); err != nil {
		t.Fatal(err)
	}
	return startDemoUntilCleanup(t, "--trace", trace)
}

func listTwins(run *runfile.Run) []runfile.Process {
	return slices.DeleteFunc(slices.Clone(run.Processes), func(p runfile.Process) bool {
		return p.Role != localcluster.RoleTwin
	})
}

func sendSignal(t *testing.T, signal syscall.Signal, processes ...runfile.Process) {
	t.Helper()
	for _, process := range processes {
		if err := syscall.Kill(process.PID, signal); err != nil {
			t.Fatalf("send %v to %s: %v", signal, process.Name, err)
		}
	}
}

// checkSpeed compares the interval that is shown for device a with the reading at its as-of time.
func checkSpeed(p *page, run *runfile.Run) {
	p.t.Helper()
	text := evaluate[string](p,
		`(({cells}) => cells[1].innerText + " " + cells[2].innerText + " " + cells[4].title)`+
			`(document.querySelector("#channels tr"))`)
	var value, bound float64
	var asOfText string
	_, scanErr := fmt.Sscanf(text, "%f ± %f As of %s", &value, &bound, &asOfText)
	asOf, asOfErr := time.Parse(time.RFC3339, asOfText)
	startTime, startErr := time.Parse(time.RFC3339, run.StartTime)
	reading := getSpeed(0, int(asOf.Sub(startTime)/(100*time.Millisecond)))
	if err := errors.Join(scanErr, asOfErr, startErr); err != nil || math.Abs(value-reading) > bound {
		p.t.Fatalf("the page shows %q, but the reading is %v; error: %v", text, reading, err)
	}
}

// addSite adds a site without devices to the twins' configuration.
func addSite(t *testing.T, run *runfile.Run, name string) {
	t.Helper()
	for _, twin := range listTwins(run) {
		path := twin.Command[slices.Index(twin.Command, "--config")+1]
		var settings config.Twin
		if err := config.Load(path, &settings); err != nil {
			t.Fatal(err)
		}
		settings.Topology.Generation++
		settings.Topology.Sites = append(settings.Topology.Sites, config.Site{
			Name: name, Replicas: settings.Topology.Sites[0].Replicas,
		})
		if err := config.Save(path, &settings); err != nil {
			t.Fatal(err)
		}
		sendSignal(t, syscall.SIGHUP, twin)
	}
}

func TestDashboardShowsTheFarm(t *testing.T) {
	run, browser := startTraceDemo(t), startBrowser(t)

	t.Run("sign-in", func(t *testing.T) {
		p := openPage(browser, t, run.API[0])
		p.typeText("#token", "wrong\r")
		p.waitForText("#sign-in-error", "the bearer token is not valid")
		p.typeText("#token", run.Token+"\r")
		p.waitForText("#device-count", "3 turbines")
		p.click("#sign-out")
		p.waitForText("#sign-in button", "Sign in")
	})

	t.Run("values and chart", func(t *testing.T) {
		p := openPage(browser, t, getDashboardURL(run, 1)+"&device=a&power=speed")
		p.waitForText("#channels .badge", allFresh)
		if url := evaluate[string](p, "location.href"); strings.Contains(url, run.Token) {
			t.Errorf("the address %s still holds the token", url)
		}
		for range 10 {
			checkSpeed(p, run)
			time.Sleep(200 * time.Millisecond)
		}
		p.waitForText("#power-bound, #power-state", `± 0\.06\d W\|3 of 3, oldest .*`)
		p.waitForText("#legend-truth", `True reading: all [1-9]\d+ samples in the band`)
		p.click(`#ranges [value="3600000"]`)
		p.waitForText("#legend-band", "Mean and range per 10 seconds")
		p.click(`#ranges [value="86400000"]`)
		p.waitForText("#legend-band", "Mean and range per 600 seconds")
		p.typeText("#colour-channel", "speed")
		p.waitForText("#colour-scale", `\S+ ± \S+ W \S+ ± \S+ W`)
		waitUntil(t, func() error {
			const listShares = `[...document.querySelectorAll(".coloured")]
				.map((e) => e.style.getPropertyValue("--share"))`
			if shares := evaluate[[]string](p, listShares); !slices.Contains(shares, "0%") ||
				!slices.Contains(shares, "100%") {
				return fmt.Errorf("the tiles have the colours %v, expected both ends of the scale", shares)
			}
			return nil
		})
		p.typeText("#channel-search", "w")
		p.waitForText("#channels button", "speed")
	})

	t.Run("names stay text", func(t *testing.T) {
		p := openPage(browser, t, getDashboardURL(run, 2)+"&device=b")
		p.waitForText("#device-count", "3 turbines")
		p.typeText("#device-search", "onerror\r")
		p.click("#channels tr:last-child")
		p.waitForText("#device-name, #chart-title, #chart-unit",
			regexp.QuoteMeta(hostileName+" / oil|"+hostileUnit+"|"+hostileName))
		p.runActions(chromedp.Reload())
		p.waitForText("#device-name", regexp.QuoteMeta(hostileName))
		p.waitForText("#legend-truth", `True reading: all .*`)
		if count := evaluate[int](p, `document.querySelectorAll("main img, main script").length`); count > 0 {
			t.Errorf("%d elements were created from names", count)
		}
	})

	t.Run("several sites", func(t *testing.T) {
		p := openPage(browser, t, getDashboardURL(run, 0))
		p.waitForText("#channels .badge", allFresh)
		addSite(t, run, "northbank")
		p.waitForText("#site", "All sites fenmark northbank")
		p.typeText("#site", "n")
		p.waitForText("#connection, #device-count, #channels tr", `Live from twin-\d\|0 turbines`)
	})
}

// recordAsOfRegressions counts the times that the first channel's as-of time moves backward.
const recordAsOfRegressions = `window.regressionCount = 0;
void new MutationObserver((records) => records.forEach(({target, oldValue}) => {
	window.regressionCount += Date.parse(target.title.slice(6)) < Date.parse(oldValue.slice(6));
})).observe(document.querySelector("#channels tr").cells[4], {attributeOldValue: true})`

// stopClocks stops the page's clocks 1.8 s from now, one render interval before the limit of 2 s.
// A page that needed longer would never turn stale, however slow or fast the machine is.
const stopClocks = `window.resumeClocks = [performance, Date].map((clock) => {
	const now = clock.now.bind(clock), limit = now() + 1800;
	clock.now = () => Math.min(now(), limit);
	return () => { clock.now = now; };
}), true`

func TestDashboardMovesBetweenReplicasAndTurnsStaleWithoutThem(t *testing.T) {
	run := startTraceDemo(t)
	twins := listTwins(run)
	browser := startBrowser(t)
	p := openPage(browser, t, getDashboardURL(run, 0)+"&device=a&power=speed")
	health := openPage(browser, t, getDashboardURL(run, 0)+"&view=health")
	p.waitForText("#channels .badge", allFresh)
	health.waitForText("#connection", "Live from .*")
	evaluate[chromedp.Void](p, recordAsOfRegressions)
	expectLive := func(node, replicas string) {
		t.Helper()
		health.waitForText("#replicas .badge", strings.ReplaceAll(replicas, "up", "(leader|follower)"))
		p.waitForText("#connection, #alarm, #channels .badge", `Live from `+node+`\|`+allFresh)
		checkSpeed(p, run)
	}

	// A paused replica accepts connections and never answers.
	sendSignal(t, syscall.SIGSTOP, twins[0])
	t.Cleanup(func() { _ = syscall.Kill(twins[0].PID, syscall.SIGCONT) }) // It fails if the process has ended.
	expectLive("twin-[23] · twin-1 missing", `no reply\|up\|up`)
	sendSignal(t, syscall.SIGCONT, twins[0])
	expectLive("twin-.", `up\|up\|up`)
	sendSignal(t, syscall.SIGKILL, twins[1])
	expectLive("twin-[13] · twin-2 missing", `up\|no reply\|up`)

	sendSignal(t, syscall.SIGSTOP, twins[0], twins[2])
	evaluate[bool](p, stopClocks)
	p.waitForText("#alarm", "All values are stale.*")
	p.waitForText("#channels .badge", `Stale\|Stale\|Stale`)
	p.waitForText("#states li:last-child", "3 Stale")
	p.waitForText("#power-state, #link-state, #backfill-state", `Stale.*\|Stale.*\|Stale.*`)
	evaluate[chromedp.Void](p, `resumeClocks.forEach((resume) => resume())`)
	p.waitForText("#channels tr:first-child td:nth-child(5)", `([3-9]|\d\d)\.\d s`)

	// One replica has no quorum, so its values must not count.
	sendSignal(t, syscall.SIGCONT, twins[2])
	p.waitForText("#alarm", `All values are stale.*site "fenmark".*`)
	sendSignal(t, syscall.SIGCONT, twins[0])
	expectLive("twin-[13] · twin-2 missing", `up\|no reply\|up`)
	if count := evaluate[int](p, "regressionCount"); count > 0 {
		t.Errorf("as-of moved backward %d times", count)
	}
}

// dispatchClick clicks the last match of selector that contains substring, and returns its text. It takes one task
// of the page, because updates can move or replace the element.
func (p *page) dispatchClick(selector, substring string) string {
	p.t.Helper()
	return evaluate[string](p, fmt.Sprintf(
		`((element, text = element.innerText) => (element.click(), text))(
			[...document.querySelectorAll(%q)].findLast((e) => e.innerText.includes(%q)))`, selector, substring))
}

func TestDashboardKeepsAnAnnouncementOpenWhenTheLogArrives(t *testing.T) {
	p := openPage(startBrowser(t), t, getDashboardURL(startTraceDemo(t), 0)+"&view=health")
	p.waitForText("#health-count", "3 turbines")
	// The page learns that a widening is in force before the log has it.
	evaluate[bool](p, `((send, time) => (window.fetch = async (url, options) => {
		if (!String(url).endsWith("/ListDecisions")) return send(url, options);
		const createDecision = (sequence, device, newLevel) => {
			const first = {sequence, device, newLevel, effectiveTime: time, kind: "ANNOUNCEMENT_KIND_WIDEN",
				priority: "PRIORITY_LOW", reason: "REASON_OVERLOAD", changes: []};
			return {first, lastTime: time, devices: [device], members: [first]};
		};
		const decisions = JSON.parse(options.body).inForce ? [createDecision("9001", "a", 6)] :
			window.hasLog ? [createDecision("9002", "b", 5), createDecision("9001", "a", 6)] : [];
		return Response.json({decisions});
	}))(fetch, "2001-01-01T00:00:00Z"), true`)
	p.waitForText("#announcements details:last-child summary", `.*Set low bounds to ×64 .* in force`)
	p.dispatchClick("#announcements summary", "×64")
	p.waitForText("#announcements details[open] button", "a")
	evaluate[bool](p, "window.hasLog = true")
	p.waitForText("#announcements summary", `.*Widened low bounds to ×32 .*`)
	p.waitForText("#announcements details[open] button", "a")
}

func TestDashboardFollowsTheDemoActions(t *testing.T) {
	run := startDemoUntilCleanup(t, "--devices", "12", "--link-kbps", "20")
	browser := startBrowser(t)
	p := openPage(browser, t, getDashboardURL(run, 0))
	p.waitForText("#power-bound", `± [\d.]+ MW`)
	health := openPage(browser, t, getDashboardURL(run, 0)+"&view=health")

	p.click("[name=storm]")
	health.waitForText("#announcements summary", `.*Widened \w+ bounds to .* \d+ turbines .*`)
	health.dispatchClick("#announcements summary", "Widened") // A row of shedding or decimation lists no bounds.
	health.waitForText("#announcements details[open] div", `wtg00.* On wtg00\d\d: \w+ ± .*`)
	device := health.dispatchClick("#announcements details[open] button", "wtg")
	health.waitForText("#device-name", device)
	health.click("#views [value=health]")
	health.waitForText("#log-state, #announcements summary", device+`: .*\|.*bounds to .* in force.*`)

	p.click("[name=link_cut]")
	p.waitForText("#connection, #states li:last-child, #link-state", `Link down for .*\|12 Stale\|Stale.*`)
	p.waitForText("#alarm, #farm small", `The link to this site is down.*(\|\d+s){12}`)
	health.waitForText("#conditions", `Link down since \d\d-\d\d [\d:]+: no gateway reports`)
	// Another operator presses the same button.
	other := openPage(browser, t, getDashboardURL(run, 1))
	other.click("[name=storm]")
	other.waitForText("#demo-error, [name=storm]", `Storm \d+ s\|`)
	p.waitForText("#backfill-state", `(Growing|Down \d+%) since .*|Waiting to be sent|Complete in .*`)

	p.click("[name=leader_kill]")
	health.waitForText("#replicas", `.*(no reply since .*leader|leader.*no reply since).*`)
	p.click("[name=rain_fade]")
	p.waitForText("#demo-error, [name=rain_fade]", `Rain fade \d+ s\|`)
}

// createPlots defines plots, whose values are in #value-plot, and convertSamples.
const createPlots = `
	const [{ChartPlots}, {convertSamples}] = await Promise.all(
		[import("./static/plots/chart_plots.js"), import("./static/state/series.js")]);
	const plots = new ChartPlots(...["value-plot", "bound-plot"].map((id) => {
		const container = Object.assign(document.createElement("div"), {id});
		Object.assign(container.style, {width: "760px", height: "220px"});
		return document.body.appendChild(container);
	}), () => {});`

// countLinePixels draws samples with a gap in the middle, in which only the true reading has
// points. It returns the number of blue pixels in a column inside the samples and one inside the gap.
const countLinePixels = `(async () => {` + createPlots + `
	const times = [...Array(101).keys()].map((second) => second * 1000), toTime = (ms) => new Date(ms).toISOString();
	const samples = times.filter((ms) => ms < 30000 || ms > 80000)
		.map((ms) => ({time: toTime(ms), value: 5, bound: 1, quality: "QUALITY_GOOD"}));
	const series = convertSamples(samples, [{from: toTime(30000), to: toTime(81000), reason: "GAP_REASON_NO_DATA"}]);
	plots.draw(
		{...series, truth: times.map((timeMs) => ({timeMs, value: 5.5})), toMs: 100000, windowMs: 0}, 0, 100000, []);
	await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
	const canvas = document.querySelector("#value-plot canvas");
	return [0.2, 0.7].map((share) => {
		const {data} = canvas.getContext("2d").getImageData(canvas.width * share, 0, 1, canvas.height);
		return data.filter((red, index) => index % 4 === 0 && data[index + 2] - red > 100).length;
	});
})()`

func TestDashboardDrawsNothingAcrossGaps(t *testing.T) {
	server := httptest.NewServer(dashboard.NewHandler(""))
	defer server.Close()
	if counts := evaluate[[2]int](openPage(startBrowser(t), t, server.URL), countLinePixels); counts[0] < 20 ||
		counts[1] > 0 {
		t.Errorf("%d pixels of line and band at the samples and %d in the gap, expected at least 20 and 0", counts[0],
			counts[1])
	}
}
