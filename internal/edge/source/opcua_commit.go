package source

import (
	"context"
	"time"

	"twinsync.example/twinsync/internal/base/uaclient"
)

// opcuaCommitInterval spaces the syncs. A server keeps few messages that are not acknowledged: node-opcua 100.
const opcuaCommitInterval = 500 * time.Millisecond

// opcuaCommit acknowledges the messages up to preparedAt, on the sink's clock, once their rows are durable.
type opcuaCommit struct {
	preparedAt time.Time
	// messages is nil without such messages. isDurable is nil until their rows are written.
	messages  *uaclient.Commit
	isDurable chan error
}

// advanceCommit does not wait. On a failing disk it acknowledges after timeout, which limits the server's memory.
func (s *opcuaSubscription) advanceCommit(ctx context.Context, c *opcuaCommit) {
	sink := s.state.writer.sink
	if len(c.isDurable) > 0 {
		c.messages.Finish()
		c.messages, c.isDurable = nil, nil
	}
	if c.messages == nil && sink.Now().Sub(c.preparedAt) >= opcuaCommitInterval {
		c.messages, c.preparedAt = s.client.PrepareCommit(), sink.Now()
	}
	if c.messages != nil && c.isDurable == nil && !s.state.scans.hasPendingChange(c.preparedAt) {
		isDurable := make(chan error, 1)
		c.isDurable = isDurable
		go func(messages *uaclient.Commit) {
			err := waitUntilDurable(ctx, sink, s.settings.Timeout)
			if err == nil {
				err = messages.Save()
			}
			isDurable <- err
		}(c.messages)
	}
}

// commitAll ends a connection, so that the next process need not have any message republished.
func (s *opcuaSubscription) commitAll(ctx context.Context) {
	s.state.scans.drain()
	if commit, w := s.client.PrepareCommit(), s.state.writer; commit != nil && w.sinkError == nil &&
		waitUntilDurable(ctx, w.sink, finalCommitTimeout) == nil {
		_ = commit.Save() // A failure only makes the count of losses after a crash too high.
		commit.Finish()
	}
}

func waitUntilDurable(ctx context.Context, sink Sink, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	return sink.WaitUntilDurable(ctx)
}
