package gateway

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	testRowPeriod     = 100 * time.Millisecond
	testFrameOverhead = 5
	// testLevelFactor is what a level leaves of a row's size, and testDecimatedFactor the size of a decimated
	// frame relative to that of a nominal row.
	testLevelFactor     = 0.7
	testDecimatedFactor = 2
)

var (
	testHello     = lan.Hello{ChannelCounts: [3]uint32{12, 46, 22}, AllowsDecimation: [3]bool{true, true, true}}
	testTopLevels = [3]uint8{2, 4, 4}
)

// testDevice sends frames of the size that a codec would, with their newest row's time as the checksum.
type testDevice struct {
	core       *Core
	id         ConnectionID
	name       string
	gain       float64
	heartbeat  lan.Heartbeat
	lanes      [schema.PriorityCount]testLane
	refusal    string
	hasPending bool
	// isIdle means that the device writes no rows.
	isIdle bool
	// phaseOffset delays the rows, in ticks.
	phaseOffset int
	// unreportedShare is the share of the rows of Normal and Low that the reports leave out.
	unreportedShare float64
	// backfillSent counts bytes, and backfillSequence frames.
	backfillSent, backfillSequence uint64
}

// testRow has its size in bytes at nominal bounds.
type testRow struct {
	time time.Duration
	size float64
}

type testLane struct {
	segment  uint32
	sequence uint64
	rows     []testRow
	// latestSize is that of the latest row, and unsentSize the sum over rows.
	latestSize, unsentSize  float64
	carry                   float64
	requestedSpan, sentTime time.Duration
	shoreTime               time.Duration
	unsaved                 []lan.Frame
	// addedSize is added to the size of each row.
	addedSize float64
}

func (d *testDevice) handleHeartbeat(message *lan.Heartbeat) {
	for priority, allocation := range message.Allocations {
		d.lanes[priority].requestedSpan = cmp.Or(allocation.RequestedSpan, d.lanes[priority].requestedSpan)
	}
	for _, saved := range message.Saved {
		item := &d.lanes[(saved.Segment-1)%schema.PriorityCount]
		item.unsaved = slices.DeleteFunc(item.unsaved, func(frame lan.Frame) bool {
			return frame.Segment == saved.Segment && frame.Sequence < saved.NextSequence
		})
	}
	d.heartbeat = *message
}

// writeRow adds a row that takes sampleBits per sample, times the device's gain, to each lane.
func (d *testDevice) writeRow(now time.Duration, sampleBits float64) {
	for priority := range d.lanes {
		item := &d.lanes[priority]
		item.latestSize = item.addedSize + float64(testHello.ChannelCounts[priority])*sampleBits/8*d.gain
		if !d.heartbeat.LinkUp && item.sequence > 0 {
			d.core.HandleMessage(now, d.id, &lan.Close{Segment: item.segment})
			*item = testLane{segment: item.segment + schema.PriorityCount, shoreTime: item.shoreTime}
		}
		if allocation := d.heartbeat.Allocations[priority]; !d.heartbeat.LinkUp || allocation.Shed {
			item.rows, item.unsentSize = item.rows[:0], 0
			item.sentTime = now - allocation.MaxInterval
			continue
		}
		item.rows = append(item.rows, testRow{now, item.latestSize})
		item.unsentSize += item.latestSize
	}
}

// sendFrames answers the gateway's requests, and reports whether it sent a frame.
func (d *testDevice) sendFrames(now time.Duration) (hasSent bool) {
	for priority := range d.lanes {
		item := &d.lanes[priority]
		if len(item.rows) > 0 && (item.requestedSpan > 0 || !d.heartbeat.Allocations[priority].WaitsForRequest) {
			d.sendFrame(now, priority)
			hasSent = true
		}
	}
	return hasSent
}

func (d *testDevice) sendFrame(now time.Duration, priority int) {
	item, allocation := &d.lanes[priority], d.heartbeat.Allocations[priority]
	end, size := item.sentTime+cmp.Or(item.requestedSpan, lan.MaxDuration), 0.0
	rowCount := 0
	for ; rowCount < len(item.rows) &&
		(rowCount == 0 || allocation.Decimated || item.rows[rowCount].time <= end); rowCount++ {
		size += item.rows[rowCount].size
	}
	item.sentTime, item.requestedSpan = item.rows[rowCount-1].time, 0
	item.rows, item.unsentSize = slices.Delete(item.rows, 0, rowCount), item.unsentSize-size
	if allocation.Decimated {
		item.carry += testDecimatedFactor * item.latestSize
	} else {
		item.carry += size * math.Pow(testLevelFactor, float64(allocation.Level))
	}
	// The body's last byte has an end mark in its middle.
	payload := append(make([]byte, int(item.carry), int(item.carry)+testFrameOverhead), 0x08)
	payload = binary.LittleEndian.AppendUint32(payload, uint32(item.sentTime/TickInterval))
	item.unsaved = append(item.unsaved, lan.Frame{
		Class: lan.Class(priority), Segment: item.segment, Sequence: item.sequence, RowCount: uint32(rowCount),
		Payload: payload,
	})
	item.sequence, item.carry = item.sequence+1, math.Mod(item.carry, 1)
	d.core.HandleMessage(now, d.id, &item.unsaved[len(item.unsaved)-1])
}

func (d *testDevice) sendReport(now time.Duration) {
	if !d.heartbeat.LinkUp {
		return
	}
	var report lan.Report
	for priority := range d.lanes {
		item, lane := &d.lanes[priority], &report.Lanes[priority]
		*lane = lan.LaneReport{
			Age: now - item.sentTime, RowRate: 1 / testRowPeriod.Seconds(), TopLevel: testTopLevels[priority],
			FrameOverhead: testFrameOverhead, DecimatedSize: testDecimatedFactor * item.latestSize,
		}
		cost := lan.LevelCost{Rate: item.latestSize * lane.RowRate, Backlog: item.unsentSize}
		if priority != int(schema.High) {
			cost.Rate *= 1 - d.unreportedShare
			cost.Backlog *= 1 - d.unreportedShare
		}
		for level := range lane.TopLevel + 1 {
			lane.Levels[level] = cost
			cost = lan.LevelCost{Rate: cost.Rate * testLevelFactor, Backlog: cost.Backlog * testLevelFactor}
		}
	}
	d.core.HandleMessage(now, d.id, &report)
}
