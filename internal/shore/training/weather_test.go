package training

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const fairAmplitude, stormAmplitude = 0.1, 5

// newTrainedFixture returns a site whose model has seen only fair weather, and its trainer.
func newTrainedFixture(t *testing.T) (*fixture, *Trainer) {
	f := newFixture(t)
	f.saveRows(11*time.Minute, fairAmplitude, 0)
	expect.Equal(t, "has a model", f.pollNewTrainer(Options{}).Hash != 0, true)
	return f, f.newTrainer(Options{})
}

// playWeather saves rows while trainer runs, and returns the longest list of sources. The device is widened unless it
// is a source.
func (f *fixture) playWeather(trainer *Trainer, duration time.Duration, amplitude float64) (sources []string) {
	for range duration / time.Second {
		level := uint8(1)
		if current := f.site.ListModels()[0].Sources.Devices; len(current) > 0 {
			level, sources = 0, current
		}
		f.saveRows(time.Second, amplitude, level)
		f.stepTrainer(trainer)
	}
	return sources
}

// listSampledRegimes reports whether the regime sample has a run of fair weather, and one of a storm.
func (f *fixture) listSampledRegimes() []bool {
	hasRegime := make([]bool, 2)
	for _, run := range expect.Must(readRegimeRuns(f.site, f.channels)) {
		isStorm := slices.ContainsFunc(run[schema.High].Values, func(v schema.Value) bool { return v.Float() > 1 })
		hasRegime[0], hasRegime[1] = hasRegime[0] || !isStorm, hasRegime[1] || isStorm
	}
	return hasRegime
}

func TestNewWeatherGetsAModelOnceAndIsNeverForgotten(t *testing.T) {
	t.Parallel()
	f, trainer := newTrainedFixture(t)
	fairHash := f.site.ListModels()[0].Hash
	expect.Equal(t, "sources in fair weather", len(f.playWeather(trainer, time.Minute, fairAmplitude)), 0)
	expect.Equal(t, "sources in a storm", f.playWeather(trainer, 2*time.Minute, stormAmplitude), []string{"a"})
	status := f.site.ListModels()[0]
	expect.Equal(t, "has a new model and no source", status.Hash != fairHash && len(status.Sources.Devices) == 0, true)
	expect.Equal(t, "regimes", f.listSampledRegimes(), []bool{true, true})

	// Retention deletes the storm, the replica restarts, and the grown history gets a model of its own.
	f.saveRows(6*time.Hour, fairAmplitude, 0)
	var snapshot bytes.Buffer
	expect.NoError(t, expect.Must(f.site.Snapshot())(&snapshot), f.site.Restore(&snapshot))
	for _, rows := range f.selectRuns(10_000) {
		expect.Equal(t, "history has the storm", rows.Times[0] < startMs+time.Hour.Milliseconds(), false)
	}
	expect.Equal(t, "has a later model", f.pollNewTrainer(Options{}).Hash != status.Hash, true)
	expect.Equal(t, "regimes after retention", f.listSampledRegimes(), []bool{true, true})
	expect.Equal(t, "sources in the next storm",
		len(f.playWeather(f.newTrainer(Options{}), time.Minute, stormAmplitude)), 0)
}

func TestNewLeaderContinuesACollection(t *testing.T) {
	t.Parallel()
	for reason, isContinued := range map[string]bool{weatherReason: true, resumedReason: false} {
		f, trainer := newTrainedFixture(t)
		f.playWeather(trainer, 30*time.Second, stormAmplitude)
		before := f.site.ListModels()[0]
		running := twin.Training{
			SchemaHash: f.channels.Hash, State: twin.TrainingRunning, Node: "twin-2", Reason: reason,
		}
		f.apply(twin.Input{ModelCommands: [][]byte{running.Append(nil)}})
		f.playWeather(f.newTrainer(Options{}), 80*time.Second, stormAmplitude)
		after := f.site.ListModels()[0]
		expect.Equal(t, reason+": has a new model", after.Hash != before.Hash, isContinued)
		expect.Equal(t, reason+": source counts", []int{len(before.Sources.Devices), len(after.Sources.Devices)},
			[]int{1, 0})
	}
}

func TestModelOutlivesAChangeOfBounds(t *testing.T) {
	t.Parallel()
	f, trainer := newTrainedFixture(t)
	before := f.site.ListModels()[0]
	f.register(0.02)
	f.playWeather(trainer, 2*time.Second, fairAmplitude)
	after := f.site.ListModels()[0]
	expect.Equal(t, "has other bounds and a model", after.Schema.Hash != before.Schema.Hash && after.Hash != 0, true)
	expect.Equal(t, "origin", after.Origin, before.Origin)
	expect.Equal(t, "regimes", f.listSampledRegimes(), []bool{true, false})
}

func TestDetectorSelectsSourcesOnlyForNewWeather(t *testing.T) {
	for name, c := range map[string]struct{ affectedCount, seconds, expectedCount int }{
		"a few noisy devices": {affectedSourceCount - 1, 60, 0}, "a spike": {100, 1, 0},
		"a front":                   {affectedSourceCount, 10, affectedSourceCount * 3 / 2},
		"the onset of a fast front": {600, 15, 0}, "a fast front that stays": {600, 30, affectedSourceCount * 3 / 2},
	} {
		var detector weatherDetector
		sourceCount := 0
		for second := range 60 {
			costs := make([]twin.DeviceCost, 600)
			for index := range costs {
				costs[index] = twin.DeviceCost{Device: fmt.Sprint(index), Ratio: 0.7}
				if index < c.affectedCount && second >= 60-c.seconds {
					costs[index].Ratio = 100
				}
			}
			sourceCount = max(sourceCount, len(detector.selectSources(time.Duration(second)*time.Second, costs, true)))
		}
		expect.Equal(t, name, sourceCount, c.expectedCount)
	}
}

func TestRegimeSampleIsBoundedAndKeepsARareRegime(t *testing.T) {
	t.Parallel()
	channels := newFixture(t).channels
	newRun := func(amplitude float64) (run train.Run) {
		run[schema.High].Width = 2
		for row := range 50_000 {
			qualities, values := run[schema.High].AppendRow(int64(row))
			qualities[0], values[0] = schema.Good, schema.FloatValue(amplitude*math.Sin(float64(row)))
		}
		return run
	}
	selected := selectRegimeRuns(channels, append(slices.Repeat([]train.Run{newRun(0.1)}, 60), newRun(100)))
	expect.Equal(t, "run count", len(selected), maxRegimeSampleCellCount/100_000)
	expect.Equal(t, "has the rare regime", slices.ContainsFunc(selected, func(run train.Run) bool {
		return run[schema.High].Values[2].Float() > 1
	}), true)
}

func TestWorkerRunsOneJobAndPrefersNewWeather(t *testing.T) {
	started, finished := make(chan jobClass, 3), []jobClass(nil)
	newTrainer := func(class jobClass) *Trainer {
		trainer, runCount := &Trainer{lists: []*channelList{{}}}, 0
		trainer.planJob(trainer.lists[0], class, func(ctx context.Context) error {
			started <- class
			if runCount++; class == classBetterModel && runCount == 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		}, func(_ time.Duration, err error) error {
			expect.NoError(t, err)
			finished = append(finished, class)
			return nil
		})
		return trainer
	}
	var worker Worker
	trainers := []*Trainer{newTrainer(classBetterModel)}
	worker.Step(t.Context(), 0, trainers)
	trainers = append(trainers, newTrainer(classWeather))
	for worker.Step(t.Context(), 0, trainers); worker.job != nil; worker.Step(t.Context(), 0, trainers) {
		<-worker.done
	}
	expect.Equal(t, "started", []jobClass{<-started, <-started, <-started},
		[]jobClass{classBetterModel, classWeather, classBetterModel})
	expect.Equal(t, "finished", finished, []jobClass{classWeather, classBetterModel})
}

func TestChannelListsShareTheEffort(t *testing.T) {
	for deviceCount, expected := range map[int]float64{600: 16, 300: 8, 1: minSharedEffort} {
		expect.Equal(t, fmt.Sprint("effort of ", deviceCount, " devices"), shareEffort(16, deviceCount, 600), expected)
	}
	expect.Equal(t, "effort below the minimum", shareEffort(0.01, 1, 600), 0.01)
}

func TestDetectorNoticesASmallRiseThatLasts(t *testing.T) {
	for name, c := range map[string]struct {
		before, after float64
		isNew         bool
	}{
		"a rise above all known weather": {1, 1.3, true}, "a rise to known weather": {0.2, 1.05, false},
		"devices that have always cost more": {1.3, 1.3, false}, "a storm before the first measurement": {2, 2, true},
	} {
		var detector weatherDetector
		isNoticed := false
		for second := range 340 {
			costs := make([]twin.DeviceCost, 100)
			for index := range costs {
				costs[index] = twin.DeviceCost{Device: fmt.Sprint(index), Ratio: c.before}
				if index < affectedSourceCount && second >= 300 {
					costs[index].Ratio = c.after
				}
				costs[index].Ratio += 0.2 * math.Sin(float64(second+index))
			}
			isNoticed = isNoticed || detector.selectSources(time.Duration(second)*time.Second, costs, false) != nil
		}
		expect.Equal(t, name, isNoticed, c.isNew)
	}
}
