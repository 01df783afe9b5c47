package shore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/shore/catalog"
)

const (
	// maxConfirmationInterval limits the time between two rounds of requests, which doubles while a revision waits.
	maxConfirmationInterval = time.Second
	// witnessBarrierTimeout leaves the rest of peerStateTimeout to the connection.
	witnessBarrierTimeout = peerStateTimeout / 2
)

var errUnverifiedRevision = errors.New("the twin cannot verify it")

// installedRevision holds back a revision that has come with the twin's directory, until the catalog or the other twins
// confirm that it succeeds the one in force. The directory can be from an outdated copy of the deployment's.
type installedRevision struct {
	// settings is nil unless such a revision waits.
	settings atomic.Pointer[config.Twin]
	// lastUsed is the twin's revision before its start, or nil.
	lastUsed *revision.Revision
	// conflict is the last revision of which that of settings is no successor, or nil.
	conflict atomic.Pointer[revision.Revision]
	// lostNumber is the highest revision of a restored site that no twin can supply, or 0.
	lostNumber atomic.Uint64
	// mutex orders the rounds of requests and the reloads.
	mutex sync.Mutex
}

// holdInstalledRevision returns the settings with which the node starts.
func (n *Node) holdInstalledRevision(settings config.Twin) config.Twin {
	if n.installed.lastUsed = settings.GetLastUsedRevision(); !settings.NeedsConfirmation(n.installed.lastUsed) {
		return settings
	}
	n.setInstalledSettings(settings)
	return settings.NewProvisional()
}

func (n *Node) setInstalledSettings(settings config.Twin) {
	n.logger.Info("the installed revision applies once the catalog or most twins have confirmed it",
		"revision", settings.GetRevision().Number)
	n.installed.settings.Store(&settings)
}

// isProvisional reports whether the node runs on config.Twin.NewProvisional.
func (n *Node) isProvisional() bool { return n.inForce.Load().IsProvisional() }

// Reload applies settings, which the node's directory has given, or after an error none of them. If they have a
// revision that cannot be confirmed yet, only their revocations apply before it is.
func (n *Node) Reload(settings config.Twin) error {
	n.installed.mutex.Lock()
	defer n.installed.mutex.Unlock()
	if !settings.NeedsConfirmation(selectNewer(n.follower.GetRevision(), n.installed.lastUsed)) {
		n.installed.settings.Store(nil)
		return n.follower.Reload(settings)
	}
	n.follower.Revoke(settings.GetRevision())
	n.setInstalledSettings(settings)
	return n.checkInstalledRevision(context.Background())
}

// confirmInstalledRevisions runs until ctx ends.
func (n *Node) confirmInstalledRevisions(ctx context.Context) {
	interval := directoryInterval
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, interval) {
		n.installed.mutex.Lock()
		_ = n.checkInstalledRevision(ctx) // The follower has logged and reported a refusal.
		n.installed.mutex.Unlock()
		n.findLostRevision(ctx)
		interval = min(2*interval, maxConfirmationInterval)
	}
}

// checkInstalledRevision is one round of requests. It requires the mutex.
func (n *Node) checkInstalledRevision(ctx context.Context) error {
	settings := n.installed.settings.Load()
	if settings == nil {
		return nil
	}
	twins, present := settings.Topology.Nodes, n.Cluster.GetTopology()
	// The installed revision can omit or move the twins that know better.
	for _, twin := range present.Nodes {
		if !slices.ContainsFunc(twins, func(other config.Node) bool { return other.Name == twin.Name }) {
			twins = append(slices.Clip(twins), twin)
		}
	}
	answers := n.askWitnesses(ctx, twins)
	header := settings.GetRevision().Header
	isConfirmed, conflictNumber := catalog.CheckInstalled(header, listWitnesses(answers), len(twins))
	if !isConfirmed && conflictNumber == 0 {
		// The twins that only the installed revision has need not run yet.
		presentAnswers := slices.DeleteFunc(slices.Clone(answers), func(answer witnessAnswer) bool {
			_, isPresent := present.FindNode(answer.twin.Name)
			return !isPresent
		})
		isConfirmed, _ = catalog.CheckInstalled(header, listWitnesses(presentAnswers), len(present.Nodes))
	}
	if isConfirmed {
		n.installed.settings.Store(nil)
		return n.follower.Reload(*settings)
	} else if conflictNumber == 0 {
		return nil
	}
	isRunning := slices.ContainsFunc(answers, func(answer witnessAnswer) bool {
		return answer.runningNumber == conflictNumber
	})
	inForce, err := n.fetchConflict(ctx, conflictNumber, answers)
	// A backup of another deployment brings a catalog that this twin's authority has not signed.
	if errors.Is(err, errUnverifiedRevision) && !isRunning {
		n.installed.settings.Store(nil)
		return n.follower.Reload(*settings)
	} else if err != nil {
		return err
	}
	return n.resolveConflict(settings, inForce, isRunning)
}

// resolveConflict moves the node to inForce, of which the revision of installed is no successor, unless that would cut
// it off. isRunning means that a twin runs inForce.
func (n *Node) resolveConflict(installed *config.Twin, inForce *revision.Revision, isRunning bool) error {
	var settings config.Twin
	if err := config.DecodePart(inForce, inForce.Settings, &settings); err != nil {
		return err
	}
	isMoved := func(twin config.Node) bool {
		present, _ := settings.Topology.FindNode(twin.Name)
		return present.PeerAddress != twin.PeerAddress && (!isRunning || twin.Name == n.credential.Node)
	}
	own := installed.GetRevision()
	refusal := fmt.Errorf("%w; `twinsync rollout` says how to go on", own.CheckSuccessorOf(inForce.Number))
	if !n.isProvisional() || inForce.Number > own.Number || !slices.ContainsFunc(installed.Topology.Nodes, isMoved) {
		if err := n.follower.Deliver(inForce.Encode()); err != nil {
			return err
		}
		n.installed.settings.Store(nil)
	} else if n.installed.conflict.Swap(inForce) != inForce {
		n.follower.Revoke(inForce)
	}
	if inForce.Number > own.Number {
		return nil
	}
	n.follower.Refuse(own.Number, refusal)
	return refusal
}

// selectAccounts returns the settings whose tokens and users the API accepts while the node runs on settings.
func (n *Node) selectAccounts(settings *config.Twin) *config.Twin {
	conflict := n.installed.conflict.Load()
	if conflict == nil || !settings.IsProvisional() {
		return settings
	}
	inForce, err := n.follower.Load(conflict)
	if err != nil {
		n.logger.Error("refusing every token and user", "revision", conflict.Number, "error", err)
		return &config.Twin{}
	}
	return &inForce
}

// fetchConflict returns the revision with number, which one of answers has stated, or a later one.
func (n *Node) fetchConflict(ctx context.Context, number uint64, answers []witnessAnswer) (*revision.Revision, error) {
	if conflict := n.installed.conflict.Load(); conflict.GetNumber() >= number {
		return conflict, nil
	}
	ctx, cancel := context.WithTimeout(ctx, revisionCopyTimeout)
	defer cancel()
	source := answers[slices.IndexFunc(answers, func(answer witnessAnswer) bool { return answer.Number == number })]
	encoded, err := n.encodeNewestRevision(number-1), error(nil)
	if len(encoded) == 0 {
		_, encoded, err = n.askPeer(ctx, source.twin, number-1)
	}
	if err != nil {
		return nil, fmt.Errorf("copy revision %d from %s: %w", number, source.twin.Name, err)
	}
	conflict, err := revision.Parse(encoded, n.credential)
	if err != nil {
		// A twin has supplied it, and the authority can have been replaced since this directory was copied.
		if unverified, err := revision.Parse(encoded, acceptingVerifier{}); err == nil {
			n.follower.Revoke(unverified)
		}
		return nil, fmt.Errorf("revision %d of %s: %w: %w", number, source.twin.Name, errUnverifiedRevision, err)
	}
	return conflict, nil
}

// acceptingVerifier checks no signature. It serves only to read revocations.
type acceptingVerifier struct{}

func (acceptingVerifier) VerifySignature(_, _ []byte) error { return nil }

func selectNewer(first, second *revision.Revision) *revision.Revision {
	if second.GetNumber() > first.GetNumber() {
		return second
	}
	return first
}

// encodeNewestRevision returns the revision of catalog.Witness.Number if that exceeds afterNumber, or nil.
func (n *Node) encodeNewestRevision(afterNumber uint64) []byte {
	used, state := selectNewer(n.served.Load().inUse, n.installed.lastUsed), n.getCatalogState()
	if state.GetHead().Number > max(used.GetNumber(), afterNumber) {
		return state.Revision
	} else if used.GetNumber() > afterNumber {
		return used.Encode()
	}
	return nil
}

// witnessAnswer is one twin's answer to requestWitness.
type witnessAnswer struct {
	catalog.Witness
	twin config.Node
	// runningNumber is the revision that it runs, or 0.
	runningNumber uint64
}

func listWitnesses(answers []witnessAnswer) (witnesses []catalog.Witness) {
	for _, answer := range answers {
		witnesses = append(witnesses, answer.Witness)
	}
	return witnesses
}

// answerWitness fails while the node's replica of the catalog can hold a revision that is not loaded yet.
func (n *Node) answerWitness() ([]byte, error) {
	isCurrent, isLoaded := false, true
	if group := n.Cluster.GetCatalog(); group != nil {
		ctx, cancel := context.WithTimeout(context.Background(), witnessBarrierTimeout)
		defer cancel()
		status := group.Status()
		isLoaded = status.AppliedIndex >= max(status.CommitIndex, status.SnapshotIndex)
		// The only voter, after a restore or a forced recovery, is not ready before a second twin has answered.
		isOnlyVoter := len(status.Members) == 1 && isLoaded && getCatalog(group).GetHead().Number != 0
		isCurrent = isOnlyVoter || status.Ready && group.Barrier(ctx) == nil
	}
	headNumber, runningNumber := n.getCatalogState().GetHead().Number, n.follower.GetRevision().GetNumber()
	if !isLoaded && headNumber == 0 && !isCurrent {
		return nil, errors.New("the twin's replica of the catalog is not ready")
	}
	answer := binary.AppendUvarint(nil, max(headNumber, runningNumber, n.installed.lastUsed.GetNumber()))
	return binary.AppendUvarint(wire.AppendBool(answer, isCurrent), runningNumber), nil
}

// askWitnesses returns the answers of those of twins that give one in time.
func (n *Node) askWitnesses(ctx context.Context, twins []config.Node) (answers []witnessAnswer) {
	ctx, cancel := context.WithTimeout(ctx, peerStateTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for _, twin := range twins {
		requests.Go(func() {
			if answer, err := n.askWitness(ctx, twin); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	requests.Wait()
	return answers
}

func (n *Node) askWitness(ctx context.Context, twin config.Node) (_ witnessAnswer, err error) {
	var data []byte
	if twin.Name == n.credential.Node {
		data, err = n.answerWitness()
	} else if data, err = n.Cluster.Ask(ctx, twin, []byte{requestWitness}); err != nil {
		// Release 0.5.0 states only the revision that it runs.
		if state, _, stateErr := n.askPeer(ctx, twin, stateOnly); stateErr == nil && state.Number != 0 {
			return witnessAnswer{catalog.Witness{Number: state.Number}, twin, state.Number}, nil
		}
	}
	reader := wire.NewReader(data)
	witness := catalog.Witness{Number: reader.ReadUvarint(), IsCatalogCurrent: reader.ReadBool()}
	return witnessAnswer{witness, twin, reader.ReadUvarint()}, errors.Join(err, reader.Err())
}
