package uaclient

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

const (
	sessionFile    = "session.json"
	sessionVersion = 1
)

// credentials reactivates a session.
type credentials struct {
	// Token is nil without a session.
	Token                    *ua.NodeID
	Nonce, ServerCertificate []byte
	// MaxRequestSize is 0 if the session states no limit.
	MaxRequestSize uint32
}

// sessionState is what the server holds for the client. Its exported fields are the content of sessionFile.
type sessionState struct {
	Version int
	URL     string
	credentials
	ServerStartTime time.Time
	Subscriptions   []*subscription
	// Items is keyed by client handle. Handles are random, so that an item which the client has forgotten
	// cannot deliver its values to another.
	Items map[uint32]*Item
	// DefinitionHashes identifies the last known definition of each structure, by the node of its data type.
	DefinitionHashes map[string]uint64
	// IsFinal means that the client has stopped, so that each subscription's CommittedSequence is current.
	IsFinal bool
	// needsTransfer means that Subscriptions belong to an earlier session.
	needsTransfer bool
	// followsCrash means that each item's LastHash is outdated, and can miss a value that is reported again.
	followsCrash bool
}

// loadSession starts without a session if the file is not usable. That loses only the server's queued samples.
func (c *Client) loadSession() {
	c.session = sessionState{
		Version: sessionVersion, URL: c.options.URL, Items: map[uint32]*Item{}, DefinitionHashes: map[string]uint64{},
	}
	if !c.options.KeepsSession {
		return
	}
	var saved sessionState
	text, err := os.ReadFile(filepath.Join(c.options.Directory, sessionFile))
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.options.Logger.Warn("cannot read the previous OPC UA session; starting a new one", "error", err)
	}
	if err != nil || saved.Version != sessionVersion || saved.URL != c.options.URL || saved.Items == nil {
		return
	}
	for _, s := range saved.Subscriptions {
		if !saved.IsFinal {
			s.CommittedSequence = 0
		}
		s.NextSequence = s.CommittedSequence
	}
	for _, item := range saved.Items {
		item.receivedHash = item.LastHash
	}
	if saved.DefinitionHashes == nil {
		saved.DefinitionHashes = c.session.DefinitionHashes
	}
	saved.followsCrash = !saved.IsFinal
	if c.session = saved; saved.followsCrash {
		c.loadSequences()
	}
}

func (c *Client) saveSession(isFinal bool) {
	if !c.options.KeepsSession || c.session.Token == nil {
		return
	}
	c.session.IsFinal = isFinal
	text, err := json.Marshal(&c.session)
	if err == nil {
		err = atomicfile.Write(filepath.Join(c.options.Directory, sessionFile), text)
	}
	if err != nil {
		c.options.Logger.Warn("cannot save the OPC UA session, so a restart loses the queued samples", "error", err)
	}
}
