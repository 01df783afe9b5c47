package account

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
)

// unconfirmedLifetime limits a session whose user the provider cannot be asked about.
const unconfirmedLifetime = time.Hour

// errAccessEnded marks the provider's statement that a user no longer has the access of a session.
var errAccessEnded = errors.New("the identity provider has ended the access")

// accessEndedCodes holds the error codes of a token endpoint that are about the user. The first is that of RFC 6749,
// 5.2. The others are those of its 4.1.2.1 and of OpenID Connect Core 1.0, 3.1.2.6, which some providers use here too.
var accessEndedCodes = []string{"invalid_grant", "access_denied", "interaction_required", "login_required"}

// findConfirmableEnd returns the end of a session with token, or the zero time if the provider can always confirm it.
func (d *discovery) findConfirmableEnd(token *oauth2.Token) time.Time {
	end, hasUserInfo := time.Now().Add(unconfirmedLifetime), d.UserInfoEndpoint() != ""
	switch {
	case token.RefreshToken != "":
		return time.Time{}
	case hasUserInfo && (token.Expiry.IsZero() || token.Expiry.After(end)):
		return token.Expiry
	}
	return end
}

// confirmAccess asks the provider about the user of open, whose token it can replace. Only errAccessEnded is an answer.
func (p *Provider) confirmAccess(ctx context.Context, open *monitoredSession) error {
	ctx, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	d, client, err := p.newClient(ctx)
	if err != nil {
		return err
	}
	ctx = oidc.ClientContext(ctx, d.client)
	if open.Token.RefreshToken == "" {
		return d.checkAccessToken(ctx, open.Token)
	}
	token, err := refreshToken(ctx, *client, open.Token.RefreshToken)
	if err != nil {
		return err
	}
	open.Token = &oauth2.Token{RefreshToken: token.RefreshToken}
	return p.confirmGroups(ctx, d, token, open)
}

// refreshToken tries both ways to send the client's secret. oauth2 would too, but returns only the second error.
func refreshToken(ctx context.Context, client oauth2.Config, secret string) (token *oauth2.Token, err error) {
	styles := []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
	if client.ClientSecret == "" {
		styles = styles[1:]
	}
	for _, style := range styles {
		client.Endpoint.AuthStyle = style
		token, err = client.TokenSource(ctx, &oauth2.Token{RefreshToken: secret}).Token()
		refusal := findRefusal(err)
		if refusal == nil {
			break
		} else if slices.Contains(accessEndedCodes, refusal.ErrorCode) {
			return nil, fmt.Errorf("%w: %s %s", errAccessEnded, refusal.ErrorCode, refusal.ErrorDescription)
		}
	}
	return token, err
}

// checkAccessToken asks for the user info, while token is valid. RFC 6750, 3.1, answers a revoked one with 401.
func (d *discovery) checkAccessToken(ctx context.Context, token *oauth2.Token) error {
	if d.UserInfoEndpoint() == "" || !token.Valid() {
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, d.UserInfoEndpoint(), nil)
	if err != nil {
		return err
	}
	token.SetAuthHeader(request)
	response, err := d.client.Do(request)
	if err != nil {
		return err
	}
	_ = response.Body.Close() // Only the status counts.
	switch response.StatusCode {
	case http.StatusOK:
		return nil
	case http.StatusUnauthorized:
		return fmt.Errorf("%w: the access token is refused", errAccessEnded)
	}
	return fmt.Errorf("the user info has the status %s", response.Status)
}

// confirmGroups compares the groups of open with those that come with a refreshed token. OpenID Connect Core 1.0, 12.2,
// lets that lack the ID token, so an absent claim proves nothing.
func (p *Provider) confirmGroups(ctx context.Context, d *discovery, token *oauth2.Token, open *monitoredSession) error {
	claims := map[string]any{}
	if token.Extra("id_token") != nil {
		idToken, idClaims, err := p.verifyIDToken(ctx, d, token)
		if err != nil {
			return err
		} else if idToken.Subject != open.Subject {
			return errors.New("the refreshed ID token has another subject")
		}
		claims = idClaims
	}
	if claims[p.settings.GroupsClaim] == nil {
		if err := d.addUserInfo(ctx, token, open.Subject, claims); err != nil || claims[p.settings.GroupsClaim] == nil {
			return err
		}
	}
	groups, err := p.readGroups(claims)
	if removed := subtract(open.Groups, groups); err == nil && len(removed) > 0 {
		return fmt.Errorf("%w: the user has left the groups %q", errAccessEnded, removed)
	}
	return err
}
