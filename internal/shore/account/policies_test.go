package account

import (
	"cmp"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/shore/audit"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// restrictions each end a session of the user "a" in the group "shift" within two minutes.
var restrictions = map[string]func(*Settings){
	"shorter lifetime": func(s *Settings) { s.OIDC.SessionLifetime = time.Minute },
	"blocked user":     func(s *Settings) { s.OIDC.BlockedUsers = []string{"A"} },
	"removed group":    func(s *Settings) { s.OIDC.Groups = []config.Group{{Name: "owners", Role: config.RoleAdmin}} },
	"other client":     func(s *Settings) { s.OIDC.ClientID = "other" },
	"no provider":      func(s *Settings) { s.OIDC = nil },
}

// applyRevisions returns three revisions, of which the second has restrict.
func applyRevisions(restrict func(*Settings)) (revisions [3]Settings) {
	for index := range revisions {
		time.Sleep(time.Second)
		revisions[index] = Settings{OIDC: newSettings(), Revision: &revision.Revision{}}
		revisions[index].Revision.Number = uint64(time.Now().UnixMilli())
	}
	restrict(&revisions[1])
	time.Sleep(time.Second)
	return revisions
}

func isSessionOpen(sessions *Sessions, bearer string) bool {
	principal, err := sessions.Verify(bearer)
	return cmp.Or(err, principal.CheckExpiry()) == nil
}

func TestSessionStaysEndedHoweverTheRevisionsArrive(t *testing.T) {
	for name, restrict := range restrictions {
		for _, isRestart := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				credential, log := pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1"), audit.NewMemoryLog()
				// All revisions are applied before the first is installed.
				revisions, sessions := applyRevisions(restrict), NewSessions(newSettings(), credential, log)
				var previous *Settings
				var bearers []string
				for index, next := range revisions {
					if expect.NoError(t, RecordEndedSessions(log, previous, next)); !isRestart {
						previous = &next
					}
					bearer, _, err := sessions.Start(&User{Name: "a", Groups: []string{"shift"}}, next.Revision.Number)
					if expect.NoError(t, err); index != 1 {
						bearers = append(bearers, bearer)
					}
					time.Sleep(2 * time.Minute)
				}
				expect.Equal(t, fmt.Sprintf("open sessions after a %s, with restarts %v", name, isRestart),
					[]bool{isSessionOpen(sessions, bearers[0]), isSessionOpen(sessions, bearers[1])},
					[]bool{false, true})
			})
		}
	}
}

// The session has no revision, as in 0.5.0, and starts between the `apply` of the restriction and its rollout.
func TestSessionWithoutARevisionStaysEndedAfterALateRollout(t *testing.T) {
	for name, restrict := range restrictions {
		synctest.Test(t, func(t *testing.T) {
			log, revisions := audit.NewMemoryLog(), applyRevisions(restrict)
			sessions := NewSessions(newSettings(), pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1"), log)
			expect.NoError(t, RecordEndedSessions(log, nil, revisions[0]))
			bearer, _, err := sessions.Start(&User{Name: "a", Groups: []string{"shift"}}, 0)
			time.Sleep(2 * time.Minute)
			expect.Equal(t, "the session is open before a "+name, err == nil && isSessionOpen(sessions, bearer), true)
			expect.NoError(t, RecordEndedSessions(log, &revisions[0], revisions[1]),
				RecordEndedSessions(log, &revisions[1], revisions[2]))
			expect.Equal(t, "the session is open after a "+name, isSessionOpen(sessions, bearer), false)
		})
	}
}

func TestTwinThatStartsLateEndsOnlyTheSessionsFromBeforeAChange(t *testing.T) {
	for name, restrict := range restrictions {
		synctest.Test(t, func(t *testing.T) {
			credential, log := pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1"), audit.NewMemoryLog()
			sessions, user := NewSessions(newSettings(), credential, log), &User{Name: "a", Groups: []string{"shift"}}
			startSession := func(revision uint64) string {
				bearer, _, err := sessions.Start(user, revision)
				expect.NoError(t, err)
				return bearer
			}
			// The sessions of 0.5.0 have no revision.
			bearers := []string{startSession(0)}
			revisions := applyRevisions(restrict)
			bearers = append(bearers, startSession(revisions[0].Revision.Number), startSession(0),
				startSession(revisions[2].Revision.Number))
			time.Sleep(2 * time.Minute)
			expect.NoError(t, RecordEndedSessions(log, nil, revisions[0]), RecordEndedSessions(log, nil, revisions[1]),
				RecordEndedSessions(log, &revisions[1], revisions[2]))
			var areOpen []bool
			for _, bearer := range bearers {
				areOpen = append(areOpen, isSessionOpen(sessions, bearer))
			}
			expect.Equal(t, "open sessions after a "+name, areOpen, []bool{false, false, true, true})
		})
	}
}

func TestUsersSignInAfterARestoreOfAnEarlierRevision(t *testing.T) {
	for name, restrict := range restrictions {
		synctest.Test(t, func(t *testing.T) {
			log, revisions := audit.NewMemoryLog(), applyRevisions(restrict)
			for _, index := range []int{0, 1, 0} {
				expect.NoError(t, RecordEndedSessions(log, nil, revisions[index]))
			}
			sessions := NewSessions(newSettings(), pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1"), log)
			bearer, _, err := sessions.Start(&User{Name: "a", Groups: []string{"shift"}}, revisions[0].Revision.Number)
			time.Sleep(2 * time.Minute)
			expect.Equal(t, "the session is open after a "+name, err == nil && isSessionOpen(sessions, bearer), true)
		})
	}
}
