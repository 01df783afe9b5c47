package account

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/shore/audit"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestTwinThatStartsLateEndsOnlyTheSessionsFromBeforeAChange(t *testing.T) {
	base := time.Now().Add(-100 * time.Hour).Truncate(time.Second)
	getTime := func(hour int) time.Time { return base.Add(time.Duration(hour) * time.Hour) }
	// The revisions are from the hours 0, 10 and 20. The twin starts on the first, and then gets the last.
	getNumber := func(hour int) uint64 { return uint64(getTime(hour).UnixMilli()) }
	numbers, provider := []uint64{getNumber(0), getNumber(10), getNumber(20)}, getProviderHash(newSettings())
	withRevision := func(oidc *config.OIDC, index int) Settings {
		header := revision.Header{Number: numbers[index], Ancestors: numbers[:index]}
		return Settings{OIDC: oidc, Revision: &revision.Revision{Manifest: revision.Manifest{Header: header}}}
	}
	for scope, editFormer := range map[string]func(*config.OIDC){
		formatUserScope("a"):          func(former *config.OIDC) { former.BlockedUsers = []string{"a"} },
		formatGroupScope("shift"):     func(former *config.OIDC) { former.Groups = nil },
		formatProviderScope(provider): func(former *config.OIDC) { former.SessionLifetime = 0 },
	} {
		log, former := audit.NewMemoryLog(), newSettings()
		editFormer(former)
		first, last := withRevision(former, 0), withRevision(newSettings(), 2)
		expect.NoError(t, RecordEndedSessions(log, nil, first), RecordEndedSessions(log, &first, last))
		expect.Equal(t, "the end of "+scope, log.GetScopeEnd(scope).Unix(), getTime(10).Unix())
	}
}

func TestLongerLifetimeRevivesNoSessionThatEndedBeforeItsRollout(t *testing.T) {
	rolloutTime := time.Now().Add(-time.Minute).Truncate(time.Second)
	number := uint64(rolloutTime.Add(-10 * time.Hour).UnixMilli())
	previous := Settings{OIDC: newSettings()}
	previous.OIDC.SessionLifetime = time.Second
	next := Settings{newSettings(), &revision.Revision{}, map[uint64]time.Time{number: rolloutTime}}
	next.Revision.Number = number
	for _, unpublishedNumbers := range [][]uint64{nil, {number - 2000, number - 1000}} {
		next.Revision.Ancestors = unpublishedNumbers
		log := audit.NewMemoryLog()
		expect.NoError(t, RecordEndedSessions(log, &previous, next))
		expect.Equal(t, "the start of the last ended session",
			log.GetScopeEnd(formatProviderScope(getProviderHash(next.OIDC))).Unix(), rolloutTime.Unix()-1)
	}
}
