package bench

import (
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/localcluster"
)

// LinkUse describes the traffic on one of a site's links.
type LinkUse struct {
	// Bytes counts both directions during the run and the drain.
	Bytes int64 `json:"bytes"`
}

// readLinks returns the status of each link, from the run's first interval on.
func (r *run) readLinks(ctx context.Context) (links []linkemu.Status, _ error) {
	for _, link := range r.site.Links {
		status, err := link.GetStatus(ctx, linkemu.NoIntervals)
		if err == nil {
			status, err = link.GetStatus(ctx, int(r.cluster.StartTime.Sub(status.StartTime)/linkemu.IntervalLength))
		}
		if err != nil {
			return nil, err
		}
		links = append(links, status)
	}
	return links, nil
}

func sumElements[T int | int64](elements []T) (total T) {
	for _, element := range elements {
		total += element
	}
	return total
}

func getKbps(intervals []int64) float64 {
	return 8 * float64(sumElements(intervals)) / float64(int64(max(1,
		len(intervals)))*linkemu.IntervalLength.Milliseconds())
}

// addIntervals adds added to total, element by element.
func addIntervals(total, added []int64) []int64 {
	total = append(total, make([]int64, max(0, len(added)-len(total)))...)
	for index, byteCount := range added {
		total[index] += byteCount
	}
	return total
}

// sumLinkUse adds up the links with the same name of all sites.
func sumLinkUse(sites [][]linkemu.Status) map[string]LinkUse {
	uses := map[string]LinkUse{}
	for _, links := range sites {
		for index, link := range links {
			name := localcluster.LinkNames[index]
			uses[name] = LinkUse{
				uses[name].Bytes + sumElements(link.Uplink.Intervals) + sumElements(link.Downlink.Intervals),
			}
		}
	}
	return uses
}

// addLinkUse sets the rates over the run, and the bits per reading over the run and the drain, of all links together.
func (r *Result) addLinkUse(sites [][]linkemu.Status) {
	var up, down []int64
	r.Links = sumLinkUse(sites)
	for _, link := range slices.Concat(sites...) {
		up, down = addIntervals(up, link.Uplink.Intervals), addIntervals(down, link.Downlink.Intervals)
	}
	r.WireBitsPerReading = r.getBitsPerReading(sumElements(up) + sumElements(down))
	count := min(len(up), len(down), int(r.DurationS/linkemu.IntervalLength.Seconds()))
	r.uplinkBytes, r.downlinkBytes = up[:count], down[:count]
	r.UplinkKbpsMean, r.DownlinkKbpsMean = getKbps(r.uplinkBytes), getKbps(r.downlinkBytes)
	r.UplinkKbpsPeak = (&linkemu.Counters{Intervals: r.uplinkBytes}).GetPeakKbps(time.Second)
}
