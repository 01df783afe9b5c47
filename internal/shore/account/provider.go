package account

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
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

// User is what the provider states of somebody who has signed in.
type User struct {
	Subject, Name string
	Groups        []string
}

// Attempt is a sign-in that the browser continues at URL. It keeps the rest until the provider returns State.
type Attempt struct{ URL, State, Verifier string }

// Provider runs the authorization code flow, with PKCE. It keeps nothing of an Attempt, so any twin can finish one.
type Provider struct {
	settings *config.OIDC
	// discovered is nil until the provider has answered.
	discovered atomic.Pointer[discovery]
}

type discovery struct {
	*oidc.Provider
	client *http.Client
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
	p.discovered.Store(d)
	return d, nil
}

func (p *Provider) newClient(ctx context.Context, redirectURL string) (*discovery, *oauth2.Config, error) {
	if parsed, err := url.Parse(redirectURL); err != nil || !config.IsSecureURL(parsed) {
		return nil, nil, fmt.Errorf("redirect_url is %.200q; expected an https URL", redirectURL)
	}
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
		RedirectURL: redirectURL, Scopes: append([]string{oidc.ScopeOpenID}, p.settings.Scopes...),
	}
	if client.ClientSecret == "" {
		client.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return d, client, nil
}

// getNonce binds an ID token to the browser that has verifier, even if the provider ignores PKCE.
func getNonce(verifier string) string { return config.HashSecret("nonce " + verifier) }

// Start begins a sign-in that returns to redirectURL. The provider asks for the login again, because operators share
// their browsers.
func (p *Provider) Start(ctx context.Context, redirectURL string) (*Attempt, error) {
	_, client, err := p.newClient(ctx, redirectURL)
	if err != nil {
		return nil, err
	}
	attempt := &Attempt{State: rand.Text(), Verifier: oauth2.GenerateVerifier()}
	attempt.URL = client.AuthCodeURL(attempt.State, oauth2.S256ChallengeOption(attempt.Verifier),
		oidc.Nonce(getNonce(attempt.Verifier)), oauth2.SetAuthURLParam("prompt", "login"))
	return attempt, nil
}

// Finish exchanges the code with which the provider has answered the Attempt with verifier.
func (p *Provider) Finish(ctx context.Context, redirectURL, code, verifier string) (*User, error) {
	d, client, err := p.newClient(ctx, redirectURL)
	if err != nil {
		return nil, err
	}
	ctx = oidc.ClientContext(ctx, d.client)
	token, err := client.Exchange(ctx, code, oauth2.VerifierOption(verifier))
	if refusal, isRefused := errors.AsType[*oauth2.RetrieveError](err); isRefused && refusal.ErrorCode != "" {
		return nil, fmt.Errorf("the identity provider refuses the sign-in: %s %s", refusal.ErrorCode,
			refusal.ErrorDescription)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
	}
	encoded, _ := token.Extra("id_token").(string)
	idToken, err := d.Verifier(&oidc.Config{ClientID: p.settings.ClientID}).Verify(ctx, encoded)
	if err != nil {
		return nil, err
	} else if idToken.Nonce != getNonce(verifier) {
		return nil, errors.New("the ID token belongs to another sign-in")
	}
	var claims map[string]any
	if err := idToken.Claims(&claims); err != nil {
		return nil, err
	}
	// The code flow lets a provider state these claims in either place.
	if (claims[p.settings.NameClaim] == nil || claims[p.settings.GroupsClaim] == nil) && d.UserInfoEndpoint() != "" {
		info, err := d.UserInfo(ctx, oauth2.StaticTokenSource(token))
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
		} else if info.Subject != idToken.Subject {
			return nil, errors.New("the user info has another subject than the ID token")
		} else if err := info.Claims(&claims); err != nil {
			return nil, err
		}
	}
	return p.readUser(idToken.Subject, claims)
}

func (p *Provider) readUser(subject string, claims map[string]any) (*User, error) {
	user := &User{Subject: subject}
	user.Name, _ = claims[p.settings.NameClaim].(string)
	if user.Name == "" || len(user.Name) > maxUserNameLength || strings.ContainsFunc(user.Name, unicode.IsControl) {
		return nil, fmt.Errorf("the claim %q is %.200q; expected 1 to %d bytes of printable text; see oidc.name_claim "+
			"and oidc.scopes", p.settings.NameClaim, user.Name, maxUserNameLength)
	}
	groups, isList := claims[p.settings.GroupsClaim].([]any)
	if !isList {
		groups = []any{claims[p.settings.GroupsClaim]}
	}
	for _, group := range groups {
		if name, isText := group.(string); isText {
			user.Groups = append(user.Groups, name)
		}
	}
	return user, nil
}
