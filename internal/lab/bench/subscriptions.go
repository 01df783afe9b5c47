package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/client"
)

// newClient returns a client with failover that prefers the element of urls with index modulo their count.
func (b *benchmark) newClient(urls []string, index int) (*client.Client, error) {
	first := index % len(urls)
	return client.New(client.Options{
		URLs: slices.Concat(urls[first:], urls[:first]), Token: b.cluster.Token, TLSConfig: b.cluster.TLSConfig,
	})
}

// assignSites returns the indexes of the sites that each subscriber follows. The sites are dealt out in turn, because
// lag is measured at subscribers. Each subscriber also draws one site, with Zipf's law over the sites' order.
func assignSites(subscriberCount, siteCount int, exponent float64, seed uint64) [][]int {
	assigned := make([][]int, subscriberCount)
	for siteIndex := range siteCount {
		assigned[siteIndex%subscriberCount] = append(assigned[siteIndex%subscriberCount], siteIndex)
	}
	popularity, random := newZipfTable(siteCount, exponent, seed), rand.New(rand.NewPCG(seed, 1))
	slices.Sort(popularity.indexes)
	for index := range assigned {
		if drawn := popularity.drawIndex(random); !slices.Contains(assigned[index], drawn) {
			assigned[index] = append(assigned[index], drawn)
		}
	}
	return assigned
}

func (b *benchmark) startSubscribers(ctx context.Context, group *errgroup.Group) {
	readers := b.cluster.Fleet.Scenario.Readers
	b.result.Subscribers = max(1, cmp.Or(b.options.SubscriberCount, readers.Subscribers))
	b.checkerLoads = make([]float64, b.result.Subscribers)
	subscriberCounts := make([]int, len(b.runs))
	for index, siteIndexes := range assignSites(b.result.Subscribers, len(b.runs), readers.ZipfS,
		b.options.Workload.Seed) {
		var parts []*subscriber
		for _, siteIndex := range siteIndexes {
			parts = append(parts, &subscriber{run: b.runs[siteIndex], index: subscriberCounts[siteIndex]})
			subscriberCounts[siteIndex]++
		}
		group.Go(func() error { return b.runSubscription(ctx, index, parts) })
	}
}

// runSubscription follows the sites of parts through one subscription of the Go client, until ctx ends.
func (b *benchmark) runSubscription(ctx context.Context, index int, parts []*subscriber) error {
	urls := b.cluster.ReaderURLs
	if len(parts) == 1 {
		urls = parts[0].site.ReaderURLs
	}
	connection, err := b.newClient(urls, index)
	if err != nil {
		return err
	}
	defer connection.Close()
	var patterns []string
	partsBySite := map[string]*subscriber{}
	for _, part := range parts {
		patterns, partsBySite[part.site.Name] = append(patterns, part.addObservers()...), part
	}
	subscription := connection.NewSubscription(patterns...)
	ageErr := make(chan error, 1)
	ageCtx, stopAgeChecks := context.WithCancel(ctx)
	go func() {
		// The checks run beside the handler, so they also cover the times at which no replica answers.
		checkCount, interval := 0, ageCheckInterval
		if !b.cluster.Fleet.IsSingleSite {
			interval = fleetAgeCheckInterval
		}
		ageErr <- repeatUntilDone(ageCtx, interval, func() error {
			checkCount++
			return parts[checkCount%len(parts)].checkAges(subscription)
		})
	}()
	var load loadMeter
	err = subscription.Run(ctx, func(update *client.Update) error {
		now := time.Now()
		defer func() { load.addBusyTime(now, time.Now()) }()
		part := partsBySite[update.Site]
		if part == nil {
			return fmt.Errorf("received an update of site %q, which no pattern selects", update.Site)
		}
		return part.handleUpdate(update, now)
	})
	stopAgeChecks()
	b.checkerLoads[index] = load.peakFraction
	for _, part := range parts {
		part.observer.SampleLag(time.Now().UnixMilli())
	}
	if otherErr := <-ageErr; ctx.Err() != nil {
		return otherErr
	}
	return fmt.Errorf("subscriber %d: %w", index, err)
}
