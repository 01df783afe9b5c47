package account

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"golang.org/x/text/cases"

	"twinsync.example/twinsync/internal/ops/config"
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

// RecordEndedSessions records in log which sessions a change from previous to next ends. Either can be nil.
func RecordEndedSessions(log *audit.Log, previous, next *config.OIDC) (err error) {
	record := func(scope string, through time.Time, details string) {
		err = errors.Join(err, log.Record(audit.Event{
			Kind: audit.SignOut, Scope: scope, Through: through, Details: details,
		}))
	}
	hasProvider := previous != nil
	previous, next = cmp.Or(previous, &config.OIDC{}), cmp.Or(next, &config.OIDC{})
	for _, name := range next.BlockedUsers {
		if scope := formatUserScope(name); !slices.Contains(previous.BlockedUsers, name) {
			record(scope, getTimeAfter(log, scope), scope+" is in oidc.blocked_users")
		}
	}
	for _, group := range previous.Groups {
		isSame := func(other config.Group) bool { return other.Name == group.Name }
		if scope := formatGroupScope(group.Name); !slices.ContainsFunc(next.Groups, isSame) {
			record(scope, getTimeAfter(log, scope), scope+" has left oidc.groups")
		}
	}
	switch scope := formatProviderScope(getProviderHash(previous)); {
	case !hasProvider:
	case getProviderHash(next) != getProviderHash(previous):
		record(scope, getTimeAfter(log, scope), "oidc.issuer or oidc.client_id has changed")
	case next.SessionLifetime > previous.SessionLifetime:
		record(scope, time.Now().UTC().Add(-previous.SessionLifetime), "the former oidc.session_lifetime has ended")
	}
	return err
}
