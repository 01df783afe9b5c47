package twin

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// maxNodeRevisionCount allows for the gateways beside the devices.
const maxNodeRevisionCount = 2 * maxDeviceCount

// NodeRevision is the last state of a gateway or a device.
type NodeRevision struct {
	protocol.RevisionState
	// HasDuplicateKey means that two different keys have been requested in the node's name in State.Rotation.
	HasDuplicateKey bool
	// FirstInstallationID is the first that the site has seen in the node's name. For a device it is 0 until there has
	// been a second one or a request for a certificate.
	FirstInstallationID uint64
	// gateway has reported it. firstKey is the first that was requested in the rotation.
	gateway, firstKey string
}

// noteKey continues the record of the requested keys from last, or from the zero value.
func (r NodeRevision) noteKey(last NodeRevision) NodeRevision {
	if last.Rotation == r.Rotation {
		r.HasDuplicateKey, r.firstKey = last.HasDuplicateKey, last.firstKey
	}
	r.firstKey = cmp.Or(r.firstKey, r.NextKey)
	r.HasDuplicateKey = r.HasDuplicateKey || r.NextKey != "" && r.NextKey != r.firstKey
	return r
}

// NodeRevisions holds them by name. A change replaces the map, so that readers can share it.
type NodeRevisions map[string]NodeRevision

// withInstallation returns r with installationID as the node's first, unless it has one.
func (r NodeRevisions) withInstallation(name string, installationID uint64) NodeRevisions {
	node, isKnown := r[name]
	if installationID == 0 || node.FirstInstallationID != 0 || !isKnown && len(r) >= maxNodeRevisionCount {
		return r
	}
	node.FirstInstallationID = installationID
	next := NodeRevisions{}
	maps.Copy(next, r)
	next[name] = node
	return next
}

// getRegisteredInstallation returns the installation ID of the device called name, or 0.
func (s *state) getRegisteredInstallation(name string) uint64 {
	if device := s.deviceByName[name]; device != nil {
		return device.owner.InstallationID
	}
	return 0
}

// withReports returns r after the reports of gateway. getRegistered is state.getRegisteredInstallation.
func (r NodeRevisions) withReports(
	gateway string, reports []protocol.RevisionReport, getRegistered func(name string) uint64,
) NodeRevisions {
	if len(reports) == 0 {
		return r
	}
	next := NodeRevisions{}
	maps.Copy(next, r)
	for _, report := range reports {
		for _, name := range report.Names {
			// A gateway that a device has left can report late. A device that has really gone back gets the revision
			// again, and then reports that.
			last, isKnown := next[name]
			isLate := last.gateway != gateway &&
				max(report.State.Number, report.State.RefusedNumber) < max(last.Number, last.RefusedNumber)
			reported := NodeRevision{RevisionState: report.State, gateway: gateway}.noteKey(last)
			reported.FirstInstallationID = last.FirstInstallationID
			if reported.NextKey != "" || reported.InstallationID != 0 {
				reported.FirstInstallationID = cmp.Or(last.FirstInstallationID, getRegistered(name),
					reported.InstallationID)
			}
			// A copy of the credential that has yet to learn of the rotation must not erase its record.
			if isLate || last.Rotation != 0 && reported.Number < last.Rotation && reported.Rotation == 0 {
				last.HasDuplicateKey = last.HasDuplicateKey || reported.HasDuplicateKey
				reported = last
			}
			if isKnown || len(next) < maxNodeRevisionCount {
				next[name] = reported
			}
		}
	}
	return next
}

func (r NodeRevisions) appendState(dst []byte) []byte {
	return appendList(dst, slices.Sorted(maps.Keys(r)), func(dst []byte, name string) []byte {
		node := r[name]
		dst = wire.AppendString(wire.AppendString(wire.AppendString(dst, name), node.gateway), node.firstKey)
		return node.Append(binary.AppendUvarint(wire.AppendBool(dst, node.HasDuplicateKey), node.FirstInstallationID))
	})
}

func readNodeRevisions(reader *wire.Reader) NodeRevisions {
	revisions := NodeRevisions{}
	readEach(reader, func() {
		name := reader.ReadString()
		revisions[name] = NodeRevision{
			gateway: reader.ReadString(), firstKey: reader.ReadString(), HasDuplicateKey: reader.ReadBool(),
			FirstInstallationID: reader.ReadUvarint(), RevisionState: protocol.ReadRevisionState(reader),
		}
	})
	return revisions
}

// GetNodeRevisions returns what the site's gateways and devices have reported. The caller must not modify it.
func (q *querier) GetNodeRevisions() NodeRevisions {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.nodeRevisions
}
