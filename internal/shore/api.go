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

// startAPI serves the API at address until n.api is shut down.
func (n *Node) startAPI(address string, settings config.Twin) (err error) {
	certificate, roots := n.credential.Certificate, n.credential.Roots
	if settings.APICertificate != "" {
		if certificate, err = tls.LoadX509KeyPair(settings.APICertificate, settings.APICertificate); err != nil {
			return fmt.Errorf("load api_certificate: %w", err)
		}
		// The other nodes' API certificates then come from an authority that the system trusts.
		if roots, err = x509.SystemCertPool(); err != nil {
			return fmt.Errorf("load the system's certificate authorities: %w", err)
		}
	}
	var tlsConfig *tls.Config
	if !config.IsLoopback(address) {
		tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}}
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("listen for API clients: %w", err)
	}
	n.api = api.New(api.Options{
		Backend:     n,
		IsConnected: n.hasGatewaySessions,
		Tokens:      settings.Tokens,
		LagLimits:   settings.LagLimits.Resolve(),
		ForwardTLS:  &tls.Config{RootCAs: roots},
		Logger:      n.logger,
		MemoryBytes: settings.APIMemoryMiB << 20,
		Fallback:    dashboard.NewHandler(settings.DemoURL),
	})
	n.workers.Go(func() {
		if err := n.api.Serve(listener, tlsConfig); err != nil {
			n.logger.Error("API listener stopped", "error", err)
		}
	})
	return nil
}
