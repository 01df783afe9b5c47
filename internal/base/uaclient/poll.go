package uaclient

import (
	"context"
	"fmt"
	"time"

	"github.com/gopcua/opcua/ua"
)

// poll reads items beside the Publish requests.
type poll struct {
	metadataRead
	cancel context.CancelFunc
	// The other fields and the results of metadataRead are set when done is closed.
	done     chan struct{}
	values   []*ua.DataValue
	duration time.Duration
	err      error
	// requestedAt precedes the Read of values, on the clock of Options.Now.
	requestedAt time.Time
}

// startPoll runs read in the background, or returns nil if no item is selected.
func (c *Client) startPoll(
	ctx context.Context, isSelected func(*Item) bool, read func(context.Context, *poll) error,
) *poll {
	var items []*Item
	for _, item := range c.session.Items {
		if isSelected(item) {
			items = append(items, item)
		}
	}
	if len(items) == 0 {
		return nil
	}
	p := &poll{metadataRead: newMetadataRead(items)}
	p.start(ctx, read)
	return p
}

func (p *poll) start(ctx context.Context, read func(context.Context, *poll) error) {
	ctx, p.cancel = context.WithCancel(ctx)
	p.done = make(chan struct{})
	go func() {
		defer close(p.done)
		startedAt := time.Now()
		p.err = read(ctx, p)
		p.duration = time.Since(startedAt)
	}()
}

// isDone is false for nil.
func (p *poll) isDone() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// stopPoll ends *p, and sets it to nil.
func stopPoll(p **poll) {
	if *p != nil {
		(*p).cancel()
		<-(*p).done
		*p = nil
	}
}

func (c *Client) stopPolls() {
	stopPoll(&c.valuePoll)
	for index := range c.metadataChecks {
		stopPoll(&c.metadataChecks[index].poll)
	}
	c.stopChecks()
}

// startValuePoll reads the items that are polled or need a Read, if that is due.
func (c *Client) startValuePoll(ctx context.Context) {
	if c.valuePoll != nil || time.Now().Before(c.pollAt) {
		return
	}
	if c.pollAt = c.pollAt.Add(c.options.ScanInterval); time.Now().After(c.pollAt) {
		c.pollAt = time.Now().Add(c.options.ScanInterval)
	}
	requestedAt := c.options.Now()
	c.valuePoll = c.startPoll(ctx, func(item *Item) bool { return item.IsPolled() || item.needsRead },
		func(ctx context.Context, p *poll) (err error) {
			p.requestedAt = requestedAt
			p.values, err = c.ReadValues(ctx, listNodes(p.items))
			return err
		})
}

// finishValuePoll follows a round that began after the poll's end. A monitored item that has had no notification in it
// has no queued value that precedes the one which was read. A value beside a change of its metadata is read again.
func (c *Client) finishValuePoll(message *Message) error {
	p := c.valuePoll
	stopPoll(&c.valuePoll)
	for index, value := range p.values {
		if item := p.items[index]; c.session.Items[item.Handle] == item && (item.IsPolled() || item.needsRead) &&
			item.metadata == p.previous[index] {
			value.Status &^= metadataBits
			if message.addChange(item, value, !item.IsPolled()); item.IsPolled() {
				message.Changes[len(message.Changes)-1].PolledAt = p.requestedAt
			}
			item.hasDelivered = true
		}
	}
	if p.err != nil && !hasCode(p.err, ua.StatusBadTimeout) { // The next poll may be faster.
		return fmt.Errorf("read %d values: %w", len(p.items), p.err)
	}
	return nil
}
