package client

import (
	"context"

	"twinsync.example/twinsync/internal/schema/pattern"
)

// ListRoutedSites returns the sites that one round of a stream's discovery follows.
func (c *Client) ListRoutedSites(ctx context.Context, patterns []pattern.Pattern) (sites []string, err error) {
	routes, err := c.findRoutes(ctx, patterns, false)
	for _, r := range routes {
		sites = append(sites, r.site)
	}
	return sites, err
}

// CountQueuedReads returns the number of point reads of site that wait in unsent batches.
func (c *Client) CountQueuedReads(site string) (count int) {
	c.pointQueues.mutex.Lock()
	defer c.pointQueues.mutex.Unlock()
	for _, batch := range c.pointQueues.byKey[queueKey{site: site}] {
		count += len(batch.streams)
	}
	return count
}
