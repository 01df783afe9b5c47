package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// siteListTimeout limits the wait for the lists of silent nodes.
const siteListTimeout = 2 * time.Second

// reconcileSites adds the other nodes' sites to one node's list, and removes those that a later revision lacks, because
// a node that is cut off answers from an outdated plan. listingURLs holds the nodes that list each added site.
// Most nodes can be outdated, so a caller that does not ask again sets waitsForAll.
func (c *Client) reconcileSites(
	ctx context.Context, sites []*apiv1.Site, waitsForAll bool,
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
	// newestListings holds the highest revision that has each site. An unknown one can be any.
	newestListings, newestRevision, answerCount := map[string]uint64{}, uint64(0), 0
	isUnlisted := func(site *apiv1.Site) bool { return listingURLs[site.GetName()] == nil }
	for range urls {
		if !waitsForAll && answerCount > len(urls)/2 && !slices.ContainsFunc(sites, isUnlisted) {
			break
		}
		next := <-replies
		if next.response != nil {
			answerCount++
		}
		revision := next.response.GetRevision()
		newestRevision = max(newestRevision, revision)
		for _, site := range next.response.GetSites() {
			name := site.GetName()
			if _, isKnown := listingURLs[name]; !isKnown {
				sites = append(slices.Clip(sites), site)
			}
			listingURLs[name] = append(listingURLs[name], next.url)
			newestListings[name] = max(newestListings[name], cmp.Or(revision, math.MaxUint64))
		}
	}
	agreed := slices.DeleteFunc(slices.Clone(sites), func(site *apiv1.Site) bool {
		return !isUnlisted(site) && newestListings[site.GetName()] < newestRevision
	})
	for _, site := range sites[:firstCount] {
		delete(listingURLs, site.GetName())
	}
	return agreed, listingURLs
}
