package shore

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/shore/audit"
)

const (
	// auditCopyInterval is how long an event, and so a sign-out, can be on one twin only.
	auditCopyInterval = 2 * time.Second
	// auditRequestTimeout covers a TLS handshake between zones, and one chunk.
	auditRequestTimeout = 3 * time.Second
)

func (n *Node) openAuditLog(fs vfs.FS) (err error) {
	n.audit, err = audit.Open(audit.Options{
		FS: fs, Directory: n.inForce.Load().GetAuditDirectory(), Twin: n.credential.Node,
		GetRetention: func() time.Duration { return n.inForce.Load().GetAuditRetention() },
	})
	return err
}

// importOfflineEvents precedes the first request, because those events can end sessions.
func (n *Node) importOfflineEvents() {
	if err := n.audit.ImportOfflineEvents(n.inForce.Load().DataDirectory); err != nil {
		n.logger.Error("the audit log lacks the events of offline commands", "error", err)
	}
}

func (n *Node) newSessionMonitor() *account.Monitor {
	return &account.Monitor{
		Directory: filepath.Join(n.inForce.Load().DataDirectory, "sessions"), Log: n.audit, Logger: n.logger,
	}
}

// listAuditCopies returns, for each other twin, the function that takes its events.
func (n *Node) listAuditCopies(ctx context.Context) map[string]func() error {
	copies := map[string]func() error{}
	for _, peer := range n.Cluster.GetTopology().Nodes {
		copies[peer.Name] = func() error {
			return n.audit.CopyFrom(peer.Name, func(request []byte) ([]byte, error) {
				ctx, cancel := context.WithTimeout(ctx, auditRequestTimeout)
				defer cancel()
				return n.Cluster.AskForAuditLog(ctx, peer, request)
			})
		}
	}
	delete(copies, n.credential.Node)
	return copies
}

// copyAuditLogs takes the events of all other twins, and describes those from which it could not.
func (n *Node) copyAuditLogs(ctx context.Context) []string {
	copies := n.listAuditCopies(ctx)
	failures := make([]string, len(copies))
	var running sync.WaitGroup
	for index, peer := range slices.Sorted(maps.Keys(copies)) {
		running.Go(func() {
			if err := copies[peer](); err != nil {
				failures[index] = fmt.Sprintf("the newest events of %s can be missing: %v", peer, err)
			}
		})
	}
	running.Wait()
	return slices.DeleteFunc(failures, func(failure string) bool { return failure == "" })
}

// peerCopies runs at most one copy from each peer, so that a silent one delays no other.
type peerCopies struct {
	sync.WaitGroup
	busyPeers sync.Map
}

// startCopies skips each peer whose previous copy still runs.
func (p *peerCopies) startCopies(copies map[string]func() error) {
	for peer, copyEvents := range copies {
		if _, isBusy := p.busyPeers.LoadOrStore(peer, nil); !isBusy {
			p.Go(func() {
				defer p.busyPeers.Delete(peer)
				_ = copyEvents() // Status names a missing twin.
			})
		}
	}
}

// maintainAuditLog runs until ctx ends.
func (n *Node) maintainAuditLog(ctx context.Context) {
	var copies peerCopies
	defer copies.Wait()
	for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, auditCopyInterval) {
		copies.startCopies(n.listAuditCopies(ctx))
		if err := n.audit.DeleteExpired(); err != nil {
			n.logger.Warn("deleting expired audit events failed", "error", err)
		}
	}
}

// recordRevision notes that the twin changes to settings, which can have come with its directory.
func (n *Node) recordRevision(settings *config.Twin) {
	next := settings.GetRevision()
	if next.GetNumber() == n.inForce.Load().GetRevision().GetNumber() || next == nil {
		return
	}
	if err := n.audit.Record(audit.Event{
		Kind: audit.Result, Method: "ApplyRevision",
		Details: fmt.Sprintf("revision %d, signed by %s, is in force on this twin", next.Number, next.Author),
	}); err != nil {
		n.logger.Error("an audit event is lost", "revision", next.Number, "error", err)
	}
}
