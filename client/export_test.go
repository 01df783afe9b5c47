package client

// CountQueuedReads returns the number of point reads of site that wait in unsent batches.
func (c *Client) CountQueuedReads(site string) (count int) {
	c.pointQueues.mutex.Lock()
	defer c.pointQueues.mutex.Unlock()
	for _, batch := range c.pointQueues.byKey[queueKey{site: site}] {
		count += len(batch.streams)
	}
	return count
}
