package api

import (
	"context"
	"fmt"
	"net/url"
	"testing"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestSignInErrorExplainsATimeoutOfTheProvider(t *testing.T) {
	timeout := &url.Error{Op: "Get", URL: "https://provider.example", Err: context.DeadlineExceeded}
	err := convertSignInError(fmt.Errorf("%w: %w", account.ErrProviderUnavailable, timeout), connect.CodeInternal)
	expect.Equal(t, "error", err.Error(), "unavailable: the identity provider is unavailable: "+
		"it has not answered in time; try again, or sign in with a token")
}
