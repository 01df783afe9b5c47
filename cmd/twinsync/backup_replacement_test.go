package main

import (
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestUnreadableBackupIsNotReplaced(t *testing.T) {
	// A directory opens, and its read fails.
	expect.Equal(t, "is refused", checkBackupReplacement(t.TempDir(), []string{"fenmark"}) != nil, true)
}
