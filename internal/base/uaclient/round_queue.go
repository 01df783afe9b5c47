package uaclient

import (
	"slices"
	"time"
)

// round is what one Receive has collected.
type round struct {
	messages []*Message
	queuedAt time.Time
	// startSequences holds each subscription's NextSequence before the round.
	startSequences map[*subscription]uint32
}

// deferredChange has been left out of its message.
type deferredChange struct {
	*Change
	message *Message
	round   *round
}

// roundQueue holds back the changes that wait for valueChecks. A round waits whole for a check that is not slow, which
// keeps its scans together. Both lists are in order of arrival, and outlive a connection.
type roundQueue struct {
	rounds   []*round
	deferred []deferredChange
}

// queueRound appends c.messages to c.rounds.
func (c *Client) queueRound(startSequences map[*subscription]uint32) {
	for _, message := range c.messages {
		for index := range message.Changes {
			if change := &message.Changes[index]; change.needsCheck() {
				c.lastOrdinal++
				change.Item.hasStructure = change.Item.hasStructure || change.hasStructure()
				change.ordinal, change.isUnchecked, change.Item.lastOrdinal = c.lastOrdinal, true, c.lastOrdinal
				c.unchecked[change.Item] = append(c.unchecked[change.Item], change)
			}
		}
	}
	if len(c.messages) > 0 {
		c.rounds = append(c.rounds, &round{messages: c.messages, queuedAt: time.Now(), startSequences: startSequences})
	}
}

// releaseMessages returns the changes that wait no longer, each item's in order. With isLast, no round waits whole.
func (c *Client) releaseMessages(isLast bool) (messages []*Message) {
	isBlocked := map[*Item]bool{}
	var origin *Message
	c.deferred = slices.DeleteFunc(c.deferred, func(d deferredChange) bool {
		if isBlocked[d.Item] = isBlocked[d.Item] || d.isUnchecked; isBlocked[d.Item] {
			return false
		}
		if d.message != origin {
			part := *d.message
			part.Changes, part.IsComplete, part.IsDeferred = nil, false, true
			part.QueueDelay = time.Since(d.round.queuedAt)
			origin, messages = d.message, append(messages, &part)
		}
		messages[len(messages)-1].Changes = append(messages[len(messages)-1].Changes, *d.Change)
		return true
	})
	for ; len(c.rounds) > 0 && (isLast || !c.isWaiting(c.rounds[0])); c.rounds = c.rounds[1:] {
		queueDelay := time.Since(c.rounds[0].queuedAt)
		for _, message := range c.rounds[0].messages {
			part := *message
			part.Changes, part.QueueDelay = make([]Change, 0, len(message.Changes)), queueDelay
			for index := range message.Changes {
				if change := &message.Changes[index]; change.isUnchecked || isBlocked[change.Item] {
					isBlocked[change.Item] = true
					c.deferred = append(c.deferred, deferredChange{change, message, c.rounds[0]})
				} else {
					part.Changes = append(part.Changes, *change)
				}
			}
			messages = append(messages, &part)
		}
	}
	return messages
}

func (c *Client) isWaiting(r *round) bool {
	return time.Since(r.queuedAt) < c.getSlowCheckDuration() && slices.ContainsFunc(r.messages, func(m *Message) bool {
		return slices.ContainsFunc(m.Changes, func(change Change) bool {
			return change.isUnchecked && change.Item.checkGroup == commonGroup
		})
	})
}

// ListWaitingItems returns the items with a change that Receive has not returned yet. It maps one to true if Receive
// has left such a change out of its message.
func (c *Client) ListWaitingItems() map[*Item]bool {
	items := map[*Item]bool{}
	for item := range c.unchecked {
		items[item] = false
	}
	for _, d := range c.deferred {
		items[d.Item] = true
	}
	return items
}

// findUnreleasedRound returns the first round of which Receive has not returned all changes, or nil.
func (c *Client) findUnreleasedRound() *round {
	if len(c.deferred) > 0 {
		return c.deferred[0].round
	} else if len(c.rounds) > 0 {
		return c.rounds[0]
	}
	return nil
}

// dropRounds counts a loss if a change was waiting.
func (c *Client) dropRounds() {
	if c.stopChecks(); c.findUnreleasedRound() != nil {
		c.lossCount++
	}
	c.roundQueue = roundQueue{}
	clear(c.unchecked)
}
