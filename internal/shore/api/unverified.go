package api

import (
	"context"
	"net/http"
	"strconv"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/query"
)

// parseUnverifiedHeader reports whether a request asks for a replica's last state without a quorum.
func parseUnverifiedHeader(header http.Header) (bool, error) {
	text := header.Get(publicapi.UnverifiedHeader)
	if text == "" {
		return false, nil
	}
	isUnverified, err := strconv.ParseBool(text)
	if err != nil {
		return false, apierror.New(connect.CodeInvalidArgument, "the header %s is %q; expected true or false",
			publicapi.UnverifiedHeader, text)
	}
	return isUnverified, nil
}

// findSiteForRead is findSite for a request that may be unverified.
func (s *Server) findSiteForRead(ctx context.Context, name string) (*localSite, bool) {
	local, found := s.findSite(name)
	if !found || !getCaller(ctx).isUnverified {
		return local, found
	}
	reader := local.BeginUnverifiedRead()
	return &localSite{Site: reader, queries: &query.Site{Site: reader, Admission: s.admission}}, true
}

// unverifiedMarker sets the field "unverified" in each reply to an unverified request, and refuses a method whose reply
// has no such field. It follows RequireRole.
type unverifiedMarker struct{}

// findMarkField returns nil for a request that is answered as usual.
func findMarkField(ctx context.Context, spec connect.Spec) (protoreflect.FieldDescriptor, error) {
	if !getCaller(ctx).isUnverified || spec.Procedure == twinsyncv1connect.TwinServiceListSitesProcedure ||
		spec.Procedure == twinsyncv1connect.TwinServiceListLabelsProcedure ||
		spec.Procedure == twinsyncv1connect.TwinServiceGetStatusProcedure {
		return nil, nil
	}
	method := spec.Schema.(protoreflect.MethodDescriptor)
	if field := method.Output().Fields().ByName("unverified"); field != nil {
		return field, nil
	}
	return nil, apierror.New(connect.CodeInvalidArgument,
		"%s needs a quorum; only reads of values, history and alarms can be unverified", method.Name())
}

func setMark(message any, field protoreflect.FieldDescriptor) {
	message.(proto.Message).ProtoReflect().Set(field, protoreflect.ValueOfBool(true))
}

func (unverifiedMarker) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		field, err := findMarkField(ctx, request.Spec())
		if err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err == nil && field != nil {
			setMark(response.Any(), field)
		}
		return response, err
	}
}

func (unverifiedMarker) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (unverifiedMarker) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		field, err := findMarkField(ctx, connection.Spec())
		if err != nil {
			return err
		}
		if field != nil {
			connection = markingConnection{connection, field}
		}
		return next(ctx, connection)
	}
}

type markingConnection struct {
	connect.StreamingHandlerConn
	field protoreflect.FieldDescriptor
}

func (c markingConnection) Send(message any) error {
	setMark(message, c.field)
	return c.StreamingHandlerConn.Send(message)
}
