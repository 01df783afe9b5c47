package account

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

const (
	providerTimeout   = 10 * time.Second
	maxUserNameLength = 120
)

// ErrProviderUnavailable marks an error that is not the user's.
var ErrProviderUnavailable = errors.New("the identity provider is unavailable")

var errGroupsAbsent = errors.New("is absent: the user has no group, or oidc.groups_claim or oidc.scopes is wrong")

// User is what the provider states of somebody who has signed in.
type User struct {
	Subject, Name string
	Groups        []string
	// token is the provider's answer. It can confirm the user until confirmableEnd, or always if that is zero.
	token          *oauth2.Token
	confirmableEnd time.Time
	// hasGroupsInIDToken is false if Groups is from the user info.
	hasGroupsInIDToken bool
}

// Attempt is a sign-in that the browser continues at URL. It keeps the rest until the provider returns State.
type Attempt struct{ URL, State, Verifier string }

// Provider runs the authorization code flow, with PKCE. It keeps nothing of an Attempt, so any twin can finish one.
type Provider struct {
	settings *config.OIDC
	// discovered is nil until the provider has answered.
	discovered atomic.Pointer[discovery]
	// needsConsent means that the provider has ignored the scope offline_access. OpenID Connect Core 1.0, 11 lets it do
	// so without prompt=consent, but others refuse that value beside login.
	needsConsent atomic.Bool
}

type discovery struct {
	*oidc.Provider
	client *http.Client
	// hasOfflineAccess means that the provider supports the scope with which many issue a refresh token.
	hasOfflineAccess bool
}

// NewProvider opens no connection.
func NewProvider(settings *config.OIDC) *Provider { return &Provider{settings: settings} }

func (p *Provider) discover(ctx context.Context) (_ *discovery, err error) {
	if known := p.discovered.Load(); known != nil {
		return known, nil
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	if p.settings.CAFile != "" {
		if transport.TLSClientConfig, err = pki.LoadClientTLSConfig(p.settings.CAFile); err != nil {
			return nil, err
		}
	}
	d := &discovery{client: &http.Client{Transport: transport, Timeout: providerTimeout}}
	if d.Provider, err = oidc.NewProvider(oidc.ClientContext(ctx, d.client), p.settings.Issuer); err != nil {
		return nil, err
	}
	var metadata struct {
		Scopes []string `json:"scopes_supported"`
	}
	if err := d.Claims(&metadata); err != nil {
		return nil, err
	}
	d.hasOfflineAccess = slices.Contains(metadata.Scopes, oidc.ScopeOfflineAccess)
	p.discovered.Store(d)
	return d, nil
}

func (p *Provider) newClient(ctx context.Context) (*discovery, *oauth2.Config, error) {
	var secret []byte
	d, err := p.discover(ctx)
	if err == nil && p.settings.ClientSecretFile != "" {
		secret, err = os.ReadFile(p.settings.ClientSecretFile)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
	}
	client := &oauth2.Config{
		ClientID: p.settings.ClientID, ClientSecret: strings.TrimSpace(string(secret)), Endpoint: d.Endpoint(),
		Scopes: append([]string{oidc.ScopeOpenID}, p.settings.Scopes...),
	}
	if client.ClientSecret == "" {
		client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	if d.hasOfflineAccess && !slices.Contains(client.Scopes, oidc.ScopeOfflineAccess) {
		client.Scopes = append(client.Scopes, oidc.ScopeOfflineAccess)
	}
	return d, client, nil
}

func (p *Provider) newSignInClient(ctx context.Context, redirectURL string) (*discovery, *oauth2.Config, error) {
	if parsed, err := url.Parse(redirectURL); err != nil || !config.IsSecureURL(parsed) {
		return nil, nil, fmt.Errorf("redirect_url is %.200q; expected an https URL", redirectURL)
	}
	d, client, err := p.newClient(ctx)
	if err == nil {
		client.RedirectURL = redirectURL
	}
	return d, client, err
}

// findRefusal returns err if it is a token endpoint's verdict on the request, and not about its own state.
func findRefusal(err error) *oauth2.RetrieveError {
	refusal, isAnswer := errors.AsType[*oauth2.RetrieveError](err)
	if !isAnswer || slices.Contains([]string{"", "server_error", "temporarily_unavailable"}, refusal.ErrorCode) ||
		refusal.Response.StatusCode >= http.StatusInternalServerError ||
		refusal.Response.StatusCode == http.StatusTooManyRequests {
		return nil
	}
	return refusal
}

// getNonce binds an ID token to the browser that has verifier, even if the provider ignores PKCE.
func getNonce(verifier string) string { return config.HashSecret("nonce " + verifier) }

// Start begins a sign-in that returns to redirectURL. The provider asks for the login again, because operators share
// their browsers.
func (p *Provider) Start(ctx context.Context, redirectURL string) (*Attempt, error) {
	_, client, err := p.newSignInClient(ctx, redirectURL)
	if err != nil {
		return nil, err
	}
	attempt, prompt := &Attempt{State: rand.Text(), Verifier: oauth2.GenerateVerifier()}, "login"
	if p.needsConsent.Load() {
		prompt = "login consent"
	}
	attempt.URL = client.AuthCodeURL(attempt.State, oauth2.S256ChallengeOption(attempt.Verifier),
		oidc.Nonce(getNonce(attempt.Verifier)), oauth2.SetAuthURLParam("prompt", prompt))
	return attempt, nil
}

// Finish exchanges the code with which the provider has answered the Attempt with verifier.
func (p *Provider) Finish(ctx context.Context, redirectURL, code, verifier string) (*User, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*providerTimeout)
	defer cancel()
	d, client, err := p.newSignInClient(ctx, redirectURL)
	if err != nil {
		return nil, err
	}
	ctx = oidc.ClientContext(ctx, d.client)
	token, err := client.Exchange(ctx, code, oauth2.VerifierOption(verifier))
	if refusal := findRefusal(err); refusal != nil {
		return nil, fmt.Errorf("the identity provider refuses the sign-in: %s %s", refusal.ErrorCode,
			refusal.ErrorDescription)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
	}
	idToken, claims, err := p.verifyIDToken(ctx, d, token)
	if err != nil {
		return nil, err
	} else if idToken.Nonce != getNonce(verifier) {
		return nil, errors.New("the ID token belongs to another sign-in")
	}
	hasGroupsInIDToken := claims[p.settings.GroupsClaim] != nil
	if claims[p.settings.NameClaim] == nil || !hasGroupsInIDToken {
		if err := d.addUserInfo(ctx, token, idToken.Subject, claims); err != nil {
			return nil, err
		}
	}
	user, err := p.readUser(idToken.Subject, claims)
	if err == nil {
		user.token, user.confirmableEnd = token, d.findConfirmableEnd(token)
		user.hasGroupsInIDToken = hasGroupsInIDToken
		p.needsConsent.CompareAndSwap(false, d.hasOfflineAccess && token.RefreshToken == "")
	}
	return user, err
}

// verifyIDToken returns the ID token that has come with token, and its claims.
func (p *Provider) verifyIDToken(
	ctx context.Context, d *discovery, token *oauth2.Token,
) (idToken *oidc.IDToken, claims map[string]any, err error) {
	encoded, _ := token.Extra("id_token").(string)
	idToken, err = d.Verifier(&oidc.Config{ClientID: p.settings.ClientID}).Verify(ctx, encoded)
	// Only its text tells that go-oidc has not got the provider's keys.
	if err != nil && strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys") {
		return nil, nil, fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
	} else if err != nil {
		return nil, nil, err
	} else if err := idToken.Claims(&claims); err != nil {
		return nil, nil, err
	}
	// OpenID Connect Core 1.0, 3.1.3.7: a token for several audiences names the client that it was issued to.
	if party := claims["azp"]; party != p.settings.ClientID && (party != nil || len(idToken.Audience) > 1) {
		return nil, nil, fmt.Errorf(`the ID token has the audiences %.200q and the claim "azp" %.200v; expected azp %q`,
			idToken.Audience, party, p.settings.ClientID)
	}
	return idToken, claims, nil
}

// addUserInfo adds to claims those that it lacks. The code flow lets a provider state them in either place.
func (d *discovery) addUserInfo(ctx context.Context, token *oauth2.Token, subject string, claims map[string]any) error {
	if d.UserInfoEndpoint() == "" {
		return nil
	}
	var infoClaims map[string]any
	info, err := d.UserInfo(ctx, oauth2.StaticTokenSource(token))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
	} else if info.Subject != subject {
		return errors.New("the user info has another subject than the ID token")
	} else if err := info.Claims(&infoClaims); err != nil {
		return err
	}
	for name, value := range infoClaims {
		if claims[name] == nil {
			claims[name] = value
		}
	}
	return nil
}

func (p *Provider) readUser(subject string, claims map[string]any) (*User, error) {
	user := &User{Subject: subject}
	user.Name, _ = claims[p.settings.NameClaim].(string)
	if user.Name == "" || len(user.Name) > maxUserNameLength || strings.ContainsFunc(user.Name, unicode.IsControl) {
		return nil, fmt.Errorf("the claim %q is %.200q; expected 1 to %d bytes of printable text; see oidc.name_claim "+
			"and oidc.scopes", p.settings.NameClaim, user.Name, maxUserNameLength)
	}
	var err error
	if user.Groups, err = p.readGroups(claims); err != nil {
		return nil, fmt.Errorf("the claim %q of user/%s %w", p.settings.GroupsClaim, user.Name, err)
	}
	return user, nil
}

// readGroups returns an error that continues a sentence about the claim.
func (p *Provider) readGroups(claims map[string]any) (names []string, _ error) {
	claim := claims[p.settings.GroupsClaim]
	// OpenID Connect Core 1.0, 5.6.2.
	if sources, _ := claims["_claim_names"].(map[string]any); claim == nil && sources[p.settings.GroupsClaim] != nil {
		return nil, errors.New("is only referred to in _claim_names, as after an overage of groups; have the " +
			"provider send only the groups that are assigned to the application")
	} else if claim == nil {
		return nil, errGroupsAbsent
	}
	groups, isList := claim.([]any)
	if !isList {
		groups = []any{claim}
	}
	for _, group := range groups {
		if name, isText := group.(string); isText {
			names = append(names, name)
		}
	}
	if len(names) == 0 && len(groups) > 0 {
		return nil, fmt.Errorf("is %.200s; expected a string or a list of strings", fmt.Sprint(claim))
	}
	return names, nil
}
