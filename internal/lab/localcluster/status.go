package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/lab/devicehost"
)

const (
	// statusTimeout ends the wait for a paused replica.
	statusTimeout = time.Second
	// readyTimeout covers a slow link, on which the devices' registrations queue.
	readyTimeout = 2 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// tokenTransport adds the bearer token to every request.
type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.Transport.RoundTrip(request)
}

func (c *Cluster) connectReplicas() {
	const connectionsPerReplica = 1024
	c.HTTP = &http.Client{
		Transport: tokenTransport{
			&http.Transport{MaxIdleConnsPerHost: connectionsPerReplica, TLSClientConfig: c.TLSConfig}, c.Token,
		},
	}
	// Compression would only cost CPU on loopback.
	noCompression := connect.WithAcceptCompression("gzip", nil, nil)
	for index, url := range c.APIURLs {
		c.Replicas = append(c.Replicas, twinsyncv1connect.NewTwinServiceClient(c.HTTP, url, noCompression))
		c.Readers = append(c.Readers,
			twinsyncv1connect.NewTwinServiceClient(c.HTTP, c.ReaderURLs[index], noCompression))
	}
}

// GetReplicaStatus returns the site's status at Replicas[index], or an error unless it serves reads.
func (c *Cluster) GetReplicaStatus(ctx context.Context, index int) (*apiv1.SiteStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := c.Replicas[index].GetStatus(ctx, &apiv1.GetStatusRequest{Site: c.Site})
	switch {
	case err != nil:
	case len(response.GetSites()) == 0:
		err = fmt.Errorf("no status: %v", response.GetUnavailableSites())
	case !response.GetSites()[0].GetReplica().GetReady():
		err = errors.New(response.GetSites()[0].GetReplica().GetReason())
	default:
		return response.GetSites()[0], nil
	}
	return nil, fmt.Errorf("the twin at %s is not ready: %w", c.APIURLs[index], err)
}

// GetStatus returns the status of the first replica that answers and serves reads.
func (c *Cluster) GetStatus(ctx context.Context) (*apiv1.SiteStatus, error) {
	type answer struct {
		status *apiv1.SiteStatus
		err    error
	}
	answers := make(chan answer, len(c.Replicas))
	for index := range c.Replicas {
		go func() {
			status, err := c.GetReplicaStatus(ctx, index)
			answers <- answer{status, err}
		}()
	}
	var errs []error
	for range c.Replicas {
		next := <-answers
		if next.err == nil {
			return next.status, nil
		}
		errs = append(errs, next.err)
	}
	return nil, errors.Join(errs...)
}

// findLeader waits out an election, and returns "" if that takes longer than statusTimeout.
func (c *Cluster) findLeader(ctx context.Context) (leader string) {
	_ = WaitUntil(ctx, statusTimeout, func() error {
		status, err := c.GetStatus(ctx)
		leader = status.GetReplica().GetLeader()
		if err == nil && leader == "" {
			err = errors.New("no leader")
		}
		return err
	})
	return leader
}

// findActiveGateway returns the gateway that reported the most devices, or "" if none did.
func (c *Cluster) findActiveGateway(ctx context.Context) string {
	status, _ := c.GetStatus(ctx)
	var active *apiv1.Gateway
	for _, gateway := range status.GetGateways() {
		if gateway.GetDeviceCount() > active.GetDeviceCount() {
			active = gateway
		}
	}
	return active.GetName()
}

// WaitUntil polls condition until it returns nil. After timeout it returns condition's last error.
func WaitUntil(ctx context.Context, timeout time.Duration, condition func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		err := condition()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %v: %w", timeout, err)
		}
		if !clock.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
	}
}

// CheckReplicas returns an error unless all of Replicas serve reads.
func (c *Cluster) CheckReplicas(ctx context.Context) error {
	for index := range c.Replicas {
		if _, err := c.GetReplicaStatus(ctx, index); err != nil {
			return err
		}
	}
	return nil
}

// HasExited reports whether the cluster started the twin of Replicas[index] and that process has ended.
func (c *Cluster) HasExited(index int) bool {
	twins := c.listNodes(RoleTwin)
	return index < len(twins) && twins[index].getCurrent() == nil
}

// CountDevices returns the number of devices whose newest session satisfies isCounted.
func (c *Cluster) CountDevices(isCounted func(devicehost.Session) bool) (count int, err error) {
	devices, err := c.ReadSessions()
	for _, sessions := range devices {
		if len(sessions) > 0 && isCounted(sessions[len(sessions)-1]) {
			count++
		}
	}
	return count, err
}

// startNodes starts the devices once the twins serve. Until then hundreds of them would redial, and
// where the kernel's ephemeral range is wide, one could take a server's port before it is bound.
func (c *Cluster) startNodes(ctx context.Context) error {
	servers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.role == RoleDevice })
	if err := runOnNodes(servers, (*node).start); err != nil {
		return err
	}
	if err := WaitUntil(ctx, readyTimeout, func() error { return c.CheckReplicas(ctx) }); err != nil {
		return err
	}
	if err := runOnNodes(c.listNodes(RoleDevice), (*node).start); err != nil {
		return err
	}
	err := WaitUntil(ctx, readyTimeout, func() error {
		count, err := c.CountDevices(func(session devicehost.Session) bool { return session.IsAccepted })
		if err == nil && count < len(c.Workload.Devices) {
			err = fmt.Errorf("%d of %d devices are registered", count, len(c.Workload.Devices))
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.waitForModels(ctx)
}
