package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/schema"
)

// getPayloadRate returns the bytes per second that frames can get. It is positive.
func (c *Core) getPayloadRate() float64 { return max(c.sender.GetPayloadRate(), 1) }

// getQueueLimit returns the bytes that should wait for the link. Less would leave it idle or its packets part
// empty, and more would encode rows earlier than necessary.
func (c *Core) getQueueLimit() float64 {
	return float64(c.sender.GetPacketSize()) + c.getPayloadRate()*c.requester.getResponseTime().Seconds()
}

// requestFrames keeps the link's queue filled. The link serves High first, so the others take no room from it.
func (c *Core) requestFrames(now time.Duration) {
	r, schedules := &c.requester, &c.allocation.Schedules
	queued := c.measureQueues(now)
	r.update(now, schedules, c.getPayloadRate())
	// High gets one more packet, because the others' repairs go first unless it still has one after each packet.
	packetSize := float64(c.sender.GetPacketSize())
	room := r.requestFrames(now, schedules, c.getQueueLimit()+packetSize-queued[schema.High], schema.High) - packetSize
	if c.sender.IsHolding() {
		// Rows that wait at the devices can still be widened.
		return
	}
	r.requestFrames(now, schedules, room-queued[schema.Normal]-queued[schema.Low], schema.Normal, schema.Low)
}

// measureQueues returns the bytes of each priority that wait for the link.
func (c *Core) measureQueues(now time.Duration) (queued [schema.PriorityCount]float64) {
	for priority := range queued {
		queued[priority] = float64(c.sender.GetBacklog(now, linkClasses[priority]))
	}
	// Control is served after High, so it delays only the other lanes.
	queued[schema.Normal] += float64(c.sender.GetBacklog(now, link.Control))
	return queued
}

// reallocate runs the allocator on the lanes that have reported, and applies its result.
func (c *Core) reallocate(now time.Duration) {
	queueTime := time.Duration(c.getQueueLimit() / c.sender.GetCapacity() * float64(time.Second))
	input := &c.allocatorInput
	*input = allocator.Input{
		Rate: c.keepalives.getLaneRate(now, c.getPayloadRate()), ChunkOverhead: send.ChunkOverhead,
		IsFaded: c.sender.IsFaded(), LossRate: c.sender.GetLossRate(),
		TransitTime: c.sender.GetTransitTime() + queueTime, RepairTime: c.sender.GetRepairTime(),
		SizeError: c.requester.sizeMeter.getError(), HighSizeError: c.requester.highSizeMeter.getError(),
		Queued: c.measureQueues(now), QueueTime: queueTime, Lanes: input.Lanes,
	}
	input.IsHolding, input.AgeExcess = c.sender.IsHolding(), c.sender.GetAgeExcess(now)
	input.UnusedShare = c.tickMeter.unusedShare
	input.IsMetered, input.ShoreLoad = c.sender.IsMetered(), c.sender.GetShoreLoad(now).Level
	input.SavesBytes = input.IsMetered || c.isBackfillLimitedByLink()
	for priority := range input.Lanes {
		input.Lanes[priority] = input.Lanes[priority][:0]
		sharedSize := c.sender.GetSharedSize(linkClasses[priority])
		for _, d := range c.devices {
			if item := &d.lanes[priority]; item.isAllocated() {
				item.SharedSize = sharedSize
				input.Lanes[priority] = append(input.Lanes[priority], &item.Lane)
			}
		}
		if c.allocation.Schedules[priority].Interval > 0 {
			input.Waits[priority] = c.requester.queues[priority].getWait(now)
		}
	}
	c.allocation = c.allocator.Allocate(now, input)
	c.sender.SetDemand(c.allocation.NominalDemand, c.allocation.WidenedDemand)
	for _, d := range c.devices {
		for priority := range d.lanes {
			d.lanes[priority].followAllocation()
		}
	}
	c.requester.roundRobin.updateLanes(c.devices, c.allocation.Schedules[schema.High])
	c.sender.SetPolicy(send.Policy{
		CopyCount: c.allocation.CopyCount, ParityDelay: c.allocation.ParityDelay, BatchDelay: c.allocation.BatchDelay,
		FrameInterval: c.allocation.HighPeriod, HighWait: input.Waits[schema.High],
		AwaitsRegistrations: now < c.revisions.registrationEndTime,
	})
	if c.status.LeasesAllowed && !c.allocation.AllowsLeases {
		// Shore revokes the leases on this report, or on a degraded frame that overtakes it.
		c.status.DeviceCount, c.status.LeasesAllowed = uint64(len(c.devices)), false
		c.status.CapacityKbps = convertToKbps(c.sender.GetCapacity())
		c.sender.SendStatus(c.status)
	}
}

// logAllocation writes the state of the link and the number of degraded lanes by priority.
func (c *Core) logAllocation() {
	var widened, decimated, shed [schema.PriorityCount]int
	for priority, lanes := range c.allocatorInput.Lanes {
		for _, item := range lanes {
			widened[priority] += min(int(item.Level), 1)
			if item.Shed {
				shed[priority]++
			} else if item.Decimated {
				decimated[priority]++
			}
		}
	}
	c.options.Logger.Debug("link status",
		"capacity_kbps", c.status.CapacityKbps, "send_kbps", c.status.SendKbps, "live_kbps", c.status.LiveKbps,
		"demand_kbps", convertToKbps(c.allocation.Demand), "backlog_bytes", c.status.BacklogBytes,
		"loss_rate", c.sender.GetLossRate(), "high_interval", c.allocation.Schedules[schema.High].Interval,
		"waits", c.allocatorInput.Waits, "widened_lanes", widened, "decimated_lanes", decimated, "shed_lanes", shed)
}
