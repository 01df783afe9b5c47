package console

import (
	"strings"
	"testing"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWindowWithASmallGapIsNotPrintedAsComplete(t *testing.T) {
	var output strings.Builder
	printer := NewPrinter(&output, false)
	printer.PrintWindows([]*apiv1.WindowSeries{{Windows: []*apiv1.Window{{Completeness: 0.9999}, {Completeness: 1}}}},
		time.UTC)
	expect.NoError(t, printer.Flush())
	expect.Equal(t, "the number of complete windows", strings.Count(output.String(), "100.0%"), 1)
}
