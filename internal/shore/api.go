package shore

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/dashboard"
)

// loadAPICredential reads the file at path, or returns the node's own credential if path is empty.
func (n *Node) loadAPICredential(path string) (*tls.Certificate, error) {
	if path == "" {
		return n.credential.GetCertificate(), nil
	}
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load api_certificate %s: %w", path, err)
	}
	return &certificate, nil
}

// setAPICredential applies to new connections. Open ones continue.
func (n *Node) setAPICredential(certificate *tls.Certificate) {
	n.apiCertificate.Store(certificate)
	n.api.SetCertificateExpiry(certificate.Leaf.NotAfter)
	n.api.SetForwardCredential(n.credential)
}

// selectValidTokens leaves out the revoked tokens, which an older configuration can list.
func (n *Node) selectValidTokens(tokens []config.Token) (valid []config.Token) {
	for _, token := range tokens {
		if slices.Contains(n.credential.ListRevoked(), strings.ToLower(token.SHA256)) {
			n.logger.Error("ignoring a revoked token; replace it with `apply --revoke`", "token", token.Name)
		} else {
			valid = append(valid, token)
		}
	}
	return valid
}

// startAPI serves the API until n.api is shut down.
func (n *Node) startAPI(settings config.Twin) error {
	credential, err := n.loadAPICredential(settings.APICertificate)
	if err != nil {
		return err
	}
	var tlsConfig *tls.Config
	if !config.IsLoopback(settings.Listen.API) {
		tlsConfig = &tls.Config{
			GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
				if hello.ServerName == api.ForwardServerName {
					return n.credential.GetCertificate(), nil
				}
				return n.apiCertificate.Load(), nil
			},
		}
	}
	listener, err := net.Listen("tcp", settings.Listen.API)
	if err != nil {
		return fmt.Errorf("listen for API clients: %w", err)
	}
	n.api = api.New(api.Options{
		Backend:         n,
		AwaitsTokens:    n.awaitsTokens,
		MayBeOutdated:   n.mayBeOutdated,
		Rollouts:        rolloutService{n},
		Credential:      n.credential,
		OIDC:            settings.OIDC,
		Audit:           n.audit,
		SessionMonitor:  n.newSessionMonitor(),
		CopyAuditLogs:   n.copyAuditLogs,
		ToleratesStop:   n.toleratesStop,
		Tokens:          n.selectValidTokens(settings.Tokens),
		Labels:          *n.labels.Load(),
		HistoryThrottle: &n.load.historyReads,
		MemoryBytes:     settings.APIMemoryMiB << 20,
		Fallback:        dashboard.NewHandler(settings.DemoURL),
		Logger:          n.logger,
	})
	n.setAPICredential(credential)
	n.workers.Go(func() {
		if err := n.api.Serve(listener, tlsConfig); err != nil {
			n.logger.Error("API listener stopped", "error", err)
		}
	})
	return nil
}
