//go:build linux

package main

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"twinsync.example/twinsync/device"
)

// A reading is a pure function of device, channel, channel list version and tick (the true sampling time in Unix ms).
const (
	versionCount   = 64
	alarmThreshold = 1.0
	alarmDeadband  = 0.2
	guardThreshold = 0.25
)

func formatDeviceName(id int) string { return fmt.Sprintf("d%03d", id) }

// getPeriodMs makes the traffic uneven: devices sample at 5, 10 or 20 Hz.
func getPeriodMs(id int) int64 { return []int64{100, 100, 50, 200}[hash(uint64(id), 7, 7)%4] }

var channelNames = []string{"mark", "status", "guarded", "faulty", "a0", "a1", "a2", "a3", "aslow", "n0", "n1", "added",
	"sparse", "power", "direction", "l0", "l1", "slow"}

func buildChannels(id int, p profile, version int) (channels []device.Channel) {
	interval := time.Duration(getPeriodMs(id)*p.getSpeed()) * time.Millisecond
	undeclared := time.Duration(0)
	if p.isAccelerated {
		undeclared = interval
	}
	slow := time.Duration(p.getSpeed()) * 3 * time.Second
	add := func(name, unit string, priority device.Priority, maxBound float64, interval time.Duration) {
		channels = append(channels, device.Channel{Name: name, Unit: unit, Bound: 0.01, MaxBound: maxBound,
			Priority: priority, Interval: interval})
	}
	channels = append(channels,
		device.Channel{Name: "mark", Kind: device.KindInt, Priority: device.High, IsCounter: true, Interval: interval},
		device.Channel{Name: "status", Kind: device.KindInt, Priority: device.Low, Interval: undeclared})
	add("guarded", "u", device.High, 0.08, interval)
	add("faulty", "u", device.High, 0.08, undeclared)
	add("a0", "u", device.High, 0.08, interval)
	add("a1", "u", device.Normal, 0.5, undeclared)
	add("a2", "u", device.Low, 0.5, interval)
	add("a3", "u", device.Normal, 0.5, interval)
	add("aslow", "u", device.Normal, 0.5, slow)
	add("n0", "u", device.Normal, 0.5, interval)
	add("n1", "u", device.Normal, 0.5, undeclared)
	add("sparse", "u", device.Normal, 0.5, undeclared)
	add("power", "kW", device.Normal, 0.5, interval)
	add("direction", "deg", device.Low, 2, interval)
	add("l0", "u", device.Low, 4, interval)
	add("l1", "u", device.Low, 4, undeclared)
	add("slow", "u", device.Low, 4, slow)
	edit := func(name string, change func(*device.Channel)) {
		change(&channels[slices.IndexFunc(channels, func(c device.Channel) bool { return c.Name == name })])
	}
	if version&1 != 0 {
		edit("n0", func(c *device.Channel) { c.Bound, c.MaxBound = 0.002, 0.004 })
		edit("l0", func(c *device.Channel) { c.Bound = 0.1 })
		edit("n1", func(c *device.Channel) { c.Name = "added" })
	}
	if version&2 != 0 {
		edit("guarded", func(c *device.Channel) { c.Priority = device.Normal })
		edit("a1", func(c *device.Channel) { c.Priority = device.Low })
		edit("a2", func(c *device.Channel) { c.Priority = device.High })
		edit("slow", func(c *device.Channel) { c.Priority = device.High })
		slices.Reverse(channels)
	}
	if version&4 != 0 {
		edit("power", func(c *device.Channel) { c.Unit = "MW" })
		edit("l1", func(c *device.Channel) { c.Kind, c.Bound, c.MaxBound = device.KindInt, 0, 0 })
	}
	if version&8 != 0 {
		channels = slices.DeleteFunc(channels, func(c device.Channel) bool { return c.Name == "a3" })
	}
	if version&16 != 0 {
		// The low lane is empty.
		for index := range channels {
			channels[index].Priority = min(channels[index].Priority, device.Normal)
		}
	}
	if version&32 != 0 {
		edit("a0", func(c *device.Channel) { c.Bound, c.MaxBound = 0.5, 2 })
		edit("guarded", func(c *device.Channel) { c.ForbidsDecimation = true })
		edit("l0", func(c *device.Channel) { c.MaxBound = 0.2 })
	}
	return channels
}

// getGroup returns the group of a channel, from 1 to 3. The group 0 has all channels.
func getGroup(name string) int { return 1 + int(hash(hashName(name), 3, 5)%3) }

func hash(a, b, c uint64) uint64 {
	x := a*0x9e3779b97f4a7c15 ^ b*0xc2b2ae3d27d4eb4f ^ c*0x165667b19e3779f9
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func hashName(name string) (sum uint64) {
	for _, c := range []byte(name) {
		sum = sum*131 + uint64(c)
	}
	return sum
}

// convertToUniform maps a hash to [-1, 1).
func convertToUniform(random uint64) float64 { return float64(random>>11)/(1<<52) - 1 }

// computeAlarmReading has at most one excursion per slot, with a level that identifies it, and rare bad samples.
func computeAlarmReading(id int, name string, tick int64, random uint64) float64 {
	slotMs := map[string]int64{"a0": 20000, "a1": 9000, "a2": 5000, "a3": 12000, "aslow": 18000}[name]
	tick += int64(id) * 1700
	slot := hash(uint64(id), hashName(name), uint64(tick/slotMs))
	startMs := int64(slot >> 8 % uint64(slotMs/2))
	lengthMs := []int64{200, 200, 600, 1500, 2400, slotMs / 2}[slot>>32%6]
	if name == "aslow" {
		lengthMs = []int64{3000, 6000, 9000}[slot>>32%3]
	}
	switch offsetMs := tick%slotMs - startMs; {
	case name != "a0" && random%97 == 0:
		return math.NaN()
	case offsetMs < 0 || offsetMs >= lengthMs:
		return 0.2 + 0.05*convertToUniform(random) + 0.54*float64(slot>>50&1)
	case slot%7 == 0 || lengthMs == 1500 && offsetMs/200 == 3:
		return 0.9 + 0.099*convertToUniform(random)
	case slot%7 == 1:
		return 1.0005 + 0.0004*convertToUniform(random)
	}
	return 2 + float64(slot>>40%40)*1.5 + 0.001*convertToUniform(random)
}

// computeReading returns the reading as a float64, in which all integer readings are exact.
func computeReading(id int, channel *device.Channel, tick int64) (reading float64, isSampled bool) {
	nameHash, periodMs := hashName(channel.Name), getPeriodMs(id)
	random := hash(uint64(id), nameHash, uint64(tick))
	switch channel.Name {
	case "mark":
		return float64(tick), true
	case "status":
		if random%300 == 0 {
			return 3, true
		}
		return float64(hash(uint64(id), nameHash, uint64(tick/7000)) % 3), true
	case "a0", "a1", "a2", "a3":
		return computeAlarmReading(id, channel.Name, tick, random), true
	case "aslow":
		return computeAlarmReading(id, channel.Name, tick, random), tick%3000 < periodMs
	case "direction":
		return math.Mod(360+50*math.Sin(float64(tick%62832)/10000)+convertToUniform(random), 360), true
	case "slow":
		if (tick+1000)%3000 >= periodMs {
			return 0, false
		}
	case "sparse":
		if random>>20%9 != 0 {
			return 0, false
		}
	case "faulty":
		if random%200 == 0 || hash(uint64(id), nameHash, uint64(tick/700))%50 == 0 {
			return math.Inf(1), true
		}
	}
	if channel.Kind == device.KindInt {
		return float64(1000 + tick/1000%1000), true
	}
	noise := []float64{0.008, 0.008, 0.03, 0.3}[id%4]
	if isStorm := tick/1000%40 < 10 && id%10 < 7; isStorm {
		if noise = 10; channel.MaxBound < 0.1 {
			noise = 0.2
		}
	}
	cycleMs := int64(20000 + hash(uint64(id), nameHash, 1)%40000)
	reading = 0.5*math.Sin(2*math.Pi*float64(tick%cycleMs)/float64(cycleMs)) + noise*convertToUniform(random)
	if channel.Unit == "kW" {
		reading += 1000
	}
	return reading, true
}

func isFinite(x float64) bool { return !math.IsNaN(x) && !math.IsInf(x, 0) }

// isWithin reports abs(value - reading) <= bound, with no rounding.
func isWithin(value, reading, bound float64) bool {
	if !isFinite(value) || !isFinite(reading) || !isFinite(bound) || bound < 0 {
		return false
	}
	if distance := math.Abs(value - reading); distance < bound*0.999999 || distance == 0 || distance > bound*1.000001 {
		return distance <= bound
	}
	difference := new(big.Rat).Sub(new(big.Rat).SetFloat64(value), new(big.Rat).SetFloat64(reading))
	return difference.Abs(difference).Cmp(new(big.Rat).SetFloat64(bound)) <= 0
}
