package protocol

import (
	"encoding/binary"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	dayMs = 24 * 3600_000
	// A link stops with reserveShare of its budget left, or minReserve bytes if that is more and at most
	// maxReserveShare. The reserve pays for acknowledgements in flight and for the handshakes of a restarted gateway.
	reserveShare, maxReserveShare = 0.02, 0.5
	minReserve                    = 64_000
)

// LinkUsage holds a link's bytes in one UTC day of cluster time, and in that day's month.
type LinkUsage struct {
	// Day counts from 1970-01-01.
	Day                  uint32
	DayBytes, MonthBytes uint64
}

// getDay returns the start and the end of the day.
func (u LinkUsage) getDay() (start, end time.Time) {
	start = time.UnixMilli(int64(u.Day) * dayMs).UTC()
	return start, start.AddDate(0, 0, 1)
}

// getMonth returns the start and the end of the month.
func (u LinkUsage) getMonth() (start, end time.Time) {
	day, _ := u.getDay()
	start = day.AddDate(0, 0, 1-day.Day())
	return start, start.AddDate(0, 1, 0)
}

// MoveTo returns the usage at cluster time timeMs, without the counts of any period that does not contain it.
func (u LinkUsage) MoveTo(timeMs int64) LinkUsage {
	return LinkUsage{Day: uint32(max(timeMs, 0) / dayMs)}.Merge(u)
}

// Merge returns u with each count raised to that of other for the same period.
func (u LinkUsage) Merge(other LinkUsage) LinkUsage {
	if u.Day == other.Day {
		u.DayBytes = max(u.DayBytes, other.DayBytes)
	} else if start, end := u.getMonth(); int64(other.Day)*dayMs < start.UnixMilli() ||
		int64(other.Day)*dayMs >= end.UnixMilli() {
		return u
	}
	u.MonthBytes = max(u.MonthBytes, other.MonthBytes)
	return u
}

// Add returns u with size more bytes, or fewer if size is negative.
func (u LinkUsage) Add(size int64) LinkUsage {
	for _, count := range [...]*uint64{&u.DayBytes, &u.MonthBytes} {
		*count = uint64(min(max(int64(*count)+size, 0), MaxLinkBytes))
	}
	return u
}

// Append appends the usage to dst.
func (u LinkUsage) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(u.Day)), u.DayBytes),
		u.MonthBytes)
}

// ReadLinkUsage reads what LinkUsage.Append wrote.
func ReadLinkUsage(reader *wire.Reader) LinkUsage {
	return LinkUsage{
		Day: reader.ReadUvarint32(), DayBytes: reader.ReadUvarintMax(MaxLinkBytes),
		MonthBytes: reader.ReadUvarintMax(MaxLinkBytes),
	}
}

// BudgetPeriod is a day or a month with a budget, in bytes.
type BudgetPeriod struct {
	Start, End        time.Time
	UsedBytes, Budget uint64
}

// ListBudgetPeriods returns the periods whose budget is not 0.
func (u LinkUsage) ListBudgetPeriods(dailyBudget, monthlyBudget uint64) (periods []BudgetPeriod) {
	if dailyBudget > 0 {
		start, end := u.getDay()
		periods = append(periods, BudgetPeriod{start, end, u.DayBytes, dailyBudget})
	}
	if monthlyBudget > 0 {
		start, end := u.getMonth()
		periods = append(periods, BudgetPeriod{start, end, u.MonthBytes, monthlyBudget})
	}
	return periods
}

// GetRemainingBytes returns what the link may carry before it stops. It is negative past that point.
func (p BudgetPeriod) GetRemainingBytes() float64 {
	budget := float64(p.Budget)
	return budget - max(reserveShare*budget, min(minReserve, maxReserveShare*budget)) - float64(p.UsedBytes)
}
