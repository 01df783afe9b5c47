package codec

import (
	"errors"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestStoredFrameHoldsItsGuardSetBesideItsReference(t *testing.T) {
	model := loadGoldenModel(t)
	s, p := newSite(model, 9), schema.Parameters{Level: 4}
	s.measure(t, 5, p)
	for channel := range minNamedChangeCount {
		p.Overrides = append(p.Overrides, schema.Override{Channel: channel, Guards: []float64{-1.0 / 3, 0}})
	}
	p.Overrides[1].LeaseBound = 0.125
	normal := s.lanes[schema.Normal]
	normal.encoder.AllowGuardSet(true)
	normal.decoder.SetGuardSets([]GuardSet{NewGuardSet(p.Overrides), NewGuardSet(p.Overrides[:1])})
	s.measure(t, 1, p)
	if set, reference := splitGuardSet(normal.decoder.reference.attachment); len(set) == 0 || len(reference) == 0 {
		t.Fatalf("the attachment has %d bytes of guards and %d of a reference; expected both", len(set), len(reference))
	}
	normal.replayStored(t, model)

	decoder, last := NewDecoder(normal.channels, testIdentity), len(normal.frames)-1
	decoder.SetModelResolver(resolveAmong(model))
	frames := slices.Concat(normal.stored[:last], normal.frames[last:])
	if err := decodeFrames(decoder, frames...); !errors.Is(err, ErrGuardSetUnavailable) {
		t.Errorf("without the set, the error is %v; expected %v", err, ErrGuardSetUnavailable)
	}
}
