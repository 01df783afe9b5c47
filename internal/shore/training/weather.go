package training

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/shore/twin"
)

// See journal/decisions/model-weather.md for the measurements behind these.
const (
	// Each second, a device's excess changes by its cost ratio less a reference: excessMargin times the higher of 1 and
	// its usual ratio, but at most maxReferenceRatio. Weather is new once the excess of enough devices is above
	// newWeatherExcess. So a large rise is noticed in seconds, and a small one that lasts is noticed too.
	excessMargin, maxReferenceRatio, newWeatherExcess = 1.1, 1.5, 3
	// The usual ratio is the mean of about this many seconds.
	usualRatioSecondCount = 1800
	// The sources are affectedSourceCount devices, or one in affectedDeviceRatio if that is fewer.
	affectedSourceCount, affectedDeviceRatio = 10, 4
	// Collection starts once weather has been new for confirmationTime. If it has by then reached more than one in
	// affectedDeviceRatio devices, the site is at the peak of its demand, and collection waits for fastFrontDelay.
	confirmationTime, fastFrontDelay = 3 * time.Second, 20 * time.Second
	// Collection lasts at least minCollectionTime. It goes on, for up to maxCollectionTime, until the sources have
	// given minCollectedScanCount scans, which is checked every collectionRetryInterval.
	minCollectionTime, maxCollectionTime = 60 * time.Second, 15 * time.Minute
	minCollectedScanCount                = 5500
	collectionRetryInterval              = 15 * time.Second
	// onsetTime is the history before the collection that is used too, if it is at nominal bounds.
	onsetTime = 20 * time.Second
	// weatherEffort limits the effort of a model for new weather, which is worth more the sooner it is there.
	weatherEffort = 0.25
	// The next collection waits for minWeatherInterval, which covers the model's delivery. The interval doubles, up to
	// maxWeatherInterval, for as long as models fail to lower the cost ratio.
	minWeatherInterval, maxWeatherInterval = 5 * time.Minute, 24 * time.Hour
)

// deviceWeather is the cumulative sum test of one device.
type deviceWeather struct {
	usualRatio, excess float64
	secondCount        int
}

func (w *deviceWeather) addSecond(ratio float64) {
	// The limits keep a spike, or a storm that has ended, from counting for many seconds.
	ratio = min(ratio, 2*maxReferenceRatio)
	w.secondCount = min(w.secondCount+1, usualRatioSecondCount)
	w.usualRatio += (ratio - w.usualRatio) / float64(w.secondCount)
	reference := min(excessMargin*max(w.usualRatio, 1), maxReferenceRatio)
	w.excess = min(max(w.excess+ratio-reference, 0), 2*newWeatherExcess)
}

// weatherDetector decides when the devices of one channel list meet weather that their model has not seen.
type weatherDetector struct {
	byDevice map[string]deviceWeather
	// usualTime is the last time at which the weather was not new.
	usualTime time.Duration
	// No collection starts before nextTime, which followed the last one by interval.
	nextTime, interval time.Duration
}

// selectSources takes the costs of one second. It returns the most expensive devices if their weather is new, and
// otherwise none. With needsUsualWeather, it adds half as many cheap ones.
func (d *weatherDetector) selectSources(now time.Duration, costs []twin.DeviceCost, needsUsualWeather bool) []string {
	if d.byDevice == nil || len(costs) == 0 {
		d.usualTime = now
	}
	byDevice := make(map[string]deviceWeather, len(costs))
	for _, cost := range costs {
		weather := d.byDevice[cost.Device]
		weather.addSecond(cost.Ratio)
		byDevice[cost.Device] = weather
	}
	d.byDevice = byDevice
	isAffected := func(index int) bool { return byDevice[costs[index].Device].excess > newWeatherExcess }
	if len(costs) == 0 || now < d.nextTime {
		return nil
	}
	slices.SortStableFunc(costs, func(a, b twin.DeviceCost) int {
		return cmp.Or(cmp.Compare(byDevice[b.Device].excess, byDevice[a.Device].excess), cmp.Compare(b.Ratio, a.Ratio))
	})
	count := min(affectedSourceCount, (len(costs)+affectedDeviceRatio-1)/affectedDeviceRatio)
	if !isAffected(count - 1) {
		if now >= d.nextTime+minWeatherInterval {
			d.interval = 0
		}
		d.usualTime = now
		return nil
	}
	isWidespread := isAffected(len(costs) / affectedDeviceRatio)
	if elapsed := now - d.usualTime; elapsed < confirmationTime || isWidespread && elapsed < fastFrontDelay {
		return nil
	}
	var sources []string
	for _, cost := range costs[:count] {
		sources = append(sources, cost.Device)
	}
	for index := 0; index < count/2 && needsUsualWeather; index++ {
		sources = append(sources, costs[len(costs)/2+index*len(costs)/count].Device)
	}
	return sources
}

// delayNextCollection follows the end of a collection.
func (d *weatherDetector) delayNextCollection(now time.Duration) {
	d.interval = min(max(2*d.interval, minWeatherInterval), maxWeatherInterval)
	// The ratios of the next model are on another scale.
	d.nextTime, d.byDevice = now+d.interval, nil
}

// readSourceRuns returns the rows at nominal bounds that model's sources have given, or train.ErrTooFewRows if
// collection should go on.
func readSourceRuns(ctx context.Context, site *twin.Site, model *twin.ModelStatus) (runs []train.Run, err error) {
	elapsed, scanCount := site.GetCollectionTime(model.Sources), 0
	maxScanCount := min(runScanCount, maxRunSampleCount/len(model.Schema.Channels))
	for _, device := range model.Sources.Devices {
		// Rows have the source's time, which can differ from the cluster's.
		toMs := site.GetNewestRowMs(device) + 1
		var run train.Run
		err = errTooDense
		for lengthMs := (elapsed + onsetTime).Milliseconds(); errors.Is(err, errTooDense); lengthMs /= 4 {
			run, err = readRun(ctx, site, model.Schema, device, toMs-lengthMs, toMs)
		}
		if err != nil {
			return nil, err
		}
		truncateRun(&run, maxScanCount)
		if count := countScans(&run); count > 0 {
			runs, scanCount = append(runs, run), scanCount+count
		}
	}
	// Few sources have enough once their runs are almost full.
	neededCount := min(minCollectedScanCount, len(model.Sources.Devices)*maxScanCount*3/4)
	if scanCount == 0 || scanCount < neededCount && elapsed < maxCollectionTime {
		return nil, train.ErrTooFewRows
	}
	return runs, nil
}

// truncateRun keeps the first maxScanCount scans of each lane.
func truncateRun(run *train.Run, maxScanCount int) {
	for priority := range run {
		if rows := &run[priority]; len(rows.Times) > maxScanCount {
			cellCount := maxScanCount * rows.Width
			rows.Times = slices.Clone(rows.Times[:maxScanCount])
			rows.Qualities = slices.Clone(rows.Qualities[:cellCount])
			rows.Values = slices.Clone(rows.Values[:cellCount])
		}
	}
}
