package account

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/text/cases"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/shore/audit"
)

// A scope is a user, a group or a provider. The audit log records when the settings have ended the sessions of one, so
// that those stay ended when the settings change back.

func formatUserScope(name string) string     { return "user/" + cases.Fold().String(name) }
func formatGroupScope(name string) string    { return "group/" + name }
func formatProviderScope(hash string) string { return "provider/" + hash }

func (s *Sessions) hasEnded(open *session, scope string) bool {
	return !cmp.Or(open.Issued, open.Start).After(s.signOuts.GetScopeEnd(scope))
}

// getTimeAfter returns the present, or the instant after the end of one of scopes if that is later.
func getTimeAfter(log *audit.Log, scopes ...string) time.Time {
	times := []time.Time{time.Now().UTC()}
	for _, scope := range scopes {
		times = append(times, log.GetScopeEnd(scope).Add(time.Nanosecond))
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

func (s *Sessions) chooseIssueTime(started *session) time.Time {
	scopes := []string{formatUserScope(started.User), formatProviderScope(started.Provider)}
	for _, group := range started.Groups {
		scopes = append(scopes, formatGroupScope(group))
	}
	return getTimeAfter(s.signOuts, scopes...)
}

// Settings are a twin's identity provider and the revision that has it. Either can be nil.
type Settings struct {
	OIDC     *config.OIDC
	Revision *revision.Revision
	// RolloutTimes holds when revisions have come into force, by number, as far as the twin knows.
	RolloutTimes map[uint64]time.Time
}

// findChangeTime returns the earliest time at which a revision can have replaced previous, which is nil at a start. A
// twin that was down applies a change long after the others have, and must not end the sessions of the meantime.
func findChangeTime(previous *Settings, next Settings) time.Time {
	if next.Revision == nil {
		return time.Now().UTC()
	}
	numbers := []uint64{next.Revision.Number}
	if previous != nil {
		isLater := func(ancestor uint64) bool { return ancestor > previous.Revision.GetNumber() }
		if index := slices.IndexFunc(next.Revision.Ancestors, isLater); index >= 0 {
			numbers = slices.Concat(next.Revision.Ancestors[index:], numbers)
		}
	}
	// An ancestor can have been applied and never rolled out.
	for _, number := range numbers {
		if rolloutTime, found := next.RolloutTimes[number]; found {
			// Cluster time can be ahead of the clock that dates sessions.
			return slices.MinFunc([]time.Time{rolloutTime, time.Now()}, time.Time.Compare).UTC()
		}
	}
	// A revision's number is the Unix time of its `apply` in milliseconds.
	return time.UnixMilli(int64(numbers[0])).UTC()
}

// RecordEndedSessions records in log which sessions a change from previous, which is nil at a start, to next ends. It
// also records the end of a restriction, because the twins can have taken its beginning at their start.
func RecordEndedSessions(log *audit.Log, previous *Settings, next Settings) (err error) {
	record := func(scope string, through time.Time, details string) {
		if through.After(log.GetScopeEnd(scope)) {
			err = errors.Join(err, log.Record(audit.Event{
				Kind: audit.SignOut, Scope: scope, Through: through, Details: details,
			}))
		}
	}
	changeTime, after := findChangeTime(previous, next), listScopes(next.OIDC)
	if previous == nil {
		for _, scope := range after.refused {
			record(scope, changeTime, scope+" is refused")
		}
		return err
	}
	before := listScopes(previous.OIDC)
	for _, scope := range listNewlyRefused(before, after) {
		record(scope, getTimeAfter(log, scope), scope+" is refused")
	}
	// Without a revision, nothing tells when other twins began to accept the scope.
	if next.Revision != nil {
		for _, scope := range listNewlyRefused(after, before) {
			record(scope, changeTime, scope+" was refused")
		}
	}
	if previous.OIDC != nil && next.OIDC != nil && next.OIDC.SessionLifetime > previous.OIDC.SessionLifetime {
		record(formatProviderScope(getProviderHash(next.OIDC)), changeTime.Add(-previous.OIDC.SessionLifetime),
			"the former oidc.session_lifetime has ended")
	}
	return err
}

// scopeLists holds the blocked users as refused, and the provider and its groups as accepted.
type scopeLists struct{ refused, accepted []string }

func listScopes(settings *config.OIDC) (lists scopeLists) {
	if settings == nil {
		return lists
	}
	for _, name := range settings.BlockedUsers {
		lists.refused = append(lists.refused, formatUserScope(name))
	}
	for _, group := range settings.Groups {
		lists.accepted = append(lists.accepted, formatGroupScope(group.Name))
	}
	lists.accepted = append(lists.accepted, formatProviderScope(getProviderHash(settings)))
	return lists
}

func listNewlyRefused(before, after scopeLists) []string {
	return slices.Concat(subtract(after.refused, before.refused), subtract(before.accepted, after.accepted))
}

func subtract(scopes, others []string) []string {
	return slices.DeleteFunc(slices.Clone(scopes), func(scope string) bool { return slices.Contains(others, scope) })
}
