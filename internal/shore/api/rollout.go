package api

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/revision"
)

// authorityToken stands for a secret that the deployment's authority has signed.
var authorityToken = config.Token{Name: "authority.pem", Role: config.RoleAdmin}

// GetTokenName returns the name of the token of the request with ctx.
func GetTokenName(ctx context.Context) string { return getCaller(ctx).token.Name }

func (s *Server) addRolloutRoutes(service twinsyncv1connect.RolloutServiceHandler, options connect.HandlerOption) {
	addRoute := func(procedure string, role config.Role, maxSize int) {
		_, handler := twinsyncv1connect.NewRolloutServiceHandler(service, options, connect.WithReadMaxBytes(maxSize))
		s.mux.Handle(http.MethodPost+" "+procedure, s.RequireRole(role, requireAllSites(handler)))
	}
	addRoute(twinsyncv1connect.RolloutServiceGetRolloutProcedure, config.RoleRead, maxRequestSize)
	addRoute(twinsyncv1connect.RolloutServiceGetRevisionProcedure, config.RoleAdmin, maxRequestSize)
	addRoute(twinsyncv1connect.RolloutServicePublishRevisionProcedure, config.RoleAdmin,
		revision.MaxSize+maxRequestSize)
}
