package uaclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gopcua/opcua/ua"
	"golang.org/x/sync/errgroup"
)

const (
	// slowCheckDelay is the time beyond the fastest Read from which a check delays only its own items.
	slowCheckDelay = 250 * time.Millisecond
	// The items of a group share a request. All are in commonGroup until a check of theirs is slow. lastGroup takes
	// those that no other group is left for, and a check with noGroup has been replaced by its halves.
	noGroup, commonGroup, lastGroup = -1, 0, 12
	// maxCommonCheckCount checks of commonGroup can be outstanding, and one of each other group.
	maxCommonCheckCount = 2
	// maxUnitRequestCount limits the concurrent Reads of a check that exceeds the server's limit for one.
	maxUnitRequestCount = 4
)

// valueChecks confirms the metadata of each change by a Read after its arrival, because a server need not announce a
// change of a unit or a definition. The Reads run beside the Publish requests.
type valueChecks struct {
	// unchecked holds each item's changes that wait for a check, in order. It outlives a connection.
	unchecked map[*Item][]*Change
	checks    []*valueCheck
	// lastOrdinal is that of the newest change.
	lastOrdinal uint64
	// roundOrdinals holds lastOrdinal as of the starts of the last two rounds, the earlier one first.
	roundOrdinals [2]uint64
	// commonCheckDuration is that of the last check of commonGroup.
	commonCheckDuration time.Duration
	// These describe the answered Reads of the connection, in nanoseconds: the least duration, and the latest start
	// since the client's creation.
	minReadDuration, latestReadStart atomic.Int64
	createdAt                        time.Time
}

// itemCheck is the state of one item in valueChecks.
type itemCheck struct {
	// priority is the item's index in the argument of SetItems.
	priority, checkGroup int
	// hasStructure means that a value of the item has been one.
	hasStructure bool
	// requestedOrdinal is the last change that an outstanding check covers, and lastOrdinal the item's newest one.
	requestedOrdinal, lastOrdinal uint64
	// checkFailedAt is the first of the present connection's consecutive failures, or zero.
	checkFailedAt time.Time
}

// valueCheck covers the changes of its items up to lastOrdinal. The err of its poll is that of the definitions.
type valueCheck struct {
	*poll
	group       int
	lastOrdinal uint64
	startedAt   time.Time
	// isSkipped is nil, or marks the items whose changes an early check does not cover.
	isSkipped []bool
	// unitErr is set when the poll is done.
	unitErr error
}

func (change *Change) needsCheck() bool {
	return GetValue(change.Value) != nil && (change.hasCheckedUnit() || change.hasStructure())
}

func (change *Change) hasCheckedUnit() bool {
	return !change.Item.IgnoresUnit && change.unitProperty != nil && IsGood(change.Unit.Status)
}

func (change *Change) hasStructure() bool {
	builtIn := change.Value.Value.Type()
	return builtIn == ua.TypeIDExtensionObject || builtIn == ua.TypeIDVariant
}

// observeRead can run beside Receive.
func (c *Client) observeRead(startedAt time.Time) {
	duration, start := int64(time.Since(startedAt)), int64(startedAt.Sub(c.createdAt))
	c.minReadDuration.Store(min(cmp.Or(c.minReadDuration.Load(), duration), duration))
	c.latestReadStart.Store(max(c.latestReadStart.Load(), start))
}

func (c *Client) getSlowCheckDuration() time.Duration {
	return time.Duration(c.minReadDuration.Load()) + slowCheckDelay
}

// advanceChecks takes the results, and starts the next checks. It waits for a check that is likely to end before the
// next publication, and if isLast for every check, up to closeTimeout.
func (c *Client) advanceChecks(ctx context.Context, isLast bool) {
	c.finishChecks(isLast)
	c.splitSlowChecks()
	c.startChecks(ctx)
	timeout := c.options.PublishingInterval / 2
	isEarly := len(c.checks) > 0 && c.checks[len(c.checks)-1].isSkipped != nil
	if isLast {
		timeout = closeTimeout
	} else if isEarly {
		timeout = c.getEarlyDelay() + earlyCheckMargin
	}
	expiry, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	for _, check := range c.checks {
		isDue := isEarly || (time.Since(check.startedAt)-c.commonCheckDuration).Abs() < timeout
		if isDue && check.group == commonGroup || isLast && check.group != noGroup {
			select {
			case <-check.done:
			case <-expiry.Done():
			}
		}
	}
	c.finishChecks(isLast)
}

// startChecks starts a check of each group that has room for one, and a change that none covers. They outlive ctx.
func (c *Client) startChecks(ctx context.Context) {
	room, itemsByGroup := [lastGroup + 1]int{commonGroup: maxCommonCheckCount - 1}, map[int][]*Item{}
	for _, check := range c.checks {
		if check.group != noGroup {
			room[check.group]--
		}
	}
	for item, changes := range c.unchecked {
		if room[item.checkGroup] >= 0 && changes[len(changes)-1].ordinal > item.requestedOrdinal {
			itemsByGroup[item.checkGroup] = append(itemsByGroup[item.checkGroup], item)
		}
	}
	for group, items := range itemsByGroup {
		slices.SortFunc(items, func(a, b *Item) int { return a.priority - b.priority })
		check := &valueCheck{
			poll:  &poll{metadataRead: metadataRead{items: items, units: make([]nodeUnit, len(items))}},
			group: group, lastOrdinal: c.lastOrdinal, startedAt: time.Now(),
		}
		caches := map[*typeCache]bool{}
		for index, item := range items {
			item.requestedOrdinal = c.lastOrdinal
			for _, change := range c.unchecked[item] {
				if change.hasCheckedUnit() {
					check.units[index].property = change.unitProperty
				}
				if change.hasStructure() {
					caches[change.types] = true
				}
			}
		}
		c.checks = append(c.checks, check)
		check.start(context.WithoutCancel(ctx), func(ctx context.Context, _ *poll) error {
			return c.runValueCheck(ctx, check, slices.Collect(maps.Keys(caches)))
		})
	}
}

// runValueCheck sends its Reads at once, so that they take one round trip.
func (c *Client) runValueCheck(ctx context.Context, check *valueCheck, caches []*typeCache) (err error) {
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		var requests errgroup.Group
		requests.SetLimit(maxUnitRequestCount)
		for batch := range slices.Chunk(check.units, c.limits.read.getCount()) {
			requests.Go(func() error { return c.readUnitProperties(ctx, batch) })
		}
		check.unitErr = requests.Wait()
	})
	check.confirmedTypes, err = c.confirmTypes(ctx, caches)
	return err
}

// splitSlowChecks halves a slow check, because a response does not say which node delays it. That needs the answer to a
// later Read, since further requests would only add to the delay of a server that is slow as a whole.
func (c *Client) splitSlowChecks() {
	for _, check := range c.checks {
		isOvertaken := time.Duration(c.latestReadStart.Load()) > check.startedAt.Sub(c.createdAt)+slowCheckDelay/2
		if !isOvertaken || time.Since(check.startedAt) < c.getSlowCheckDuration() || check.group == noGroup ||
			check.group == lastGroup || check.group != commonGroup && len(check.items) == 1 {
			continue
		}
		items := slices.DeleteFunc(slices.Clone(check.items), func(item *Item) bool {
			return item.checkGroup != check.group // An earlier check has moved it.
		})
		check.group = noGroup
		for half := range slices.Chunk(items, max((len(items)+1)/2, 1)) {
			c.isolateItems(half)
		}
	}
}

// isolateItems moves items to a group that is unused, or else to lastGroup.
func (c *Client) isolateItems(items []*Item) {
	isUsed := [lastGroup + 1]bool{commonGroup: true}
	for _, item := range c.session.Items {
		isUsed[item.checkGroup] = isUsed[item.checkGroup] || !slices.Contains(items, item)
	}
	isUsed[lastGroup] = false
	group := slices.Index(isUsed[:], false)
	for _, item := range items {
		item.checkGroup, item.requestedOrdinal = group, 0
	}
}

// finishChecks applies the checks that have ended. Once an item's have failed for Options.Timeout on a working
// connection, the metadata of its changes is unknown.
func (c *Client) finishChecks(isLast bool) {
	c.checks = slices.DeleteFunc(c.checks, func(check *valueCheck) bool {
		if !check.isDone() {
			return false
		}
		if check.cancel(); check.group == commonGroup {
			c.commonCheckDuration = check.duration
		}
		for index, item := range check.items {
			if check.isSkipped != nil && check.isSkipped[index] {
				continue
			}
			unit := check.units[index]
			hasFailed := unit.property != nil && (check.unitErr != nil || isBusy(unit.Status)) ||
				check.err != nil && slices.ContainsFunc(c.unchecked[item], (*Change).hasStructure)
			switch {
			case !hasFailed:
				if check.duration < c.getSlowCheckDuration() {
					item.checkGroup = commonGroup
				}
			case check.group == noGroup:
				continue
			case isLast || item.checkFailedAt.IsZero() || time.Since(item.checkFailedAt) < c.options.Timeout:
				item.requestedOrdinal, item.checkFailedAt = 0, cmp.Or(item.checkFailedAt, time.Now())
				continue
			}
			item.checkFailedAt = time.Time{}
			c.applyCheck(check, item, unit.Unit)
		}
		return true
	})
}

// applyCheck walks backward, because a value that precedes an announcement is expected to have other metadata.
func (c *Client) applyCheck(check *valueCheck, item *Item, unit Unit) {
	var announcedBits ua.StatusCode
	for _, change := range slices.Backward(c.unchecked[item]) {
		if change.ordinal <= check.lastOrdinal {
			if announcedBits&semanticsChangedBit == 0 {
				change.confirmUnit(unit)
			}
			if announcedBits&structureChangedBit == 0 {
				change.confirmTypes(check.confirmedTypes[change.types])
			}
			change.isUnchecked = false
		}
		announcedBits |= change.announcedBits
	}
	c.unchecked[item] = slices.DeleteFunc(c.unchecked[item], func(change *Change) bool { return !change.isUnchecked })
	if len(c.unchecked[item]) == 0 {
		delete(c.unchecked, item)
	}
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

// stopChecks ends a connection. The next one repeats them.
func (c *Client) stopChecks() {
	for _, check := range c.checks {
		stopPoll(&check.poll)
	}
	for item := range c.unchecked {
		item.requestedOrdinal, item.checkFailedAt = 0, time.Time{}
	}
	c.checks, c.commonCheckDuration = nil, 0
	c.minReadDuration.Store(0)
}
