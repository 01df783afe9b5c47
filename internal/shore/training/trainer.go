// Package training makes a site's codec models from its own history. It runs on the site's leader,
// outside the state machine. All that a successor needs is in the log.
//
// A Trainer holds the policy, and has no clock or goroutine. A Worker runs the jobs of a node's trainers.
package training

import (
	"log/slog"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// ProposalInterval is the time between calls to Trainer.Step, and so between the proposals of a model's parts.
	ProposalInterval = 50 * time.Millisecond
	// pollInterval is the time between two measurements of the devices' costs.
	pollInterval = time.Second
	// surveysPerMinHistory gives one survey every ten minutes by default.
	surveysPerMinHistory = 6
)

// The reasons in the reports on new weather.
const (
	collectingReason = "collecting rows of weather that the model has not seen"
	weatherReason    = "the model has not seen this weather"
	resumedReason    = weatherReason + "; second attempt"
)

// Options configure a Trainer.
type Options struct {
	// Node is the name in the Trainer's reports.
	Node       string
	IsDisabled bool
	// MinHistory is the history that a first model needs, and the least time between two models of the whole history.
	MinHistory time.Duration
	// Effort is that of train.Options.
	Effort float64
	// Imports holds the models from files. A site has one partial upload, so the Trainer proposes these too.
	Imports []*twin.ModelUpload
	Logger  *slog.Logger
}

// Trainer serves one site for one period of leadership. It is not safe for concurrent use.
type Trainer struct {
	options Options
	site    *twin.Site
	propose func(command []byte)
	// lists and deviceCount are those of the last poll.
	lists       []*channelList
	deviceCount int
	pollTime    time.Duration
	// commands holds what the log must get, in order. Each returns its next proposal, or false once the site has it.
	commands []func() (command []byte, isNeeded bool)
}

// channelList is the trainer's state for one channel list.
type channelList struct {
	model  twin.ModelStatus
	layout schema.Hash
	// job is nil, waiting or running.
	job      *Job
	detector weatherDetector
	// meter is nil, or that of the model with meterHash.
	meter     *codec.CostMeter
	meterHash codec.ModelHash
	// surveyTime is when the next survey is due, and collectionTime when the sources' rows may be read again.
	surveyTime, collectionTime time.Duration
	// isResumed means that an earlier leader's training on the present sources was interrupted.
	isResumed bool
}

// New returns the Trainer of site. propose submits an element of twin.Input.ModelCommands, and may lose it.
func New(site *twin.Site, propose func(command []byte), options Options) *Trainer {
	options.Logger = options.Logger.With("site", site.Name())
	return &Trainer{options: options, site: site, propose: propose}
}

// Step makes at most one proposal, and plans jobs. now is monotonic time.
func (t *Trainer) Step(now time.Duration) {
	for ; len(t.commands) > 0; t.commands = t.commands[1:] {
		if command, isNeeded := t.commands[0](); isNeeded {
			t.propose(command)
			return
		}
	}
	t.commands = nil
	if now >= t.pollTime {
		t.pollTime = now + pollInterval
		t.poll(now)
	}
}

// GetJob returns the most urgent job that has not finished, or nil. A job waits until the log says that it runs.
func (t *Trainer) GetJob() (next *Job) {
	for _, list := range t.lists {
		if list.job != nil && len(t.commands) == 0 && (next == nil || compareJobs(list.job, next) < 0) {
			next = list.job
		}
	}
	return next
}

func (t *Trainer) queueUpload(upload *twin.ModelUpload) {
	t.commands = append(t.commands, func() ([]byte, bool) { return t.site.AppendNextModelPart(nil, upload) })
}

func (t *Trainer) poll(now time.Duration) {
	models := t.site.ListModels()
	if upload := twin.FindNeededImport(models, t.options.Imports); upload != nil {
		t.queueUpload(upload)
		return
	}
	known := map[schema.Hash]*channelList{}
	for _, list := range t.lists {
		known[list.model.Schema.Hash] = list
	}
	t.lists, t.deviceCount = nil, 0
	for _, model := range models {
		list, isKnown := known[model.Schema.Hash]
		if !isKnown {
			list = &channelList{layout: train.GetLayoutHash(model.Schema)}
		}
		list.model = model
		t.lists, t.deviceCount = append(t.lists, list), t.deviceCount+len(model.Devices)
		switch {
		case t.options.IsDisabled:
			t.setSources(list, nil)
			t.report(list, twin.TrainingDisabled, "")
		case !isKnown:
			t.adoptList(now, list)
		case len(model.Sources.Devices) > 0:
			t.continueCollection(now, list)
		case !t.startCollection(now, list) && list.job == nil && now >= list.surveyTime:
			t.planSurvey(list)
		}
	}
}

// adoptList handles a channel list that is new, or that an earlier leader has left. An interrupted training may be what
// ended that leader, and must not end all nodes in quick succession.
func (t *Trainer) adoptList(now time.Duration, list *channelList) {
	switch training := list.model.Training; {
	case training.State == twin.TrainingRunning && training.Reason == weatherReason:
		list.isResumed = true
	case training.State == twin.TrainingRunning:
		if len(list.model.Sources.Devices) > 0 {
			t.endCollection(now, list)
		}
		t.report(list, twin.TrainingFailed, "interrupted on "+training.Node)
		list.surveyTime = now + t.getSurveyInterval()
	case list.model.Hash == 0:
		t.planInheritance(list)
	}
}

// startCollection reports whether the list has new weather. It then drops the list's job, which knows nothing of that.
func (t *Trainer) startCollection(now time.Duration, list *channelList) bool {
	if list.meterHash != list.model.Hash {
		var err error
		list.meterHash = list.model.Hash
		if list.meter, err = t.site.NewCostMeter(list.meterHash); err != nil {
			t.report(list, twin.TrainingFailed, err.Error())
		}
	}
	if list.meter == nil {
		return false
	}
	costs := t.site.ListDeviceCosts(&list.model, list.meter)
	// Without a regime sample, which an imported model lacks, the new model would forget the usual weather.
	sources := list.detector.selectSources(now, costs, !t.site.HasRegimeSample(list.layout))
	if len(sources) == 0 {
		return false
	}
	t.options.Logger.Info("the cost of coding has risen; collecting rows for a model", "devices", sources)
	list.job = nil
	t.report(list, twin.TrainingWaiting, collectingReason)
	t.setSources(list, sources)
	return true
}

func (t *Trainer) continueCollection(now time.Duration, list *channelList) {
	elapsed := t.site.GetCollectionTime(list.model.Sources)
	if list.job != nil || now < list.collectionTime || elapsed < minCollectionTime {
		return
	}
	t.planWeatherTraining(list)
	if list.isResumed {
		t.report(list, twin.TrainingRunning, resumedReason)
	} else {
		t.report(list, twin.TrainingRunning, weatherReason)
	}
}

func (t *Trainer) endCollection(now time.Duration, list *channelList) {
	t.setSources(list, nil)
	list.detector.delayNextCollection(now)
	list.isResumed, list.surveyTime = false, now+t.getSurveyInterval()
}

func (t *Trainer) getSurveyInterval() time.Duration {
	return t.options.MinHistory / surveysPerMinHistory
}

func (t *Trainer) setSources(list *channelList, devices []string) {
	sources := twin.TrainingSources{SchemaHash: list.model.Schema.Hash, Devices: devices}
	t.commands = append(t.commands, func() ([]byte, bool) { return t.site.AppendSourcesCommand(nil, sources) })
}

// report queues a report. That of an idle list names a lane that has no part in the model.
func (t *Trainer) report(list *channelList, state twin.TrainingState, reason string) {
	if err := train.CheckWidths(list.model.Schema); err != nil && state == twin.TrainingIdle {
		reason = err.Error()
	}
	training := twin.Training{SchemaHash: list.model.Schema.Hash, State: state, Node: t.options.Node, Reason: reason}
	t.commands = append(t.commands, func() ([]byte, bool) {
		return training.Append(nil), !t.site.HasTraining(training)
	})
}
