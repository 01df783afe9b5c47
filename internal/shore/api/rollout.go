package api

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"path"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
)

// GetTokenName returns the name of the token of the request with ctx.
func GetTokenName(ctx context.Context) string { return getCaller(ctx).principal.Name }

func (s *Server) addRolloutRoutes(service twinsyncv1connect.RolloutServiceHandler, options connect.HandlerOption) {
	addRoute := func(procedure string, role config.Role, maxSize int) {
		_, handler := twinsyncv1connect.NewRolloutServiceHandler(service, options, connect.WithReadMaxBytes(maxSize),
			connect.WithInterceptors(connect.UnaryInterceptorFunc(auditRolloutChanges)))
		s.mux.Handle(http.MethodPost+" "+procedure, s.requireUnscopedRole(role, handler))
	}
	addRoute(twinsyncv1connect.RolloutServiceGetRolloutProcedure, config.RoleRead, maxRequestSize)
	addRoute(twinsyncv1connect.RolloutServiceGetPlacementProcedure, config.RoleRead, maxRequestSize)
	addRoute(twinsyncv1connect.RolloutServiceGetRevisionProcedure, config.RoleAdmin, maxRequestSize)
	addRoute(twinsyncv1connect.RolloutServicePublishRevisionProcedure, config.RoleAdmin,
		revision.MaxSize+maxRequestSize)
}

// auditRolloutChanges records each call of RolloutService that is no read.
func auditRolloutChanges(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if strings.HasPrefix(path.Base(request.Spec().Procedure), "Get") {
			return next(ctx, request)
		}
		var details string
		if publication, isPublication := request.Any().(*apiv1.PublishRevisionRequest); isPublication {
			details = fmt.Sprintf("the revision with SHA-256 %x", sha256.Sum256(publication.Revision))
		} else {
			details = describeRequest(request.Any())
		}
		recorded, err := getCaller(ctx).recordChange("", rand.Text(), details)
		if err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		recorded.recordResult(err)
		return response, err
	}
}
