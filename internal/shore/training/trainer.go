// Package training makes a site's codec models from its own history. It runs on the site's leader,
// outside the state machine, on one goroutine at a time. All that a successor needs is in the log.
package training

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
)

const (
	// ProposalInterval is the time between the proposals of a model's parts.
	ProposalInterval = 50 * time.Millisecond
	// surveysPerMinHistory gives one survey every ten minutes by default.
	surveysPerMinHistory = 6
)

// Options configure a Trainer.
type Options struct {
	// Node is the name in the Trainer's reports.
	Node       string
	IsDisabled bool
	// MinHistory is the history that a first model needs, and the least time between two models.
	MinHistory time.Duration
	// Effort is that of train.Options.
	Effort float64
	Logger *slog.Logger
}

// Trainer serves one site for one period of leadership. It is not safe for concurrent use.
type Trainer struct {
	options Options
	site    *twin.Site
	propose func(command []byte)
	// surveyTimes holds the monotonic time at which each channel list is due.
	surveyTimes map[schema.Hash]time.Duration
}

// New returns the Trainer of site. propose submits an element of twin.Input.ModelCommands, and may lose it.
func New(site *twin.Site, propose func(command []byte), options Options) *Trainer {
	options.Logger = options.Logger.With("site", site.Name())
	return &Trainer{options: options, site: site, propose: propose, surveyTimes: map[schema.Hash]time.Duration{}}
}

// Poll surveys the channel lists that are due, and trains and saves the models that they need. That
// can take minutes. The caller ends ctx when the node stops leading.
func (t *Trainer) Poll(ctx context.Context) {
	surveyInterval := t.options.MinHistory / surveysPerMinHistory
	for _, model := range t.site.ListModels() {
		hash := model.Schema.Hash
		if _, isKnown := t.surveyTimes[hash]; !isKnown && t.wasInterrupted(&model) {
			// The training may be what ended the last leader, and must not end the others in quick succession.
			t.report(ctx, hash, twin.TrainingFailed, "interrupted on "+model.Training.Node)
			t.surveyTimes[hash] = clock.Now() + surveyInterval
		}
		if clock.Now() < t.surveyTimes[hash] {
			continue
		}
		interval := surveyInterval
		if err := t.updateModel(ctx, &model); err != nil && ctx.Err() == nil {
			t.options.Logger.Error("training failed", "channel_list", fmt.Sprintf("%x", hash), "error", err)
			t.report(ctx, hash, twin.TrainingFailed, err.Error())
			interval = t.options.MinHistory
		}
		t.surveyTimes[hash] = clock.Now() + interval
	}
}

// describeUncoveredLane says why a lane of channels has no part in their model, or returns "".
func describeUncoveredLane(channels *schema.Schema) string {
	if err := train.CheckWidths(channels); err != nil {
		return err.Error()
	}
	return ""
}

// updateModel replaces model if history calls for that.
func (t *Trainer) updateModel(ctx context.Context, model *twin.ModelStatus) error {
	hash := model.Schema.Hash
	if t.options.IsDisabled {
		t.report(ctx, hash, twin.TrainingDisabled, "")
		return nil
	}
	history, err := surveyHistory(ctx, t.site, model)
	if err != nil {
		return err
	}
	state, reason := decide(model, history, t.options.MinHistory, t.site.GetStatus().TimeMs)
	if state == twin.TrainingIdle {
		reason = cmp.Or(reason, describeUncoveredLane(model.Schema))
	}
	t.report(ctx, hash, state, reason)
	if state != twin.TrainingRunning {
		return nil
	}
	startTime := clock.Now()
	upload, err := t.trainModel(ctx, model.Schema, history)
	if errors.Is(err, train.ErrTooFewRows) {
		t.report(ctx, hash, twin.TrainingWaiting, "history has too few rows at nominal bounds")
		return nil
	}
	if err != nil {
		return err
	}
	if t.proposeUntilDone(ctx, func() ([]byte, bool) { return t.site.AppendNextModelPart(nil, upload) }) {
		t.options.Logger.Info("trained a model", "model", upload.Hash.String(), "reason", reason,
			"duration", (clock.Now() - startTime).Round(time.Second).String())
	}
	t.report(ctx, hash, twin.TrainingIdle, describeUncoveredLane(model.Schema))
	return nil
}

func (t *Trainer) trainModel(ctx context.Context, channels *schema.Schema, history *survey) (*twin.ModelUpload, error) {
	runs, err := selectRuns(ctx, t.site, channels, history, train.GetScanBudget(t.options.Effort))
	if err != nil {
		return nil, err
	}
	data, err := train.Train(ctx, channels, runs, train.Options{Effort: t.options.Effort})
	if err != nil {
		return nil, err
	}
	return twin.NewModelUpload(data, history.getOrigin())
}

// report returns once the site's state has the report, or ctx has ended.
func (t *Trainer) report(ctx context.Context, hash schema.Hash, state twin.TrainingState, reason string) {
	training := twin.Training{SchemaHash: hash, State: state, Node: t.options.Node, Reason: reason}
	t.proposeUntilDone(ctx, func() ([]byte, bool) { return training.Append(nil), !t.site.HasTraining(training) })
}

// proposeUntilDone proposes the result of getCommand until that reports false. It returns false if ctx ends first.
func (t *Trainer) proposeUntilDone(ctx context.Context, getCommand func() (command []byte, isNeeded bool)) bool {
	for ctx.Err() == nil {
		command, isNeeded := getCommand()
		if !isNeeded {
			return true
		}
		t.propose(command)
		clock.Sleep(ctx, ProposalInterval)
	}
	return false
}

func (t *Trainer) wasInterrupted(model *twin.ModelStatus) bool {
	return model.Training.State == twin.TrainingRunning && !t.options.IsDisabled
}
