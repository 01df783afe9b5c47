package source

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestStopDuringARestartKeepsTheLinesThatWereReadAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		options := Options{Input: NewInput(reader)}
		_, stopSource := startSource(t, options, inputChannels)
		stopSource()
		stopReadAhead := options.Input.startReadAhead()
		for count := range 100 {
			fmt.Fprintf(writer, "{\"count\": %d}\n", count)
		}
		synctest.Wait()
		stopReadAhead()

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		s, r := newSource(t, options, inputChannels)
		expect.NoError(t, s.Run(ctx, r), writer.Close())
		expect.Equal(t, "the number of samples", len(r.getSamples("count")), 100)
	})
}
