// Package uaclient is an OPC UA client whose subscriptions outlive its connections and its process, and whose requests
// keep to the server's limits. It uses gopcua's secure channel directly, because that library's client hides the
// limits in bytes, the session's token and the keep-alives.
package uaclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uacp"
	"github.com/gopcua/opcua/uasc"
)

const (
	// Lifetime is how long the server is asked to keep the session, its subscriptions and their queued samples.
	Lifetime = time.Minute
	// closeTimeout limits the requests that follow the end of a context.
	closeTimeout = time.Second
)

// busyCodes say that a server may accept the same request later.
var busyCodes = []ua.StatusCode{ua.StatusBadTCPServerTooBusy, ua.StatusBadResourceUnavailable, ua.StatusBadOutOfMemory}

// Options configures a Client.
type Options struct {
	URL                string
	SecurityMode       ua.MessageSecurityMode
	Username, Password string
	// InsecurePassword allows sending Password to an unverified server, or without encryption.
	InsecurePassword bool
	// ServerCertificate is the path of the server's certificate. Without it, the first one is pinned in Directory.
	ServerCertificate string
	// Directory holds the client's certificate, and the session if KeepsSession.
	Directory string
	// KeepsSession makes Disconnect leave the session on the server, for the next Client with the same Directory.
	KeepsSession bool
	// Timeout limits a connection attempt and a request.
	Timeout time.Duration
	// PublishingInterval is requested for each subscription, and ScanInterval is the expected period of a value.
	PublishingInterval, ScanInterval time.Duration
	// Now gives the local times of a Message.
	Now    func() time.Time
	Logger *slog.Logger
}

// Client has one session with one server. Read, ReadValues and Decode may run beside the other methods, between
// Connect and Disconnect.
type Client struct {
	options Options
	session sessionState
	// conn and channel are nil while the client is disconnected.
	conn    *uacp.Conn
	channel *uasc.SecureChannel
	// maxMessageSize is the server's limit for a request, in bytes.
	maxMessageSize int
	limits         serverLimits
	// valueSize is a power of two that covers the encoding of each notification so far.
	valueSize atomic.Int64
	// types holds the newest definitions.
	types atomic.Pointer[typeCache]
	// hasSetItems means that SetItems has succeeded.
	hasSetItems bool
	receiver
}

// New returns a disconnected client, with the session that an earlier one has left in options.Directory.
func New(options Options) *Client {
	c := &Client{options: options}
	c.unchecked, c.createdAt = map[*Item][]*Change{}, time.Now()
	c.valueSize.Store(minValueSize)
	c.types.Store(new(typeCache))
	c.loadSession()
	return c
}

// Connect reactivates the session, or else creates one and transfers the subscriptions to it (OPC 10000-4,
// "Re-establishing connections"). TakeLossCount then includes each subscription that the server no longer has.
func (c *Client) Connect(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			c.closeChannel()
		}
	}()
	identity, err := c.openChannel(ctx)
	if err != nil {
		return err
	}
	isNew := c.session.Token == nil
	if !isNew {
		err = c.activateSession(ctx, identity)
	}
	if isNew = isNew || isRefusal(err); isNew {
		isPermanent := err != nil && !hasCode(err, busyCodes...)
		// The old session may be what leaves no room, and each request that names it restarts its timeout.
		if err = c.createSession(ctx, identity); isPermanent && hasCode(err, ua.StatusBadTooManySessions) {
			c.session.credentials = credentials{}
		}
	}
	if hasCode(err, ua.StatusBadTooManySessions) {
		return fmt.Errorf("the server has no room for a session; an earlier one expires after %v: %w", Lifetime, err)
	}
	if err != nil {
		return fmt.Errorf("open a session (check the user, and that the server trusts %s): %w",
			filepath.Join(c.options.Directory, clientCertificateFile), err)
	}
	c.session.needsTransfer = c.session.needsTransfer || isNew
	startTime, err := c.ReadVariable(ctx, id.Server_ServerStatus_StartTime)
	if err != nil {
		return err
	}
	// A restarted server can have given the token and the subscriptions' IDs to another client.
	if started, _ := GetValue(startTime).(time.Time); !started.Equal(c.session.ServerStartTime) {
		c.forgetSubscriptions(c.session.Subscriptions...)
		c.dropRounds()
		clear(c.session.Items)
		c.types.Store(new(typeCache))
		isForeign := !isNew && !c.session.ServerStartTime.IsZero()
		if c.session.ServerStartTime = started; isForeign {
			c.session.Token = nil
			c.closeChannel()
			return c.Connect(ctx)
		}
	}
	defer c.saveSession(false)
	if err := c.readLimits(ctx); err != nil {
		return fmt.Errorf("read the server's limits: %w", err)
	}
	return c.resumeSubscriptions(ctx)
}

// createSession keeps the previous session if it fails, because the refusal of that one may be temporary.
func (c *Client) createSession(ctx context.Context, identity *identity) (err error) {
	previous, nonce := c.session.credentials, make([]byte, 32)
	defer func() {
		if err != nil {
			c.session.credentials = previous
		}
	}()
	_, _ = rand.Read(nonce) // It never fails.
	c.session.credentials = credentials{}
	response, err := send[*ua.CreateSessionResponse](ctx, c, &ua.CreateSessionRequest{
		ClientDescription: &ua.ApplicationDescription{
			ApplicationURI: identity.applicationURI, ProductURI: "urn:twinsync",
			ApplicationName: ua.NewLocalizedText("twinsync"), ApplicationType: ua.ApplicationTypeClient,
		},
		EndpointURL: c.options.URL, SessionName: "twinsync-" + rand.Text(), ClientNonce: nonce,
		ClientCertificate: identity.channel.Certificate, RequestedSessionTimeout: float64(Lifetime.Milliseconds()),
	})
	if err != nil {
		return err
	}
	c.session.credentials = credentials{
		Token: response.AuthenticationToken, Nonce: response.ServerNonce,
		MaxRequestSize: response.MaxRequestMessageSize,
	}
	// The signature is checked against the verified certificate, and not against the one in the response.
	err = c.channel.VerifySessionSignature(identity.channel.RemoteCertificate, nonce,
		response.ServerSignature.Signature)
	if err == nil {
		c.session.ServerCertificate = identity.channel.RemoteCertificate
		if len(response.ServerCertificate) > 0 && (c.options.SecurityMode == ua.MessageSecurityModeNone ||
			uasc.SameCertificate(response.ServerCertificate, identity.channel.RemoteCertificate)) {
			c.session.ServerCertificate = response.ServerCertificate // It may be a chain, which the server expects.
		}
		err = c.activateSession(ctx, identity)
	}
	if err != nil {
		c.closeSession(ctx, true)
	}
	return err
}

func (c *Client) activateSession(ctx context.Context, identity *identity) error {
	certificate, nonce := c.session.ServerCertificate, c.session.Nonce
	if c.options.SecurityMode != ua.MessageSecurityModeNone &&
		!uasc.SameCertificate(certificate, identity.channel.RemoteCertificate) {
		return ua.StatusBadSessionIDInvalid
	}
	signature, algorithm, err := c.channel.NewSessionSignature(certificate, nonce)
	if err != nil {
		return err
	}
	var token any = &ua.AnonymousIdentityToken{PolicyID: identity.policy.PolicyID}
	if c.options.Username != "" {
		user := &ua.UserNameIdentityToken{PolicyID: identity.policy.PolicyID, UserName: c.options.Username}
		policyURI := cmp.Or(identity.policy.SecurityPolicyURI, identity.channel.SecurityPolicyURI)
		user.Password, user.EncryptionAlgorithm, err =
			c.channel.EncryptUserPassword(policyURI, c.options.Password, certificate, nonce)
		if token = user; err != nil {
			return err
		}
	}
	response, err := send[*ua.ActivateSessionResponse](ctx, c, &ua.ActivateSessionRequest{
		ClientSignature: &ua.SignatureData{Algorithm: algorithm, Signature: signature}, LocaleIDs: []string{"en-us"},
		UserIdentityToken: ua.NewExtensionObject(token), UserTokenSignature: &ua.SignatureData{},
	})
	if err == nil {
		c.session.Nonce = response.ServerNonce
	}
	return err
}

// closeSession ignores a failure, after which the session expires.
func (c *Client) closeSession(ctx context.Context, deletesSubscriptions bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_, _ = send[*ua.CloseSessionResponse](ctx, c, &ua.CloseSessionRequest{DeleteSubscriptions: deletesSubscriptions})
}

// Disconnect follows each successful Connect. It leaves the session on the server, unless isLast and not KeepsSession.
func (c *Client) Disconnect(ctx context.Context, isLast bool) {
	c.stopPolls()
	c.recordMetadata()
	if c.saveSession(true); isLast && !c.options.KeepsSession {
		c.closeSession(ctx, true)
	}
	c.closeChannel()
}

// ReleaseSession precedes the last Disconnect. It closes the session if a Client with next cannot activate it, so that
// it leaves room for another. The subscriptions stay if the server may transfer them to that one.
func (c *Client) ReleaseSession(ctx context.Context, next *Options) {
	own := &c.options
	isSameOwner := next.URL == own.URL && next.Username == own.Username
	if isSameOwner && next.SecurityMode == own.SecurityMode {
		return
	}
	c.stopPolls()
	// Only a certificate identifies an anonymous user (OPC 10000-4, "TransferSubscriptions").
	hasCertificates := min(next.SecurityMode, own.SecurityMode) > ua.MessageSecurityModeNone
	c.closeSession(ctx, !isSameOwner || own.Username == "" && !hasCertificates)
}

// isRefusal reports whether err is the server's answer to one request, and no failure of the connection.
func isRefusal(err error) bool {
	status, isStatus := errors.AsType[ua.StatusCode](err)
	_, isTransport := errors.AsType[*uacp.Error](err)
	return isStatus && !isTransport && status != ua.StatusBadTimeout
}
