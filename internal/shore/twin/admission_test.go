package twin

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestHistoryDecodesOnlyWhileAdmitted(t *testing.T) {
	f := newFixture(t, Options{Parallelism: 1})
	f.runLive(f.addDevice("a").startSegment(schema.High, false), 10_000)
	query := history.Query{Device: "a", Channels: []string{"speed"}, FromMs: startMs, ToMs: f.nowMs}
	var heldCount atomic.Int64
	for _, refusal := range []error{nil, errors.New("no core is free")} {
		ctx := history.WithAdmission(t.Context(), func(context.Context) (func(), error) {
			heldCount.Add(1)
			return func() { heldCount.Add(-1) }, refusal
		})
		sampleCount, expectedCount := 0, 100
		err := f.site.ReadHistory(ctx, query, func(page history.Page) error {
			expect.Equal(t, "cores held during a visit", heldCount.Load(), 0)
			sampleCount += len(page.Samples)
			return nil
		})
		if refusal != nil {
			expectedCount = 0
		}
		expect.Equal(t, "whether the read returns the admission's error", errors.Is(err, refusal), true)
		expect.Equal(t, "sample count", sampleCount, expectedCount)
	}
}
