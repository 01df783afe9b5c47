//go:build faults || browser

package endtoend_test

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/localcluster"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// shore runs the twins of a deployment directory as an operator does: edit the plan, apply, reload.
type shore struct {
	t         *testing.T
	directory string
	plan      deploy.Plan
	// defersTwins leaves the first start of the twins to applyPlan.
	defersTwins bool
	processes   map[string]*exec.Cmd
	logPaths    []string
	// executables holds, by node, another binary than the one that TestMain has built.
	executables map[string]string
}

// newShore leaves the placement to `apply`, as waitUntilPlaced expects.
func newShore(t *testing.T, siteNames ...string) *shore {
	s := planShore(t)
	s.plan.Placement.IsManual = true
	for _, name := range siteNames {
		s.planSite(name)
	}
	s.create(nil)
	return s
}

// planShore returns a shore with three twins and no site, which is yet to be created.
func planShore(t *testing.T) *shore {
	s := &shore{t: t, directory: t.TempDir(), processes: map[string]*exec.Cmd{}, executables: map[string]string{}}
	s.plan.Tokens = []deploy.Token{{Name: "admin", Role: config.RoleAdmin}}
	for index := range config.ReplicaCount {
		s.planTwin(fmt.Sprint("twin-", index+1))
	}
	return s
}

// create writes the deployment directory and starts the twins.
func (s *shore) create(channelLists map[string]string) {
	_, err := deploy.Create(s.directory, &s.plan, channelLists)
	s.requireSuccess(err)
	s.t.Cleanup(func() {
		for name := range s.processes {
			s.stopNode(name, syscall.SIGKILL)
		}
		for _, path := range slices.Compact(slices.Sorted(slices.Values(s.logPaths))) {
			if log, _ := os.ReadFile(path); s.t.Failed() {
				s.t.Logf("%s:\n%s", path, log)
			}
		}
	})
	if s.defersTwins {
		return
	}
	for _, twin := range s.plan.Twins {
		s.startTwin(twin.Name)
	}
}

func (s *shore) requireSuccess(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *shore) getPath(elements ...string) string {
	return filepath.Join(s.directory, filepath.Join(elements...))
}

func (s *shore) planTwin(name string) {
	machine := deploy.Machine{Name: name, Host: "127.0.0.1", Port: peertest.ReservePortNumber(s.t)}
	s.plan.Twins = append(s.plan.Twins, deploy.Twin{Machine: machine})
}

// planSite lists a gateway only because a plan needs one; bench brings its own.
func (s *shore) planSite(name string) {
	s.plan.Sites = append(s.plan.Sites, deploy.Site{
		Name: name, LinkKbps: 4000, Gateways: []deploy.Machine{{Name: "gateway-1", Host: "127.0.0.1"}},
	})
}

// applyPlan reloads the running twins and starts the others. It reloads no gateway.
func (s *shore) applyPlan() {
	s.requireSuccess(config.Save(s.getPath(deploy.PlanName), &s.plan))
	_, err := deploy.Apply(s.directory, nil)
	s.requireSuccess(err)
	for _, twin := range s.plan.Twins {
		if running := s.processes[twin.Name]; running != nil {
			s.requireSuccess(running.Process.Signal(syscall.SIGHUP))
		} else {
			s.startTwin(twin.Name)
		}
	}
}

func (s *shore) startTwin(name string) { s.startNode("twin", name, nil) }

// startNode runs subcommand with the configuration in the node's directory.
func (s *shore) startNode(subcommand, name string, input io.Reader, environment ...string) {
	s.logPaths = append(s.logPaths, s.getPath(name, "log"))
	log, err := os.OpenFile(s.getPath(name, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	s.requireSuccess(err)
	command := newCommand(s.t, subcommand, "--config", s.getPath(name, "config.yaml"))
	command.Path = cmp.Or(s.executables[name], command.Path)
	command.Stdin, command.Stderr = input, log
	command.Env = append(command.Env, environment...)
	s.requireSuccess(errors.Join(command.Start(), log.Close()))
	s.processes[name] = command
}

func (s *shore) stopNode(name string, signal syscall.Signal) {
	command := s.processes[name]
	delete(s.processes, name)
	if err := errors.Join(command.Process.Signal(signal), command.Wait()); err != nil && signal != syscall.SIGKILL {
		s.t.Errorf("stop %s: %v", name, err)
	}
}

func (s *shore) newClient(twins ...deploy.Twin) *client.Client {
	discovery := client.Discovery{TokenFile: s.getPath("admin.token")}
	for _, twin := range twins {
		discovery.URLs = append(discovery.URLs, twin.GetNode().GetAPIURL())
	}
	options, err := discovery.FindOptions()
	s.requireSuccess(err)
	connection, err := client.New(options)
	s.requireSuccess(err)
	s.t.Cleanup(connection.Close)
	return connection
}

func (s *shore) waitUntilReady(twin deploy.Twin) {
	s.t.Helper()
	s.requireSuccess(localcluster.WaitUntil(s.t.Context(), time.Minute, func() error {
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, twin.GetNode().GetAPIURL()+"/readyz",
			nil)
		s.requireSuccess(err)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("/readyz of %s returned %s", twin.Name, response.Status)
		}
		return errors.Join(err, response.Body.Close())
	}))
}

// waitUntilPlaced waits until each twin answers for every site, from its own replica if the
// topology gives it one and from no replica of its own otherwise, and the members are the topology's.
func (s *shore) waitUntilPlaced() {
	s.t.Helper()
	_, topology, err := deploy.Load(s.directory)
	s.requireSuccess(err)
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
		connection := s.newClient(twin)
		for _, site := range topology.Sites {
			s.requireSuccess(localcluster.WaitUntil(s.t.Context(), time.Minute, func() error {
				statuses, err := connection.GetStatus(s.t.Context(), site.Name)
				if err != nil {
					return err
				}
				replica := statuses[0].GetReplica()
				var voters []string
				for _, member := range replica.GetMembers() {
					if !member.GetLearner() && slices.Contains(site.Replicas, member.GetNode()) {
						voters = append(voters, member.GetNode())
					}
				}
				if !replica.GetReady() || len(voters) != config.ReplicaCount ||
					len(replica.GetMembers()) != config.ReplicaCount ||
					(replica.GetNode() == twin.Name) != slices.Contains(site.Replicas, twin.Name) {
					return fmt.Errorf("%s reports {%v} for site %s, expected the replicas %s", twin.Name, replica,
						site.Name, strings.Join(site.Replicas, ", "))
				}
				return nil
			}))
		}
	}
}
