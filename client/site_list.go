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

// reconcileSites adds the other nodes' sites to one node's list, and removes those that most nodes omit, because a node
// that is cut off from its peers answers from an outdated plan. listingURLs holds the nodes that list each added site.
func (c *Client) reconcileSites(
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
	listingURLs, firstCount := map[string][]string{}, len(sites)
	for _, site := range sites {
		listingURLs[site.GetName()] = nil
	}
	answerCount, majority := 0, len(urls)/2+1
	isOmitted := func(site *apiv1.Site) bool { return answerCount-len(listingURLs[site.GetName()]) >= majority }
	isUndecided := func(site *apiv1.Site) bool {
		return len(listingURLs[site.GetName()]) < majority && !isOmitted(site)
	}
	for range urls {
		if answerCount >= majority && !slices.ContainsFunc(sites, isUndecided) {
			break
		}
		next := <-replies
		if next.response != nil {
			answerCount++
		}
		for _, site := range next.response.GetSites() {
			name := site.GetName()
			if _, isKnown := listingURLs[name]; !isKnown {
				sites = append(slices.Clip(sites), site)
			}
			listingURLs[name] = append(listingURLs[name], next.url)
		}
	}
	agreed := slices.DeleteFunc(slices.Clone(sites), isOmitted)
	for _, site := range sites[:firstCount] {
		delete(listingURLs, site.GetName())
	}
	return agreed, listingURLs
}
