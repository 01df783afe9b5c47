package api

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"twinsync.example/twinsync/internal/shore/api/apierror"
)

// maxRequestRate is the number of unary requests that a node takes from one token per second,
// and in one burst. Streams are limited by their number instead, so a subscription can always resume.
const maxRequestRate = 50_000

// newRateLimiter returns an interceptor that enforces maxRequestRate. It follows RequireRole.
func newRateLimiter() connect.UnaryInterceptorFunc {
	var limiterByName sync.Map
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			principal := getCaller(ctx).principal
			limiter, found := limiterByName.Load(principal.Name)
			if !found {
				limiter, _ = limiterByName.LoadOrStore(principal.Name, rate.NewLimiter(maxRequestRate, maxRequestRate))
			}
			if !limiter.(*rate.Limiter).Allow() {
				return nil, apierror.New(connect.CodeResourceExhausted,
					"%v has exceeded %d requests a second on this node; read several streams per request, "+
						"or subscribe", principal, maxRequestRate)
			}
			return next(ctx, request)
		}
	}
}
