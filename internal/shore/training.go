package shore

import (
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/training"
)

// trainingPollInterval is the time until a new leader or a new channel list has a training report.
const trainingPollInterval = time.Second

// termTrainer is the trainer of a site for the Raft term in which the node leads it.
type termTrainer struct {
	*training.Trainer
	term uint64
}

// trainModels trains for the sites that the node leads, one after another, so it takes at most one core.
func (n *Node) trainModels(ctx context.Context, settings config.Training) {
	options := training.Options{
		Node: n.credential.Node, IsDisabled: settings.Disabled, MinHistory: settings.MinHistory,
		Effort: settings.Effort, Logger: n.logger,
	}
	var previous map[*cluster.Group]termTrainer
	for clock.Sleep(ctx, trainingPollInterval) {
		trainers := map[*cluster.Group]termTrainer{}
		for _, group := range n.Cluster.Groups() {
			status, trainer := group.Status(), previous[group]
			if !status.IsLeader {
				continue
			}
			if trainer.term != status.Term {
				propose := func(command []byte) { group.Propose(append([]byte{kindModel}, command...)) }
				trainer = termTrainer{training.New(getMachine(group).Twin, propose, options), status.Term}
			}
			trainers[group] = trainer
			if status.Ready {
				n.pollTrainer(ctx, group, trainer)
			}
		}
		previous = trainers
	}
}

// pollTrainer cancels the trainer's work when its leadership ends.
func (n *Node) pollTrainer(ctx context.Context, group *cluster.Group, trainer termTrainer) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.workers.Go(func() {
		defer cancel()
		for clock.Sleep(ctx, directoryInterval) && slices.Contains(n.Cluster.Groups(), group) {
			if status := group.Status(); !status.IsLeader || status.Term != trainer.term {
				return
			}
		}
	})
	trainer.Poll(ctx)
}
