package api

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/audit"
)

// auditMessageBytes is the approximate size of a message of ReadAuditLog.
const auditMessageBytes = 256 << 10

func (c *caller) newAuditEvent(kind audit.Kind) audit.Event {
	event := audit.Event{Kind: kind, Address: c.address, Method: c.path}
	if strings.HasPrefix(c.path, "/twinsync.") {
		event.Method = c.path[strings.LastIndex(c.path, "/")+1:]
	}
	if c.principal != nil {
		event.Actor, event.Session = c.principal.Name, c.principal.Session
	}
	return event
}

// recordEvent returns the error with which a request fails if event is not on disk.
func (s *Server) recordEvent(event audit.Event) error {
	record := s.audit.Record
	if event.Kind == audit.Change || event.Kind == audit.Result {
		record = s.audit.RecordChange
	}
	if err := record(event); errors.Is(err, audit.ErrRateLimit) {
		return connect.NewError(connect.CodeResourceExhausted, err)
	} else if err != nil {
		s.logger.Error("an audit event is lost", "kind", event.Kind, "actor", event.Actor, "error", err)
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return nil
}

// recordRefusal returns refusal.
func (c *caller) recordRefusal(refusal error) error {
	c.server.metrics.refusedRequests.Inc()
	event := c.newAuditEvent(audit.Refusal)
	event.Error = failover.GetMessage(refusal)
	if err := c.server.audit.RecordRefusal(event); err != nil {
		c.server.logger.Error("an audit event is lost", "kind", event.Kind, "actor", event.Actor, "error", err)
	}
	return refusal
}

// newDenial records and returns a permission_denied error. format follows the principal's name.
func (c *caller) newDenial(format string, arguments ...any) error {
	return c.recordRefusal(apierror.New(connect.CodePermissionDenied, "%v %s", c.principal,
		fmt.Sprintf(format, arguments...)))
}

// change is a request that is in the audit log before it can take effect.
type change struct {
	caller *caller
	event  audit.Event
}

// recordChange fails unless the change may be attempted.
func (c *caller) recordChange(site, requestID, details string) (*change, error) {
	event := c.newAuditEvent(audit.Change)
	event.Site, event.RequestID, event.Details = site, requestID, details
	if err := c.server.recordEvent(event); connect.CodeOf(err) == connect.CodeResourceExhausted {
		return nil, c.recordRefusal(err)
	} else if err != nil {
		return nil, err
	}
	return &change{c, event}, nil
}

// recordResult does nothing for a nil change.
func (c *change) recordResult(err error) {
	if c == nil {
		return
	}
	_ = c.caller.server.recordEvent(c.event.NewResult(err)) // The caller must learn the outcome of the change itself.
}

func describeRequest(request any) string {
	return protojson.MarshalOptions{}.Format(request.(proto.Message))
}

// ReadAuditLog implements TwinService.
func (s *Server) ReadAuditLog(
	ctx context.Context, request *apiv1.ReadAuditLogRequest, stream *connect.ServerStream[apiv1.ReadAuditLogResponse],
) error {
	if err := getCaller(ctx).checkUnscopedRole(config.RoleAdmin); err != nil {
		return err
	}
	to := time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)
	if request.To != nil && request.To.AsTime().Before(to) {
		to = request.To.AsTime()
	}
	return serveStream(ctx, s, s.historyStreams, anySite, stream,
		func(ctx context.Context, send func(*apiv1.ReadAuditLogResponse) error) error {
			var omissions []string
			if s.copyAuditLogs != nil {
				omissions = s.copyAuditLogs(ctx)
			}
			message, byteCount := &apiv1.ReadAuditLogResponse{}, 0
			damagedCount, err := s.audit.Read(request.From.AsTime(), to, func(event *audit.Event) error {
				converted := convertAuditEvent(event)
				message.Events, byteCount = append(message.Events, converted), byteCount+proto.Size(converted)
				if byteCount < auditMessageBytes {
					return ctx.Err()
				}
				defer func() { message.Events, byteCount = nil, 0 }()
				return send(message)
			})
			if err != nil {
				return err
			} else if damagedCount > 0 {
				omissions = append(omissions, fmt.Sprintf("%d lines of this twin's copy are damaged", damagedCount))
			}
			message.Omissions = omissions
			return send(message)
		})
}

func convertAuditEvent(e *audit.Event) *apiv1.AuditEvent {
	return &apiv1.AuditEvent{
		Time: timestamppb.New(e.Time), Twin: e.Twin, Kind: string(e.Kind), Actor: e.Actor, Session: e.Session,
		Address: e.Address, Method: e.Method, Site: e.Site, RequestId: e.RequestID, Details: e.Details, Error: e.Error,
		OmittedCount: e.OmittedCount,
	}
}
