package apitest

import (
	"strings"
	"testing"

	"connectrpc.com/connect"
)

// ExpectError fails the test unless err has code and a message that contains text.
func ExpectError(t testing.TB, err error, code connect.Code, text string) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != code || !strings.Contains(err.Error(), text) {
		t.Errorf("error is %v, expected %v with %q", err, code, text)
	}
}
