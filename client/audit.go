package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// IncompleteAuditLogError means that ReadAuditLog has visited all events that it could get, and that there can be more.
type IncompleteAuditLogError struct{ Omissions []string }

func (e *IncompleteAuditLogError) Error() string {
	return fmt.Sprint("the audit log is incomplete: ", strings.Join(e.Omissions, "; "))
}

// ReadAuditLog passes the audit events from from up to to, which can be zero, to visit, oldest first. It needs the
// admin role for all sites. It tries another node only until it has visited an event.
func (c *Client) ReadAuditLog(ctx context.Context, from, to time.Time,
	visit func(*apiv1.AuditEvent) error) (err error) {
	request, hasVisited := &apiv1.ReadAuditLogRequest{From: convertTime(from), To: convertTime(to)}, false
	for _, url := range c.options.URLs {
		err = c.readAuditLogFrom(ctx, url, request, func(event *apiv1.AuditEvent) error {
			hasVisited = true
			return visit(event)
		})
		if hasVisited || ctx.Err() != nil || !errors.Is(err, errAuditTimeout) && !failover.IsUnavailable(err) {
			break
		}
	}
	return err
}

var errAuditTimeout = errors.New("the node has sent nothing of its audit log within the timeout")

func (c *Client) readAuditLogFrom(
	ctx context.Context, url string, request *apiv1.ReadAuditLogRequest, visit func(*apiv1.AuditEvent) error,
) error {
	ctx, cancel := context.WithCancelCause(failover.WithHeader(ctx, c.header))
	defer cancel(nil)
	timeout := time.AfterFunc(c.options.Timeout, func() { cancel(errAuditTimeout) })
	defer timeout.Stop()
	stream, err := twinsyncv1connect.NewTwinServiceClient(c.transport, url).ReadAuditLog(ctx, request)
	var omissions []string
	for err == nil && stream.Receive() {
		timeout.Stop()
		omissions = stream.Msg().Omissions
		for _, event := range stream.Msg().Events {
			if err := visit(event); err != nil {
				return err
			}
		}
		timeout.Reset(c.options.Timeout)
	}
	if err == nil {
		err = stream.Err()
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if len(omissions) > 0 {
		return &IncompleteAuditLogError{omissions}
	}
	return nil
}
