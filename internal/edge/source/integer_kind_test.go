package source

import (
	"errors"
	"io"
	"math"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/schema/record"
	"twinsync.example/twinsync/internal/schema/table"
)

func TestNegativeIntegerFollowsUnsignedInteger(t *testing.T) {
	input := NewInput(strings.NewReader("time,turns\n1799323200,18446744073709551615\n1799323201,-2\n"))
	s, r := newSource(t, Options{Input: input}, "\nturns,0,0,high")
	if err := s.Run(t.Context(), r); !errors.Is(err, io.EOF) {
		t.Fatalf("Run = %v", err)
	}
	r.checkSamples(t, "turns", sample{noonMs, "18446744073709551615"}, sample{noonMs + 1000, "-2"})
}

func TestBatchWithSignedAndUnsignedIntegers(t *testing.T) {
	s, r := newSource(t, Options{}, "\nturns,0,0,high")
	scans := newScanWriter(newRowWriter(s, r), 0)
	var changes []change
	var expected []sample
	for index, number := range []table.Number{table.NewInt(-1), table.NewUint(math.MaxUint64), table.NewInt(-2)} {
		at := record.Time{Kind: record.UnixTime, Ms: noonMs + 1000*int64(index)}
		changes = append(changes, change{Sample: record.Sample{Reading: record.NewReading(number), Time: at}})
		expected = append(expected, sample{at.Ms, number.String()})
	}
	scans.addChanges(changes)
	scans.drain()
	r.checkSamples(t, "turns", expected...)
}
