// Package python_test tests the Python client against twins in this process.
package python_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// interpreterSource prints the value of each expression that it reads, or the exception.
const interpreterSource = `
import sys, time, twinsync
from datetime import UTC, datetime, timedelta
twins = twinsync.Client.discover()
def read_until(updates, is_expected):
    return next(update for update in updates if is_expected(update))
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except Exception as exception:
        error = exception
        print(type(error).__name__, error, flush=True)
`

// interpreter has a Client called twins.
type interpreter struct {
	t        *testing.T
	evaluate func(expression string) string
}

// startInterpreter runs program in directory, from which it imports the package unless that is installed.
func startInterpreter(t *testing.T, program, directory string, urls []string, environment ...string) *interpreter {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*expect.Timeout)
	command := exec.CommandContext(ctx, program, "-B", "-c", interpreterSource)
	command.Dir, command.Stderr = directory, t.Output()
	command.Env = append(append(os.Environ(), "TWINSYNC_API="+strings.Join(urls, ","), "TWINSYNC_TOKEN_FILE=",
		"TWINSYNC_TOKEN="+apitest.ControlToken), environment...)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	expect.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() {
		cancel()
		_ = command.Wait() // It reports the signal that cancel sent.
	})
	lines := bufio.NewScanner(output)
	return &interpreter{t, func(expression string) string {
		if _, err := fmt.Fprintln(input, expression); err != nil || !lines.Scan() {
			t.Fatalf("Python has ended at %s", expression)
		}
		return lines.Text()
	}}
}

// expect checks that the printed value of expression has expected.
func (p *interpreter) expect(expression, expected string) {
	p.t.Helper()
	expect.Contains(p.t, p.evaluate(expression), expected)
}
