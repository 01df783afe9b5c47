package account

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/shore/audit"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newSettings() *config.OIDC {
	return &config.OIDC{
		ClientID: "twinsync", NameClaim: "email", GroupsClaim: "groups", SessionLifetime: time.Hour,
		Groups: []config.Group{{Name: "shift", Role: config.RoleOperator}, {Name: "owners", Role: config.RoleAdmin}},
	}
}

// writeProviderMetadata has the endpoint for user info that the discovery of oidctest lacks.
func writeProviderMetadata(w http.ResponseWriter, issuer string) {
	fmt.Fprintf(w, `{"issuer": %q, "authorization_endpoint": "%[1]s/auth", "token_endpoint": "%[1]s/token",
		"userinfo_endpoint": "%[1]s/userinfo", "jwks_uri": "%[1]s/keys"}`, issuer)
}

func TestFinishAcceptsOnlyTheIDTokenOfItsAttempt(t *testing.T) {
	key, otherKey := expect.Must(rsa.GenerateKey(rand.Reader, 2048)), expect.Must(rsa.GenerateKey(rand.Reader, 2048))
	discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1",
		Algorithm: oidc.RS256}}}
	userInfo := `{"sub": "1"}`
	// This provider takes the code for the ID token.
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.URL.Path == "/.well-known/openid-configuration":
			writeProviderMetadata(w, "http://"+r.Host)
		case r.URL.Path == "/userinfo":
			fmt.Fprint(w, userInfo)
		case r.URL.Path != "/token":
			discovery.ServeHTTP(w, r)
		case r.FormValue("code") == "overload":
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"error": "temporarily_unavailable"}`)
		default:
			fmt.Fprintf(w, `{"access_token": "a", "token_type": "bearer", "id_token": %q}`, r.FormValue("code"))
		}
	}))
	defer server.Close()
	settings := newSettings()
	settings.Issuer = server.URL
	provider, redirectURL := NewProvider(settings), "https://shore1:7401/"
	attempt := expect.Must(provider.Start(t.Context(), redirectURL))
	finish := func(signer *rsa.PrivateKey, changes map[string]any) (*User, error) {
		claims := map[string]any{
			"iss": server.URL, "aud": "twinsync", "sub": "1", "exp": time.Now().Add(time.Hour).Unix(),
			"email":  "a@example.com",
			"groups": "shift", "nonce": expect.Must(url.Parse(attempt.URL)).Query().Get("nonce"),
		}
		maps.Copy(claims, changes)
		code := oidctest.SignIDToken(signer, "1", oidc.RS256, string(expect.Must(json.Marshal(claims))))
		return provider.Finish(t.Context(), redirectURL, code, attempt.Verifier)
	}
	describeUser := func(user *User) string { return fmt.Sprintln(user.Subject, user.Name, user.Groups) }
	expect.Equal(t, "user", describeUser(expect.Must(finish(key, nil))), "1 a@example.com [shift]\n")
	for expected, changes := range map[string]map[string]any{
		"another sign-in": {"nonce": "other"}, "audience": {"aud": "other"},
		"different provider": {"iss": "https://other"},
		"expired":            {"exp": 1}, "printable": {"email": "a\nb"}, "oidc.name_claim": {"email": nil},
		`"azp" other`: {"azp": "other"}, `"azp" <nil>`: {"aud": []string{"twinsync", "other"}},
		"is absent": {"groups": nil}, "expected a string": {"groups": map[string]any{"shift": 1}},
		"overage": {
			"groups": nil, "_claim_names": map[string]any{"groups": "source"},
			"_claim_sources": map[string]any{"source": map[string]any{"endpoint": server.URL}},
		},
	} {
		_, err := finish(key, changes)
		expect.Contains(t, fmt.Sprint(err), expected)
	}
	_, err := finish(otherKey, nil)
	expect.Contains(t, fmt.Sprint(err), "signature")
	expect.Must(finish(key, map[string]any{"aud": []string{"twinsync", "other"}, "azp": "twinsync"}))
	_, err = provider.Finish(t.Context(), redirectURL, "overload", attempt.Verifier)
	expect.Equal(t, "whether the provider is unavailable", errors.Is(err, ErrProviderUnavailable), true)
	userInfo = `{"sub": "1", "email": "not-blocked@example.com", "groups": ["owners"]}`
	expect.Equal(t, "user with groups from the user info",
		describeUser(expect.Must(finish(key, map[string]any{"groups": nil}))), "1 a@example.com [owners]\n")
}

func TestSessionIsValidOnlyAsATwinOfTheDeploymentHasSignedIt(t *testing.T) {
	issuer, log := pkitest.NewIssuer(t), audit.NewMemoryLog()
	start := func(signer *pki.Credential) string {
		bearer, _, err := NewSessions(newSettings(), signer, log).Start(&User{Name: "a", Groups: []string{"shift"}}, 0)
		expect.NoError(t, err)
		return bearer
	}
	signer, verifier := issuer.Issue(pki.RoleTwin, "", "twin-1"), issuer.Issue(pki.RoleTwin, "", "twin-2")
	sessions, bearer := NewSessions(newSettings(), verifier, log), start(signer)
	expect.Equal(t, "role", expect.Must(sessions.Verify(bearer)).GetRole("fenmark"), config.RoleOperator)
	forgeries := []string{
		start(issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1")),
		start(issuer.Issue(pki.RoleDevice, "fenmark", "a")),
		start(pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1")), SessionPrefix, bearer[:len(bearer)-4],
	}
	for index := len(SessionPrefix); index < len(bearer)-1; index += 7 {
		forgeries = append(forgeries, bearer[:index]+string(bearer[index]^1)+bearer[index+1:])
	}
	for _, forgery := range forgeries {
		_, err := sessions.Verify(forgery)
		expect.Contains(t, fmt.Sprint(err), "not valid")
	}
	for expected, edit := range map[string]func(*config.OIDC){
		"not valid":     func(settings *config.OIDC) { settings.Issuer = "https://other" },
		"blocked_users": func(settings *config.OIDC) { settings.BlockedUsers = []string{"A"} },
		"no group":      func(settings *config.OIDC) { settings.Groups = settings.Groups[1:] },
	} {
		settings := newSettings()
		edit(settings)
		_, err := NewSessions(settings, verifier, log).Verify(bearer)
		expect.Contains(t, fmt.Sprint(err), expected)
	}
	verifier.SetRevoked([]string{signer.Serial})
	_, err := sessions.Verify(bearer)
	expect.Contains(t, fmt.Sprint(err), "has ended")
}

func TestSessionsEndOnATwinThatHasMissedTheBlock(t *testing.T) {
	credential := pkitest.NewIssuer(t).Issue(pki.RoleTwin, "", "twin-1")
	blockingLog, ownLog := audit.NewMemoryLog(), audit.NewMemoryLog()
	sessions, user := NewSessions(newSettings(), credential, ownLog), &User{Name: "a", Groups: []string{"shift"}}
	ended, _, err := sessions.Start(user, 0)
	// The other twin's clock is an hour ahead.
	policy := newPolicy(newSettings())
	policy.BlockedUsers = []string{"A"}
	expect.NoError(t, err, blockingLog.Record(audit.Event{
		Kind: audit.Result, Policy: &policy, Through: time.Now().Add(time.Hour),
	}), ownLog.CopyFrom("twin-2", blockingLog.Answer))
	_, err = sessions.Verify(ended)
	expect.Contains(t, fmt.Sprint(err), "has ended")
	later, _, err := sessions.Start(user, 0)
	expect.NoError(t, err)
	expect.Must(sessions.Verify(later))
}
