package send

import (
	"cmp"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// linkReportInterval is the time between reports of the links, unless a state changes or a budget is being spent.
	linkReportInterval = 10 * time.Second
	// reservationTime is by how much the reported bytes of a link with a budget run ahead. It covers the time until
	// the other gateway learns of them, and what a crash would leave unreported.
	reservationTime = 4 * time.Second
	// A standby can start at its full rate. It reserves half of that time, but at most maxStandingShare of a budget.
	maxStandingShare = 0.01
	// backfillAdvance is the share of a budget by which backfill may spend it faster than evenly, and maxBackfillShare
	// the share that it may reach.
	backfillAdvance, maxBackfillShare = 0.1, 0.8
	// usageTimeout is the age from which the site's total may lack much of what the other gateway has spent.
	usageTimeout = 4 * time.Second
	// Without a recent total, the other gateway spends unseen. Each spends freeBlindShare of the remaining budget as
	// usual, and then only approaches twice that. It never stops for good, since only shore can end that state.
	freeBlindShare = 0.25
	// greetingTime is how long a new connection is probed even so, to bring a total.
	greetingTime = 3 * time.Second
	// totalTimeout is how long after its start a gateway waits for a link without a budget to bring a total.
	totalTimeout = 10 * time.Second
	// totalDialInterval is the longest that a gateway without a total goes without a handshake.
	totalDialInterval = time.Hour
	// byteRateMemory is the time constant of protocol.LinkStatus.ByteRate.
	byteRateMemory = 20 * time.Second
	// typicalAckSize counts from the IP header inward.
	typicalAckSize = 120
)

// usageMeter counts a link's bytes in both directions. Shore adds up the reports of all gateways, and returns the sum.
type usageMeter struct {
	// usage is the site's: the greatest total that shore has stated or AssumeUsage has given, and this gateway's bytes
	// since.
	usage protocol.LinkUsage
	// isKnown means that shore has stated a total, or that it has none.
	isKnown, isExhausted bool
	// sessionBytes counts this gateway's bytes in the session. reportedBytes is the last LinkStatus.SessionBytes.
	sessionBytes, reportedBytes int64
	// blindBytes have been added since the total became older than usageTimeout.
	blindBytes int64
	// freeBlindTime is the age of the total at which they exceeded freeBlindShare, or 0.
	freeBlindTime time.Duration
	// startTime is that of the first Poll. The age of the total counts from it until there is one.
	startTime time.Duration
	// totalDeadline ends the wait for the first total. It is 0 until a handshake is due.
	totalDeadline time.Duration
	// intervalBytes have been added since measureTime. lastRate is that of the interval before, in bytes per second.
	intervalBytes      int64
	measureTime        time.Duration
	lastRate, meanRate float64
	// reportedState is the last LinkStatus.State.
	reportedState protocol.LinkState
}

func (m *usageMeter) addBytes(size int) {
	m.usage, m.blindBytes = m.usage.Add(int64(size)), m.blindBytes+int64(size)
	m.sessionBytes, m.intervalBytes = m.sessionBytes+int64(size), m.intervalBytes+int64(size)
}

// restartSession starts a count that shore does not know yet. It keeps usage, which the next report passes on.
func (m *usageMeter) restartSession() {
	m.sessionBytes, m.reportedBytes, m.reportedState = 0, 0, protocol.LinkConnecting
}

func (m *usageMeter) measureRate(now time.Duration) {
	if elapsed := (now - m.measureTime).Seconds(); elapsed > 0 {
		m.lastRate, m.intervalBytes, m.measureTime = float64(m.intervalBytes)/elapsed, 0, now
		m.meanRate += (m.lastRate - m.meanRate) * (1 - math.Exp(-elapsed/byteRateMemory.Seconds()))
	}
}

func (u *uplink) hasBudget() bool { return u.options.DailyBudget > 0 || u.options.MonthlyBudget > 0 }

// canSpend reports whether the link may carry more than probes.
func (u *uplink) canSpend(now time.Duration) bool {
	return !u.hasBudget() || now-u.sender.usageTime < usageTimeout+u.ackSlack
}

// hasBlindBytesLeft reports whether meter.blindBytes is within share of the budget that remained at the last total.
func (u *uplink) hasBlindBytesLeft(share float64) bool {
	blindBytes := float64(u.meter.blindBytes)
	return !slices.ContainsFunc(u.listBudgetPeriods(), func(period protocol.BudgetPeriod) bool {
		return blindBytes > share*(period.GetRemainingBytes()+blindBytes)
	})
}

// isRationed reports whether the link has spent its freeBlindShare.
func (u *uplink) isRationed() bool { return u.meter.freeBlindTime > 0 }

// hasRation reports whether the link may carry a probe or a handshake.
func (u *uplink) hasRation(now time.Duration) bool {
	return !u.isRationed() ||
		u.hasBlindBytesLeft(freeBlindShare*(2-float64(u.meter.freeBlindTime)/float64(u.getTotalAge(now))))
}

func (u *uplink) getTotalAge(now time.Duration) time.Duration {
	return now - max(u.sender.usageTime, u.meter.startTime)
}

// mayProbe leaves the ration of a silent path to handshakes, which also reach a twin that has restarted.
func (u *uplink) mayProbe(now time.Duration, item *path) bool {
	return !u.isRationed() || now < item.greetingEnd || !item.isSilent(now) && u.hasRation(now)
}

// awaitsTotal reports whether another link can still say that the budget is used up, before this one is dialed.
func (u *uplink) awaitsTotal(now time.Duration) bool {
	m := &u.meter
	m.totalDeadline = cmp.Or(m.totalDeadline, now+totalTimeout)
	mayBringTotal := func(other *uplink) bool { return !other.hasBudget() && other.condition != linkFailed }
	return !m.isKnown && (u.isIdle() || now < m.totalDeadline && slices.ContainsFunc(u.sender.links, mayBringTotal))
}

// updateUsage starts a new period when cluster time does, and stops a link whose budget is used up.
func (s *Sender) updateUsage(now time.Duration, u *uplink) {
	m := &u.meter
	if clusterTime, _ := s.GetClusterTime(now); s.clusterClock.isMeasured {
		m.usage = m.usage.MoveTo(clusterTime.Lower.Milliseconds())
	}
	m.startTime = cmp.Or(m.startTime, now)
	switch {
	case u.canSpend(now) && m.isKnown:
		m.blindBytes, m.freeBlindTime = 0, 0
	case u.hasBlindBytesLeft(freeBlindShare):
		m.freeBlindTime = 0
	case m.freeBlindTime == 0:
		m.freeBlindTime = u.getTotalAge(now)
	}
	wasExhausted := m.isExhausted
	m.isExhausted = m.isKnown && slices.ContainsFunc(u.listBudgetPeriods(), func(period protocol.BudgetPeriod) bool {
		return period.GetRemainingBytes() <= 0
	})
	if wasExhausted && !m.isExhausted {
		u.condition, u.changeTime, u.failureTime = linkFailed, now, now
	}
}

// mayDialForTotal permits a handshake beyond the ration while that rests on AssumeUsage, whose wall clock can be in an
// earlier period than shore: the first of each path, and then one in each totalDialInterval.
func (u *uplink) mayDialForTotal(now time.Duration, item *path) bool {
	isRecent := func(other *path) bool { return now-other.dialTime < totalDialInterval }
	return !u.meter.isKnown && (item.dialTime == 0 || !slices.ContainsFunc(u.paths, isRecent))
}

// GetUsage returns the site's bytes on the link with linkName, as far as this gateway knows them.
func (s *Sender) GetUsage(linkName string) protocol.LinkUsage {
	return findLink(s.links, linkName).meter.usage
}

// IsUsageKnown reports whether shore has stated a total for the link with linkName, and so the present period.
func (s *Sender) IsUsageKnown(linkName string) bool { return findLink(s.links, linkName).meter.isKnown }

// AssumeUsage stands in for shore's total of a link until that arrives. usage is from an earlier process's GetUsage,
// and its Day selects the periods.
func (s *Sender) AssumeUsage(linkName string, usage protocol.LinkUsage) {
	if m := &findLink(s.links, linkName).meter; !m.isKnown {
		m.usage = usage.Merge(m.usage)
	}
}

func (u *uplink) listBudgetPeriods() []protocol.BudgetPeriod {
	return u.meter.usage.ListBudgetPeriods(u.options.DailyBudget, u.options.MonthlyBudget)
}

// hasSpareBudget reports whether the link has used less than an even pace allows at cluster time timeMs.
func (u *uplink) hasSpareBudget(timeMs int64) bool {
	return u.meter.isKnown && !slices.ContainsFunc(u.listBudgetPeriods(), func(period protocol.BudgetPeriod) bool {
		elapsedShare := time.UnixMilli(timeMs).Sub(period.Start).Seconds() / period.End.Sub(period.Start).Seconds()
		return float64(period.UsedBytes) >= float64(period.Budget)*min(elapsedShare+backfillAdvance, maxBackfillShare)
	})
}

// mergeUsage takes link.Ack.Usage of a ready replica.
func (s *Sender) mergeUsage(now time.Duration, list []link.BudgetUsage) {
	if !s.clusterClock.isMeasured {
		return
	}
	s.usageTime = now
	for _, u := range s.links {
		m := &u.meter
		if !m.isKnown {
			// The bytes so far may have been counted for another day.
			clusterTime, _ := s.GetClusterTime(now)
			m.usage = protocol.LinkUsage{}.MoveTo(clusterTime.Lower.Milliseconds()).Add(m.sessionBytes).Merge(m.usage)
			m.isKnown = true
		}
		for _, item := range list {
			if item.NameHash == link.HashName(u.options.Name) {
				m.usage = m.usage.Merge(item.Total.Add(m.sessionBytes - int64(item.SessionBytes)))
			}
		}
	}
}

// TakeLinkStatuses returns protocol.GatewayStatus.Links for the next status, which is nil unless they are due. Call it
// about once a second.
func (s *Sender) TakeLinkStatuses(now time.Duration) (statuses []protocol.LinkStatus) {
	isDue := now-s.linkReportTime >= linkReportInterval
	for _, u := range s.links {
		m := &u.meter
		m.measureRate(now)
		isDue = isDue || u.getState(now) != m.reportedState ||
			u.hasBudget() && m.sessionBytes+u.getReservation(now)/2 > m.reportedBytes
	}
	if !isDue {
		return nil
	}
	s.linkReportTime = now
	for _, u := range s.links {
		m, state := &u.meter, u.getState(now)
		m.reportedBytes, m.reportedState = max(m.reportedBytes, m.sessionBytes+u.getReservation(now)), state
		statuses = append(statuses, protocol.LinkStatus{
			Name: u.options.Name, State: state, CapacityKbps: uint64(u.getCapacity()/bytesPerKilobit + 0.5),
			ByteRate: uint64(m.meanRate), SessionBytes: uint64(m.reportedBytes), Usage: m.usage,
			IsMinDelayRefuted: u.isMinDelayRefuted(),
			DailyBudget:       u.options.DailyBudget, MonthlyBudget: u.options.MonthlyBudget,
		})
	}
	return statuses
}

// getReservation returns the bytes by which a report runs ahead.
func (u *uplink) getReservation(now time.Duration) int64 {
	if !u.hasBudget() || u.meter.isExhausted {
		return 0
	}
	size := u.getCapacity() * reservationTime.Seconds() / 2
	for _, period := range u.listBudgetPeriods() {
		size = min(size, maxStandingShare*float64(period.Budget))
	}
	if u == u.sender.active || u.isAssisting(now) {
		size = max(size, u.meter.lastRate*reservationTime.Seconds())
	}
	return int64(size)
}

func (u *uplink) getState(now time.Duration) protocol.LinkState {
	switch {
	case u.meter.isExhausted:
		return protocol.LinkExhausted
	case u.condition == linkFailed:
		return protocol.LinkDown
	case u == u.sender.active:
		return protocol.LinkActive
	case !u.hasAnswered:
		return protocol.LinkConnecting
	case u.condition == linkRecovering:
		return protocol.LinkRecovering
	case u.isAssisting(now):
		return protocol.LinkAssisting
	}
	return protocol.LinkStandby
}
