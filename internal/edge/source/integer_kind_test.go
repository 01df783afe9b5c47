package source

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestNegativeIntegerFollowsUnsignedInteger(t *testing.T) {
	input := NewInput(strings.NewReader("time,turns\n1799323200,18446744073709551615\n1799323201,-2\n"))
	s, r := newSource(t, Options{Input: input}, "\nturns,0,0,high")
	if err := s.Run(t.Context(), r); !errors.Is(err, io.EOF) {
		t.Fatalf("Run = %v", err)
	}
	r.checkSamples(t, "turns", sample{noonMs, "18446744073709551615"}, sample{noonMs + 1000, "-2"})
}
