package training

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

// minSharedEffort gives a model within about 2% of the best one, in a twentieth of the time.
const minSharedEffort = 0.25

// jobClass orders jobs by urgency.
type jobClass uint8

const (
	// classWeather is for a model that devices are waiting for. It takes seconds.
	classWeather jobClass = iota
	classSurvey
	classFirstModel
	classBetterModel
)

// Job is work that can take minutes of one core. It changes nothing until Finish.
type Job struct {
	class jobClass
	// deviceCount is that of the job's channel list.
	deviceCount int
	run         func(context.Context) error
	finish      func(now time.Duration, err error)
	err         error
}

// Run does the work. It may run concurrently with the Trainer's methods, and again if ctx has ended it.
func (j *Job) Run(ctx context.Context) { j.err = j.run(ctx) }

// Finish gives the result of a complete Run to the Trainer, on the Trainer's goroutine.
func (j *Job) Finish(now time.Duration) { j.finish(now, j.err) }

// IsSurvey reports whether the job only reads the index of history.
func (j *Job) IsSurvey() bool { return j.class == classSurvey }

// compareJobs orders a before b if it should run first.
func compareJobs(a, b *Job) int {
	return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(b.deviceCount, a.deviceCount))
}

// planJob makes run the list's next job. Unless that fails, finish follows it.
func (t *Trainer) planJob(
	list *channelList, class jobClass, run func(context.Context) error, finish func(now time.Duration, err error) error,
) {
	job := &Job{class: class, deviceCount: len(list.model.Devices), run: run}
	job.finish = func(now time.Duration, err error) {
		if list.job != job {
			return
		}
		list.job = nil
		if err = finish(now, err); err != nil {
			t.options.Logger.Error("training failed", "first_device", list.model.Devices[0], "error", err)
			t.report(list, twin.TrainingFailed, err.Error())
			list.surveyTime = now + t.options.MinHistory
		}
	}
	list.job = job
}

// planSurvey plans the job that decides whether history calls for a new model.
func (t *Trainer) planSurvey(list *channelList) {
	model := list.model
	var history *survey
	t.planJob(list, classSurvey, func(ctx context.Context) (err error) {
		history, err = surveyHistory(ctx, t.site, &model)
		return err
	}, func(now time.Duration, err error) error {
		if err != nil {
			return err
		}
		list.surveyTime = now + t.getSurveyInterval()
		state, reason := decide(&model, history, t.options.MinHistory, t.site.GetStatus().TimeMs)
		if state == twin.TrainingRunning {
			t.planHistoryTraining(list, history, reason)
		}
		t.report(list, state, reason)
		return nil
	})
}

// shareEffort returns the part of a site's effort for a channel list, so that many lists take little longer than one.
func shareEffort(effort float64, deviceCount, siteDeviceCount int) float64 {
	return max(effort*float64(deviceCount)/float64(siteDeviceCount), min(effort, minSharedEffort))
}

// planHistoryTraining plans a model of the whole history and the regime sample.
func (t *Trainer) planHistoryTraining(list *channelList, history *survey, reason string) {
	channels, class := list.model.Schema, classBetterModel
	if list.model.Hash == 0 {
		class = classFirstModel
	}
	effort := shareEffort(t.options.Effort, len(list.model.Devices), t.deviceCount)
	var uploads []*twin.ModelUpload
	t.planJob(list, class, func(ctx context.Context) error {
		saved, err := readRegimeRuns(t.site, channels)
		if err != nil {
			return err
		}
		scanBudget := min(train.GetScanBudget(effort), maxSampleCount/len(channels.Channels))
		savedCount := 0
		for index := range saved {
			savedCount += countScans(&saved[index])
		}
		runs, err := selectRuns(ctx, t.site, channels, history, max(scanBudget-savedCount, scanBudget/2))
		if err == nil {
			uploads, err = trainModel(ctx, channels, slices.Concat(runs, saved), effort, history.getOrigin())
		}
		return err
	}, func(now time.Duration, err error) error {
		list.surveyTime = now + t.getSurveyInterval()
		if errors.Is(err, train.ErrTooFewRows) {
			t.report(list, twin.TrainingWaiting, "history has too few rows at nominal bounds")
			return nil
		}
		return t.saveResult(list, uploads, reason, err)
	})
}

// planWeatherTraining plans a model of the sources' rows and the regime sample. Its empty origin has it replaced by one
// of the whole history after Options.MinHistory.
func (t *Trainer) planWeatherTraining(list *channelList) {
	model := list.model
	var uploads []*twin.ModelUpload
	t.planJob(list, classWeather, func(ctx context.Context) error {
		runs, err := readSourceRuns(ctx, t.site, &model)
		if err != nil {
			return err
		}
		saved, err := readRegimeRuns(t.site, model.Schema)
		if err == nil {
			runs = selectRegimeRuns(model.Schema, slices.Concat(runs, saved))
			uploads, err = trainModel(ctx, model.Schema, runs, min(t.options.Effort, weatherEffort), twin.ModelOrigin{})
		}
		return err
	}, func(now time.Duration, err error) error {
		if errors.Is(err, train.ErrTooFewRows) && t.site.GetCollectionTime(model.Sources) < maxCollectionTime {
			list.collectionTime = now + collectionRetryInterval
			t.report(list, twin.TrainingWaiting, collectingReason)
			return nil
		}
		err = t.saveResult(list, uploads, weatherReason, err)
		t.endCollection(now, list)
		return err
	})
}

// planInheritance plans the conversion of another channel list's model, if one differs only in its bounds.
func (t *Trainer) planInheritance(list *channelList) {
	former := t.site.ListFormerModels()
	index := slices.IndexFunc(former, func(other twin.ModelStatus) bool {
		return train.GetLayoutHash(other.Schema) == list.layout
	})
	if index < 0 {
		return
	}
	source, target := former[index], list.model.Schema
	var upload *twin.ModelUpload
	t.planJob(list, classWeather, func(context.Context) error {
		data, err := t.site.ReadModel(source.Hash)
		if err == nil {
			data, err = train.Rescale(data, source.Schema, target)
		}
		if err == nil {
			upload, err = twin.NewModelUpload(data, source.Origin)
		}
		return err
	}, func(_ time.Duration, err error) error {
		return t.saveResult(list, []*twin.ModelUpload{upload}, "the channel list has new bounds", err)
	})
}

// trainModel returns the uploads of a model of runs, and of their regime sample.
func trainModel(
	ctx context.Context, channels *schema.Schema, runs []train.Run, effort float64, origin twin.ModelOrigin,
) ([]*twin.ModelUpload, error) {
	data, err := train.Train(ctx, channels, runs, train.Options{Effort: effort})
	if err != nil {
		return nil, err
	}
	model, modelErr := twin.NewModelUpload(data, origin)
	sample, err := newSampleUpload(channels, selectRegimeRuns(channels, runs))
	return []*twin.ModelUpload{model, sample}, cmp.Or(modelErr, err)
}

// saveResult queues the uploads of a job, the first of which is a model, unless the job has ended with err.
func (t *Trainer) saveResult(list *channelList, uploads []*twin.ModelUpload, reason string, err error) error {
	if err != nil {
		return err
	}
	t.options.Logger.Info("trained a model", "model", uploads[0].Hash.String(), "reason", reason)
	for _, upload := range uploads {
		t.queueUpload(upload)
	}
	t.report(list, twin.TrainingIdle, "")
	return nil
}
