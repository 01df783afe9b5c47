package source

import (
	"context"
	"time"
)

// opcuaCommitInterval spaces the syncs. A server keeps few messages that are not acknowledged: node-opcua 100.
const opcuaCommitInterval = 500 * time.Millisecond

// opcuaCommit acknowledges the messages up to preparedAt, on the sink's clock, once their rows are durable.
type opcuaCommit struct {
	preparedAt time.Time
	// finish is nil without such messages. isDurable is nil until their rows are written.
	finish    func()
	isDurable chan error
}

// advanceCommit does not wait. On a failing disk it acknowledges after timeout, which limits the server's memory.
func (s *opcuaSubscription) advanceCommit(ctx context.Context, c *opcuaCommit) {
	sink := s.state.writer.sink
	if len(c.isDurable) > 0 {
		c.finish()
		c.finish, c.isDurable = nil, nil
	}
	if c.finish == nil && sink.Now().Sub(c.preparedAt) >= opcuaCommitInterval {
		c.finish, c.preparedAt = s.client.PrepareCommit(), sink.Now()
	}
	if c.finish != nil && c.isDurable == nil && !s.state.scans.hasPendingChange(c.preparedAt) {
		isDurable := make(chan error, 1)
		c.isDurable = isDurable
		go func() { isDurable <- waitUntilDurable(ctx, sink, s.settings.Timeout) }()
	}
}

// commitAll ends a connection, so that the next process need not have any message republished.
func (s *opcuaSubscription) commitAll(ctx context.Context) {
	s.state.scans.drain()
	if finish, w := s.client.PrepareCommit(), s.state.writer; finish != nil && w.sinkError == nil &&
		waitUntilDurable(ctx, w.sink, finalCommitTimeout) == nil {
		finish()
	}
}

func waitUntilDurable(ctx context.Context, sink Sink, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	return sink.WaitUntilDurable(ctx)
}
