package shore

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/api"
	"twinsync.example/twinsync/internal/shore/api/dashboard"
)

// apiCredential is what the API presents to its clients, and what it trusts when it forwards a request.
type apiCredential struct {
	certificate tls.Certificate
	roots       *x509.CertPool
}

// loadAPICredential reads the file at path, or returns the node's own credential if path is empty.
func (n *Node) loadAPICredential(path string) (*apiCredential, error) {
	if path == "" {
		return &apiCredential{n.credential.Certificate, n.credential.Roots}, nil
	}
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load api_certificate %s: %w", path, err)
	}
	// The other nodes' API certificates then come from an authority that the system trusts.
	roots, err := x509.SystemCertPool()
	if err != nil {
		return nil, fmt.Errorf("load the system's certificate authorities: %w", err)
	}
	return &apiCredential{certificate, roots}, nil
}

// setAPICredential applies to new connections. Open ones continue.
func (n *Node) setAPICredential(credential *apiCredential) {
	n.apiCertificate.Store(&credential.certificate)
	n.api.SetCertificateExpiry(credential.certificate.Leaf.NotAfter)
	n.api.SetForwardTLS(&tls.Config{RootCAs: credential.roots})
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
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				return n.apiCertificate.Load(), nil
			},
		}
	}
	listener, err := net.Listen("tcp", settings.Listen.API)
	if err != nil {
		return fmt.Errorf("listen for API clients: %w", err)
	}
	n.api = api.New(api.Options{
		Backend:     n,
		IsConnected: func() bool { return n.hasGatewaySessions() && len(n.link.ListStalledGateways()) == 0 },
		Tokens:      settings.Tokens,
		LagLimits:   settings.LagLimits.Resolve(),
		MemoryBytes: settings.APIMemoryMiB << 20,
		Fallback:    dashboard.NewHandler(settings.DemoURL),
		Logger:      n.logger,
	})
	n.api.SetPlannedNodes(settings.Planned)
	n.setAPICredential(credential)
	n.workers.Go(func() {
		if err := n.api.Serve(listener, tlsConfig); err != nil {
			n.logger.Error("API listener stopped", "error", err)
		}
	})
	return nil
}
