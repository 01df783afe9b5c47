package bench

import (
	"os"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestViolationLogHasEveryReport(t *testing.T) {
	const violationCount = 100
	t.Setenv("TMPDIR", t.TempDir())
	var log violationLog
	reader := check.New([]*check.Truth{check.NewTruth("wtg", []schema.Channel{{Name: "speed"}})}, check.Options{
		OnViolation: func(description string) { log.write("north", description) },
	}).AddReader("reader")
	for asOfMs := range int64(violationCount) {
		reader.ObserveValue(check.Stream{}, check.Sample{AsOfMs: asOfMs, Quality: schema.Good})
	}
	var progress strings.Builder
	expect.NoError(t, log.close(&progress))
	path, _, _ := strings.Cut(progress.String(), " lists 100 violations")
	text := string(expect.Must(os.ReadFile(path)))
	expect.Equal(t, "reports", strings.Count(text, "north: P1: reader received wtg/speed"), violationCount)
}
