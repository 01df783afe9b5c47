//go:build browser

package dashboard_test

import (
	"os/exec"
	"testing"
)

// TestModules runs the unit tests of the page's modules in Node.js.
func TestModules(t *testing.T) {
	if output, err := exec.CommandContext(t.Context(), "node", "--test").CombinedOutput(); err != nil {
		t.Fatalf("node --test: %v\n%s", err, output)
	}
}
