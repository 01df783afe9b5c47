// Package peertest runs the third-party programs that .ci/install-peers installs, for
// interoperability tests.
package peertest

import (
	"cmp"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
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

// portOrder is random, for the sake of other processes, and portCount makes each draw distinct.
var (
	portOrder = rand.Perm(2000)
	portCount atomic.Int64
)

// ReservePort returns a loopback TCP port that was free a moment ago, as were the next two, which a
// twin also uses. It stays below the ephemeral ports, which any connection could take.
func ReservePort(t testing.TB) string {
	t.Helper()
	for range portOrder {
		port, isFree := 10_000+10*portOrder[int(portCount.Add(1))%len(portOrder)], true
		for offset := range 3 {
			listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port+offset))
			isFree = err == nil && listener.Close() == nil && isFree
		}
		if isFree {
			return strconv.Itoa(port)
		}
	}
	t.Fatal("no port is free")
	return ""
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
