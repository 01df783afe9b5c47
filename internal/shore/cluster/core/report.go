package core

import (
	"encoding/binary"
	"math"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

type reportFlags uint16

const (
	flagLeader reportFlags = 1 << iota
	// flagRecovered: the replica holds everything that it may have promised before its restart.
	flagRecovered
	flagReady
	// flagCanLead: ready, not shutting down, it is not slow, and it has applied its membership changes.
	flagCanLead
	// flagHasCommitted: the replica knows of a committed entry after the bootstrap.
	flagHasCommitted
	// flagUnsettled: membership omits a change that the replica knows to be committed.
	flagUnsettled
	// flagWasDiscarded: the site exists; see storage.Metadata.WasDiscarded.
	flagWasDiscarded
	// flagHasLeader: the replica leads or follows a leader.
	flagHasLeader
	// flagDivergedByUpgrade: the state is not the one that the log has chosen after an upgrade.
	flagDivergedByUpgrade
	// flagReadyVoter is Status.Ready.
	flagReadyVoter
	// flagLacksFiles: sealed files are missing or damaged, so the replica is no whole copy of history.
	flagLacksFiles
	// flagAwaitsCopy: the replica has no data, and has not lately received any.
	flagAwaitsCopy
)

// report is what a replica tells every peer, within 100 ms of a change. Recovery, bootstrap and
// membership decisions rest on reports. The zero value stands for a node without a replica.
type report struct {
	site    string
	lineage storage.Lineage
	// memberID is 0 until it is durable.
	memberID uint64
	flags    reportFlags
	// term and last include what is not durable yet.
	term       uint64
	last       storage.Position
	membership storage.Membership
	// lastChangeIndex is that of the last membership change in the log, committed or not.
	lastChangeIndex uint64
	digest          stateDigest
	// gateways holds those of the site that reach the node.
	gateways []Gateway
	promises []promiseReport
}

func (r report) has(flag reportFlags) bool { return r.flags&flag != 0 }

func (r report) appendTo(dst []byte) []byte {
	dst = wire.AppendUint64(r.lineage.AppendTo(wire.AppendString(dst, r.site)), r.memberID)
	dst = binary.AppendUvarint(dst, uint64(r.flags))
	dst = r.membership.AppendTo(r.last.AppendTo(binary.AppendUvarint(dst, r.term)))
	dst = r.digest.appendTo(binary.AppendUvarint(dst, r.lastChangeIndex))
	dst = binary.AppendUvarint(dst, uint64(len(r.gateways)))
	for _, gateway := range r.gateways {
		dst = wire.AppendBool(wire.AppendString(dst, gateway.Name), gateway.HasDevices)
		dst = wire.AppendBool(dst, gateway.IsVerified)
	}
	return appendPromises(dst, r.promises)
}

func readGateways(reader *wire.Reader) (gateways []Gateway) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		gateways = append(gateways,
			Gateway{Name: reader.ReadString(), HasDevices: reader.ReadBool(), IsVerified: reader.ReadBool()})
	}
	return gateways
}

func readReport(reader *wire.Reader) report {
	return report{
		site:            reader.ReadString(),
		lineage:         storage.ReadLineage(reader),
		memberID:        reader.ReadUint64(),
		flags:           reportFlags(reader.ReadUvarintMax(math.MaxUint16)),
		term:            reader.ReadUvarint(),
		last:            storage.ReadPosition(reader),
		membership:      storage.ReadMembership(reader),
		lastChangeIndex: reader.ReadUvarint(),
		digest:          readDigest(reader),
		gateways:        readGateways(reader),
		promises:        readPromises(reader),
	}
}

func (p *peer) findReport(site string) report {
	if index, found := p.reportIndexes[site]; found {
		return p.reports[index]
	}
	return report{}
}

func (f *reportFlags) set(flag reportFlags, isSet bool) {
	if isSet {
		*f |= flag
	}
}

func (r *replica) getReport() report {
	dispatched, lastChangeIndex := r.applier.dispatched, r.log.LastChangeIndex
	result := report{
		site: r.site, lineage: r.log.Lineage, term: r.raft.term, last: r.log.Last, membership: dispatched.Membership,
		lastChangeIndex: lastChangeIndex, digest: r.verifier.getNewestDigest(), gateways: r.node.gateways[r.site],
		promises: r.exclusion.listPromises(),
	}
	if r.recovery.isMemberIDDurable {
		result.memberID = r.log.MemberID
	}
	isReady := r.isReady()
	result.flags.set(flagLeader, r.raft.isLeader())
	result.flags.set(flagRecovered, r.recovery.state == recovered && r.err == nil)
	result.flags.set(flagReady, isReady)
	result.flags.set(flagCanLead, isReady && !r.node.stopping && !r.isSlow() && r.applier.index >= lastChangeIndex)
	result.flags.set(flagHasCommitted, r.log.Commit > bootstrapIndex)
	result.flags.set(flagUnsettled, dispatched.Index < min(lastChangeIndex, r.log.Commit))
	result.flags.set(flagWasDiscarded, r.log.WasDiscarded)
	result.flags.set(flagHasLeader, r.raft.hasLeader())
	result.flags.set(flagLacksFiles, r.log.LacksSealedFiles())
	result.flags.set(flagAwaitsCopy,
		!r.hasData() && !r.receiver.isAdvancing() && r.appender.state != installingSnapshot)
	result.flags.set(flagReadyVoter, r.isReadyVoter())
	result.flags.set(flagDivergedByUpgrade, r.applier.isDivergedByUpgrade())
	return result
}

// getRecentReport returns p's report on this site, if p exists and has been heard lately.
func (r *replica) getRecentReport(p *peer) (report, bool) { return r.node.findRecentReport(p, r.site) }

func (n *Node) findRecentReport(p *peer, site string) (report, bool) {
	if !n.isHeard(p) {
		return report{}, false
	}
	return p.findReport(site), true
}

// isHeard reports whether p exists and has lately sent reports.
func (n *Node) isHeard(p *peer) bool {
	return p != nil && p.hasReported && n.uptime-p.reportedAt <= reportLifetime
}

// hasMemberFlag reports whether member, a peer's replica of this lineage, has lately reported flag.
func (r *replica) hasMemberFlag(member uint64, flag reportFlags) bool {
	report, _ := r.getRecentReport(r.node.findMemberPeer(member))
	return report.memberID == member && report.lineage == r.log.Lineage && report.has(flag)
}
