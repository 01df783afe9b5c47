package deterministic

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// drawDenseDeviceFaults replaces the faults of a scenario by many that hit all devices, since wrong gaps and alarms
// have mostly needed several of those at once.
func drawDenseDeviceFaults(options *Options) {
	random := rand.New(rand.NewPCG(options.Seed, 52))
	_ = options.Workload.Close()
	options.Workload = expect.Must(workload.Open(workload.Options{
		Name: choose(random, "storm", "bad-inputs"), DeviceCount: 2, Seed: options.Seed,
		BoundScale: choose(random, 1, 0.01), Duration: randomDuration,
	}))
	options.Scenario.Events, options.Scenario.Link.RateKbps = nil, choose(random, 30.0, 400)
	options.ChecksWindows, options.ReconfiguresDevices = true, random.IntN(2) == 0
	options.CleanStopShare = choose(random, 0, 0.5)
	for range 2 + random.IntN(4) {
		addEvents(options, newDeviceActionEvents(random, options.Workload.Devices)...)
	}
	for range random.IntN(4) {
		addEvents(options, newTimedEvent(workload.Seconds(3+22*random.Float64()), workload.ActionKill, "devices:100",
			workload.Seconds(choose(random, 0.01, 0.2, 2))))
	}
	for range choose(random, 0, 0, 1, 1, 2) {
		addEvents(options, newDeviceDiskEvent(random))
	}
	if random.IntN(3) == 0 {
		addEvents(options, newDeviceClockEvents(random)...)
	}
	if random.IntN(4) == 0 {
		addEvents(options, newRollbackEvent(random))
	}
	slices.SortStableFunc(options.Scenario.Events, compareStarts)
}

func TestDenseRandomFaultsOfDevices(t *testing.T) {
	for offset := range (*seedCount + 9) / 10 {
		runAlarmSeed(t, *firstSeed+offset, drawDenseDeviceFaults)
	}
}

func TestDenseRandomFaultsOfDevicesThatOnceFailed(t *testing.T) {
	// In 85000015 a bad reading follows a clock step. In 85000016 a row is lost between two of a slow channel.
	// In 85000193 damage takes a short-lived channel list. In 85001120 and 85001252 lost rows are dated in the future.
	// In 81008327 two older copies of a disk repeat rows of a removed channel.
	for _, seed := range []uint64{81008327, 85000015, 85000016, 85000193, 85001120, 85001252} {
		runAlarmSeed(t, seed, drawDenseDeviceFaults)
	}
	// In 86000001 a spool drops provisional rows, and in 86000004 and 86000077 a run with two channel lists.
	// In 86000051 damage takes the measurement of a clock. In 86000135 an earlier start registers after the last row.
	// In 86000033 and 86000173 a dropped run has rows that are dated in the future.
	for _, seed := range []uint64{86000001, 86000004, 86000033, 86000051, 86000077, 86000135, 86000173} {
		runAlarmSeed(t, seed, drawDenseFaultsWithLimits)
	}
	// In 81011092 a spool drops the runs after a rollback. In the others it drops a run that never measured its clock.
	for _, seed := range []uint64{81011001, 81011021, 81011092, 81011113, 81011136, 91000029, 95002400} {
		runAlarmSeed(t, seed, drawDenseFaultsWithLimits)
	}
	// In 81011251 a rollback cuts a run with estimated times. In 91000038 damage takes the last of some refused rows.
	// In 94000617 it takes a row with a wrong time between two readings of a slow channel.
	// In 95001219 a rollback takes the measurement of a clock, and rows whose measured times shore has.
	// In 14300396 a later disk steps back into the times of a wiped one's last rows, and in 14400152 before them.
	// In 14400162 a wiped disk's successor starts ten years ahead and steps back, and a channel pauses later.
	for _, seed := range []uint64{81011251, 91000038, 94000617, 95001219, 14300396, 14400152, 14400162} {
		runAlarmSeed(t, seed, drawDenseDeviceFaults)
	}
}

// drawDenseFaultsWithLimits adds a small spool, a lost downlink or sealing to drawDenseDeviceFaults.
func drawDenseFaultsWithLimits(options *Options) {
	drawDenseDeviceFaults(options)
	switch random := rand.New(rand.NewPCG(options.Seed, 53)); options.Seed % 4 {
	case 0, 1:
		options.SpoolMaxBytes = choose[int64](random, 64<<10, 128<<10)
		addEvents(options, newTimedEvent(workload.Seconds(2+8*random.Float64()), workload.ActionLinkDown, "", 15))
	case 2:
		addLostDownlink(random, options)
	default:
		options.PartitionLength = time.Duration(1+random.IntN(4)) * time.Second
	}
	slices.SortStableFunc(options.Scenario.Events, compareStarts)
}

func TestDenseRandomFaultsWithLimits(t *testing.T) {
	for offset := range (*seedCount + 19) / 20 {
		runAlarmSeed(t, *firstSeed+offset, drawDenseFaultsWithLimits)
	}
}

// The outcome depends on the timing, which Options.Seed varies.
func TestRowsLostAfterARollbackAndAnOverflowAreInAGap(t *testing.T) {
	t.Parallel()
	for offset := range uint64(12) {
		options := newAlarmOptions(81011040, drawDenseFaultsWithLimits)
		options.Seed += offset
		_, err := runStressed(t.Context(), options)
		expect.NoError(t, err)
	}
}
