package client

import (
	"context"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// siteListTimeout limits the wait for the nodes' lists while half of the nodes are silent.
const siteListTimeout = 2 * time.Second

// addSitesOfOtherNodes extends one node's list by those of most nodes, because a node that is cut off from its peers
// answers from an outdated plan. listingURLs holds, for each added site, the nodes that list it.
func (c *Client) addSitesOfOtherNodes(
	ctx context.Context, sites []*apiv1.Site,
) (_ []*apiv1.Site, listingURLs map[string][]string) {
	urls := c.options.URLs
	if len(urls) == 1 {
		return sites, nil
	}
	ctx, cancel := context.WithTimeout(failover.WithHeader(ctx, c.header), siteListTimeout)
	defer cancel()
	type reply struct {
		url      string
		response *apiv1.ListSitesResponse
	}
	replies := make(chan reply, len(urls))
	for _, url := range urls {
		go func() {
			// A node that fails adds no site.
			response, _ := failover.Call(ctx, c.pool.Select([]string{url}), siteListTimeout, failover.Stub.ListSites,
				&apiv1.ListSitesRequest{})
			replies <- reply{url, response}
		}()
	}
	isKnown, listingURLs := map[string]bool{}, map[string][]string{}
	for _, site := range sites {
		isKnown[site.GetName()] = true
	}
	for pendingCount, answerCount := len(urls), 0; pendingCount > 0 && answerCount <= len(urls)/2; pendingCount-- {
		next := <-replies
		if next.response != nil {
			answerCount++
		}
		for _, site := range next.response.GetSites() {
			name := site.GetName()
			if isKnown[name] {
				continue
			} else if listingURLs[name] == nil {
				sites = append(slices.Clip(sites), site)
			}
			listingURLs[name] = append(listingURLs[name], next.url)
		}
	}
	return sites, listingURLs
}
