package alarm

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// One live frame covers a clear reading, refused ones in the alarm zone and an accepted one that continues their
// excursion. Spool damage then destroys the clear row, so that backfill lacks the last accepted timestamp.
func TestRefusedRowsFollowALostLiveRow(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelDevice(t)
		lostIndex := rapid.IntRange(1, 3).Draw(t, "lost index")
		acceptedIndex := lostIndex + 1 + rapid.IntRange(1, 3).Draw(t, "refused count")
		m.rule.OnDelay, m.rule.OffDelay = 0, 0
		m.setRule()
		m.rows, m.isPending = nil, make([]bool, acceptedIndex+1)
		for index := range m.isPending {
			row := modelRow{
				Position: position.Position{Lineage: 1, BootCount: 1, Index: uint64(index)},
				timeMs:   m.nowMs + 1000 + int64(index)*modelIntervalMs, value: alarmValue,
			}
			if index <= lostIndex {
				row.value = clearValue
			} else if index < acceptedIndex {
				row.timeMs = m.rows[lostIndex].timeMs - rapid.Int64Range(0, 100).Draw(t, "step back")
			}
			m.rows = append(m.rows, row)
		}
		m.markRefusedRows()
		m.writeRows(len(m.rows), "nominal")
		m.rows[lostIndex].isLost, m.isPending[lostIndex] = true, false
		m.sendBackfill(len(m.rows))
		// A frame without a sample can close the gap before the refused rows arrive.
		if rapid.Bool().Draw(t, "closes gap") {
			m.sendFrame(lostIndex+1, lostIndex+1, Frame{
				Parameters: &schema.Parameters{},
				Positions:  position.Frame{IsComplete: true, IsNominal: true, IsBackfill: true},
			}, nil)
		}
		m.sendBackfill(len(m.rows))

		raiseCount := 0
		for _, event := range m.events {
			if event.Kind == EventRaised {
				raiseCount++
			}
		}
		if isActive := m.getPoint().status.IsActive; raiseCount != 1 || !isActive {
			t.Fatalf("%d raises, and IsActive is %t; expected 1 and true", raiseCount, isActive)
		}
	})
}

// Spool damage destroys the accepted rows on both sides of the refused ones, which end one excursion and have another.
// Only their tags tell that they follow the live raise.
func TestRefusedRowsBetweenLostRowsRaiseTheirOwnExcursion(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelDevice(t)
		m.rule.OnDelay, m.rule.OffDelay = 0, 0
		m.setRule()
		values := []float64{clearValue, alarmValue, clearValue, alarmValue, clearValue, clearValue}
		m.rows, m.isPending = nil, make([]bool, len(values))
		for index, value := range values {
			row := modelRow{
				Position: position.Position{Lineage: 1, BootCount: 1, Index: uint64(index)},
				timeMs:   m.nowMs + 1000 + int64(index)*modelIntervalMs, value: value,
			}
			if index == 2 || index == 3 {
				row.timeMs, row.acceptedMs = row.timeMs-1000, m.rows[1].timeMs
			}
			m.rows = append(m.rows, row)
		}
		m.markRefusedRows()
		m.writeRows(len(m.rows), "nominal")
		for _, index := range []int{1, 4} {
			m.rows[index].isLost, m.isPending[index] = true, false
		}
		for slices.Contains(m.isPending, true) {
			m.sendBackfill(len(m.rows))
		}

		var raisedMs []int64
		for _, event := range m.events {
			if event.Kind == EventRaised {
				raisedMs = append(raisedMs, event.EffectiveMs)
			}
		}
		if expected := []int64{m.rows[1].timeMs, m.rows[3].timeMs}; !slices.Equal(raisedMs, expected) {
			t.Fatalf("raises at %v, expected %v", raisedMs, expected)
		}
	})
}
