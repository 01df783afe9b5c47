package shore

import (
	"context"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/training"
	"twinsync.example/twinsync/internal/shore/twin"
)

// termTrainer is the trainer of a site for the Raft term in which the node leads it.
type termTrainer struct {
	*training.Trainer
	term uint64
}

// NewTrainer returns the trainer of m's site. propose submits a log command, and may lose it.
func (m *Machine) NewTrainer(propose func(command []byte), options training.Options) *training.Trainer {
	return training.New(m.Twin, func(command []byte) { propose(WrapModelCommand(command)) }, options)
}

// trainModels imports and trains for the sites that the node leads.
func (n *Node) trainModels(ctx context.Context, settings config.Training, imports []*twin.ModelUpload) {
	options := training.Options{
		Node: n.credential.Node, IsDisabled: settings.Disabled, MinHistory: settings.MinHistory,
		Effort: settings.Effort, Imports: imports, Logger: n.logger,
	}
	var worker training.Worker
	defer worker.Stop()
	var previous map[*cluster.Group]termTrainer
	for clock.Sleep(ctx, training.ProposalInterval) {
		byGroup := map[*cluster.Group]termTrainer{}
		var trainers []*training.Trainer
		for _, group := range n.Cluster.Groups() {
			status, trainer := group.GetSummary(), previous[group]
			if !status.IsLeader {
				continue
			}
			if trainer.term != status.Term {
				propose := func(command []byte) { group.Propose(command) }
				trainer = termTrainer{getMachine(group).NewTrainer(propose, options), status.Term}
			}
			byGroup[group], trainers = trainer, append(trainers, trainer.Trainer)
			if status.Ready {
				trainer.Step(clock.Now())
			}
		}
		previous = byGroup
		worker.Step(ctx, clock.Now(), trainers)
	}
}
