package deterministic

import (
	"context"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const gapReadInterval = 100 * time.Millisecond

// stepPendingRows checks the first channel of each lane, for every device whose timestamps ascend.
func (s *simulation) stepPendingRows() {
	if !s.ChecksPendingRows || s.now%gapReadInterval != 0 {
		return
	}
	replica := choose(s.random, s.replicas...)
	for _, device := range s.devices {
		if !replica.isServing() || !replica.isWhole() || device.repeatsTimestamps || len(device.writtenRows) == 0 {
			continue
		}
		for lane := range device.schema.Lanes {
			name := device.schema.Lanes[lane].Channels[0].Name
			replica.require(device.checkPendingRows(replica.getMachine().Twin, name))
		}
	}
}

// checkPendingRows fails if a row lies in a certain no_data gap of the channel called name, which is in every row,
// although a sample or a pending gap follows.
func (d *deviceProcess) checkPendingRows(site *twin.Site, name string) error {
	query := history.Query{
		Device: d.name, Channels: []string{name}, FromMs: d.writtenRows[0].timeMs,
		ToMs: d.writtenRows[len(d.writtenRows)-1].timeMs + 1,
	}
	var certainGaps []history.Gap
	var knownMs int64
	err := site.ReadHistory(context.Background(), query, func(page history.Page) error {
		for _, sample := range page.Samples {
			knownMs = max(knownMs, sample.TimeMs)
		}
		for _, gap := range page.Gaps {
			if gap.Reason == history.GapPending {
				knownMs = max(knownMs, gap.FromMs)
			} else if gap.Reason == history.GapNoData && !gap.IsUncertain {
				certainGaps = append(certainGaps, gap)
			}
		}
		return nil
	})
	for _, gap := range certainGaps {
		if gap.ToMs <= knownMs && slices.ContainsFunc(d.writtenRows, func(row writtenRow) bool {
			return gap.FromMs <= row.timeMs && row.timeMs < gap.ToMs
		}) {
			return fmt.Errorf("history of %s/%s has %+v, in which the device has written a row", d.name, name, gap)
		}
	}
	return err
}
