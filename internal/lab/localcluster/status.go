package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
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

// GetReplicaStatus returns the site's status at Replicas[index], or an error unless it serves reads.
func (s *Site) GetReplicaStatus(ctx context.Context, index int) (*apiv1.SiteStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	response, err := s.Replicas[index].GetStatus(ctx, &apiv1.GetStatusRequest{Site: s.Name})
	switch {
	case err != nil:
	case len(response.GetSites()) == 0:
		err = fmt.Errorf("no status: %v", response.GetUnavailableSites())
	case !response.GetSites()[0].GetReplica().GetReady():
		err = errors.New(response.GetSites()[0].GetReplica().GetReason())
	default:
		return response.GetSites()[0], nil
	}
	return nil, fmt.Errorf("the twin at %s is not ready: %w", s.APIURLs[index], err)
}

// GetStatus returns the status of the first replica that answers and serves reads.
func (s *Site) GetStatus(ctx context.Context) (*apiv1.SiteStatus, error) {
	type answer struct {
		status *apiv1.SiteStatus
		err    error
	}
	answers := make(chan answer, len(s.Replicas))
	for index := range s.Replicas {
		go func() {
			status, err := s.GetReplicaStatus(ctx, index)
			answers <- answer{status, err}
		}()
	}
	var errs []error
	for range s.Replicas {
		next := <-answers
		if next.err == nil {
			return next.status, nil
		}
		errs = append(errs, next.err)
	}
	return nil, errors.Join(errs...)
}

// findLeader waits out an election, and returns "" if that takes longer than statusTimeout.
func (s *Site) findLeader(ctx context.Context) (leader string) {
	_ = WaitUntil(ctx, statusTimeout, func() error {
		status, err := s.GetStatus(ctx)
		leader = status.GetReplica().GetLeader()
		if err == nil && leader == "" {
			err = errors.New("no leader")
		}
		return err
	})
	return leader
}

// findActiveGateway returns the gateway that reported the most devices, or no node's name if none did.
func (s *Site) findActiveGateway(ctx context.Context) string {
	status, _ := s.GetStatus(ctx)
	var active *apiv1.Gateway
	for _, gateway := range status.GetGateways() {
		if gateway.GetDeviceCount() > active.GetDeviceCount() {
			active = gateway
		}
	}
	return s.qualifyName(active.GetName())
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
func (s *Site) CheckReplicas(ctx context.Context) error {
	for index := range s.Replicas {
		if _, err := s.GetReplicaStatus(ctx, index); err != nil {
			return err
		}
	}
	return nil
}

// waitForDevices returns once the twins have accepted every device of the site, and the devices have their models.
func (s *Site) waitForDevices(ctx context.Context) error {
	err := WaitUntil(ctx, readyTimeout, func() error {
		count, err := s.CountDevices(func(session devicehost.Session) bool { return session.IsAccepted })
		if err == nil && count < len(s.Workload.Devices) {
			err = fmt.Errorf("%d of %d devices are registered", count, len(s.Workload.Devices))
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.waitForModels(ctx)
}

// startNodes starts the devices once the twins serve. Until then hundreds of them would redial, and
// where the kernel's ephemeral range is wide, one could take a server's port before it is bound.
func (c *Cluster) startNodes(ctx context.Context) error {
	startTime := time.Now()
	servers := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.role == RoleDevice })
	if err := runOnNodes(servers, (*node).start); err != nil {
		return err
	}
	if err := c.RunOnSites(ctx, func(ctx context.Context, index int) error {
		return WaitUntil(ctx, readyTimeout, func() error { return c.Sites[index].CheckReplicas(ctx) })
	}); err != nil {
		return err
	}
	c.ReadyTime = time.Since(startTime)
	if err := runOnNodes(c.listNodes(RoleDevice), (*node).start); err != nil {
		return err
	}
	return c.RunOnSites(ctx, func(ctx context.Context, index int) error { return c.Sites[index].waitForDevices(ctx) })
}
