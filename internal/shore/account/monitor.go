package account

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/shore/audit"
)

const (
	// ConfirmationInterval is the time between two calls of Monitor.ConfirmSessions.
	ConfirmationInterval = 2 * time.Minute
	// maxConfirmationCount limits the concurrent requests to the provider.
	maxConfirmationCount = 4
	sessionFileSuffix    = ".json"
	// consentFileSuffix follows the hash of a provider that issues refresh tokens only with prompt=consent.
	consentFileSuffix = ".consent"
)

// monitoredSession is the file of a session. Token is a secret of the twin that has signed it.
type monitoredSession struct {
	ID       string        `json:"id"`
	Provider string        `json:"provider"`
	Actor    string        `json:"actor"`
	Subject  string        `json:"subject"`
	Groups   []string      `json:"groups"`
	End      time.Time     `json:"end"`
	Token    *oauth2.Token `json:"token"`
	// HasStableToken means that the last refresh has not rotated Token. HasPendingRotation means that a refresh whose
	// response is not stored can have rotated it.
	HasStableToken     bool `json:"has_stable_token,omitempty"`
	HasPendingRotation bool `json:"has_pending_rotation,omitempty"`
	// GroupsSource is where a confirmation gets the groups, or empty if that is unknown.
	GroupsSource string `json:"groups_source,omitempty"`
	// GroupsClaim is the setting at the sign-in. Token can lack the scope of a later one.
	GroupsClaim string `json:"groups_claim"`
}

func (s *monitoredSession) encode() []byte {
	data, _ := json.Marshal(s) // Its fields always encode.
	return data
}

// Monitor signs out the sessions of one twin whose users the provider no longer accepts. A session outlasts a provider
// that does not answer.
type Monitor struct {
	// Directory has a file for each session.
	Directory string
	Log       *audit.Log
	Logger    *slog.Logger
}

func (m *Monitor) getSessionPath(id string) string {
	return filepath.Join(m.Directory, id+sessionFileSuffix)
}

func (m *Monitor) getConsentPath(provider *Provider) string {
	return filepath.Join(m.Directory, getProviderHash(provider.settings)+consentFileSuffix)
}

// LoadConsent precedes Provider.Start. It makes provider ask for consent if that was needed before a restart.
func (m *Monitor) LoadConsent(provider *Provider) {
	if _, err := os.Stat(m.getConsentPath(provider)); err == nil {
		provider.needsConsent.Store(true)
	}
}

// AddSession follows Sessions.Start for user, a result of provider.
func (m *Monitor) AddSession(ctx context.Context, provider *Provider, user *User, principal *Principal) error {
	open := &monitoredSession{
		ID: principal.Session, Provider: getProviderHash(provider.settings), Actor: principal.Name,
		Subject: user.Subject, Groups: selectListedGroups(provider.settings, user), End: principal.Expiry,
		Token: user.token, GroupsClaim: provider.settings.GroupsClaim,
	}
	if user.token.RefreshToken == "" {
		m.Logger.Warn("the identity provider has issued no refresh token, which can shorten the session; if that "+
			"recurs, allow that grant for the client", "actor", principal.Name, "end", principal.Expiry)
	} else {
		open.Token = &oauth2.Token{RefreshToken: user.token.RefreshToken}
		open.GroupsSource = userInfoSource
		if user.hasGroupsInIDToken {
			// Only a refresh shows whether later ID tokens have the claim too. After a failure, the next one does.
			ctx, cancel := context.WithTimeout(ctx, providerTimeout)
			defer cancel()
			open.GroupsSource = ""
			_ = provider.confirmAccess(ctx, open, func() error { return nil })
		}
		// A provider that refuses prompt=consent never gets here, so a restart ends its refusals.
		if provider.needsConsent.Load() {
			if err := atomicfile.Write(m.getConsentPath(provider), nil); err != nil {
				return err
			}
		}
	}
	return atomicfile.Write(m.getSessionPath(open.ID), open.encode())
}

// ConfirmSessions asks provider, which is nil without one, about each open session. Calls must not overlap.
func (m *Monitor) ConfirmSessions(ctx context.Context, provider *Provider) {
	entries, err := os.ReadDir(m.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.Logger.Error("the sessions cannot be confirmed", "error", err)
	}
	var running errgroup.Group
	running.SetLimit(maxConfirmationCount)
	for _, entry := range entries {
		if ctx.Err() != nil || !strings.HasSuffix(entry.Name(), sessionFileSuffix) {
			continue
		}
		running.Go(func() error {
			return m.confirmSession(ctx, provider, filepath.Join(m.Directory, entry.Name()))
		})
	}
	if err := running.Wait(); err != nil && ctx.Err() == nil {
		m.Logger.Warn("a session stays open without the identity provider's confirmation", "error", err)
	}
	if err := m.endLostSessions(ctx, provider); err != nil && ctx.Err() == nil {
		m.Logger.Warn("a session whose file is lost can stay open", "error", err)
	}
}

// endLostSessions signs out the sessions whose files this twin has lost, because nobody can confirm them any more. It
// does so only while provider is available for a new sign-in.
func (m *Monitor) endLostSessions(ctx context.Context, provider *Provider) error {
	if provider == nil {
		return nil
	}
	signIns, err := m.Log.ListOpenSignIns(provider.settings.SessionLifetime)
	for _, event := range signIns {
		path := m.getSessionPath(event.Session)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err := provider.checkAvailability(ctx); err != nil {
			return err
		}
		lost := &monitoredSession{ID: event.Session, Actor: event.Actor}
		err = errors.Join(err, m.signOut(lost, path, "its file is lost"))
	}
	return err
}

func (m *Monitor) confirmSession(ctx context.Context, provider *Provider, path string) error {
	var open monitoredSession
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	err = json.Unmarshal(data, &open)
	switch {
	case err != nil || open.Token == nil:
		open.ID = strings.TrimSuffix(filepath.Base(path), sessionFileSuffix)
		return m.signOut(&open, path, "its file is damaged")
	case time.Now().After(open.End) || m.Log.IsSignedOut(open.ID):
		return os.Remove(path)
	// These settings can be provisional, and the session's tokens are for no other provider.
	case provider == nil || getProviderHash(provider.settings) != open.Provider:
		return nil
	}
	err = provider.confirmAccess(ctx, &open, func() (err error) {
		if next := open.encode(); !bytes.Equal(next, data) {
			if err = atomicfile.Write(path, next); err == nil {
				data = next
			}
		}
		return err
	})
	if errors.Is(err, errAccessEnded) {
		return m.signOut(&open, path, err.Error())
	}
	return err
}

func (m *Monitor) signOut(open *monitoredSession, path, reason string) error {
	err := m.Log.Record(audit.Event{Kind: audit.SignOut, Actor: open.Actor, Session: open.ID, Details: reason})
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}
