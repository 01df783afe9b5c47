package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// nodeSource stands in for the binary. A credential is its node's name. A gateway ends at once, and a device fails if
// another process holds its directory.
const nodeSource = `package main

import ("os"; "os/signal"; "syscall")

func main() {
	if os.Args[1] == "identify" {
		text, err := os.ReadFile(os.Args[2])
		if os.Stdout.Write(text); err != nil {
			os.Exit(1)
		}
		return
	} else if os.Args[1] == "gateway" {
		return
	}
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

// prepareInstaller returns a temporary root, and a function that makes a command to install a node with files.
func prepareInstaller(t *testing.T) (root string, newInstallCommand func(files map[string]string) *exec.Cmd) {
	root = t.TempDir()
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
	return root, func(files map[string]string) *exec.Cmd {
		expect.NoError(t, os.RemoveAll(root+"/wtg [1]"))
		for name, text := range files {
			writeFile("wtg [1]/"+name, text)
		}
		return exec.CommandContext(t.Context(), "sh", script, root+"/wtg [1]")
	}
}

func TestInstallWithoutSystemdReloadsTheRunningNode(t *testing.T) {
	root, newInstallCommand := prepareInstaller(t)
	var reloaded strings.Builder
	node := newInstallCommand(map[string]string{configName: "gateways: [old]\n"})
	node.Stdout = &reloaded
	expect.NoError(t, node.Start())
	expect.WaitUntil(t, func() bool {
		_, err := os.Stat(root + "/nodes/wtg [1]/config.yaml.lock")
		return err == nil
	}, func() string { return "waiting for the node's start" })
	output, err := newInstallCommand(map[string]string{configName: "gateways: [new]\n"}).CombinedOutput()
	if err != nil {
		t.Fatalf("the second install failed: %v: %s", err, output)
	}
	expect.NoError(t, node.Wait())
	expect.Equal(t, "reloaded configuration", reloaded.String(), "gateways: [new]\n")
}

func TestConcurrentInstallsStartEveryNode(t *testing.T) {
	root, _ := prepareInstaller(t)
	var installs errgroup.Group
	for index := range 20 {
		directory := filepath.Join(root, fmt.Sprint("gateway-", index))
		expect.NoError(t, os.Mkdir(directory, 0o700),
			os.WriteFile(filepath.Join(directory, configName), []byte("replicas: []\n"), 0o600))
		installs.Go(func() error {
			if output, err := exec.Command("sh", root+"/release/install", directory).CombinedOutput(); err != nil {
				return fmt.Errorf("install %s: %w: %s", directory, err, output)
			}
			return nil
		})
	}
	expect.NoError(t, installs.Wait())
}

func TestInstallChecksADirectoryWithoutACredentialByItsIdentity(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	nodeDirectory := filepath.Join(directory, "fenmark", "gateway-1")
	name := expect.Must(pki.Load(filepath.Join(nodeDirectory, credentialName))).String()
	// An earlier release wrote no identity.
	expect.NoError(t, os.Remove(filepath.Join(nodeDirectory, credentialName)),
		os.RemoveAll(filepath.Join(nodeDirectory, identityName)))
	expect.Must(Apply(directory, nil))
	identity := string(expect.Must(os.ReadFile(filepath.Join(nodeDirectory, identityName))))

	_, newInstallCommand := prepareInstaller(t)
	isInstalled := func(name, text string) bool {
		return newInstallCommand(map[string]string{configName: "replicas: []\n", name: text}).Run() == nil
	}
	expect.Equal(t, "with a credential", isInstalled(credentialName, name), true)
	expect.Equal(t, "with the same identity", isInstalled(identityName, identity), true)
	expect.Equal(t, "with another site's identity", isInstalled(identityName, "gateway north/gateway-1\n"), false)
	expect.Equal(t, "with another site's credential", isInstalled(credentialName, "gateway north/gateway-1"), false)
	expect.Equal(t, "with neither", isInstalled(channelsName, ""), false)
}
