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

func TestHistoryTakesATimeOfDayAsItsOrigin(t *testing.T) {
	startReadCluster(t)
	// Kathmandu was 5:30 ahead of UTC in 1970.
	for arguments, expected := range map[string]string{
		"--window 8h --origin 06:00 --timezone Europe/Berlin":  "2026-07-01T06:00:00.000+02:00",
		"--window 1h --origin 06:10 --timezone Asia/Kathmandu": "2026-07-01T06:10:00.000+05:45",
		"--window 1mo --origin 06:00 --timezone UTC":           "2026-07-01T06:00:00.000Z",
	} {
		var output strings.Builder
		expect.NoError(t, runReadCommand(t.Context(), &output, append([]string{
			"history", "*/wtg1/speed", "--from", "2026-07-01 07:00", "--to", "2026-07-02", "--format", "csv",
		}, strings.Fields(arguments)...)...))
		expect.Equal(t, arguments, strings.Split(strings.Split(output.String(), "\n")[1], ",")[4], expected)
	}
}

func TestHistoryWritesSamplesInItsTimeZone(t *testing.T) {
	c, _ := startReadCluster(t)
	for _, format := range []string{"csv", "wide-csv", "jsonl"} {
		var output strings.Builder
		expect.NoError(t, runReadCommand(t.Context(), &output, "history", "*/wtg1/speed", "--format", format,
			"--timezone", "Asia/Shanghai", "--from", time.UnixMilli(c.NowMs()).Add(-time.Hour).Format(time.RFC3339),
			"--to", time.UnixMilli(c.NowMs()).Add(time.Hour).Format(time.RFC3339)))
		expect.Equal(t, format+" has local times, and none in UTC",
			[]bool{strings.Contains(output.String(), "+08:00"), strings.Contains(output.String(), "Z")},
			[]bool{true, false})
	}
}
