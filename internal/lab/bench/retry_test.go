package bench

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestInternalErrorIsNotRetried(t *testing.T) {
	replies := []error{
		connect.NewWireError(connect.CodeUnavailable, errors.New("no leader")),
		connect.NewWireError(connect.CodeInternal, errors.New("bad checksum")), nil,
	}
	requestCount := 0
	err := retryWhileUnavailable(t.Context(), func() error {
		requestCount++
		return replies[requestCount-1]
	})
	expect.Equal(t, "the error", err, replies[1])
	expect.Equal(t, "isServerDefect", []bool{isServerDefect(replies[0]), isServerDefect(err)}, []bool{false, true})
}
