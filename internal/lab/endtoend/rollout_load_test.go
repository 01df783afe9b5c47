//go:build faults

package endtoend_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

var rolloutTurbineCount = flag.Int("rollout-turbines", 3, "number of device processes in the rollouts under load")

const (
	turbineChannelCount = 80
	turbineIntervalMs   = 100
	highLagLimit        = 2 * time.Second
	// minSlowRolloutTurbineCount turbines take some seconds to get a revision.
	minSlowRolloutTurbineCount = 100
)

// getReading returns what a simulated turbine writes: a slow wave with noise.
func getReading(turbine, channel int, timeMs int64) float64 {
	noise := uint32(timeMs/turbineIntervalMs+int64(turbine*turbineChannelCount+channel)*7919) * 2654435761
	phase := float64(timeMs%600_000)*2*math.Pi/60_000 + float64(turbine+channel)
	return math.Round(2000*math.Sin(phase)+float64((noise^noise>>15)%41)) / 100
}

// formatTurbineList makes every fifth channel high. No lane can be widened, so only a revision changes a bound.
func formatTurbineList(bound float64) []byte {
	list := []byte("channel,unit,bound,max_bound,priority\n")
	for channel := range turbineChannelCount {
		priority := []string{"high", "normal", "normal", "low", "low"}[channel%5]
		list = fmt.Appendf(list, "c%d,kN,%v,%[2]v,%s\n", channel, bound, priority)
	}
	return list
}

// parseIndex returns the number after the first letter of a turbine's or a channel's name.
func parseIndex(name string) int { return expect.Must(strconv.Atoi(name[1:])) }

// announcedBound is the bound of a lane's channels before and from effectiveMs.
type announcedBound struct {
	before, after float64
	effectiveMs   int64
}

// farm is a site of `twinsync device` processes behind the emulated link, and a subscriber that checks every value.
type farm struct {
	*operator
	link    linkemu.Client
	startMs int64
	// stopWriters holds a function for each turbine, which returns its open input.
	stopWriters []func() *os.File
	// rowCounts holds the rows that each turbine has written, once its writer has stopped.
	rowCounts []int

	mutex     sync.Mutex
	problem   error
	bounds    [][schema.PriorityCount]announcedBound
	newestMs  []int64
	blindTime time.Duration
	maxLag    time.Duration
}

func startFarm(t *testing.T) *farm {
	t.Parallel()
	return startFarmOn(planShore(t))
}

func startFarmOn(twins *shore) *farm {
	t, s, count := twins.t, &site{shore: twins}, *rolloutTurbineCount
	s.planSite(siteName)
	planned, listPath := &s.plan.Sites[0], filepath.Join(t.TempDir(), "list.csv")
	planned.Devices = []deploy.DeviceGroup{{Channels: "channels.csv"}}
	for index := range count {
		planned.Devices[0].Names = append(planned.Devices[0].Names, fmt.Sprintf("w%04d", index))
	}
	planned.Gateways = nil
	for _, name := range []string{"gateway-1", "gateway-2"} {
		planned.Gateways = append(planned.Gateways,
			deploy.Machine{Name: name, Host: "127.0.0.1", Port: peertest.ReservePortNumber(t)})
	}
	reserveAddress := func() string { return fmt.Sprint("127.0.0.1:", peertest.ReservePortNumber(t)+1) }
	emulator := linkemu.Config{Link: linkemu.DefaultConditions(), ControlAddress: reserveAddress()}
	for index := range s.plan.Twins {
		twin := &s.plan.Twins[index]
		twin.LinkAddress = reserveAddress()
		emulator.Routes = append(emulator.Routes,
			linkemu.Route{Listen: twin.LinkAddress, Target: twin.GetNode().LinkAddress})
	}
	s.plan.Tokens = append(s.plan.Tokens, deploy.Token{Name: "operator", Role: config.RoleControl})
	s.requireSuccess(os.WriteFile(listPath, formatTurbineList(0.25), 0o600))
	s.create(map[string]string{"channels.csv": listPath})
	planned.Devices[0].Channels, s.client = "channels.csv", s.newClient(s.plan.Twins...)
	f := &farm{
		operator: s.newOperator(), link: linkemu.Client{Address: emulator.ControlAddress},
		rowCounts: make([]int, count),
		bounds:    make([][schema.PriorityCount]announcedBound, count), newestMs: make([]int64, count),
	}
	s.requireSuccess(config.Save(s.getPath("link", "config.yaml"), &emulator))
	s.startNode("link", "link", nil)
	for _, gateway := range planned.Gateways {
		s.startNode("gateway", siteName+"/"+gateway.Name, nil)
	}
	f.startTurbines()
	f.startSubscriber()
	f.waitUntilCurrent()
	return f
}

func (f *farm) listTurbineNodes() (nodes []string) {
	for _, name := range f.plan.Sites[0].Devices[0].Names {
		nodes = append(nodes, siteName+"/"+name)
	}
	return nodes
}

func (f *farm) startTurbines() {
	var inputs []*os.File
	for _, node := range f.listTurbineNodes() {
		inputs = append(inputs, f.startTurbine(node))
	}
	f.startMs = time.Now().Truncate(time.Second).Add(time.Second).UnixMilli()
	for turbine, input := range inputs {
		f.stopWriters = append(f.stopWriters, f.startWriter(turbine, input))
	}
}

func (f *farm) startTurbine(node string) (input *os.File) {
	reader, input, err := os.Pipe()
	f.requireSuccess(err)
	f.startNode("device", node, reader)
	f.requireSuccess(reader.Close())
	return input
}

// startWriter continues with the turbine's next row, also if that is overdue.
func (f *farm) startWriter(turbine int, input *os.File) (stop func() *os.File) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { f.noteProblem(f.writeRows(ctx, turbine, input)) })
	return func() *os.File {
		cancel()
		writer.Wait()
		return input
	}
}

// getRowTimeMs spreads the turbines over an interval.
func (f *farm) getRowTimeMs(turbine, row int) int64 {
	return f.startMs + int64(row*turbineIntervalMs+turbine%turbineIntervalMs)
}

func (f *farm) writeRows(ctx context.Context, turbine int, input *os.File) error {
	line := []byte("time")
	for channel := range turbineChannelCount {
		line = fmt.Append(line, ",c", channel)
	}
	for row := &f.rowCounts[turbine]; ; *row++ {
		if _, err := input.Write(append(line, '\n')); err != nil {
			return err
		}
		timeMs := f.getRowTimeMs(turbine, *row)
		if !clock.Sleep(ctx, time.Until(time.UnixMilli(timeMs))) {
			return nil
		}
		line = strconv.AppendInt(line[:0], timeMs, 10)
		for channel := range turbineChannelCount {
			line = strconv.AppendFloat(append(line, ','), getReading(turbine, channel, timeMs), 'f', -1, 64)
		}
	}
}

func (f *farm) noteProblem(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.problem = cmp.Or(f.problem, err)
}

func (f *farm) startSubscriber() {
	ctx := f.t.Context()
	go func() { f.noteProblem(f.client.NewSubscription(siteName+"/*/*").Run(ctx, f.checkUpdate)) }()
	go func() {
		blindSince := make([]time.Time, len(f.newestMs))
		for clock.Sleep(ctx, 20*time.Millisecond) {
			f.mutex.Lock()
			for turbine, newestMs := range f.newestMs {
				lag := time.Since(time.UnixMilli(newestMs))
				if lag < highLagLimit || blindSince[turbine].IsZero() {
					blindSince[turbine] = time.Now()
				} else {
					f.blindTime = max(f.blindTime, time.Since(blindSince[turbine]))
				}
				f.maxLag = max(f.maxLag, lag)
			}
			f.mutex.Unlock()
		}
	}()
}

// checkUpdate fails for a value outside its bound, and for a bound that has not been announced.
func (f *farm) checkUpdate(update *client.Update) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, device := range update.Devices {
		for priority := range schema.PriorityCount {
			if lane := &f.bounds[parseIndex(device.Name)][priority]; update.Snapshot || lane.after == 0 {
				*lane = announcedBound{before: math.Inf(1), after: device.Channels[0].Bound, effectiveMs: f.startMs}
			}
		}
	}
	for _, announcement := range update.Announcements {
		for _, change := range announcement.Changes {
			lanes := &f.bounds[parseIndex(announcement.Device)]
			lanes[(parseIndex(change.Channel)%5+1)/2] = announcedBound{
				change.OldBound, change.NewBound, announcement.EffectiveTime.AsTime().UnixMilli(),
			}
		}
	}
	for _, row := range update.Rows {
		turbine := parseIndex(row.Device.Name)
		announced := f.bounds[turbine][row.Priority]
		if row.AsOfMs < announced.effectiveMs {
			announced.after = announced.before
		}
		for index := range row.Len() {
			sample := row.At(index)
			if sample.Quality != client.Good {
				continue
			}
			reading := getReading(turbine, parseIndex(row.Device.Channels[sample.Channel].Name), row.AsOfMs)
			if math.Abs(sample.Number.Float()-reading) > sample.Bound ||
				sample.Bound > announced.after && !update.Snapshot {
				return fmt.Errorf("%s has %+v as of %d for the reading %v and the announced bound %v", row.Device.Name,
					sample, row.AsOfMs, reading, announced.after)
			}
			if row.Priority == client.High {
				f.newestMs[turbine] = row.AsOfMs
			}
		}
	}
	return nil
}

// waitUntilCurrent waits until every turbine's high values have been current for a second, and forgets their past lag.
func (f *farm) waitUntilCurrent() {
	f.t.Helper()
	waitUntil(f.t, func() error {
		f.takeLags()
		time.Sleep(time.Second)
		if _, maxLag := f.takeLags(); maxLag >= highLagLimit {
			return fmt.Errorf("high values lag by %v", maxLag)
		}
		return nil
	})
}

func (f *farm) takeLags() (blindTime, maxLag time.Duration) {
	f.t.Helper()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.requireSuccess(f.problem)
	blindTime, maxLag, f.blindTime, f.maxLag = f.blindTime, f.maxLag, 0, 0
	return blindTime, maxLag
}

// measureRollout runs `rollout` with arguments, and injectFault beside it. It logs what the subscriber has seen.
func (f *farm) measureRollout(title string, injectFault func(), arguments ...string) {
	f.t.Helper()
	f.waitUntilCurrent()
	start, result := time.Now(), make(chan error, 1)
	var elapsed time.Duration
	go func() {
		output, err := f.tryCommand(append([]string{"rollout"}, arguments...)...)
		if elapsed = time.Since(start); err != nil {
			err = fmt.Errorf("%s: %w: %s", title, err, output)
		}
		result <- err
	}()
	injectFault()
	f.requireSuccess(<-result)
	waitUntil(f.t, func() error {
		output, _ := f.tryCommand("rollout", "status")
		return findText(output, fmt.Sprintf("2 of 2 gateways, %d of %[1]d devices", len(f.newestMs)))
	})
	allElapsed := time.Since(start)
	time.Sleep(highLagLimit)
	blindTime, maxLag := f.takeLags()
	f.t.Logf("%s: the command took %.1f s, and every node %.1f s; blind for %d ms, with a high lag of at most %d ms",
		title, elapsed.Seconds(), allElapsed.Seconds(), blindTime.Milliseconds(), maxLag.Milliseconds())
}

// measureBoundChange injects the fault once the first turbine has the new bound.
func (f *farm) measureBoundChange(title string, bound float64, injectFault func()) {
	f.t.Helper()
	f.requireSuccess(os.WriteFile(filepath.Join(f.directory, "channels.csv"), formatTurbineList(bound), 0o600))
	f.run("twinsync rollout", "apply")
	countTurbines := func() (count int) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, lanes := range f.bounds {
			if lanes[schema.High].after == bound {
				count++
			}
		}
		return count
	}
	f.measureRollout(title, func() {
		expect.WaitUntil(f.t, func() bool { return countTurbines() > 0 },
			func() string { return "no bound has changed" })
		injectFault()
	})
	expect.WaitUntil(f.t, func() bool { return countTurbines() == len(f.bounds) },
		func() string { return fmt.Sprint(countTurbines(), " turbines have the bound ", bound) })
}

// finish requires that history has every reading once.
func (f *farm) finish() {
	for _, stop := range f.stopWriters {
		f.requireSuccess(stop().Close())
	}
	for _, node := range f.listTurbineNodes() {
		f.requireSuccess(f.waitForExit(node))
	}
	f.takeLags()
	counts := map[string]int{}
	query := client.Query{Patterns: []string{siteName + "/*/*"}, From: time.UnixMilli(f.startMs), To: time.Now()}
	f.requireSuccess(f.client.ReadHistory(f.t.Context(), query, func(series *client.Series) error {
		turbine, channel := parseIndex(series.Device), parseIndex(series.Channel)
		stream := siteName + "/" + series.Device + "/" + series.Channel
		for _, sample := range series.Samples {
			timeMs := f.getRowTimeMs(turbine, counts[stream])
			reading := getReading(turbine, channel, timeMs)
			if sample.TimeMs != timeMs || math.Abs(sample.Number.Float()-reading) > sample.Bound {
				return fmt.Errorf("the history of %s has %+v, expected the reading at %d", stream, sample, timeMs)
			}
			counts[stream]++
		}
		return nil
	}))
	total := 0
	for turbine, node := range f.listTurbineNodes() {
		for channel := range turbineChannelCount {
			stream := fmt.Sprint(node, "/c", channel)
			if total += counts[stream]; counts[stream] != f.rowCounts[turbine] {
				f.t.Fatalf("history has %d of the %d samples of %s", counts[stream], f.rowCounts[turbine], stream)
			}
		}
	}
	f.t.Logf("history has all %d readings", total)
}

func TestRolloutsUnderLoadLoseNoReading(t *testing.T) {
	f, injectNothing := startFarm(t), func() {}
	f.measureBoundChange("looser bounds", 0.5, injectNothing)
	f.plan.Sites[0].Alarms = []alarmrule.Rule{{Name: "overload", Condition: "c0 > 100"}}
	f.applyPlan()
	f.measureRollout("a new rule", injectNothing)
	f.plan.Tokens = f.plan.Tokens[:1]
	f.applyPlan()
	f.measureRollout("a removed operator", injectNothing)
	f.measureRollout("a rotation of all credentials", injectNothing, "rotate")
	f.finish()
}

func (f *farm) findLeader() string {
	return expect.Must(f.client.GetStatus(f.t.Context(), siteName))[0].Replica.Leader
}

// cutLink calls during while the link drops every packet.
func (f *farm) cutLink(during func()) {
	conditions := linkemu.DefaultConditions()
	conditions.UplinkDown, conditions.DownlinkDown = true, true
	f.requireSuccess(f.link.SetConditions(f.t.Context(), conditions))
	during()
	f.requireSuccess(f.link.SetConditions(f.t.Context(), linkemu.DefaultConditions()))
}

func TestRolloutsUnderLoadAndFaultsLoseNoReading(t *testing.T) {
	f := startFarm(t)
	leader := f.findLeader()
	f.measureBoundChange("the leader killed", 0.5, func() { f.stopNode(leader, syscall.SIGKILL) })
	f.startTwin(leader)
	f.measureBoundChange("the link cut for 3 s", 0.25, func() { f.cutLink(func() { time.Sleep(3 * time.Second) }) })
	f.waitUntilReady(f.plan.Twins[0])
	f.measureBoundChange("a restore", 0.5, f.takeBackup())
	f.finish()
}

// prepareAllFaults takes a backup. injectFaults kills the leader, cuts the link, and restores all twins before the link
// returns, so the nodes that lack the revision get it only from the new epoch.
func (f *farm) prepareAllFaults() (injectFaults func()) {
	for _, twin := range f.plan.Twins {
		f.waitUntilReady(twin)
	}
	leader, restore := f.findLeader(), f.takeBackup()
	return func() {
		f.stopNode(leader, syscall.SIGKILL)
		time.Sleep(500 * time.Millisecond)
		f.cutLink(func() {
			output, _ := f.tryCommand("rollout", "status")
			f.t.Log("at the cut: ", regexp.MustCompile(`Revision \d+: .*`).FindString(output))
			f.startTwin(leader)
			time.Sleep(2 * time.Second)
			restore()
		})
	}
}

func TestOneRolloutUnderLoadSurvivesAllFaults(t *testing.T) {
	if *rolloutTurbineCount < minSlowRolloutTurbineCount {
		t.Skipf("the rollout would end before its faults; set -rollout-turbines to %d or more",
			minSlowRolloutTurbineCount)
	}
	f := startFarm(t)
	options := expect.Must(client.Discovery{
		URLs: []string{f.plan.Twins[0].GetNode().GetAPIURL()}, TokenFile: f.getPath("operator.token"),
	}.FindOptions())
	removedOperator := expect.Must(client.New(options))
	defer removedOperator.Close()
	expect.Must(removedOperator.ListSites(t.Context()))

	f.plan.Sites[0].Alarms = []alarmrule.Rule{{Name: "overload", Condition: "c0 > 100"}}
	f.plan.Tokens = f.plan.Tokens[:1]
	f.applyPlan()
	f.measureBoundChange("bounds, a rule and a removed operator", 0.5, f.prepareAllFaults())
	f.requireSuccess(findText(f.runCommand("alarm", "rule", "list"), "c0 > 100"))
	_, err := removedOperator.ListSites(t.Context())
	f.requireSuccess(findText(fmt.Sprint(err), "the bearer token is not valid"))

	nodes := f.listTurbineNodes()
	formerSerials := map[string]string{}
	for _, node := range nodes {
		formerSerials[node] = f.loadCredential(node).Serial
	}
	isRenewed := func(node string) bool { return f.loadCredential(node).Serial != formerSerials[node] }
	injectFaults := f.prepareAllFaults()
	f.measureRollout("a rotation of all credentials", func() {
		expect.WaitUntil(t, func() bool { return slices.ContainsFunc(nodes[:20], isRenewed) },
			func() string { return "no credential has changed" })
		injectFaults()
	}, "rotate")
	expect.Equal(t, "turbines with their former credential", len(slices.DeleteFunc(nodes, isRenewed)), 0)
	f.finish()
}

// measureRestart logs what the subscriber has seen from the start of restart until a twin is ready.
func (f *farm) measureRestart(title string, restart func()) {
	f.t.Helper()
	f.waitUntilCurrent()
	start := time.Now()
	restart()
	f.waitUntilReady(f.plan.Twins[0])
	elapsed := time.Since(start)
	time.Sleep(2 * highLagLimit)
	blindTime, maxLag := f.takeLags()
	f.t.Logf("%s: ready after %.1f s; blind for %d ms, with a high lag of at most %d ms", title, elapsed.Seconds(),
		blindTime.Milliseconds(), maxLag.Milliseconds())
}

// The order is that of deploy/playbook.yml.
func TestRestartsOfAnUpgradeUnderLoadLoseNoReading(t *testing.T) {
	f := startFarm(t)
	f.waitUntilReady(f.plan.Twins[0])
	for _, twin := range f.plan.Twins {
		f.measureRestart(twin.Name, func() {
			f.stopNode(twin.Name, syscall.SIGTERM)
			f.startTwin(twin.Name)
			f.waitUntilReady(twin)
		})
	}
	for _, gateway := range f.plan.Sites[0].Gateways {
		f.measureRestart(gateway.Name, func() {
			f.stopNode(siteName+"/"+gateway.Name, syscall.SIGTERM)
			f.startNode("gateway", siteName+"/"+gateway.Name, nil)
		})
	}
	f.measureRestart("a tenth of the devices", func() {
		nodes := f.listTurbineNodes()
		for turbine, node := range nodes[:(len(nodes)+9)/10] {
			input := f.stopWriters[turbine]()
			time.Sleep(turbineIntervalMs * time.Millisecond) // The device reads the rest of its input.
			f.stopNode(node, syscall.SIGTERM)
			f.requireSuccess(input.Close())
			f.stopWriters[turbine] = f.startWriter(turbine, f.startTurbine(node))
		}
	})
	f.finish()
}
