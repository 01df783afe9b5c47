// Package rollout is the operator's end of a rollout: it publishes the revision of a deployment directory, follows its
// progress, and undoes it.
package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api"
)

const (
	// queryTimeout exceeds the time for which a twin waits for the catalog and for its peers.
	queryTimeout = 4 * time.Second
	// transferTimeout exceeds the time for which a twin tries to publish.
	transferTimeout = 30 * time.Second
	// quorumTimeout is how long the twins are asked again while none can answer, as during an election.
	quorumTimeout = 15 * time.Second
	pollInterval  = 250 * time.Millisecond
	// defaultTokenName is the file that is used without the authority's key.
	defaultTokenName = "admin.token"
)

// twinClient calls one twin.
type twinClient = twinsyncv1connect.RolloutServiceClient

// Options say how to reach a deployment's twins.
type Options struct {
	Directory string
	// URLs defaults to the addresses in the plan.
	URLs []string
	// TokenFile defaults to a token that the authority's key signs, or without that key to defaultTokenName.
	TokenFile string
}

// Connection calls the twins of the deployment in a directory. It is not safe for concurrent use.
type Connection struct {
	options Options
	applied *deploy.Applied
	// clientOptions has no Token if the authority signs one for each call.
	clientOptions client.Options
	transport     failover.Transport
	// preferred is the index of the twin that has answered last.
	preferred int
}

// Connect reads the directory. It opens no connection.
func Connect(options Options) (*Connection, error) {
	c := &Connection{options: options}
	return c, c.loadDirectory()
}

func (c *Connection) loadDirectory() (err error) {
	if c.applied != nil {
		c.Close()
	}
	options := c.options
	if c.applied, err = deploy.LoadApplied(options.Directory); err != nil {
		return err
	}
	urls := options.URLs
	if len(urls) == 0 {
		for _, twin := range c.applied.Topology.Nodes {
			urls = append(urls, twin.GetAPIURL())
		}
	}
	c.clientOptions = client.Options{URLs: urls}
	if options.TokenFile != "" || c.applied.Authority == nil {
		tokenFile := cmp.Or(options.TokenFile, filepath.Join(options.Directory, defaultTokenName))
		if c.clientOptions, err = (client.Discovery{URLs: urls, TokenFile: tokenFile}).FindOptions(); err != nil {
			return err
		}
	}
	// Under this name a twin presents its own credential, whatever its api_certificate.
	c.clientOptions.TLSConfig, err = pki.LoadTwinTLSConfig(c.applied.ClientAuthorityPath, api.ForwardServerName)
	if err != nil {
		return err
	}
	c.clientOptions.Timeout, c.transport = queryTimeout, failover.NewTransport(c.clientOptions.TLSConfig)
	// The client refuses a URL that would expose the token.
	_, err = client.New(c.clientOptions)
	return err
}

// Close closes the idle connections.
func (c *Connection) Close() { c.transport.CloseIdleConnections() }

func (c *Connection) getClientOptions() (options client.Options, err error) {
	options = c.clientOptions
	if options.Token == "" {
		options.Token, err = c.applied.Authority.SignBearer(time.Now())
	}
	return options, err
}

// askEachTwin calls ask for one twin after the other, until one succeeds or gives a refusal that all would give.
func (c *Connection) askEachTwin(
	ctx context.Context, timeout time.Duration, ask func(context.Context, twinClient) error,
) (isFinal bool, _ error) {
	options, err := c.getClientOptions()
	if err != nil {
		return true, err
	}
	ctx = failover.WithHeader(ctx, http.Header{"Authorization": {"Bearer " + options.Token}})
	var problems []error
	for range options.URLs {
		url := options.URLs[c.preferred]
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err := ask(attempt, twinsyncv1connect.NewRolloutServiceClient(c.transport, url))
		cancel()
		switch connect.CodeOf(err) {
		case connect.CodeAborted, connect.CodeInvalidArgument, connect.CodeFailedPrecondition,
			connect.CodeUnauthenticated, connect.CodePermissionDenied:
			return true, errors.New(failover.GetMessage(err))
		}
		if err == nil {
			return true, nil
		}
		problems = append(problems, fmt.Errorf("%s: %s", url, failover.GetMessage(err)))
		c.preferred = (c.preferred + 1) % len(options.URLs)
	}
	return false, errors.Join(problems...)
}

// askCatalog repeats askEachTwin for up to quorumTimeout.
func (c *Connection) askCatalog(
	ctx context.Context, timeout time.Duration, ask func(context.Context, twinClient) error,
) error {
	for deadline := clock.Now() + quorumTimeout; ; {
		isFinal, err := c.askEachTwin(ctx, timeout, ask)
		if isFinal {
			return err
		} else if clock.Now() > deadline || !clock.Sleep(ctx, pollInterval) {
			return fmt.Errorf("no twin reaches the catalog; install a twin's directory instead:\n%w", err)
		}
	}
}
