package account

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/shore/audit"
)

// The audit log has the policy of each revision that a twin has run, and a session must satisfy all that follow its
// own. So it stays ended when the settings change back, and no twin needs to know when a revision came into force. Only
// if either has no revision does the time of issue decide.

// Settings are a twin's identity provider and the revision that has it. Either can be nil.
type Settings struct {
	OIDC     *config.OIDC
	Revision *revision.Revision
}

// newPolicy returns the zero value, which accepts no session, for nil settings.
func newPolicy(settings *config.OIDC) (policy audit.SessionPolicy) {
	if settings == nil {
		return policy
	}
	policy.Provider, policy.Lifetime = getProviderHash(settings), settings.SessionLifetime
	policy.BlockedUsers = append(policy.BlockedUsers, settings.BlockedUsers...)
	for _, group := range settings.Groups {
		policy.Groups = append(policy.Groups, group.Name)
	}
	return policy
}

func isBlocked(blockedUsers []string, user string) bool {
	return slices.ContainsFunc(blockedUsers, func(name string) bool { return strings.EqualFold(name, user) })
}

// getTimeAfterPolicies returns the present, or the instant after the last policy's Through if that is later.
func getTimeAfterPolicies(log *audit.Log) time.Time {
	latest := time.Now().UTC()
	for _, event := range log.ListPolicies() {
		if !latest.After(event.Through) {
			latest = event.Through.Add(time.Nanosecond)
		}
	}
	return latest
}

// chooseRevision returns the revision of a new session. It follows each known policy, because a restore can have
// replaced that one's revision by an earlier one.
func (s *Sessions) chooseRevision(inForce uint64) (number uint64) {
	for _, event := range s.signOuts.ListPolicies() {
		number = max(number, event.Revision)
	}
	if inForce == 0 {
		return 0
	}
	return max(number, inForce)
}

// RecordEndedSessions records the policy of next in log, unless its last one up to that revision is the same. previous
// is nil at a start.
func RecordEndedSessions(log *audit.Log, previous *Settings, next Settings) error {
	policy, number := newPolicy(next.OIDC), next.Revision.GetNumber()
	last := audit.Event{Policy: &audit.SessionPolicy{}}
	for _, event := range log.ListPolicies() {
		if event.Revision <= number &&
			cmp.Or(cmp.Compare(event.Revision, last.Revision), event.Through.Compare(last.Through)) >= 0 {
			last = event
		}
	}
	if reflect.DeepEqual(*last.Policy, policy) {
		return nil
	}
	through := getTimeAfterPolicies(log)
	// A twin that was down can start on a revision that has long been replaced, and must not end the sessions of the
	// meantime. A revision's number is the Unix time of its `apply` in milliseconds.
	if previous == nil && number != 0 {
		through = time.UnixMilli(int64(number)).UTC()
	}
	return log.Record(audit.Event{
		Kind: audit.Result, Method: "ApplyRevision", Policy: &policy, Revision: number, Through: through,
		Details: fmt.Sprintf("sessions last at most %v, for the groups %q, and not for the users %q", policy.Lifetime,
			policy.Groups, policy.BlockedUsers),
	})
}

// applyLaterPolicies returns the groups and the lifetime that the policies after open have left it.
func (s *Sessions) applyLaterPolicies(open *session) (groups []string, lifetime time.Duration) {
	groups, lifetime = open.Groups, s.settings.SessionLifetime
	for _, event := range s.signOuts.ListPolicies() {
		isLater, policy := open.Revision < event.Revision, event.Policy
		if open.Revision == 0 || event.Revision == 0 {
			isLater = !cmp.Or(open.Issued, open.Start).After(event.Through)
		}
		if !isLater {
			continue
		} else if policy.Provider != open.Provider || isBlocked(policy.BlockedUsers, open.User) {
			return nil, lifetime
		}
		groups, lifetime = subtract(groups, subtract(groups, policy.Groups)), min(lifetime, policy.Lifetime)
	}
	return groups, lifetime
}

func subtract(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}
