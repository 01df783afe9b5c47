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

const (
	// unconfirmedLifetime limits a session for which the provider has issued no refresh token.
	unconfirmedLifetime = time.Hour
	// refreshTimeout is long, because the response can have the only copy of a rotated refresh token.
	refreshTimeout = 2 * time.Minute
	// invalidGrantCode is the error code for a revoked refresh token, and for one that a rotation has replaced.
	invalidGrantCode = "invalid_grant"
)

// The values of monitoredSession.GroupsSource.
const idTokenSource, userInfoSource = "id_token", "user_info"

// errAccessEnded marks the provider's statement that a user no longer has the access of a session.
var errAccessEnded = errors.New("the identity provider has ended the access")

// accessEndedCodes holds the error codes of a token endpoint that are about the user. The first is that of RFC 6749,
// 5.2. The others are those of its 4.1.2.1 and of OpenID Connect Core 1.0, 3.1.2.6, which some providers use here too.
var accessEndedCodes = []string{invalidGrantCode, "access_denied", "interaction_required", "login_required"}

// unknownOutcomeStatuses holds the statuses that can follow a request which the provider has executed.
var unknownOutcomeStatuses = []int{http.StatusInternalServerError, http.StatusBadGateway, http.StatusGatewayTimeout}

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

// checkAvailability repeats the discovery, which changes nothing at the provider.
func (p *Provider) checkAvailability(ctx context.Context) error {
	d, err := p.discover(ctx)
	if err == nil {
		_, err = oidc.NewProvider(oidc.ClientContext(ctx, d.client), p.settings.Issuer)
	}
	return err
}

// confirmAccess asks the provider about the user of open. It updates open, and calls save after each change, and before
// each request that can invalidate the token. Only errAccessEnded is an answer.
func (p *Provider) confirmAccess(ctx context.Context, open *monitoredSession, save func() error) error {
	d, client, err := p.newClient(ctx)
	if err != nil {
		return err
	}
	ctx = oidc.ClientContext(ctx, d.client)
	if open.Token.RefreshToken == "" {
		return d.checkAccessToken(ctx, open.Token)
	}
	hadLostResponse := open.HasPendingRotation
	if !open.HasStableToken {
		if err := p.checkAvailability(ctx); err != nil {
			return err
		}
		open.HasPendingRotation = true
		if err := save(); err != nil {
			return err
		}
	}
	refreshClient := &http.Client{Transport: d.client.Transport, Timeout: refreshTimeout}
	token, err := refreshToken(oidc.ClientContext(ctx, refreshClient), *client, open.Token.RefreshToken)
	switch failure, hasResponse := errors.AsType[*oauth2.RetrieveError](err); {
	case err == nil:
		open.HasStableToken, open.HasPendingRotation = token.RefreshToken == open.Token.RefreshToken, false
		open.Token = &oauth2.Token{RefreshToken: token.RefreshToken}
		if err = save(); err == nil {
			err = p.confirmGroups(ctx, d, token, open)
		}
	case hadLostResponse && errors.Is(err, errAccessEnded) && failure.ErrorCode == invalidGrantCode:
		open.Token = &oauth2.Token{}
		err = fmt.Errorf("the refresh token of %s is refused, possibly because a lost response has rotated it; "+
			"the provider can no longer end that session, but oidc.blocked_users can", open.Actor)
	case hasResponse && !slices.Contains(unknownOutcomeStatuses, failure.Response.StatusCode):
		open.HasPendingRotation = hadLostResponse
	}
	return errors.Join(err, save())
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
			return nil, fmt.Errorf("%w: %w", errAccessEnded, refusal)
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

// confirmGroups compares the groups of open with those that come with a refreshed token. A provider can omit an empty
// claim, but OpenID Connect Core 1.0, 12.2, also lets it omit the ID token or its optional claims. So an absent claim
// means no group only in open.GroupsSource.
func (p *Provider) confirmGroups(ctx context.Context, d *discovery, token *oauth2.Token, open *monitoredSession) error {
	if open.GroupsClaim != p.settings.GroupsClaim {
		open.GroupsClaim, open.GroupsSource = p.settings.GroupsClaim, ""
	}
	claims, hasIDToken := map[string]any{}, token.Extra("id_token") != nil
	if hasIDToken {
		idToken, idClaims, err := p.verifyIDToken(ctx, d, token)
		if err != nil {
			return err
		} else if idToken.Subject != open.Subject {
			return errors.New("the refreshed ID token has another subject")
		}
		claims = idClaims
	}
	if claims[p.settings.GroupsClaim] != nil {
		open.GroupsSource = idTokenSource
	} else if err := d.addUserInfo(ctx, token, open.Subject, claims); err != nil {
		return err
	} else if claims[p.settings.GroupsClaim] != nil {
		open.GroupsSource = userInfoSource
	} else if open.GroupsSource == "" || open.GroupsSource == idTokenSource && !hasIDToken {
		return nil
	}
	groups, err := p.readGroups(claims)
	if err != nil && !errors.Is(err, errGroupsAbsent) {
		return fmt.Errorf("the claim %q of %s %w", p.settings.GroupsClaim, open.Actor, err)
	} else if removed := subtract(open.Groups, groups); len(removed) > 0 {
		return fmt.Errorf("%w: the user has left the groups %q", errAccessEnded, removed)
	}
	return nil
}
