package uaclient

import (
	"cmp"
	"context"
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
	// units has an element per item. confirmedTypes is the result of confirmTypes for their types.
	units          []nodeUnit
	confirmedTypes map[*typeCache]*typeCache
}

func newMetadataRead(items []*Item) metadataRead {
	return metadataRead{items: items, previous: mapSlice(items, func(item *Item) metadata { return item.metadata })}
}

func listNodes(items []*Item) []*ua.NodeID {
	return mapSlice(items, func(item *Item) *ua.NodeID { return item.Node })
}

// runMetadataRead can run beside Receive. On a slow link, the response of one large Read would delay the notifications.
func (c *Client) runMetadataRead(ctx context.Context, r *metadataRead) (err error) {
	for batch := range slices.Chunk(r.items, maxOperationsPerRequest) {
		units, batchErr := c.readUnits(ctx, listNodes(batch))
		r.units, err = append(r.units, units...), cmp.Or(err, batchErr)
	}
	if err == nil {
		caches := mapSlice(r.previous, func(m metadata) *typeCache { return m.types })
		r.confirmedTypes, err = c.confirmTypes(ctx, caches)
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
		if confirmed := r.confirmedTypes[item.metadata.types]; confirmed != nil && confirmed.isOutdated {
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
	} else if hasCode(err, ua.StatusBadTimeout) {
		c.readUnitsInHalves(ctx, items, units, time.Now().Add(c.options.Timeout))
	}
	resumedTypes := c.types.Load().excludeTypes(func(t dataType) bool {
		hash, isSaved := c.session.DefinitionHashes[t.node.String()]
		return isSaved && hash != hashDefinition(t.definition)
	})
	for index, item := range items {
		if item.metadata = (metadata{units[index], c.types.Load()}); !IsGood(item.metadata.Status) {
			c.options.Logger.Warn("cannot read a node's unit", "node", item.Node.String(),
				"error", item.metadata.Status)
		}
		if !item.isResumed {
			continue
		}
		// The item's queue can hold values from before and after a change that no process has seen.
		if item.metadata.types = resumedTypes; item.LastUnit != nil && *item.LastUnit != item.metadata.Unit {
			item.metadata.forget(semanticsChangedBit)
		}
	}
	return nil
}

// readUnitsInHalves follows a Read of units, those of items, that was not answered. It replaces the units of each half
// that is answered soon, and isolates the items that are slow alone.
func (c *Client) readUnitsInHalves(ctx context.Context, items []*Item, units []nodeUnit, deadline time.Time) {
	if len(items) == 1 {
		c.isolateItems(items)
		return
	}
	for _, bounds := range [][2]int{{0, len(items) / 2}, {len(items) / 2, len(items)}} {
		if time.Now().After(deadline) {
			return
		}
		readContext, cancel := context.WithTimeout(ctx, c.getSlowCheckDuration())
		err := c.readUnitProperties(readContext, units[bounds[0]:bounds[1]])
		if cancel(); err != nil {
			c.readUnitsInHalves(ctx, items[bounds[0]:bounds[1]], units[bounds[0]:bounds[1]], deadline)
		}
	}
}

// recordMetadata copies the known units and definitions to the session, and reports whether that has changed it.
func (c *Client) recordMetadata() (hasChanged bool) {
	caches := map[*typeCache]bool{}
	for _, item := range c.session.Items {
		m := item.metadata
		if m.types != nil && !m.types.isOutdated {
			caches[m.types] = true
		}
		if m.Name+m.Symbol != "" && (item.LastUnit == nil || *item.LastUnit != m.Unit) {
			item.LastUnit, hasChanged = new(m.Unit), true
		}
	}
	if types := c.types.Load(); caches[types] {
		for _, t := range types.listStructures() {
			if key, hash := t.node.String(), hashDefinition(t.definition); c.session.DefinitionHashes[key] != hash {
				c.session.DefinitionHashes[key], hasChanged = hash, true
			}
		}
	}
	return hasChanged
}

// metadataCheck is the periodic read of some items.
type metadataCheck struct {
	// poll is nil unless one is in progress or its result is waiting.
	*poll
	// These are the last starts of a read of all of its items, and of those whose metadata is unknown.
	allCheckedAt, pendingCheckedAt time.Time
}

// startMetadataCheck starts check if it is due: for the items that are in commonGroup, or if isSlow for the others.
func (c *Client) startMetadataCheck(ctx context.Context, check *metadataCheck, isSlow bool) {
	if check.poll != nil || time.Since(check.pendingCheckedAt) < pendingUnitInterval {
		return
	}
	isFull := time.Since(check.allCheckedAt) >= metadataInterval
	if check.pendingCheckedAt = time.Now(); isFull {
		check.allCheckedAt = check.pendingCheckedAt
	}
	isDue := func(item *Item) bool {
		return isSlow == (item.checkGroup != commonGroup) &&
			(isFull || item.metadata.IsPending() || item.metadata.types.isOutdated)
	}
	check.poll = c.startPoll(ctx, isDue,
		func(ctx context.Context, p *poll) error { return c.runMetadataRead(ctx, &p.metadataRead) })
}

// finishMetadataCheck follows a round that began after the check's end, and so had the values that precede a change.
// The next check repeats what has failed.
func (c *Client) finishMetadataCheck(check *metadataCheck) {
	c.applyMetadataRead(&check.metadataRead)
	if stopPoll(&check.poll); c.recordMetadata() {
		c.saveSession(false)
	}
}

// needsMetadataRead reports whether the item's metadata may not be that of change. A unit that was unreadable together
// with its value usually returns with it.
func (change *Change) needsMetadataRead() bool {
	return change.Value.Status&metadataBits != 0 || change.followsLoss ||
		change.endsBadStatus && change.Item.metadata.IsPending() && change.Item.checkGroup == commonGroup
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
		// After an unannounced change, only the periodic read follows all values of the former metadata.
		if (next.IsPending() || item.metadata.Unit == unknownUnit) && bitsByItem[item]&semanticsChangedBit == 0 {
			next.nodeUnit = item.metadata.nodeUnit
		}
		if bitsByItem[item]&structureChangedBit != 0 || lastMarked[item].followsLoss && !next.types.isOutdated {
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
		change.Unit, change.unitProperty, change.types = item.metadata.Unit, item.metadata.property, item.metadata.types
		change.announcedBits, item.hasDelivered = bits, true
	}
}

// forget makes the parts of m unknown that bits concern.
func (m *metadata) forget(bits ua.StatusCode) {
	if bits&semanticsChangedBit != 0 {
		m.Unit = unknownUnit
	}
	if bits&structureChangedBit != 0 {
		m.types = &typeCache{isUnavailable: true}
	}
}
