package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/consumer/console"
	"twinsync.example/twinsync/internal/consumer/export"
	"twinsync.example/twinsync/internal/schema/table"
)

type historyFlags struct {
	rangeFlags
	export.Options
	path, window, origin, timezone string
}

func newHistoryCommand() *cobra.Command {
	var f historyFlags
	command := attachUnverifiedReader(&cobra.Command{
		Use: "history PATTERN...", Short: "Export saved samples and gaps, or their statistics",
		Args: cobra.MinimumNArgs(1),
		Example: "  twinsync history 'fenmark/wtg0001/*' --from 1h --output wtg0001.parquet\n" +
			"  twinsync history 'fenmark/*/rotor_speed' --from 24h --window 10m\n" +
			"  twinsync history 'fenmark/*/active_power' --from 2026-01-01 --to 2027-01-01 --window 1mo " +
			"--timezone Europe/Berlin --output 2026.csv",
	}, f.run)
	f.addTo(command, "10m")
	flags := command.Flags()
	flags.StringVarP(&f.path, "output", "o", "", "file to write (default standard output)")
	flags.StringVar(&f.Format, "format", "",
		"csv, wide-csv, jsonl or parquet (default: by the file's extension, or csv)")
	flags.BoolVar(&f.HasDecimalComma, "decimal-comma", false, "write CSV with a decimal comma and semicolons")
	flags.StringVar(&f.window, "window", "",
		"give the statistics of windows of this length, such as 10m, 1d, 1mo or 1y")
	flags.StringVar(&f.origin, "origin", "",
		"start of any one window, as --from or a time of day such as 06:00 (default: midnight, 1 January 1970)")
	flags.StringVar(&f.timezone, "timezone", "",
		"zone of the windows, the output and times without one, such as Europe/Berlin or +08:00 (default UTC)")
	command.MarkFlagsMutuallyExclusive("json", "format")
	return command
}

func (f *historyFlags) run(r *reader) (err error) {
	if f.location, err = table.ParseTimezone(f.timezone); err != nil {
		return err
	}
	f.Location = f.location
	query, err := f.newQuery(r.arguments)
	if err != nil {
		return err
	}
	if length, err := duration.Parse(f.window); f.window == "" || err == nil && length == 0 {
		if f.origin != "" {
			return errors.New("--origin needs --window")
		}
		return f.writeExport(r, func(output io.Writer, report func(float64, int64)) error {
			return export.Write(r.ctx, r.client, query, f.Options, output, report)
		})
	}
	windows, err := f.newWindowQuery(query)
	if err != nil {
		return err
	} else if f.path != "" || f.Format != "" || f.HasDecimalComma {
		return f.writeExport(r, func(output io.Writer, report func(float64, int64)) error {
			return export.WriteWindows(r.ctx, r.client, windows, f.Options, output, report)
		})
	}
	series, err := r.client.QueryWindows(r.ctx, windows)
	r.printer.PrintWindows(series, cmp.Or(f.location, time.UTC))
	return err
}

var monthsPattern = regexp.MustCompile(`^([1-9][0-9]{0,3})(mo|y)$`)

func (f *historyFlags) newWindowQuery(query client.Query) (windows client.WindowQuery, err error) {
	windows = client.WindowQuery{Query: query, Timezone: f.timezone}
	if parts := monthsPattern.FindStringSubmatch(f.window); parts != nil {
		count, _ := strconv.ParseUint(parts[1], 10, 32) // It has at most four digits.
		windows.MonthCount = uint32(count) * map[string]uint32{"mo": 1, "y": 12}[parts[2]]
	} else if windows.Length, err = duration.Parse(f.window); err != nil {
		return windows, fmt.Errorf("--window: %w, or whole months or years, as in 1mo or 1y", err)
	}
	windows.Origin, err = f.parseOrigin(&windows)
	return windows, err
}

// parseOrigin gives a time of day the date of the default origin, in the zone of the windows.
func (f *historyFlags) parseOrigin(windows *client.WindowQuery) (time.Time, error) {
	var dates table.DateFormat
	timestamp, err := dates.Parse(strings.TrimSpace(f.origin))
	if err != nil || timestamp.HasDate || !timestamp.HasClock || timestamp.Zone != "" {
		return console.ParseTime(f.origin, time.Now(), f.location)
	}
	location, wall := cmp.Or(f.location, time.UTC), timestamp.Wall
	// Short windows are elapsed time, and the zone's offset in 1970 can differ by a fraction of their length.
	if windows.MonthCount == 0 && windows.Length <= time.Hour {
		year, month, day := windows.From.In(location).Date()
		wall = wall.AddDate(year-wall.Year(), int(month)-1, day-1)
	}
	return calendar.FindInstant(wall, location), nil
}

func (f *historyFlags) writeExport(r *reader, write func(output io.Writer, report func(float64, int64)) error) error {
	if r.isJSON {
		f.Format = "jsonl"
	}
	f.Format = strings.ToLower(cmp.Or(f.Format, strings.TrimPrefix(filepath.Ext(f.path), "."), "csv"))
	output, bar, isCSV := r.command.OutOrStdout(), io.Discard, strings.HasSuffix(f.Format, "csv")
	isOnScreen := f.path == "" && isTerminal(output)
	switch {
	case isOnScreen && f.Format == "parquet":
		return errors.New("parquet is binary; name a file with --output")
	case f.HasDecimalComma && !isCSV:
		return fmt.Errorf("--decimal-comma applies to CSV, and the format is %s", f.Format)
	case !isOnScreen && isTerminal(r.command.ErrOrStderr()):
		bar = r.command.ErrOrStderr()
	}
	if f.path == "" {
		return write(output, console.NewProgressBar(bar))
	}
	err := atomicfile.Stream(f.path, 0o666, func(output io.Writer) error {
		// Excel reads a CSV file as UTF-8 only if it starts with a byte order mark.
		if isCSV {
			if _, err := io.WriteString(output, "\ufeff"); err != nil {
				return err
			}
		}
		return write(output, console.NewProgressBar(bar))
	})
	if err != nil {
		return fmt.Errorf("%s was not written: %w", f.path, err)
	}
	return nil
}
