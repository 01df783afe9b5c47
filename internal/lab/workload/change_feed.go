package workload

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
)

// The simulated OPC UA server.
const (
	// minPublishingInterval is the shortest that it grants, as node-opcua does.
	minPublishingInterval = 50 * time.Millisecond
	// maxPublishJitterMs is how late its timer can be, and transitMs the time from a publish to the device.
	maxPublishJitterMs, transitMs = 2, 1
	// serverEpochMs is its time at the start of the run.
	serverEpochMs = 1_800_000_000_000
)

// changeFeed is a server that reports only the readings that differ from their channel's previous one, and the
// assembler behind it. That is the most expensive kind of server, because each scan waits for the evidence
// of its unchanged values. Its times are on the server's clock.
type changeFeed struct {
	readings  Source
	assembler *assembler.Assembler
	verifier  changeVerifier
	// next is the first row that is not published, unless hasEnded. lastReadingMs is the time of the row before it.
	next                 schema.RowTable
	hasStarted, hasEnded bool
	lastReadingMs        int64

	random     *rand.Rand
	intervalMs int64
	// timerMs is when the next publish is due, and publishMs when it happens.
	timerMs, publishMs int64
	nowMs              int64
	// skipMs is the limit of SkipTo.
	skipMs int64
}

func newChangeFeed(readings Source, channels []schema.Channel, seed uint64) *changeFeed {
	scanInterval := getScanInterval(channels)
	interval := max(assembler.GetPublishingInterval(scanInterval), minPublishingInterval)
	onChange := []assembler.Stamping{{Mode: schema.ModeOnChange, IsDeclared: true}}
	f := &changeFeed{
		readings: readings, verifier: newChangeVerifier(channels),
		assembler: assembler.New(assembler.Options{
			Channels: channels, Interval: scanInterval, ConfirmInterval: interval,
			Stampings: slices.Repeat(onChange, len(channels)),
		}),
		random: rand.New(rand.NewPCG(seed, 0)), intervalMs: interval.Milliseconds(), nowMs: serverEpochMs,
	}
	f.timerMs = serverEpochMs + f.random.Int64N(f.intervalMs)
	f.publishMs = f.timerMs
	return f
}

// getScanInterval returns the source.interval that an operator would set: that of the fastest channel.
func getScanInterval(channels []schema.Channel) (interval time.Duration) {
	for index := range channels {
		channelInterval := cmp.Or(channels[index].Interval, tickMs*time.Millisecond)
		interval = min(cmp.Or(interval, channelInterval), channelInterval)
	}
	return interval
}

func (f *changeFeed) SkipTo(timeMs int64) error {
	f.skipMs = max(f.skipMs, timeMs)
	return nil
}

func (f *changeFeed) NextWrite(write *Write) error {
	for {
		scan, err := f.waitForScan()
		if err != nil {
			return err
		}
		if write.LeadMs, err = f.verifier.verifyScan(scan, f.nowMs); err != nil {
			return err
		}
		// The server goes on confirming its values after the last reading, but the workload has ended.
		if f.hasEnded && scan.Times[0] > f.lastReadingMs+f.verifier.resolutionMs {
			return cmp.Or(f.verifier.verifyEnd(), io.EOF)
		}
		if write.DueMs = f.nowMs - serverEpochMs; write.DueMs < f.skipMs {
			continue
		}
		write.Reset(scan.Width)
		write.AppendRows(&scan.RowTable, 0, len(scan.Times))
		for index := range write.Times {
			write.Times[index] -= serverEpochMs
		}
		return nil
	}
}

// waitForScan advances nowMs until the assembler has a scan.
func (f *changeFeed) waitForScan() (*assembler.Scan, error) {
	for {
		if scan := f.assembler.NextScan(f.nowMs); scan != nil {
			return scan, nil
		}
		if f.hasEnded && f.nowMs > f.lastReadingMs+f.intervalMs+assembler.MaxLateness.Milliseconds() {
			return nil, cmp.Or(f.verifier.verifyEnd(), io.EOF)
		}
		f.nowMs = min(f.assembler.GetDeadlineMs(), f.publishMs+transitMs)
		if f.nowMs == f.publishMs+transitMs {
			if err := f.publishChanges(); err != nil {
				return nil, err
			}
		}
	}
}

// publishChanges delivers one publish response, which may be a keep-alive.
func (f *changeFeed) publishChanges() error {
	if !f.hasStarted {
		f.hasStarted = true
		if err := f.readRow(); err != nil {
			return err
		}
	}
	for !f.hasEnded && serverEpochMs+f.next.Times[0] <= f.publishMs {
		f.lastReadingMs = serverEpochMs + f.next.Times[0]
		for channel, quality := range f.next.Qualities {
			change := assembler.Change{
				Channel: channel, TimeMs: f.lastReadingMs, Quality: quality, Value: f.next.Values[channel],
			}
			if quality != schema.Absent && f.verifier.addReading(&change) {
				f.assembler.Add(f.nowMs, change)
			}
		}
		if err := f.readRow(); err != nil {
			return err
		}
	}
	f.assembler.Confirm(f.publishMs)
	f.verifier.knownMs = f.publishMs
	f.timerMs += f.intervalMs
	f.publishMs = f.timerMs + f.random.Int64N(maxPublishJitterMs+1)
	return nil
}

func (f *changeFeed) readRow() error {
	err := f.readings.Next(&f.next)
	if f.hasEnded = errors.Is(err, io.EOF); f.hasEnded {
		return nil
	}
	return err
}
