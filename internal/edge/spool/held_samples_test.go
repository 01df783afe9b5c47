package spool_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/edge/spool/spooltest"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestChangeContradictsANumberThatAnEarlierRunHeldBeforeAFault(t *testing.T) {
	directory := spooltest.NewDirectory(vfs.NewMem(), "")
	s := openSpool(t, directory, smallOptions)
	for number := range 300 {
		row := newRow(number)
		if row.Qualities[1], row.Values[1] = schema.Held, 7; number > 50 {
			row.Qualities[1], row.Values[1] = schema.NoData, 0
		}
		expect.Must(s.Append(0, row))
	}
	late := spool.Change{Channel: 1, TimeMs: startMs + 5000, Value: 8}
	expect.Equal(t, "the contradicting changes", openSpool(t, directory, smallOptions).ListContradicted([]spool.Change{
		late, {Channel: 1, TimeMs: startMs, Value: 7}, {Channel: 1, TimeMs: startMs + 5001, Value: 8},
		{Channel: 0, TimeMs: startMs, Value: 8},
	}), []spool.Change{late})
}
