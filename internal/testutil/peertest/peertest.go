// Package peertest runs the third-party programs that .ci/install-peers installs, for
// interoperability tests.
package peertest

import (
	"cmp"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const startTimeout = 60 * time.Second

// GetDirectory returns the directory of the installed peers.
func GetDirectory(t testing.TB) string {
	t.Helper()
	cacheDirectory, _ := os.UserCacheDir()
	directory := cmp.Or(os.Getenv("TWINSYNC_PEERS"), filepath.Join(cacheDirectory, "twinsync-peers"))
	if _, err := os.Stat(filepath.Join(directory, "versions")); err != nil {
		t.Fatalf("run .ci/install-peers first: %v", err)
	}
	return directory
}

// NewCommand returns a command for "node", which then finds the installed npm packages, or for a
// program of the conda environment such as "bin/python" or "sbin/mosquitto", or for an absolute path.
func NewCommand(t testing.TB, program string, arguments ...string) *exec.Cmd {
	t.Helper()
	directory := GetDirectory(t)
	if program != "node" && !filepath.IsAbs(program) {
		program = filepath.Join(directory, "conda", program)
	}
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), "NODE_PATH="+filepath.Join(directory, "node_modules"))
	return command
}

// Server is a running peer.
type Server struct {
	// Input is the peer's standard input.
	Input   io.Writer
	command *exec.Cmd
}

// StartServer runs a NewCommand until the test ends, and waits until it listens on the loopback port.
func StartServer(t testing.TB, port, program string, arguments ...string) *Server {
	t.Helper()
	command := NewCommand(t, program, arguments...)
	command.Stdout, command.Stderr = t.Output(), t.Output()
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	server := &Server{Input: input, command: command}
	t.Cleanup(server.Kill)
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(20 * time.Millisecond) {
		connection, err := net.Dial("tcp", "127.0.0.1:"+port)
		if err == nil {
			_ = connection.Close()
			return server
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s does not listen after %v: %v", program, startTimeout, err)
		}
	}
}

// Signal sends signal to the peer.
func (s *Server) Signal(signal os.Signal) error { return s.command.Process.Signal(signal) }

// Kill ends the peer and waits for it. It does nothing if the peer has ended.
func (s *Server) Kill() {
	_ = s.command.Process.Kill()
	_ = s.command.Wait()
}
