package bench

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/lab/localcluster"
)

// retryWhileUnavailable repeats a request after the run for up to retryTimeout. Any other error is a result.
func retryWhileUnavailable(ctx context.Context, request func() error) error {
	var finalErr error
	err := localcluster.WaitUntil(ctx, retryTimeout, func() error {
		err := request()
		if code := connect.CodeOf(err); code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded {
			return err
		}
		finalErr = err
		return nil
	})
	return cmp.Or(err, finalErr)
}

// isServerDefect reports whether a replica has answered with an error that no fault justifies.
func isServerDefect(err error) bool {
	defects := []connect.Code{connect.CodeInternal, connect.CodeUnknown, connect.CodeDataLoss}
	return connect.IsWireError(err) && slices.Contains(defects, connect.CodeOf(err))
}
