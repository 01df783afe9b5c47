package device

import (
	"errors"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBoundedChannelRefusesAnIntegerThatFloat64Rounds(t *testing.T) {
	channels := expect.Must(schema.New([]schema.Channel{{Name: "counter", Bound: 10, MaxBound: 10}}))
	for sample, isRefused := range map[Sample]bool{
		Int("counter", 1<<60+127): true, Int("counter", -1<<53-1): true, Int("counter", 1<<63-1): true,
		Uint("counter", 1<<64-1): true, Int("counter", 1<<53-1): false, Int("counter", 1<<60): false,
		Uint("counter", 1<<63): false, Float("counter", 1e19): false,
	} {
		err := fillRow(channels, []Sample{sample}, make([]Quality, 1), make([]Value, 1))
		expect.Equal(t, "the refusal of "+sample.number.String(), errors.Is(err, ErrInvalidRow), isRefused)
	}
}
