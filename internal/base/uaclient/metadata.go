package uaclient

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"
)

const (
	// These mark the first notification with a new unit or definition (OPC 10000-4, "StatusCode"). No Read has them.
	semanticsChangedBit, structureChangedBit ua.StatusCode = 0x0000_4000, 0x0000_8000
	metadataBits                                           = semanticsChangedBit | structureChangedBit
	// metadataInterval spaces the reads of all items' metadata, for a server that sets no metadataBits.
	metadataInterval = 10 * time.Second
	// pendingUnitInterval spaces the reads of the units that are pending.
	pendingUnitInterval = time.Second
	// unitCheckTimeout limits the time by which checkUnits delays a round. A check is followed by a pause of
	// unitCheckPauseFactor times its duration, so that it takes a fifth of a slow server's time at most.
	unitCheckTimeout, unitCheckPauseFactor = 200 * time.Millisecond, 4
)

// metadata gives an item's values their meaning. Each item has its own, because another's queue can still hold values
// of a former definition. types is nil until it has been read.
type metadata struct {
	nodeUnit
	types *typeCache
}

// metadataRead compares the metadata of items, as it was at the start, with the server's.
type metadataRead struct {
	items    []*Item
	previous []metadata
	// units has an element per item. isOutdated is keyed by their types.
	units      []nodeUnit
	isOutdated map[*typeCache]bool
}

func newMetadataRead(items []*Item) metadataRead {
	return metadataRead{items: items, previous: mapSlice(items, func(item *Item) metadata { return item.metadata })}
}

func listNodes(items []*Item) []*ua.NodeID {
	return mapSlice(items, func(item *Item) *ua.NodeID { return item.Node })
}

// runMetadataRead can run beside Receive. It looks for the properties again if findsProperties.
func (c *Client) runMetadataRead(ctx context.Context, r *metadataRead, findsProperties bool) (err error) {
	if findsProperties {
		r.units, err = c.readUnits(ctx, listNodes(r.items))
	} else {
		r.units = mapSlice(r.previous, func(m metadata) nodeUnit { return m.nodeUnit })
		err = c.readUnitProperties(ctx, r.units)
	}
	r.isOutdated = map[*typeCache]bool{}
	for _, m := range r.previous {
		if _, isCompared := r.isOutdated[m.types]; !isCompared && err == nil {
			r.isOutdated[m.types], err = c.isOutdated(ctx, m.types)
		}
	}
	return err
}

// applyMetadataRead updates the items that no notification has updated since the start of r, and has their values read
// again. A unit that can no longer be read stays.
func (c *Client) applyMetadataRead(r *metadataRead) {
	types := new(typeCache)
	for index, item := range r.items {
		if item.metadata != r.previous[index] {
			continue
		}
		if unit := r.units[index]; unit.Unit != item.metadata.Unit &&
			(unit.Name+unit.Symbol != "" || item.metadata.IsPending()) {
			item.metadata.nodeUnit, item.needsRead = unit, true
		}
		if r.isOutdated[item.metadata.types] {
			item.metadata.types, item.needsRead = types, true
			c.types.Store(types)
		}
	}
}

// readFirstMetadata precedes the first value of each of items in this process.
func (c *Client) readFirstMetadata(ctx context.Context, items []*Item) error {
	items = slices.DeleteFunc(slices.Clone(items), func(item *Item) bool {
		return item.metadata.types != nil || item.Refusal != ua.StatusGood
	})
	units, err := c.readUnits(ctx, listNodes(items))
	if err != nil && !isRefusal(err) && !hasCode(err, ua.StatusBadTimeout) {
		return err
	}
	for index, item := range items {
		if item.metadata = (metadata{units[index], c.types.Load()}); !IsGood(item.metadata.Status) {
			c.options.Logger.Warn("cannot read a node's unit", "node", item.Node.String(),
				"error", item.metadata.Status)
		}
	}
	return nil
}

// startMetadataCheck starts the periodic read if it is due.
func (c *Client) startMetadataCheck(ctx context.Context) {
	if c.metadataCheck != nil || time.Since(c.pendingCheckedAt) < pendingUnitInterval {
		return
	}
	isFull := time.Since(c.allCheckedAt) >= metadataInterval
	if c.pendingCheckedAt = time.Now(); isFull {
		c.allCheckedAt = c.pendingCheckedAt
	}
	c.metadataCheck = c.startPoll(ctx, func(item *Item) bool { return isFull || item.metadata.IsPending() },
		func(ctx context.Context, p *poll) error { return c.runMetadataRead(ctx, &p.metadataRead, true) })
}

// finishMetadataCheck follows a round that began after the check's end, and so had the values that precede a change.
// The next check repeats what has failed.
func (c *Client) finishMetadataCheck() {
	c.applyMetadataRead(&c.metadataCheck.metadataRead)
	stopPoll(&c.metadataCheck)
}

// needsMetadataRead reports whether the item's metadata may not be that of change. A unit that was unreadable together
// with its value usually returns with it.
func (change *Change) needsMetadataRead() bool {
	return change.Value.Status&metadataBits != 0 || change.followsLoss ||
		change.endsBadStatus && change.Item.metadata.IsPending()
}

// checkUnits reads the units of the items that have changes in the round and announce nothing. One that differs is
// unknown from this round on, until the periodic read has followed the values of the former unit.
func (c *Client) checkUnits(ctx context.Context) {
	startedAt, isAnnounced := time.Now(), map[*Item]bool{}
	if startedAt.Before(c.unitCheckAt) {
		return
	}
	for _, message := range c.messages {
		for index := range message.Changes {
			change := &message.Changes[index]
			if unit := &change.Item.metadata.nodeUnit; unit.property != nil && IsGood(unit.Status) {
				isAnnounced[change.Item] = isAnnounced[change.Item] || change.needsMetadataRead()
			}
		}
	}
	maps.DeleteFunc(isAnnounced, func(_ *Item, isSet bool) bool { return isSet })
	items := slices.Collect(maps.Keys(isAnnounced))
	if len(items) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, unitCheckTimeout)
	defer cancel()
	units := mapSlice(items, func(item *Item) nodeUnit { return item.metadata.nodeUnit })
	err := c.readUnitProperties(ctx, units)
	for index, item := range items {
		if unit := units[index].Unit; unit != item.metadata.Unit && unit.Name+unit.Symbol != "" {
			item.metadata.forget(semanticsChangedBit)
		}
	}
	if c.unitCheckAt = time.Now().Add(unitCheckPauseFactor * time.Since(startedAt)); err != nil {
		c.unitCheckAt = time.Now().Add(metadataInterval)
	}
}

// describeChanges gives each change of the round its metadata, and removes its metadataBits. The server states only its
// present metadata, so that of a value between two changes of it is unknown.
func (c *Client) describeChanges(ctx context.Context) {
	var changes []*Change
	var items []*Item
	lastMarked, bitsByItem := map[*Item]*Change{}, map[*Item]ua.StatusCode{}
	for _, message := range c.messages {
		for index := range message.Changes {
			change := &message.Changes[index]
			if changes = append(changes, change); change.needsMetadataRead() {
				if lastMarked[change.Item] == nil {
					items = append(items, change.Item)
				}
				lastMarked[change.Item] = change
				bitsByItem[change.Item] |= change.Value.Status & metadataBits
			}
		}
	}
	units, _ := c.readUnits(ctx, listNodes(items)) // Each Status has the error.
	types, nextByItem := new(typeCache), map[*Item]metadata{}
	for index, item := range items {
		next := metadata{units[index], item.metadata.types}
		if next.IsPending() && bitsByItem[item]&semanticsChangedBit == 0 {
			next.nodeUnit = item.metadata.nodeUnit
		}
		if bitsByItem[item]&structureChangedBit != 0 || lastMarked[item].followsLoss {
			next.types = types
			c.types.Store(types)
		}
		nextByItem[item] = next
	}
	for _, change := range changes {
		item, bits := change.Item, change.Value.Status&metadataBits
		switch next, isPending := nextByItem[item]; {
		case change == lastMarked[item]:
			item.metadata = next
			delete(nextByItem, item)
		case isPending && item.isResumed && !item.hasDelivered: // Its metadata was read after the value was queued.
			item.metadata.forget(bitsByItem[item])
		case isPending:
			item.metadata.forget(bits)
		}
		change.Value.Status &^= metadataBits
		change.Unit, change.types, item.hasDelivered = item.metadata.Unit, item.metadata.types, true
	}
}

// forget makes the parts of m unknown that bits concern.
func (m *metadata) forget(bits ua.StatusCode) {
	if bits&semanticsChangedBit != 0 {
		m.Unit = Unit{Status: ua.StatusBadDataUnavailable}
	}
	if bits&structureChangedBit != 0 {
		m.types = &typeCache{isUnavailable: true}
	}
}
