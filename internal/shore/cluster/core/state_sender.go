package core

import (
	"io"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

const (
	statePartBytes = 256 << 10
	// stateWindowBytes bounds the unacknowledged parts of all transfers.
	stateWindowBytes = 8 << 20
	// No further state is captured while maxUnsentStateBytes are waiting.
	maxUnsentStateBytes = 32 << 20
	// stateTimeout ends a transfer without progress. No part is repeated, because the requester can replay instead.
	stateTimeout = 3 * time.Second
)

type outgoingStatePhase uint8

const (
	stateQueued outgoingStatePhase = iota
	// stateEncoding: jobs capture and encode the state.
	stateEncoding
	// stateSending: the parts leave once index is verified.
	stateSending
	stateEnded
)

// outgoingState answers one stateRequest.
type outgoingState struct {
	replica *replica
	peer    *peer
	request stateRequest
	phase   outgoingStatePhase
	index   uint64
	// parts holds those that are not sent yet.
	parts                                    partWriter
	totalBytes, sentBytes, acknowledgedBytes uint64
	// deadline is the uptime by which index must be verified, or a sent part acknowledged.
	deadline time.Duration
}

// stateSender serves the requests of restarted peers in order. It encodes one state at a time, and writes no file, so
// that it takes at most one processor and nothing of the disk from the node's own sites.
type stateSender struct {
	node      *Node
	transfers []*outgoingState
	// encoder is the replica whose jobs capture or encode a state, or nil.
	encoder *replica
}

// isEncoding is false after a panic of the encoder, whose jobs then never complete.
func (s *stateSender) isEncoding() bool { return s.encoder != nil && s.encoder.err == nil }

// partWriter cuts what is written to it into parts of statePartBytes.
type partWriter [][]byte

func (w *partWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(*w) == 0 || len((*w)[len(*w)-1]) == statePartBytes {
			*w = append(*w, make([]byte, 0, statePartBytes))
		}
		last := &(*w)[len(*w)-1]
		count := min(len(rest), statePartBytes-len(*last))
		*last, rest = append(*last, rest[:count]...), rest[count:]
	}
	return len(data), nil
}

func (s *stateSender) receiveRequest(r *replica, p *peer, payload []byte) error {
	request, err := parseStateRequest(payload)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(s.transfers, func(t *outgoingState) bool {
		return t.replica == r && t.peer == p && t.request.transferID == request.transferID
	})
	switch {
	case index >= 0 && request.receivedBytes == stateCancelled:
		s.transfers[index].phase = stateEnded
	case index >= 0:
		t := s.transfers[index]
		t.acknowledgedBytes = max(t.acknowledgedBytes, min(request.receivedBytes, t.sentBytes))
		t.deadline = s.node.uptime + stateTimeout
	case request.receivedBytes == 0:
		s.transfers = append(s.transfers, &outgoingState{replica: r, peer: p, request: request})
	}
	s.advanceTransfers()
	return nil
}

// refuseTransfers ends those of r, whose state is about to be replaced or deleted.
func (s *stateSender) refuseTransfers(r *replica) {
	for _, t := range s.transfers {
		if t.replica == r {
			t.refuse()
		}
	}
}

func (t *outgoingState) refuse() {
	if t.phase != stateEnded {
		t.phase, t.parts = stateEnded, nil
		t.replica.sendToPeer(t.peer, itemStateRefusal, statePart{transferID: t.request.transferID}.appendTo(nil))
	}
}

// advanceTransfers runs every tick, and after each event that lets a transfer continue.
func (s *stateSender) advanceTransfers() {
	var inflightBytes, unsentBytes uint64
	for _, t := range s.transfers {
		inflightBytes += t.sentBytes - t.acknowledgedBytes
	}
	for _, t := range s.transfers {
		switch r := t.replica; {
		case t.phase == stateEnded:
		case r.err != nil || !t.peer.hasReported || r.verifier.isOutvoted:
			t.refuse()
		case t.phase == stateSending:
			inflightBytes += t.sendParts(stateWindowBytes - min(inflightBytes, stateWindowBytes))
			unsentBytes += t.totalBytes - t.sentBytes
		case t.phase == stateQueued && !s.isEncoding() && unsentBytes < maxUnsentStateBytes:
			s.startEncoding(t)
		}
	}
	s.transfers = slices.DeleteFunc(s.transfers, func(t *outgoingState) bool { return t.phase == stateEnded })
}

// sendParts returns the bytes that it has sent, which exceed maxBytes by less than a part.
func (t *outgoingState) sendParts(maxBytes uint64) (byteCount uint64) {
	r := t.replica
	isVerified := t.index <= r.verifier.verified.index
	if isVerified && t.sentBytes == t.acknowledgedBytes {
		t.deadline = r.node.uptime + stateTimeout
	}
	if t.acknowledgedBytes == t.totalBytes {
		t.phase = stateEnded
	} else if r.node.uptime >= t.deadline || !isVerified && !t.hasVerifier() {
		t.refuse()
	}
	for isVerified && len(t.parts) > 0 && byteCount < maxBytes {
		part := statePart{t.request.transferID, t.index, t.totalBytes, t.sentBytes, t.parts[0]}
		r.sendToPeer(t.peer, itemStatePart, part.appendTo(nil))
		t.parts[0], t.parts = nil, t.parts[1:]
		t.sentBytes, byteCount = t.sentBytes+uint64(len(part.data)), byteCount+uint64(len(part.data))
	}
	return byteCount
}

// hasVerifier reports whether a third replica is ready. The requester applies and verifies nothing while it waits.
func (t *outgoingState) hasVerifier() bool {
	r := t.replica
	return slices.ContainsFunc(r.node.peers, func(p *peer) bool {
		report, _ := r.getRecentReport(p)
		return p != t.peer && report.has(flagReady) && report.lineage == r.log.Lineage
	})
}

// startEncoding captures the state between two apply jobs, and encodes it in the background.
func (s *stateSender) startEncoding(t *outgoingState) {
	r := t.replica
	machine, canCapture := r.applier.machine.(FastForwarder)
	if _, isCovered := r.journal.findFirstLacked(t.peer, t.request); !isCovered || !canCapture || !r.isReady() {
		t.refuse()
		return
	}
	t.phase, s.encoder = stateEncoding, r
	var writeState func(io.Writer) error
	var agreement storage.Agreement
	r.submitMachineJob(&r.applier.queue, func() (err error) {
		defer r.applier.beginTurn()()
		agreement = r.applier.jobAgreement
		writeState, err = machine.CaptureState()
		return err
	}, func() {
		afterIndex, isCovered := r.journal.findFirstLacked(t.peer, t.request)
		if !isCovered || t.phase == stateEnded {
			t.refuse()
			s.encoder = nil
			return
		}
		t.index = r.journal.getEndIndex()
		writes, parts, byteCount := r.journal.listWritesAfter(afterIndex), new(partWriter), 0
		r.submitMachineJob(&r.transferQueue, func() error {
			return storage.WriteStateUpdate(countingWriter{parts, &byteCount}, writes, agreement, writeState)
		}, func() {
			if t.phase == stateEncoding {
				t.phase, t.parts, t.totalBytes = stateSending, *parts, uint64(byteCount)
				t.deadline = s.node.uptime + stateTimeout
			}
			s.encoder = nil
			s.advanceTransfers()
		})
	})
}
