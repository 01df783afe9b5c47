package deterministic

import (
	"context"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/shore/training"
)

// Training makes the leader run the production trainer. Virtual time stands still while a job runs, and the job's
// result is then withheld for its duration.
type Training struct {
	MinHistory time.Duration
	Effort     float64
	// JobDuration is the duration of every job. If it is 0, each takes its measured time, so a run in which the
	// site trains a model is not reproducible.
	JobDuration time.Duration
}

// DefaultTraining has the settings of a node without any.
func DefaultTraining() *Training {
	return &Training{MinHistory: config.DefaultMinHistory, Effort: train.MaxEffort}
}

// termTrainer is a replica's trainer for the Raft term in which it leads.
type termTrainer struct {
	*training.Trainer
	term   uint64
	ticker ticker
	// job is nil, or ends at endTime.
	job     *training.Job
	endTime time.Duration
}

// stepTrainer does for one site what training.Worker and the node do.
func (r *replicaProcess) stepTrainer(machine *shore.Machine) {
	t := &r.trainer
	if r.Training == nil || !t.ticker.isDue(r.now, training.ProposalInterval) {
		return
	}
	status := r.getStatus()
	if !status.IsLeader || !status.Ready {
		return
	}
	if t.term != status.Term {
		propose := func(command []byte) { r.driver.Propose(r.getNow(), siteName, command) }
		*t = termTrainer{term: status.Term, Trainer: machine.NewTrainer(propose, training.Options{
			Node: r.name, MinHistory: r.Training.MinHistory, Effort: r.Training.Effort, Logger: r.newLogger(),
		})}
	}
	t.Step(r.getNow())
	if t.job != nil && r.now >= t.endTime {
		t.job.Finish(r.getNow())
		t.job = nil
	}
	if job := t.GetJob(); job != nil && t.job == nil {
		startTime := clock.Now()
		job.Run(context.Background())
		t.job, t.endTime = job, r.now+r.Training.JobDuration
		// A survey is charged one interval, so that a run without a training is reproducible.
		if r.Training.JobDuration == 0 && !job.IsSurvey() {
			t.endTime += clock.Now() - startTime
		}
	}
}
