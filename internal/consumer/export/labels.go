package export

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/schema/table"
)

// labelTable holds the labels of an export's devices, in the form of each format.
type labelTable struct {
	// header names a CSV column for each label that any of the devices has.
	header   []string
	byDevice map[[2]string]deviceLabels
	// unlabeled is for any other device.
	unlabeled deviceLabels
}

type deviceLabels struct {
	cells []string
	// object is JSON. It is empty if the export has no labels.
	object string
}

func readLabels(ctx context.Context, c *client.Client, patterns []string) (labelTable, error) {
	devices, err := c.ListLabels(ctx, patterns...)
	isUsed := map[string]string{}
	for _, device := range devices {
		maps.Copy(isUsed, device.Labels)
	}
	names := slices.Sorted(maps.Keys(isUsed))
	labels := labelTable{byDevice: map[[2]string]deviceLabels{}}
	if len(names) > 0 {
		labels.unlabeled = deviceLabels{make([]string, len(names)), "{}"}
	}
	for _, name := range names {
		labels.header = append(labels.header, "label_"+name)
	}
	for _, device := range devices {
		object, _ := json.Marshal(device.Labels) // A map of strings always encodes.
		row := deviceLabels{object: string(object)}
		for _, name := range names {
			row.cells = append(row.cells, table.EscapeFormula(device.Labels[name]))
		}
		labels.byDevice[[2]string{device.Site, device.Device}] = row
	}
	return labels, err
}

func (t *labelTable) getLabels(site, device string) deviceLabels {
	if labels, found := t.byDevice[[2]string{site, device}]; found {
		return labels
	}
	return t.unlabeled
}
