package api

import (
	"context"
	"strconv"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/api/subscription"
)

// Subscribe implements TwinService.
func (s *Server) Subscribe(
	ctx context.Context, request *apiv1.SubscribeRequest, stream *connect.ServerStream[apiv1.SubscribeResponse],
) error {
	r := relay[apiv1.SubscribeRequest, apiv1.SubscribeResponse]{
		server: s, patterns: request.Streams, heartbeat: subscription.NewSharedHeartbeat(),
		requestHash: subscription.HashRequest(append([]string{strconv.FormatBool(request.Packed)},
			request.Streams...)...),
		method:                 failover.Stub.Subscribe,
		getProgress:            (*apiv1.SubscribeResponse).GetProgress,
		snapshotBytesPerStream: bytesPerValue,
		newFeed: func(local *localSite, t *selection.Target) subscription.Feed[apiv1.SubscribeResponse] {
			return subscription.NewSampleFeed(local.subscriptions, t, request.Packed)
		},
		newRequest: func(cursors [][]byte) *apiv1.SubscribeRequest {
			return &apiv1.SubscribeRequest{Streams: request.Streams, Packed: request.Packed, Cursors: cursors}
		},
		newMessage: func(progress *apiv1.Progress) *apiv1.SubscribeResponse {
			return &apiv1.SubscribeResponse{Progress: progress}
		},
	}
	if request.Packed {
		r.snapshotBytesPerStream = bytesPerPackedValue
	}
	return r.serve(ctx, request.Cursors, stream)
}
