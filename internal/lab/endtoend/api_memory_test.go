//go:build faults && linux

package endtoend_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const (
	// memoryCapBytes is the twin's RLIMIT_DATA. Beyond it an allocation fails, and the process exits.
	memoryCapBytes = 2_000_000_000
	floodDuration  = 8 * time.Second
	allStreams     = `{"streams": ["fenmark/*/*"]}`
)

// flood is a number of clients that repeat one call with one token.
type flood struct {
	method, contentType, body string
	clientCount               int
	// isStalled clients read only the reply's status.
	isStalled bool
}

// post returns the reply's status. It reads the body to its end, or else holds it unread until ctx ends.
func (f flood) post(ctx context.Context, url, token string) (status int, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url+"/twinsync.v1.TwinService/"+f.method,
		strings.NewReader(f.body))
	if err != nil {
		return 0, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {f.contentType}}
	response, err := floodClient.Do(request)
	if err != nil {
		return 0, err
	}
	if f.isStalled {
		<-ctx.Done()
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, errors.Join(err, response.Body.Close())
}

// floodClient has small receive buffers, or the kernel would take a stalled client's reply off the node.
var floodClient = &http.Client{Transport: &http.Transport{
	DisableKeepAlives: true,
	DialContext: (&net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(descriptor uintptr) {
			err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10)
		}), err)
	}}).DialContext,
}}

func (f flood) run(ctx context.Context, clients *sync.WaitGroup, url, token string) {
	for range f.clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				if status, _ := f.post(ctx, url, token); status != http.StatusOK {
					time.Sleep(500 * time.Millisecond)
				}
			}
		})
	}
}

func newStalledStream(method, request string, clientCount int) flood {
	envelope := string([]byte{0, 0, 0, 0, byte(len(request))}) + request
	return flood{method, "application/connect+json", envelope, clientCount, true}
}

// addToken gives a running twin another read token, and returns its secret.
func addToken(t *testing.T, twin runfile.Process) string {
	path := twin.Command[slices.Index(twin.Command, "--config")+1]
	var settings config.Twin
	expect.NoError(t, config.Load(path, &settings))
	token, secret := config.NewToken("flood", config.RoleRead, nil)
	settings.Tokens = append(settings.Tokens, token)
	expect.NoError(t, config.Save(path, &settings), syscall.Kill(twin.PID, syscall.SIGHUP))
	return secret
}

func readPeakMemory(t *testing.T, pid int) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	match := regexp.MustCompile(`VmHWM:\s*(.*)`).FindSubmatch(status)
	if match == nil {
		t.Fatal("the twin has exited")
	}
	return string(match[1])
}

func TestFloodsOfOneTokenStayUnderTheMemoryCapAndStarveNoOther(t *testing.T) {
	// A release has no cgo. With it, RLIMIT_DATA also counts 8 MB of untouched stack for each thread.
	// The test is not parallel, so no other uses executable meanwhile.
	defer func(shared string) { executable = shared }(executable)
	executable = filepath.Join(t.TempDir(), "twinsync")
	buildExecutable("CGO_ENABLED=0")
	demo, run := startDemo(t, t.TempDir(), "--devices", "600")
	defer func() { expect.NoError(t, demo.Process.Signal(os.Interrupt), demo.Wait()) }()
	twin := run.Processes[slices.IndexFunc(run.Processes, func(p runfile.Process) bool { return p.Name == "twin-1" })]
	expect.NoError(t,
		unix.Prlimit(twin.PID, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryCapBytes, Max: memoryCapBytes}, nil))
	url, floodToken := run.API[0], addToken(t, twin)
	expectSuccess := func(token, body string) error {
		status, err := flood{method: "GetValues", contentType: "application/json", body: body}.post(t.Context(), url,
			token)
		if err == nil && status != http.StatusOK {
			err = fmt.Errorf("GetValues of %s has the status %d", body, status)
		}
		return err
	}
	waitUntil(t, func() error { return expectSuccess(floodToken, `{"streams": ["fenmark/wtg0600/rotor_speed"]}`) })
	t.Log("peak memory before the floods:", readPeakMemory(t, twin.PID))

	var names []string
	for index := range 6000 {
		names = append(names, fmt.Sprintf(`"fenmark/wtg%04d/rotor_speed"`, index%600+1))
	}
	history := fmt.Sprintf(`{"streams": ["fenmark/*/*"], "from": %q`, run.StartTime)
	floods := []flood{
		newStalledStream("Subscribe", `{"streams": ["fenmark/*/*"], "packed": true}`, 2000),
		{"GetValues", "application/json", `{"streams": [` + strings.Join(names, ",") + "]}", 200, false},
		{"GetValues", "application/json", allStreams, 200, true},
		newStalledStream("Subscribe", `{"streams": ["fenmark/wtg00*/*"]}`, 1000),
		{"GetHistory", "application/json", history + `, "pageSize": 200000}`, 100, true},
		newStalledStream("StreamHistory", history+"}", 100),
		{"GetWindows", "application/json", history + `, "length": "60s"}`, 50, true},
	}
	// Each flood runs alone, and then all run together.
	for _, group := range append(slices.Collect(slices.Chunk(floods, 1)), floods) {
		ctx, cancel := context.WithTimeout(t.Context(), floodDuration)
		var clients sync.WaitGroup
		for _, f := range group {
			f.run(ctx, &clients, url, floodToken)
		}
		var slowest time.Duration
		for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			start := time.Now()
			if err := errors.Join(expectSuccess(run.Token, `{"streams": ["fenmark/wtg0001/*"]}`),
				expectSuccess(run.Token, allStreams)); err != nil {
				t.Errorf("during %d floods of %s, the other token fails: %v", len(group), group[0].method, err)
				break
			}
			slowest = max(slowest, time.Since(start))
		}
		cancel()
		clients.Wait()
		t.Logf("%d floods of %s: peak memory %s; the other token's slowest pair of reads took %v", len(group),
			group[0].method, readPeakMemory(t, twin.PID), slowest)
	}
	waitUntil(t, func() error { return expectSuccess(floodToken, allStreams) })
}
