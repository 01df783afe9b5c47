package bench

import (
	"context"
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
	for _, link := range r.cluster.Links {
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

func sumBytes(intervals []int64) (total int64) {
	for _, byteCount := range intervals {
		total += byteCount
	}
	return total
}

func getKbps(intervals []int64) float64 {
	return 8 * float64(sumBytes(intervals)) / float64(int64(max(1,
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

// addLinkUse sets the rates over the run, and the bits per reading over the run and the drain, of all links together.
func (r *Result) addLinkUse(links []linkemu.Status) {
	var up, down []int64
	r.Links = map[string]LinkUse{}
	for index, link := range links {
		r.Links[localcluster.LinkNames[index]] = LinkUse{
			sumBytes(link.Uplink.Intervals) + sumBytes(link.Downlink.Intervals),
		}
		up, down = addIntervals(up, link.Uplink.Intervals), addIntervals(down, link.Downlink.Intervals)
	}
	r.WireBitsPerReading = r.getBitsPerReading(sumBytes(up) + sumBytes(down))
	count := min(len(up), len(down), int(r.DurationS/linkemu.IntervalLength.Seconds()))
	r.uplinkBytes, r.downlinkBytes = up[:count], down[:count]
	r.UplinkKbpsMean, r.DownlinkKbpsMean = getKbps(r.uplinkBytes), getKbps(r.downlinkBytes)
	r.UplinkKbpsPeak = (&linkemu.Counters{Intervals: r.uplinkBytes}).GetPeakKbps(time.Second)
}
