package twin

import (
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Before SiteConfig, the log and the snapshot had a removal: a topology generation, the removed devices and the
// retention. Rules and lag limits were alarm commands, and Apply used the default limits for all but the alarms.
const versionWithoutSiteConfig, releasedRemovalVersion = 5, 1

// readReleasedRemoval returns the SiteConfig that a removal amounts to. It is not committed.
func readReleasedRemoval(reader *wire.Reader) *SiteConfig {
	reader.ExpectVersion("removal", releasedRemovalVersion)
	config := &SiteConfig{
		Revision: reader.ReadUvarint(), RemovedDevices: readList(reader, (*wire.Reader).ReadString),
		LagLimits: schema.DefaultLagLimits(),
	}
	readTimes(reader, &config.RetentionMs)
	slices.Sort(config.RemovedDevices)
	return config
}

func (c *controller) applyReleasedRemoval(data []byte) {
	reader := wire.NewReader(data)
	if config := readReleasedRemoval(reader); reader.Finish() != nil {
		c.counters.MalformedMessages++
	} else if config.Revision > c.config.Revision {
		c.setConfig(config)
	}
}
