package account

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/shore/audit"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// mockProvider has one user, takes the code for the nonce, and rotates its refresh tokens. It accepts the client's
// secret only in the header.
type mockProvider struct {
	settings *config.OIDC
	key      *rsa.PrivateKey

	mutex                       sync.Mutex
	hasRefreshTokens, isBlocked bool
	groups                      []string
	refreshToken                string
	// failingPath gets the status 503, or with onHang no answer.
	failingPath string
	onHang      func()
	// losesResponse means that a refresh is executed, and its connection then closed.
	losesResponse, hasStableToken, isDown bool
	// idTokenGrants holds the grant types whose ID token has the groups. The user info has them if it is empty.
	idTokenGrants []string
}

// formatGroupsClaim returns the end of a JSON object. It omits an empty claim.
func (m *mockProvider) formatGroupsClaim(isIncluded bool) string {
	if !isIncluded || len(m.groups) == 0 {
		return "}"
	}
	return fmt.Sprintf(`, "groups": %s}`, expect.Must(json.Marshal(m.groups)))
}

var getMockKey = sync.OnceValue(func() *rsa.PrivateKey { return expect.Must(rsa.GenerateKey(rand.Reader, 2048)) })

func newMockProvider(t *testing.T, hasRefreshTokens bool) *mockProvider {
	m := &mockProvider{
		settings: newSettings(), key: getMockKey(), hasRefreshTokens: hasRefreshTokens,
		groups: []string{"shift", "owners", "other"},
	}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	m.settings.Issuer, m.settings.SessionLifetime = server.URL, 14*time.Hour
	m.settings.ClientSecretFile = filepath.Join(t.TempDir(), "secret")
	expect.NoError(t, os.WriteFile(m.settings.ClientSecretFile, []byte("secret"), 0o600))
	return m
}

func (m *mockProvider) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *mockProvider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	w.Header().Set("Content-Type", "application/json")
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, `{"error": %q}`, code)
	}
	_, secret, _ := r.BasicAuth()
	switch isRefresh := r.FormValue("grant_type") == "refresh_token"; {
	case m.isDown:
		panic(http.ErrAbortHandler)
	case r.URL.Path == m.failingPath && m.onHang != nil:
		m.onHang()
		panic(http.ErrAbortHandler)
	case r.URL.Path == m.failingPath:
		refuse(http.StatusServiceUnavailable, "invalid_grant")
	case r.URL.Path == "/.well-known/openid-configuration":
		fmt.Fprintf(w, `{"issuer": %q, "authorization_endpoint": "%[1]s/auth", "token_endpoint": "%[1]s/token",
			"userinfo_endpoint": "%[1]s/userinfo", "jwks_uri": "%[1]s/keys",
			"scopes_supported": ["openid", "offline_access"]}`, "http://"+r.Host)
	case r.URL.Path == "/keys":
		keys := []oidctest.PublicKey{{PublicKey: m.key.Public(), KeyID: "1", Algorithm: oidc.RS256}}
		(&oidctest.Server{PublicKeys: keys}).ServeHTTP(w, r)
	case r.URL.Path == "/userinfo" && m.isBlocked:
		refuse(http.StatusUnauthorized, "invalid_token")
	case r.URL.Path == "/userinfo":
		fmt.Fprint(w, `{"sub": "1"`, m.formatGroupsClaim(len(m.idTokenGrants) == 0))
	case secret != "secret":
		refuse(http.StatusUnauthorized, "invalid_client")
	case m.isBlocked || isRefresh && r.FormValue("refresh_token") != m.refreshToken:
		refuse(http.StatusBadRequest, "invalid_grant")
	default:
		m.writeTokens(w, r)
	}
}

func (m *mockProvider) writeTokens(w http.ResponseWriter, r *http.Request) {
	if m.hasRefreshTokens && (!m.hasStableToken || m.refreshToken == "") {
		m.refreshToken = rand.Text()
	}
	if m.losesResponse {
		panic(http.ErrAbortHandler)
	}
	claims := fmt.Sprintf(`{"iss": %q, "aud": "twinsync", "sub": "1", "exp": %d, "email": "a", "nonce": %q`,
		"http://"+r.Host, time.Now().Add(time.Hour).Unix(), r.FormValue("code")) +
		m.formatGroupsClaim(slices.Contains(m.idTokenGrants, r.FormValue("grant_type")))
	fmt.Fprintf(w, `{"access_token": "a", "token_type": "bearer", "expires_in": 300, "refresh_token": %q,
		"id_token": %q}`, m.refreshToken, oidctest.SignIDToken(m.key, "1", oidc.RS256, claims))
}

func signIn(ctx context.Context, provider *Provider) (*User, error) {
	const redirectURL = "https://shore1:7401/"
	attempt, err := provider.Start(ctx, redirectURL)
	if err != nil {
		return nil, err
	}
	query := expect.Must(url.Parse(attempt.URL)).Query()
	if query.Get("scope") != "openid offline_access" {
		return nil, fmt.Errorf("the scope is %q", query.Get("scope"))
	}
	return provider.Finish(ctx, redirectURL, query.Get("nonce"), attempt.Verifier)
}

// startMonitoredSession returns a function that has the session confirmed by a restarted twin, and verifies it.
func startMonitoredSession(t *testing.T, m *mockProvider) (_ *Principal, confirm func() error, directory string) {
	provider, log := NewProvider(m.settings), audit.NewMemoryLog()
	sessions := NewSessions(m.settings, pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1"), log)
	monitor := Monitor{Directory: t.TempDir(), Log: log, Logger: slog.New(slog.DiscardHandler)}
	user := expect.Must(signIn(t.Context(), provider))
	bearer, principal, err := sessions.Start(user, 0)
	expect.NoError(t, err, monitor.AddSession(t.Context(), provider, user, principal),
		log.Record(audit.Event{Kind: audit.SignIn, Session: principal.Session, SessionEnd: principal.Expiry}))
	return principal, func() error {
		monitor.ConfirmSessions(t.Context(), NewProvider(m.settings))
		_, err := sessions.Verify(bearer)
		return err
	}, monitor.Directory
}

func TestSessionEndsOnceTheProviderHasDisabledItsUser(t *testing.T) {
	for hasRefreshTokens, lifetime := range map[bool]time.Duration{true: 14 * time.Hour, false: time.Hour} {
		m := newMockProvider(t, hasRefreshTokens)
		principal, confirm, directory := startMonitoredSession(t, m)
		expect.Equal(t, "lifetime", time.Until(principal.Expiry).Round(time.Hour), lifetime)
		expect.NoError(t, confirm(), confirm())
		for _, path := range []string{"/.well-known/openid-configuration", "/token", "/keys", "/userinfo", ""} {
			m.update(func() { m.failingPath = path })
			expect.NoError(t, confirm())
		}
		m.update(func() { m.isBlocked = true })
		expect.Contains(t, fmt.Sprint(confirm()), "has ended")
		expect.Equal(t, "file count", len(expect.Must(os.ReadDir(directory))), 0)
	}
}

func TestSessionOutlastsAWrongSecretOfTheClient(t *testing.T) {
	m := newMockProvider(t, true)
	_, confirm, _ := startMonitoredSession(t, m)
	expect.NoError(t, os.WriteFile(m.settings.ClientSecretFile, []byte("outdated"), 0o600), confirm())
}

func TestSessionEndsOnceItsUserHasLeftAListedGroup(t *testing.T) {
	m := newMockProvider(t, true)
	_, confirm, _ := startMonitoredSession(t, m)
	m.update(func() { m.groups = []string{"shift", "owners"} })
	expect.NoError(t, confirm())
	m.update(func() { m.groups = []string{"shift"} })
	expect.Contains(t, fmt.Sprint(confirm()), "has ended")
}

func TestFailureOfEachEndpointIsReportedAsTheProviders(t *testing.T) {
	for _, path := range []string{"/.well-known/openid-configuration", "/token", "/keys", "/userinfo"} {
		for _, isHanging := range []bool{false, true} {
			m := newMockProvider(t, true)
			ctx, cancel := context.WithCancel(t.Context())
			m.update(func() {
				// The cancellation stands for the timeout.
				if m.failingPath = path; isHanging {
					m.onHang = cancel
				}
			})
			_, err := signIn(ctx, NewProvider(m.settings))
			cancel()
			expect.Equal(t, fmt.Sprintf("%s gives %v, which is the provider's", path, err),
				errors.Is(err, ErrProviderUnavailable), true)
		}
	}
}

func TestSignInAsksForConsentOnceTheProviderHasWithheldARefreshToken(t *testing.T) {
	for hasRefreshTokens, expected := range map[bool]string{true: "login", false: "login consent"} {
		provider := NewProvider(newMockProvider(t, hasRefreshTokens).settings)
		expect.Must(signIn(t.Context(), provider))
		expect.Equal(t, "prompt", getPrompt(t, provider), expected)
	}
}

func TestConsentIsRequestedAfterARestartOnceItHasBroughtARefreshToken(t *testing.T) {
	m := newMockProvider(t, false)
	provider := NewProvider(m.settings)
	monitor := Monitor{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	for _, expected := range []string{"login", "login consent"} {
		user := expect.Must(signIn(t.Context(), provider))
		expect.NoError(t, monitor.AddSession(t.Context(), provider, user, &Principal{Session: rand.Text()}))
		restarted := NewProvider(m.settings)
		monitor.LoadConsent(restarted)
		expect.Equal(t, "prompt", getPrompt(t, restarted), expected)
		m.update(func() { m.hasRefreshTokens = true })
	}
}

func getPrompt(t *testing.T, provider *Provider) string {
	attempt := expect.Must(provider.Start(t.Context(), "https://shore1:7401/"))
	return expect.Must(url.Parse(attempt.URL)).Query().Get("prompt")
}

// Nothing in its discovery document tells that a provider needs consent.
func TestFirstSessionIsWholeAtAProviderThatNeedsConsent(t *testing.T) {
	m := newMockProvider(t, false)
	hasConsent := strings.Contains(getPrompt(t, NewProvider(m.settings)), "consent")
	m.update(func() { m.hasRefreshTokens = hasConsent })
	principal, _, _ := startMonitoredSession(t, m)
	expect.Failure(t, time.Until(principal.Expiry) <= time.Hour, "the first session lasts an hour")
}

// loseRefreshResponse has the provider execute a refresh of confirm, whose response does not arrive.
func (m *mockProvider) loseRefreshResponse(t *testing.T, confirm func() error) {
	m.update(func() { m.losesResponse = true })
	expect.NoError(t, confirm())
	m.update(func() { m.losesResponse = false })
}

func TestSessionOutlastsTheLostResponseOfARotation(t *testing.T) {
	m := newMockProvider(t, true)
	_, confirm, _ := startMonitoredSession(t, m)
	m.loseRefreshResponse(t, confirm)
	m.update(func() { m.failingPath = "/token" })
	expect.NoError(t, confirm())
	m.update(func() { m.failingPath = "" })
	expect.NoError(t, confirm(), confirm())
}

// The provider answers invalid_grant for a rotated token and for a disabled user alike.
func TestSessionOfADisabledUserEndsAfterTheLostResponseOfARotation(t *testing.T) {
	m := newMockProvider(t, true)
	_, confirm, _ := startMonitoredSession(t, m)
	m.loseRefreshResponse(t, confirm)
	m.update(func() { m.isBlocked = true })
	expect.Failure(t, confirm() == nil, "the session stays open without a valid refresh token")
}

func TestSessionOfAUserWhoIsDisabledDuringAnOutageEndsAfterIt(t *testing.T) {
	for name, startOutage := range map[string]func(*mockProvider){
		"status 503":                     func(m *mockProvider) { m.failingPath = "/token" },
		"no response":                    func(m *mockProvider) { m.isDown = true },
		"lost response without rotation": func(m *mockProvider) { m.losesResponse = true },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMockProvider(t, true)
			m.update(func() { m.hasStableToken = name == "lost response without rotation" })
			provider := NewProvider(m.settings)
			open := &monitoredSession{Subject: "1", Token: expect.Must(signIn(t.Context(), provider)).token}
			confirm := func() error { return provider.confirmAccess(t.Context(), open, func() error { return nil }) }
			expect.NoError(t, confirm())
			m.update(func() { startOutage(m) })
			err := confirm()
			expect.Equal(t, "fails without a verdict", err != nil && !errors.Is(err, errAccessEnded), true)
			m.update(func() { m.failingPath, m.isDown, m.losesResponse, m.isBlocked = "", false, false, true })
			expect.Equal(t, "has ended", errors.Is(confirm(), errAccessEnded), true)
		})
	}
}

func TestAbsentClaimEndsASessionOnlyIfConfirmationsHaveTheGroups(t *testing.T) {
	for _, test := range []struct {
		idTokenGrants []string
		isEnded       bool
	}{{nil, true}, {[]string{"authorization_code", "refresh_token"}, true}, {[]string{"authorization_code"}, false}} {
		m := newMockProvider(t, true)
		m.update(func() { m.idTokenGrants = test.idTokenGrants })
		_, confirm, _ := startMonitoredSession(t, m)
		m.update(func() { m.groups = nil })
		expect.Equal(t, fmt.Sprint("has ended with ", test.idTokenGrants), confirm() != nil, test.isEnded)
	}
}

func TestSessionWhoseFileIsLostEndsOnceItsUserCanSignInAgain(t *testing.T) {
	m := newMockProvider(t, true)
	_, confirm, directory := startMonitoredSession(t, m)
	m.update(func() { m.isDown = true })
	expect.NoError(t, os.RemoveAll(directory), confirm())
	m.update(func() { m.isDown = false })
	expect.Contains(t, fmt.Sprint(confirm()), "has ended")
}

// Only the signer has the provider's token.
func TestSessionOfADisabledUserEndsWhileItsSignerIsDown(t *testing.T) {
	m := newMockProvider(t, true)
	provider, log := NewProvider(m.settings), audit.NewMemoryLog()
	sessions := NewSessions(m.settings, pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1"), log)
	bearer, _, err := sessions.Start(expect.Must(signIn(t.Context(), provider)), 0)
	expect.NoError(t, err)
	m.update(func() { m.isBlocked = true })
	peer := Monitor{Directory: t.TempDir(), Log: log, Logger: slog.New(slog.DiscardHandler)}
	peer.ConfirmSessions(t.Context(), provider)
	_, err = sessions.Verify(bearer)
	expect.Failure(t, err == nil, "a twin without the token still accepts the session")
}

func TestRestoreEndsTheSessionsWhoseSignOutsCanBeLost(t *testing.T) {
	for _, isLogLost := range []bool{false, true} {
		disk, credential := vfs.NewMem(), pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1")
		openSessions := func() *Sessions {
			log := expect.Must(audit.Open(audit.Options{
				FS: disk, Directory: "data/audit", GetRetention: func() time.Duration { return 48 * time.Hour },
			}))
			expect.NoError(t, log.ImportOfflineEvents("data"),
				RecordEndedSessions(log, nil, Settings{OIDC: newSettings()}))
			return NewSessions(newSettings(), credential, log)
		}
		user := &User{Name: "a", Groups: []string{"shift"}}
		earlier, _, err := openSessions().Start(user, 0)
		if expect.NoError(t, err); isLogLost {
			expect.NoError(t, disk.RemoveAll("data"))
		}
		expect.NoError(t, audit.RunOfflineCommand(disk, "data", "data/audit", "twin-1", "restore", "",
			func() error { return nil }))
		sessions := openSessions()
		_, err = sessions.Verify(earlier)
		expect.Equal(t, "has ended", err != nil, isLogLost)
		later, _, err := sessions.Start(user, 0)
		expect.NoError(t, err)
		expect.Must(sessions.Verify(later))
	}
}

// Nothing on an empty disk, or on a snapshot, tells that a sign-out has been lost.
func TestSignOutOutlastsTheLossOfAllDisksWithoutARestore(t *testing.T) {
	credential, log := pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1"), audit.NewMemoryLog()
	user := &User{Name: "a", Groups: []string{"shift"}}
	bearer, principal, err := NewSessions(newSettings(), credential, log).Start(user, 0)
	expect.NoError(t, err, log.Record(audit.Event{Kind: audit.SignOut, Session: principal.Session}))
	log = audit.NewMemoryLog()
	expect.NoError(t, RecordEndedSessions(log, nil, Settings{OIDC: newSettings()}))
	_, err = NewSessions(newSettings(), credential, log).Verify(bearer)
	expect.Failure(t, err == nil, "the ended session is accepted again")
}

func TestSessionOutlastsAGroupsClaimThatItsTokenLacks(t *testing.T) {
	m := newMockProvider(t, true)
	_, confirm, _ := startMonitoredSession(t, m)
	m.settings.GroupsClaim = "roles"
	expect.NoError(t, confirm(), confirm())
}
