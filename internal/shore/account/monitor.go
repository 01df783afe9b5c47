package account

import (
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
}

// Monitor signs out the sessions of one twin whose users the provider no longer accepts. A session outlasts a provider
// that does not answer.
type Monitor struct {
	// Directory has a file for each session.
	Directory string
	Log       *audit.Log
	Logger    *slog.Logger
}

func (m *Monitor) writeSession(open *monitoredSession) error {
	data, _ := json.Marshal(open) // Its fields always encode.
	return atomicfile.Write(filepath.Join(m.Directory, open.ID+sessionFileSuffix), data)
}

// AddSession follows Sessions.Start for user, a result of provider.
func (m *Monitor) AddSession(provider *Provider, user *User, principal *Principal) error {
	token := user.token
	if token.RefreshToken != "" {
		token = &oauth2.Token{RefreshToken: token.RefreshToken}
	} else {
		m.Logger.Warn("the identity provider has issued no refresh token, which can shorten the session; if that "+
			"recurs, allow that grant for the client", "actor", principal.Name, "end", principal.Expiry)
	}
	return m.writeSession(&monitoredSession{
		ID: principal.Session, Provider: getProviderHash(provider.settings), Actor: principal.Name,
		Subject: user.Subject, Groups: selectListedGroups(provider.settings, user), End: principal.Expiry, Token: token,
	})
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
	former := open.Token.RefreshToken
	if err = provider.confirmAccess(ctx, &open); errors.Is(err, errAccessEnded) {
		return m.signOut(&open, path, err.Error())
	} else if open.Token.RefreshToken != former {
		err = errors.Join(err, m.writeSession(&open))
	}
	return err
}

func (m *Monitor) signOut(open *monitoredSession, path, reason string) error {
	err := m.Log.Record(audit.Event{Kind: audit.SignOut, Actor: open.Actor, Session: open.ID, Details: reason})
	if err != nil {
		return err
	}
	return os.Remove(path)
}
