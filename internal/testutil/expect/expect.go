// Package expect holds the assertions that tests share. Each ends the test if it fails.
package expect

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"
)

// Timeout limits every wait of a test. It is never reached unless the test fails.
const Timeout = 30 * time.Second

const pollInterval = 2 * time.Millisecond

// NoError asserts that each of errs is nil.
func NoError(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// Failure ends the test of a known issue, in which the bug occurred if isReproduced. It skips the test with the
// formatted symptom in that case, and fails it otherwise, so that a fixed bug cannot stay listed.
func Failure(t testing.TB, isReproduced bool, format string, arguments ...any) {
	t.Helper()
	if !isReproduced {
		t.Fatal("the expected failure is gone; assert the right result, and remove the known issue from README.md")
	}
	t.Skipf("expected failure: "+format, arguments...)
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Equal asserts that actual is deeply equal to expected.
func Equal[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// WaitUntil polls isDone, and asserts that it holds within Timeout. describe explains a timeout.
func WaitUntil(t testing.TB, isDone func() bool, describe func() string) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v: %s", Timeout, describe())
		}
	}
}

// Receive returns the next value of channel, and asserts that it arrives within Timeout.
func Receive[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(Timeout):
		t.Fatalf("timeout after %v: the channel delivered no %v", Timeout, reflect.TypeFor[T]())
		panic("unreachable")
	}
}

// Contains fails the test unless text has expected.
func Contains(t testing.TB, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Fatalf("%.2000q lacks %q", text, expected)
	}
}
