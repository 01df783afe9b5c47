package twin

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const siteConfigVersion = 1

// SiteConfig is a site's part of one revision of the plan. The site commits it in its own log, and it is the only
// configuration that Apply and readers see. A committed one is immutable.
type SiteConfig struct {
	// Revision orders SiteConfigs, because the nodes get theirs at different times.
	Revision uint64
	// IsSigned means that Revision is one that the gateways and devices get too.
	IsSigned bool
	Gateways []string
	Devices  []PlannedDevice
	// RemovedDevices have left the plan. They leave the View, the Batches and the Status. The state machine keeps
	// their history and their guards. It still saves what a registered incarnation sends, but refuses every
	// registration.
	RemovedDevices []string
	Rules          []alarmrule.Rule
	// WatchedChannels lists no device twice.
	WatchedChannels []alarmrule.WatchedChannels
	// LagLimits defaults to schema.DefaultLagLimits.
	LagLimits schema.LagLimits
	// RetentionMs is what devices are told, and when channel lists expire. Options.Retention cannot serve, because
	// those must be the same on all replicas. See Site.ChooseRetentionMs.
	RetentionMs int64

	// isCommitted is false until the log of the present epoch has a SiteConfig.
	isCommitted bool
}

// PlannedDevice is a device of the plan.
type PlannedDevice struct {
	Name string
	// IsCommissioned means that the device is expected to send, even if it has never registered.
	IsCommissioned bool
}

// IsCommitted reports whether c is from the log of the present epoch. If not, it has the defaults, or what a restored
// state or a release has left.
func (c *SiteConfig) IsCommitted() bool { return c.isCommitted }

// IsReplacedBy reports whether a SiteConfig with revision takes effect while c is in force.
func (c *SiteConfig) IsReplacedBy(revision uint64) bool {
	return revision > c.Revision || revision == c.Revision && !c.isCommitted
}

// ListDeviceNames returns the names of c.Devices.
func (c *SiteConfig) ListDeviceNames() []string {
	names := make([]string, len(c.Devices))
	for index, device := range c.Devices {
		names[index] = device.Name
	}
	return names
}

// GetDeadlineMs returns the cluster time from which value, the live value of channel, is stale. It is math.MinInt64 if
// the stream has no value or is shed.
func (c *SiteConfig) GetDeadlineMs(channel *schema.Channel, value *Value) int64 {
	if value.Quality == schema.Absent || value.Shed {
		return math.MinInt64
	}
	return c.LagLimits.GetDeadlineMs(channel, value.OriginMs)
}

// IsStale reports whether cluster time nowMs has reached GetDeadlineMs.
func (c *SiteConfig) IsStale(channel *schema.Channel, value *Value, nowMs int64) bool {
	return nowMs >= c.GetDeadlineMs(channel, value)
}

// Append appends the encoding that Input.Configs holds.
func (c *SiteConfig) Append(dst []byte) []byte {
	dst = appendList(binary.AppendUvarint(append(dst, siteConfigVersion), c.Revision), c.Gateways, wire.AppendString)
	dst = appendList(dst, c.Devices, func(dst []byte, device PlannedDevice) []byte {
		return wire.AppendBool(wire.AppendString(dst, device.Name), device.IsCommissioned)
	})
	dst = appendList(dst, slices.Sorted(slices.Values(c.RemovedDevices)), wire.AppendString)
	dst = appendList(appendList(dst, c.Rules, alarm.AppendRule), c.WatchedChannels, alarm.AppendWatchedChannels)
	for _, limit := range cmp.Or(c.LagLimits, schema.DefaultLagLimits()) {
		dst = binary.AppendVarint(dst, int64(limit))
	}
	return wire.AppendBool(appendTimes(dst, c.RetentionMs), c.IsSigned)
}

func readSiteConfig(reader *wire.Reader) *SiteConfig {
	reader.ExpectVersion("site configuration", siteConfigVersion)
	config := &SiteConfig{
		Revision: reader.ReadUvarint(), Gateways: readList(reader, (*wire.Reader).ReadString),
		Devices: readList(reader, func(reader *wire.Reader) PlannedDevice {
			return PlannedDevice{Name: reader.ReadString(), IsCommissioned: reader.ReadBool()}
		}),
		RemovedDevices: readList(reader, (*wire.Reader).ReadString), Rules: readList(reader, alarm.ReadRule),
		WatchedChannels: readList(reader, alarm.ReadWatchedChannels),
	}
	for priority := range config.LagLimits {
		config.LagLimits[priority] = time.Duration(reader.ReadVarint())
	}
	readTimes(reader, &config.RetentionMs)
	config.IsSigned = reader.ReadBool()
	return config
}

func (c *SiteConfig) appendState(dst []byte) []byte {
	return wire.AppendBool(c.Append(dst), c.isCommitted)
}

func readConfigState(reader *wire.Reader, version uint8) *SiteConfig {
	if version <= versionWithoutSiteConfig {
		return readReleasedRemoval(reader)
	}
	config := readSiteConfig(reader)
	config.isCommitted = reader.ReadBool()
	return config
}

// GetConfig returns the configuration as of the last applied entry, which is at least that of any earlier View. It
// takes no lock.
func (p *publisher) GetConfig() *SiteConfig { return p.publishedConfig.Load() }

// applyConfig replaces the SiteConfig that is in force by a later one.
func (c *controller) applyConfig(data []byte) {
	reader := wire.NewReader(data)
	config := readSiteConfig(reader)
	if reader.Finish() == nil && !c.config.IsReplacedBy(config.Revision) {
		return
	}
	rules, err := alarmrule.CompileList(config.Rules)
	if err != nil || reader.Err() != nil {
		c.counters.MalformedMessages++
		return
	}
	config.isCommitted = true
	c.setConfig(config)
	plan := alarm.Plan{Rules: rules, LagLimits: config.LagLimits, WatchedChannels: config.WatchedChannels}
	host := alarmHost{ingester: c.ingester}
	for _, device := range config.Devices {
		if device.IsCommissioned {
			plan.CommissionedDevices = append(plan.CommissionedDevices, device.Name)
		}
	}
	c.alarms.SetPlan(&host, &plan, c.timeMs)
	c.sendAllControls(host.changed)
}

// setConfig applies all of config but its alarm.Plan.
func (c *controller) setConfig(config *SiteConfig) {
	previous := c.config
	c.config = config
	c.noteRetentionChange()
	// Subscribers hold the stale limits of their streams.
	c.entry.resetsView = c.entry.resetsView || config.LagLimits != previous.LagLimits
	for _, device := range c.devices {
		if config.RetentionMs != previous.RetentionMs && device.owner.incarnation != noIncarnation {
			c.sendControls(device)
		}
		if device.isRemoved != c.isRemoved(device.name) {
			device.isRemoved, c.entry.resetsView = !device.isRemoved, true
			c.bindAlarms(device, true)
		}
	}
}

// rollBackConfig lets any revision replace the restored one, which stays in force until then.
func (s *state) rollBackConfig() {
	restored := *s.config
	restored.Revision, restored.IsSigned, restored.isCommitted = 0, false, false
	s.config = &restored
}
