package servertest

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
)

// Timeout limits every wait of a test. It is never reached unless the test fails.
const Timeout = 30 * time.Second

// Check ends the test if err is not nil.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ExpectEqual ends the test unless actual equals expected.
func ExpectEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// ExpectError fails the test unless err has code and a message that contains text.
func ExpectError(t testing.TB, err error, code connect.Code, text string) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != code || !strings.Contains(err.Error(), text) {
		t.Errorf("error is %v, expected %v with %q", err, code, text)
	}
}
