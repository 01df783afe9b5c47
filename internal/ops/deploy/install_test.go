package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// nodeSource stands in for the binary. Like a node, it fails if another process holds its directory.
const nodeSource = `package main

import ("os"; "os/signal"; "syscall")

func main() {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	if os.Mkdir(os.Args[3]+".lock", 0o700) != nil {
		os.Exit(1)
	}
	<-signals
	text, _ := os.ReadFile(os.Args[3])
	os.Stdout.Write(text)
}
`

func TestInstallWithoutSystemdReloadsTheRunningNode(t *testing.T) {
	root := t.TempDir()
	writeFile := func(name, text string) string {
		path := filepath.Join(root, name)
		expect.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	script := writeFile("release/install", strings.NewReplacer(
		"/usr/local/bin", root+"/bin", "/var/lib/twinsync", root+"/nodes", "/run/systemd", root+"/absent", "/etc", root,
		"systemd-sysusers", root+"/absent",
		"sync -f", "sync", // A sync of the whole file system would wait for other tests' writes.
	).Replace(string(expect.Must(os.ReadFile("../../../deploy/install")))))
	expect.Must(exec.Command("go", "build", "-o", root+"/release/twinsync", writeFile("node.go", nodeSource)).Output())
	newInstallCommand := func(configText string) *exec.Cmd {
		return exec.CommandContext(t.Context(), "sh", script, filepath.Dir(writeFile("wtg [1]/config.yaml", configText)))
	}

	var reloaded strings.Builder
	node := newInstallCommand("gateways: [old]\n")
	node.Stdout = &reloaded
	expect.NoError(t, node.Start())
	expect.WaitUntil(t, func() bool {
		_, err := os.Stat(root + "/nodes/wtg [1]/config.yaml.lock")
		return err == nil
	}, func() string { return "waiting for the node's start" })
	if output, err := newInstallCommand("gateways: [new]\n").CombinedOutput(); err != nil {
		t.Fatalf("the second install failed: %v: %s", err, output)
	}
	expect.NoError(t, node.Wait())
	expect.Equal(t, "reloaded configuration", reloaded.String(), "gateways: [new]\n")
}
