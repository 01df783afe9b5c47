package training

import (
	"context"
	"slices"
	"time"
)

// Worker runs the jobs of a node's trainers, one at a time, so that training takes at most one core however many
// sites the node leads. It is not safe for concurrent use.
type Worker struct {
	// job is nil, or runs for trainer until done is closed.
	job     *Job
	trainer *Trainer
	cancel  context.CancelFunc
	done    chan struct{}
}

// Step finishes the job that has ended, and starts the most urgent one of trainers. It cancels a job whose trainer is
// gone, and one that would delay a model for new weather; that one starts again later.
func (w *Worker) Step(ctx context.Context, now time.Duration, trainers []*Trainer) {
	if w.job != nil {
		select {
		case <-w.done:
			w.job.Finish(now)
			w.Stop()
		default:
		}
	}
	var next *Job
	var nextTrainer *Trainer
	for _, trainer := range trainers {
		if job := trainer.GetJob(); job != nil && (next == nil || compareJobs(job, next) < 0) {
			next, nextTrainer = job, trainer
		}
	}
	if w.job != nil && (!slices.Contains(trainers, w.trainer) ||
		next != nil && next.class == classWeather && w.job.class != classWeather) {
		w.Stop()
	}
	if w.job != nil || next == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	*w = Worker{job: next, trainer: nextTrainer, cancel: cancel, done: done}
	go func() {
		defer close(done)
		next.Run(ctx)
	}()
}

// Stop cancels the running job, if there is one, and waits for its end.
func (w *Worker) Stop() {
	if w.job != nil {
		w.cancel()
		<-w.done
	}
	*w = Worker{}
}
