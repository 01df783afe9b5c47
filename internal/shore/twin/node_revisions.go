package twin

import (
	"maps"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// maxNodeRevisionCount allows for the gateways beside the devices.
const maxNodeRevisionCount = 2 * maxDeviceCount

// NodeRevision is the last state of a gateway or a device.
type NodeRevision struct {
	protocol.RevisionState
	// gateway has reported it.
	gateway string
}

// NodeRevisions holds them by name. A change replaces the map, so that readers can share it.
type NodeRevisions map[string]NodeRevision

// withReports returns r after the reports of gateway.
func (r NodeRevisions) withReports(gateway string, reports []protocol.RevisionReport) NodeRevisions {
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
			if !isLate && (isKnown || len(next) < maxNodeRevisionCount) {
				next[name] = NodeRevision{report.State, gateway}
			}
		}
	}
	return next
}

func (r NodeRevisions) appendState(dst []byte) []byte {
	return appendList(dst, slices.Sorted(maps.Keys(r)), func(dst []byte, name string) []byte {
		return r[name].Append(wire.AppendString(wire.AppendString(dst, name), r[name].gateway))
	})
}

func readNodeRevisions(reader *wire.Reader) NodeRevisions {
	revisions := NodeRevisions{}
	readEach(reader, func() {
		name, gateway := reader.ReadString(), reader.ReadString()
		revisions[name] = NodeRevision{protocol.ReadRevisionState(reader), gateway}
	})
	return revisions
}

// GetNodeRevisions returns what the site's gateways and devices have reported. The caller must not modify it.
func (q *querier) GetNodeRevisions() NodeRevisions {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return q.nodeRevisions
}

// SetRetention replaces Options.Retention and Options.AlarmRetention.
func (s *Site) SetRetention(retention, alarmRetention time.Duration) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.retentionMs, s.alarmRetentionMs = retention.Milliseconds(), alarmRetention.Milliseconds()
}
