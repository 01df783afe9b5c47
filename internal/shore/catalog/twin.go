package catalog

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/revision"
)

// The decisions of a twin about revisions. They take the time and what the twin knows as arguments, so that the seeded
// simulation runs them too.

// RetryInterval is the time until a lost command, or a revision that was refused or that no peer had, is tried again.
const RetryInterval = 2 * time.Second

// ErrRefused marks the error of an upload that can never come into force.
var ErrRefused = errors.New("the catalog refuses the revision")

// TwinView is what a twin knows of the revisions.
type TwinView struct {
	// Catalog is the state of its replica, which can be outdated, or empty if it has none.
	Catalog *State
	// InUse is the revision that it runs, or nil. Generation is that of its settings, which can be set by hand.
	InUse      *revision.Revision
	Generation uint64
	// NewestGeneration is the highest that it or one of its peers has.
	NewestGeneration uint64
}

// CheckOrder compares a published revision with what the twin runs, which the catalog can lack.
func (v TwinView) CheckOrder(offered *revision.Revision) error {
	if v.InUse != nil && slices.Equal(v.InUse.Signed, offered.Signed) {
		return nil
	} else if offered.Number < v.NewestGeneration {
		return offered.CheckSuccessorOf(v.NewestGeneration)
	}
	return offered.CheckSuccessorOf(v.InUse.GetNumber())
}

// IsAheadOfCatalog reports whether InUse has come with a twin's directory. The catalog's leader then uploads it.
func (v TwinView) IsAheadOfCatalog() bool { return v.InUse.GetNumber() > v.Catalog.GetHead().Number }

// NewOwnUpload returns the upload of InUse. A barrier must precede it, because the revision can have been published
// through another twin, which the journal then says.
func (v TwinView) NewOwnUpload() *Upload { return NewUpload(v.InUse, deliveredByDirectory, true) }

// Source is where a twin gets its next revision.
type Source uint8

// The sources. The peers serve a twin without a replica of the catalog, and any twin while the catalog has no quorum.
const (
	SourceNone Source = iota
	SourceCatalog
	SourcePeers
)

// Fetcher keeps a twin on the highest revision of the catalog and of its peers. The zero value is ready to use.
type Fetcher struct {
	triedNumber uint64
	retryTime   time.Duration
}

// ChooseSource starts an attempt, unless it returns SourceNone. The caller then calls EndAttempt.
func (f *Fetcher) ChooseSource(now time.Duration, view TwinView) Source {
	headNumber := view.Catalog.GetHead().Number
	number := max(headNumber, view.NewestGeneration)
	isBehind := headNumber > view.InUse.GetNumber() || number > view.Generation
	if !isBehind || number == f.triedNumber && now < f.retryTime {
		return SourceNone
	}
	if f.triedNumber, f.retryTime = number, math.MaxInt64; headNumber == number {
		return SourceCatalog
	}
	return SourcePeers
}

// EndAttempt follows a success or a failure.
func (f *Fetcher) EndAttempt(now time.Duration) { f.retryTime = now + RetryInterval }

// Uploader proposes an Upload chunk by chunk.
type Uploader struct {
	Upload *Upload
	// The last command was proposed in proposedState, and is repeated at retryTime.
	proposedState *State
	retryTime     time.Duration
}

// Poll returns the command to propose now, or nil. It returns isDone once the revision is in the journal of state, and
// an ErrRefused if it never can be.
func (u *Uploader) Poll(now time.Duration, state *State) (command []byte, isDone bool, _ error) {
	if state == u.proposedState && now < u.retryTime {
		return nil, false, nil
	}
	command, err := u.Upload.GetNextCommand(state)
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	u.proposedState, u.retryTime = state, now+RetryInterval
	return command, command == nil, nil
}
