package api_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/audit"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newAccountFleet returns one node with two sites, and a function that returns a session of a member of groups.
func newAccountFleet(t *testing.T) (*apitest.Cluster, *config.OIDC, func(groups ...string) string) {
	credential := pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1")
	settings := &config.OIDC{SessionLifetime: time.Hour, Groups: []config.Group{
		{Name: "viewers", Role: config.RoleRead}, {Name: "shift", Role: config.RoleOperator, Sites: []string{site}},
		{Name: "holm-owners", Role: config.RoleAdmin, Sites: []string{"holm"}},
	}}
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}, "holm": {0}}, func(_ int, options *api.Options) {
		options.Credential, options.OIDC = credential, settings
	})
	c.AddDevice(site, "wtg1")
	c.AddDevice("holm", "wtg1")
	return c, settings, func(groups ...string) string {
		bearer, _, err := account.NewSessions(settings, credential, audit.NewMemoryLog()).
			Start(&account.User{Name: "a", Groups: groups}, 0)
		expect.NoError(t, err)
		return bearer
	}
}

func TestEachRoleAppliesOnlyAtItsOwnSites(t *testing.T) {
	c, _, signIn := newAccountFleet(t)
	user := signIn("viewers", "shift", "holm-owners")
	const shelve = `"action": "ALARM_ACTION_SHELVE", "duration": "60s"`
	for _, test := range []struct {
		token, path, body string
		isDenied          bool
	}{
		{user, "UpdateAlarms", `{"streams": ["fenmark/*/*"], "action": "ALARM_ACTION_ACKNOWLEDGE"}`, false},
		{user, "UpdateAlarms", `{"streams": ["fenmark/*/*"], ` + shelve + `}`, false},
		{user, "UpdateAlarms", `{"streams": ["fenmark/*/*"], "action": "ALARM_ACTION_SUPPRESS"}`, true},
		{user, "UpdateAlarms", `{"streams": ["fenmark/*/*"], "action": "ALARM_ACTION_UNSUPPRESS"}`, true},
		{user, "UpdateAlarms", `{"streams": ["holm/*/*"], "action": "ALARM_ACTION_SUPPRESS"}`, false},
		{user, "SetAlarmRules", `{"rules": [{"name": "a", "condition": "fenmark/*/speed > 1"}]}`, true},
		{user, "SetAlarmRules", `{"rules": [{"name": "a", "condition": "fen*/*/speed > 1"}]}`, true},
		{signIn("holm-owners"), "SetAlarmRules",
			`{"rules": [{"name": "a", "site": "fenmark", "condition": "speed > 1"}]}`, true},
		{user, "RemoveAlarmRules", `{"site": "fenmark", "names": ["a"]}`, true},
		{user, "AddGuard", `{"streams": ["fenmark/*/speed"], "threshold": 1}`, true},
		{user, "AddGuard", `{"streams": ["holm/*/speed"], "threshold": 1}`, false},
		{user, "ReleaseLease", `{"id": "fenmark/a"}`, true},
		{signIn("viewers", "shift"), "UpdateAlarms", `{"streams": ["holm/*/*"], ` + shelve + `}`, true},
		{signIn("viewers"), "UpdateAlarms", `{"streams": ["fenmark/*/*"], ` + shelve + `}`, true},
		{signIn("shift"), "GetValues", `{"streams": ["holm/*/*"]}`, true},
	} {
		status, body := sendRequest(t, http.MethodPost, c.Nodes[0].URL+"/twinsync.v1.TwinService/"+test.path, test.body,
			"Authorization", "Bearer "+test.token)
		if status != map[bool]int{false: http.StatusOK, true: http.StatusForbidden}[test.isDenied] {
			t.Errorf("%s %s: %d %s", test.path, test.body, status, body)
		}
	}
	for path, expected := range map[string]int{"/metrics": http.StatusOK, "/debug/pprof/": http.StatusForbidden} {
		status, _ := sendRequest(t, http.MethodGet, c.Nodes[0].URL+path, "", "Authorization", "Bearer "+user)
		expect.Equal(t, path, status, expected)
	}
	err := c.NewClient(user).ReadAuditLog(t.Context(), time.Time{}, time.Time{}, nil)
	apitest.ExpectError(t, err, connect.CodePermissionDenied, "without a site scope")
}

func TestStreamEndsWithItsPrincipal(t *testing.T) {
	c, settings, signIn := newAccountFleet(t)
	node := c.Nodes[0]
	expectEnd := func(token, expected string, end func()) {
		ctx, stub := node.NewStub(token)
		stream, err := stub.Subscribe(ctx, &apiv1.SubscribeRequest{Streams: []string{"*/*/*"}})
		expect.NoError(t, err)
		receiveUntil(t, stream, func(*apiv1.SubscribeResponse) bool { return true })
		end()
		apitest.ExpectError(t, receiveError(stream, nil), connect.CodeUnauthenticated, expected)
		_, err = stub.ListSites(ctx, &apiv1.ListSitesRequest{})
		apitest.ExpectError(t, err, connect.CodeUnauthenticated, expected)
	}
	session, otherSession := signIn("viewers"), signIn("viewers")
	expectEnd(session, "has ended", func() {
		ctx, stub := node.NewStub(session)
		expect.Must(stub.SignOut(ctx, &apiv1.SignOutRequest{}))
	})
	tokens := apitest.ListTokens()
	expectEnd(apitest.ReadToken, "expired at", func() {
		tokens[0].Expires = time.Now().Add(300 * time.Millisecond)
		node.Server.SetAccounts(tokens, settings)
	})
	expectEnd(otherSession, "ended at", func() {
		shortened := *settings
		shortened.SessionLifetime = time.Second
		node.Server.SetAccounts(tokens, &shortened)
	})
}

func TestAuditLogHasChangesAndRefusals(t *testing.T) {
	c, _, signIn := newAccountFleet(t)
	_, _ = c.NewClient("wrong-secret").ListSites(t.Context())
	_, _ = c.NewClient(signIn("shift")).GetValues(t.Context(), "holm/*/*")
	expect.Must(c.NewClient(apitest.ControlToken).AddGuard(t.Context(), 13.25, "fenmark/*/speed"))
	var events, details []string
	expect.NoError(t, c.NewClient(apitest.AdminToken).ReadAuditLog(t.Context(), time.Time{}, time.Time{},
		func(e *apiv1.AuditEvent) error {
			if e.Method != "ListSites" || len(events) == 0 {
				events, details = append(events, fmt.Sprint(e.Kind, " ", e.Actor, " ", e.Method)),
					append(details, e.Details)
			}
			return nil
		}))
	expect.Equal(t, "events", events, []string{
		"refusal  ListSites", "refusal user/a GetSnapshot", "change control AddGuard", "result control AddGuard",
	})
	expect.Contains(t, details[2], "13.25")
}

func TestChangeThatCannotBeRecordedIsNotMade(t *testing.T) {
	fullDisk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync {
			return errors.New("the disk is full")
		}
		return nil
	}))
	c := apitest.NewFleet(t, 1, map[string][]int{site: {0}}, func(_ int, options *api.Options) {
		options.Audit = expect.Must(audit.Open(audit.Options{FS: fullDisk, Directory: "audit"}))
	})
	c.AddDevice(site, "wtg1")
	control := c.NewClient(apitest.ControlToken)
	_, err := control.AddGuard(t.Context(), 1, "fenmark/*/speed")
	apitest.ExpectError(t, err, connect.CodeUnavailable, "the disk is full")
	expect.Equal(t, "guards", len(expect.Must(control.ListGuards(t.Context()))), 0)
}

func TestEndedSessionStaysEndedWhenTheSettingsChangeBack(t *testing.T) {
	for name, edit := range map[string]func(*config.OIDC){
		"blocked user":     func(settings *config.OIDC) { settings.BlockedUsers = []string{"A"} },
		"removed group":    func(settings *config.OIDC) { settings.Groups = settings.Groups[1:] },
		"other client":     func(settings *config.OIDC) { settings.ClientID = "other" },
		"shorter lifetime": func(settings *config.OIDC) { settings.SessionLifetime = time.Nanosecond },
	} {
		t.Run(name, func(t *testing.T) {
			c, settings, signIn := newAccountFleet(t)
			ended, edited := c.NewClient(signIn("viewers")), *settings
			expect.Must(ended.ListSites(t.Context()))
			edit(&edited)
			for _, next := range []*config.OIDC{settings, &edited, settings} {
				c.Nodes[0].Server.SetAccounts(nil, next)
				c.Nodes[0].Server.RecordEndedSessions(account.Settings{OIDC: next})
			}
			_, err := ended.ListSites(t.Context())
			apitest.ExpectError(t, err, connect.CodeUnauthenticated, "has ended")
			expect.Must(c.NewClient(signIn("viewers")).ListSites(t.Context()))
		})
	}
}
