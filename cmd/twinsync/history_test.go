package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestHistoryTakesCalendarWindows(t *testing.T) {
	c, _ := startReadCluster(t)
	year := time.UnixMilli(c.NowMs()).Year()
	var output strings.Builder
	expect.NoError(t, runReadCommand(t.Context(), &output, "history", "*/wtg1/speed", "--window", "3mo", "--timezone",
		"Europe/Berlin", "--from", fmt.Sprint(year, "-01-01"), "--to", fmt.Sprint(year, "-07-01 00:00"),
		"--decimal-comma"))
	lines := strings.Split(strings.TrimSpace(output.String()), "\n")
	expect.Equal(t, "the line count", len(lines), 3)
	expect.Equal(t, "the second quarter", strings.Split(lines[2], ";")[4:6],
		[]string{fmt.Sprint(year, "-04-01T00:00:00.000+02:00"), fmt.Sprint(year, "-07-01T00:00:00.000+02:00")})

	for expected, arguments := range map[string]string{
		"as in 1mo or 1y": "--window 1w", "not a time zone": "--timezone Berlin", "needs --window": "--origin 1h",
		"applies to CSV":            "--format jsonl --decimal-comma",
		"not csv, jsonl or parquet": "--window 1h --format wide-csv",
	} {
		err := runReadCommand(t.Context(), &output,
			append([]string{"history", "*/*/*"}, strings.Fields(arguments)...)...)
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s: %v, expected %q", arguments, err, expected)
		}
	}
}
