package twin

import (
	"encoding/binary"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// listExpiryMarginMs, with two steps of the horizon, is how long after the retention a channel list expires. The
// horizon of a replica with that retention has then passed the list's rows.
const listExpiryMarginMs = int64(time.Hour / time.Millisecond)

// vacantList fills the index of an expired channel list. It has no channel, and the zero hash.
var vacantList = &schema.Schema{}

// channelLists holds the channel lists of a device.
type channelLists struct {
	// schemas holds every list that the device's history may use, at the index by which rollups name it. Readers share
	// it, so no element is replaced in place.
	schemas []*schema.Schema
	// unusedSince holds the first sweep at which a list was neither the device's nor that of a segment.
	unusedSince map[*schema.Schema]retentionMark
	// listGeneration is history.DeviceState.ListGeneration.
	listGeneration uint64
}

// findSchema returns the device's schema with hash, or nil.
func (l *channelLists) findSchema(hash schema.Hash) *schema.Schema {
	if found := history.FindSchema(l.schemas, hash); found != vacantList {
		return found
	}
	return nil
}

// hasReachedSchemaLimit reports whether the device may get no further channel list.
func (l *channelLists) hasReachedSchemaLimit() bool {
	channelCount := 0
	for _, channels := range l.schemas {
		channelCount += len(channels.Channels)
	}
	return channelCount >= schema.MaxTotalChannelCount ||
		len(l.schemas) >= schema.MaxListCount && !slices.Contains(l.schemas, vacantList)
}

// addSchema precedes each use of channels. It adds them to the device's schemas, unless it has too many.
func (l *channelLists) addSchema(channels *schema.Schema) bool {
	delete(l.unusedSince, channels)
	if l.findSchema(channels.Hash) != nil {
		return true
	}
	if l.hasReachedSchemaLimit() {
		return false
	}
	if index := slices.Index(l.schemas, vacantList); index >= 0 {
		l.schemas = slices.Clone(l.schemas)
		l.schemas[index] = channels
	} else {
		l.schemas = append(l.schemas, channels)
	}
	return true
}

func (l *channelLists) hasChannel(name string) bool {
	return slices.ContainsFunc(l.schemas, func(channels *schema.Schema) bool {
		_, found := channels.FindChannel(name)
		return found
	})
}

// sweepChannelLists dates the lists that the device has stopped using. At its limit, it also removes those that have
// been unused for the retention of the SiteConfig, on which all replicas agree.
func (s *sharedState) sweepChannelLists(device *deviceState) {
	if device.legacy != nil || len(device.schemas) < 2 {
		return
	}
	for _, channels := range device.schemas {
		if _, isUnused := device.unusedSince[channels]; !isUnused && channels != vacantList &&
			channels != device.info.Schema &&
			!slices.ContainsFunc(device.segments, func(open *segment) bool { return open.span.Schema == channels }) {
			device.unusedSince[channels] = retentionMark{s.uptimeMs, s.timeMs}
		}
	}
	if s.config.RetentionMs > 0 && device.hasReachedSchemaLimit() {
		s.expireChannelLists(device,
			s.uptimeMs-s.config.RetentionMs-2*s.config.RetentionMs/retentionMarkCount-listExpiryMarginMs)
	}
}

// expireChannelLists removes the lists that the device has not used since the uptime beforeMs.
func (s *sharedState) expireChannelLists(device *deviceState, beforeMs int64) {
	kept := slices.Clone(device.schemas)
	for index, channels := range kept {
		since, isUnused := device.unusedSince[channels]
		if !isUnused || since.uptimeMs >= beforeMs || device.ledger.UsesList(channels) {
			continue
		}
		kept[index], device.schemas = vacantList, kept
		delete(device.unusedSince, channels)
		device.listGeneration++
		// This replica can have a longer retention than the SiteConfig.
		s.advanceHorizonPast(since)
		if !slices.ContainsFunc(s.devices, func(other *deviceState) bool {
			return slices.Contains(other.schemas, channels)
		}) {
			delete(s.schemas, channels.Hash)
		}
	}
}

// advanceHorizonPast expires everything that was saved up to last.
func (s *sharedState) advanceHorizonPast(last retentionMark) {
	endMs := history.GetRollupStart(last.timeMs+clock.MaxSkew.Milliseconds()) + history.RollupLength.Milliseconds()
	if endMs <= s.retention.horizonMs && last.uptimeMs < s.getExpiredUptimeMs() {
		return
	}
	first := retentionMark{
		uptimeMs: max(last.uptimeMs+1, s.getExpiredUptimeMs()) + deletionDelayMs,
		timeMs:   max(endMs, s.retention.horizonMs),
	}
	later := slices.DeleteFunc(s.retention.marks, func(mark retentionMark) bool {
		return mark.uptimeMs <= first.uptimeMs || mark.timeMs <= first.timeMs
	})
	s.retention = retentionClock{horizonMs: first.timeMs, marks: slices.Insert(later, 0, first)}
}

// appendUse appends all but schemas.
func (l *channelLists) appendUse(dst []byte) []byte {
	for _, channels := range l.schemas {
		since, isUnused := l.unusedSince[channels]
		if dst = wire.AppendBool(dst, isUnused); isUnused {
			dst = appendTimes(dst, since.uptimeMs, since.timeMs)
		}
	}
	return binary.AppendUvarint(dst, l.listGeneration)
}

func (l *channelLists) readUse(reader *wire.Reader) {
	for _, channels := range l.schemas {
		if reader.ReadBool() {
			l.unusedSince[channels] = retentionMark{reader.ReadVarint(), reader.ReadVarint()}
		}
	}
	l.listGeneration = reader.ReadUvarint()
}

// readDeviceList returns the element of channelLists.schemas with the next hash.
func (s *state) readDeviceList(reader *wire.Reader) *schema.Schema {
	if lookahead := *reader; schema.ReadHash(&lookahead) == vacantList.Hash {
		*reader = lookahead
		return vacantList
	}
	return readSchemaHash(reader, s.schemas)
}
