package table

import (
	"maps"
	"slices"
)

// deliveryColumns say how a channel reaches shore, and nothing about how a source reads it.
var deliveryColumns = []string{"bound", "max_bound", "priority", "period", "counter", "decimate"}

// IsReadLike reports whether c and other differ at most in deliveryColumns.
func (c ChannelRow) IsReadLike(other ChannelRow) bool {
	return c.Kind == other.Kind && maps.Equal(c.listSourceCells(), other.listSourceCells())
}

func (c *ChannelRow) listSourceCells() map[string]string {
	cells := map[string]string{}
	for name, index := range c.list.indexByName {
		isDelivery := slices.ContainsFunc(deliveryColumns, func(column string) bool {
			delivery, found := c.list.indexByName[NormalizeName(column)]
			return found && delivery == index
		})
		if !isDelivery && index < len(c.row.Cells) && c.row.Cells[index] != "" {
			cells[name] = c.row.Cells[index]
		}
	}
	return cells
}
