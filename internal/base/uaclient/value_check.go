package uaclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"
)

// round is what one Receive has collected.
type round struct {
	messages []*Message
	// startSequences holds each subscription's NextSequence before the round.
	startSequences map[*subscription]uint32
	// unchecked holds the changes whose metadata has not been read since their arrival.
	unchecked []*Change
}

// checkQueue holds back rounds until the server has confirmed the metadata of their values, because it need not
// announce a change of a unit or a definition. The Read runs beside the Publish requests, so a slow one only adds its
// duration to the values' age.
type checkQueue struct {
	// rounds is in order of arrival, and outlives a connection.
	rounds []*round
	// valueCheck is nil, or reads the metadata of the first checkedRoundCount rounds.
	valueCheck        *poll
	checkedRoundCount int
	// isCheckSlow means that Receive has not waited for the end of the last valueCheck.
	isCheckSlow bool
	// checkFailedAt is the first of the present connection's consecutive failures of valueCheck, or zero.
	checkFailedAt time.Time
}

// queueRound appends c.messages to c.rounds.
func (c *Client) queueRound(startSequences map[*subscription]uint32) {
	r := &round{messages: c.messages, startSequences: startSequences}
	for _, message := range c.messages {
		for index := range message.Changes {
			if change := &message.Changes[index]; change.needsCheck() {
				r.unchecked = append(r.unchecked, change)
			}
		}
	}
	if len(r.messages) > 0 {
		c.rounds = append(c.rounds, r)
	}
}

func (change *Change) needsCheck() bool {
	return !change.isRead && GetValue(change.Value) != nil && (change.hasCheckedUnit() || change.hasStructure())
}

func (change *Change) hasCheckedUnit() bool {
	return !change.Item.IgnoresUnit && change.unitProperty != nil && IsGood(change.Unit.Status)
}

func (change *Change) hasStructure() bool {
	builtIn := change.Value.Value.Type()
	return builtIn == ua.TypeIDExtensionObject || builtIn == ua.TypeIDVariant
}

// releaseRounds returns the messages of the leading rounds that need no further check. It waits for a check that is
// likely to end before the next publication, and if isLast for every check, up to closeTimeout.
func (c *Client) releaseRounds(ctx context.Context, isLast bool) (messages []*Message) {
	timeout := c.options.PublishingInterval / 2
	if isLast {
		timeout, c.checkFailedAt = closeTimeout, time.Time{}
	}
	for deadline := time.Now().Add(timeout); ; {
		hasFailed := c.valueCheck.isDone() && !c.finishValueCheck(isLast)
		for len(c.rounds) > 0 && len(c.rounds[0].unchecked) == 0 {
			messages, c.rounds = append(messages, c.rounds[0].messages...), c.rounds[1:]
		}
		if len(c.rounds) == 0 || hasFailed {
			return messages
		}
		if c.valueCheck == nil {
			c.startValueCheck(ctx)
		} else if !isLast {
			return messages
		}
		if c.isCheckSlow && !isLast {
			return messages
		}
		select {
		case <-c.valueCheck.done:
		case <-time.After(time.Until(deadline)):
			return messages
		}
	}
}

// startValueCheck reads the units and definitions of all unchecked changes. It outlives ctx.
func (c *Client) startValueCheck(ctx context.Context) {
	units, caches := map[*Item]nodeUnit{}, map[*typeCache]bool{}
	for _, r := range c.rounds {
		for _, change := range r.unchecked {
			if change.hasCheckedUnit() {
				units[change.Item] = nodeUnit{property: change.unitProperty}
			}
			if change.hasStructure() {
				caches[change.types] = true
			}
		}
	}
	p := &poll{metadataRead: metadataRead{items: slices.Collect(maps.Keys(units))}}
	p.units = mapSlice(p.items, func(item *Item) nodeUnit { return units[item] })
	c.valueCheck, c.checkedRoundCount = p, len(c.rounds)
	p.start(context.WithoutCancel(ctx), func(ctx context.Context, p *poll) (err error) {
		if err := c.readUnitProperties(ctx, p.units); err != nil {
			return err
		}
		for _, unit := range p.units {
			if isBusy(unit.Status) {
				return unit.Status
			}
		}
		p.confirmedTypes, err = c.confirmTypes(ctx, slices.Collect(maps.Keys(caches)))
		return err
	})
}

// finishValueCheck returns false if the check has to be repeated. Once checks have failed for Options.Timeout on a
// working connection, the metadata of their changes is unknown, so that the other changes of their rounds can pass.
func (c *Client) finishValueCheck(isLast bool) (isFinished bool) {
	p := c.valueCheck
	stopPoll(&c.valueCheck)
	c.isCheckSlow = p.duration > c.options.PublishingInterval/2
	if p.err != nil && c.checkFailedAt.IsZero() {
		c.checkFailedAt = time.Now()
	}
	if p.err != nil && (isLast || time.Since(c.checkFailedAt) < c.options.Timeout) {
		return false
	}
	c.checkFailedAt = time.Time{}
	units := map[*Item]Unit{}
	for index, item := range p.items {
		units[item] = p.units[index].Unit
	}
	// The walk is backward, because a value that precedes an announcement is expected to have other metadata.
	announced := map[*Item]ua.StatusCode{}
	for roundIndex, r := range slices.Backward(c.rounds) {
		for _, change := range slices.Backward(r.unchecked) {
			item := change.Item
			if roundIndex < c.checkedRoundCount && announced[item]&semanticsChangedBit == 0 {
				change.confirmUnit(units[item])
			}
			if roundIndex < c.checkedRoundCount && announced[item]&structureChangedBit == 0 {
				change.confirmTypes(p.confirmedTypes[change.types])
			}
			announced[item] |= change.announcedBits
		}
		if roundIndex < c.checkedRoundCount {
			r.unchecked = nil
		}
	}
	return true
}

// confirmUnit makes the unit of change unknown if the server has stated another after it. So is that of the item's next
// values, until the periodic read has followed the values of the former unit.
func (change *Change) confirmUnit(unit Unit) {
	if !change.hasCheckedUnit() || unit == change.Unit {
		return
	}
	if m := &change.Item.metadata; m.Unit == change.Unit {
		m.forget(semanticsChangedBit)
	}
	change.Unit = unknownUnit
}

// confirmTypes is confirmUnit for the definitions. confirmed is nil if they could not be read.
func (change *Change) confirmTypes(confirmed *typeCache) {
	if !change.hasStructure() {
		return
	}
	if confirmed == nil {
		confirmed = change.types.excludeTypes(func(dataType) bool { return true })
	}
	if m := &change.Item.metadata; m.types == change.types {
		m.types = confirmed
	}
	change.types = confirmed
}

// dropRounds counts a loss if a change was waiting.
func (c *Client) dropRounds() {
	if stopPoll(&c.valueCheck); len(c.rounds) > 0 {
		c.lossCount++
	}
	c.rounds = nil
}
