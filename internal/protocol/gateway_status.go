package protocol

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
)

// The markers are no valid names.
const linksMarker, capabilitiesMarker = "/", "*"

// GatewayStatus is a gateway's periodic report to shore. Rates count bytes from the IP header inward.
type GatewayStatus struct {
	Name        string
	DeviceCount uint64
	// CapacityKbps is this gateway's share of the link's estimated capacity.
	CapacityKbps uint64
	// SendKbps is all that it sends; LiveKbps excludes backfill and optional redundancy.
	SendKbps, LiveKbps uint64
	// BacklogBytes counts live frames that wait for the link.
	BacklogBytes uint64
	// BackfillPending, SpoolLost and TimestampsRefused are sums over its devices, in rows.
	BackfillPending, SpoolLost, TimestampsRefused uint64
	// NameConflicts counts connections refused because their name was already connected.
	NameConflicts uint64
	// LeasesAllowed means that the link has spare capacity for precision leases.
	LeasesAllowed bool
	// ModelSavingPercent is by how much models have recently reduced the live bits of bounded samples.
	ModelSavingPercent uint8
	Forecast           HistoryForecast
	// Capabilities holds those of the gateway's build.
	Capabilities capability.Set
	// Links is nil in most reports, and the previous list then still holds.
	Links []LinkStatus
	// HealthChanges is news, not state, so Append leaves it to the enclosing report.
	HealthChanges []HealthChange
	// Revisions is news too.
	Revisions []RevisionReport
}

// HistoryForecast extrapolates the backlog of a gateway's devices, in seconds from its report.
type HistoryForecast struct {
	// CompletionS is when backfill will end. It is 0 unless the backlog is shrinking.
	CompletionS uint32
	// LossS is when the first spool will drop pending rows. It is 0 unless that is expected.
	LossS uint32
}

// HasNews reports whether the status has a part that later ones do not repeat.
func (s *GatewayStatus) HasNews() bool { return len(s.Links)+len(s.HealthChanges)+len(s.Revisions) > 0 }

func (s *GatewayStatus) listCounters() []*uint64 {
	return []*uint64{
		&s.DeviceCount, &s.CapacityKbps, &s.SendKbps, &s.LiveKbps, &s.BacklogBytes,
		&s.BackfillPending, &s.SpoolLost, &s.TimestampsRefused, &s.NameConflicts,
	}
}

// Append appends the status to dst. The enclosing format supplies the version.
// An empty string, which is no gateway's name, marks a forecast, so that stored reports without one stay valid.
// linksMarker does the same for Links, and capabilitiesMarker for Capabilities.
func (s *GatewayStatus) Append(dst []byte) []byte {
	if s.Capabilities != 0 {
		dst = s.Capabilities.Append(wire.AppendString(dst, capabilitiesMarker))
	}
	if len(s.Links) > 0 {
		dst = appendLinkStatuses(wire.AppendString(dst, linksMarker), s.Links)
	}
	if s.Forecast != (HistoryForecast{}) || s.Name == "" {
		dst = binary.AppendUvarint(wire.AppendString(dst, ""), uint64(s.Forecast.CompletionS))
		dst = binary.AppendUvarint(dst, uint64(s.Forecast.LossS))
	}
	dst = wire.AppendBool(wire.AppendString(dst, s.Name), s.LeasesAllowed)
	dst[len(dst)-1] |= s.ModelSavingPercent << 1
	for _, counter := range s.listCounters() {
		dst = binary.AppendUvarint(dst, *counter)
	}
	return dst
}

// ReadGatewayStatus reads what Append wrote.
func ReadGatewayStatus(reader *wire.Reader) GatewayStatus {
	status := GatewayStatus{Name: reader.ReadString()}
	if status.Name == capabilitiesMarker {
		status.Capabilities, status.Name = capability.Read(reader), reader.ReadString()
	}
	if status.Name == linksMarker {
		status.Links, status.Name = readLinkStatuses(reader), reader.ReadString()
	}
	if status.Name == "" {
		status.Forecast = HistoryForecast{CompletionS: reader.ReadUvarint32(), LossS: reader.ReadUvarint32()}
		status.Name = reader.ReadString()
	}
	packed := reader.ReadUint8()
	status.LeasesAllowed, status.ModelSavingPercent = packed&1 != 0, packed>>1
	for _, counter := range status.listCounters() {
		*counter = reader.ReadUvarint()
	}
	return status
}
