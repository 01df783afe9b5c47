//go:build browser

package endtoend_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// firefox drives one window through Marionette, whose messages are JSON arrays after their length and a colon.
type firefox struct {
	t          *testing.T
	connection net.Conn
	reader     *bufio.Reader
	commandID  int
}

// startFirefox starts the firefox-esr on PATH. It accepts any certificate.
func startFirefox(t *testing.T) *firefox {
	t.Helper()
	profile := t.TempDir()
	preferences := []byte(`user_pref("marionette.port", 0);`)
	expect.NoError(t, os.WriteFile(filepath.Join(profile, "user.js"), preferences, 0o600))
	command := exec.Command("firefox-esr", "--headless", "--marionette", "--no-remote", "--profile", profile)
	command.Env, command.SysProcAttr = append(os.Environ(), "HOME="+profile), &syscall.SysProcAttr{Setpgid: true}
	expect.NoError(t, command.Start())
	t.Cleanup(func() {
		expect.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGKILL))
		_ = command.Wait() // It reports the signal.
	})
	f := &firefox{t: t}
	waitUntil(t, func() error {
		port, err := os.ReadFile(filepath.Join(profile, "MarionetteActivePort"))
		if err == nil {
			f.connection, err = net.Dial("tcp", "127.0.0.1:"+string(port))
		}
		return err
	})
	t.Cleanup(func() { _ = f.connection.Close() })
	f.reader = bufio.NewReader(f.connection)
	f.readMessage(new(any))
	f.call("NewSession", map[string]any{"acceptInsecureCerts": true})
	f.call("SetWindowRect", map[string]any{"width": 1366, "height": 768})
	return f
}

func (f *firefox) readMessage(message any) {
	f.t.Helper()
	expect.NoError(f.t, f.connection.SetDeadline(time.Now().Add(time.Minute)))
	var length int
	expect.Must(fmt.Fscanf(f.reader, "%d:", &length))
	text := expect.Must(io.ReadAll(io.LimitReader(f.reader, int64(length))))
	expect.NoError(f.t, json.Unmarshal(text, message))
}

// call runs a WebDriver command and returns its value.
func (f *firefox) call(name string, parameters map[string]any) any {
	f.t.Helper()
	f.commandID++
	request := expect.Must(json.Marshal([]any{0, f.commandID, "WebDriver:" + name, parameters}))
	expect.Must(fmt.Fprintf(f.connection, "%d:%s", len(request), request))
	var reply [4]any
	f.readMessage(&reply)
	if reply[2] != nil {
		f.t.Fatalf("%s %v: %v", name, parameters, reply[2])
	}
	result, _ := reply[3].(map[string]any)
	return result["value"]
}

// sendToElement runs a command on the first match of selector. text is for ElementSendKeys.
func (f *firefox) sendToElement(name, selector, text string) {
	f.t.Helper()
	element := f.call("FindElement", map[string]any{"using": "css selector", "value": selector})
	for _, id := range element.(map[string]any) {
		f.call(name, map[string]any{"id": id, "text": text})
	}
}

func (f *firefox) click(selector string) { f.sendToElement("ElementClick", selector, "") }

func (f *firefox) typeText(selector, text string) { f.sendToElement("ElementSendKeys", selector, text) }

// waitForText is page.waitForText.
func (f *firefox) waitForText(selector, pattern string) {
	f.t.Helper()
	const script = `return [...document.querySelectorAll(arguments[0])].filter((e) => e.checkVisibility())
		.map((e) => (e.options ? [...e.options].map(({text}) => text).join(" ") : e.innerText))
		.map((text) => text.trim().replace(/\s+/g, " ")).join("|")`
	expected := regexp.MustCompile("^(?:" + pattern + ")$")
	waitUntil(f.t, func() error {
		text := fmt.Sprint(f.call("ExecuteScript", map[string]any{"script": script, "args": []string{selector}}))
		if !expected.MatchString(text) {
			return fmt.Errorf("%s shows %q, expected %s", selector, text, expected)
		}
		return nil
	})
}
