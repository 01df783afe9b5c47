package faults

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
)

type namedNode struct {
	Node
	name string
}

func (n namedNode) GetName() string { return n.name }

func (namedNode) IsFaulty() bool { return false }

// pathSite has the default twins, and implements only what an impairment of twins and clients needs.
type pathSite struct {
	Site
	scenario workload.Scenario
	paths    Paths
	leader   string
}

func (s *pathSite) GetShore() *workload.Shore { return &s.scenario.Shore }

func (s *pathSite) ListTwins() (nodes []Node) {
	for _, twin := range s.scenario.ListTwins() {
		nodes = append(nodes, namedNode{name: twin.Name})
	}
	return nodes
}

func (s *pathSite) ListReplicas() []Node { return s.ListTwins() }

func (s *pathSite) FindLeader() string { return s.leader }

func (s *pathSite) ChangePaths(change func(*Paths)) error {
	change(&s.paths)
	return nil
}

func (*pathSite) RecordEvent(*workload.Event, []Node) {}

// listCuts returns the paths that lose every packet. 0 stands for the clients, and other digits for twins.
func (s *pathSite) listCuts() (cuts []string) {
	names := []string{workload.TargetClients, "twin-1", "twin-2", "twin-3"}
	for fromIndex, from := range names {
		for toIndex, to := range names {
			if from != to && s.paths.GetConditions(&s.scenario, from, to).LossPercent == 100 {
				cuts = append(cuts, fmt.Sprint(fromIndex, ">", toIndex))
			}
		}
	}
	return cuts
}

func listCutSteps(t *testing.T, site *pathSite, fields string) []Step {
	event := workload.Event{Action: workload.ActionImpair, Link: []byte(`{"loss_percent": 100}`)}
	if err := json.Unmarshal([]byte("{"+fields+"}"), &event); err != nil {
		t.Fatal(err)
	}
	return ListSteps(site, event)
}

func TestImpairmentSelectsItsPaths(t *testing.T) {
	for fields, expected := range map[string][]string{
		`"target": "replica:active", "peer": "replica:all", "direction": "out"`: {"2>1", "2>3"},
		`"target": "replica:active", "peer": "replica:standby"`:                 {"1>2", "2>1"},
		`"target": "replica:standby", "peer": "replica:standby"`:                {"1>3", "3>1"},
		`"target": "replica:all", "peer": "replica:all"`: {
			"1>2", "1>3", "2>1", "2>3", "3>1", "3>2",
		},
		`"target": "clients", "peer": "twin:twin-3", "direction": "in"`: {"3>0"},
		`"action": "isolate", "target": "zone:a"`:                       {"1>2", "1>3", "2>1", "3>1"},
	} {
		site := &pathSite{leader: "twin-2"}
		if err := listCutSteps(t, site, fields)[0].Run(); err != nil || !slices.Equal(site.listCuts(), expected) {
			t.Errorf("%s: the cuts are %v and the error is %v; expected %v", fields, site.listCuts(), err, expected)
		}
	}
}

func TestFlappingImpairmentKeepsItsTarget(t *testing.T) {
	site := &pathSite{leader: "twin-2"}
	var history []string
	for _, step := range listCutSteps(t, site, `"target": "replica:active", "peer": "clients", "direction": "out",
		"at_s": 1, "on_s": 2, "off_s": 1, "for_s": 4`) {
		if err := step.Run(); err != nil {
			t.Fatal(err)
		}
		site.leader = "twin-1"
		history = append(history, fmt.Sprint(int(step.At/time.Second), site.listCuts()))
	}
	if expected := []string{"1 [2>0]", "3 []", "4 [2>0]", "5 []"}; !slices.Equal(history, expected) {
		t.Errorf("the cuts were %q; expected %q", history, expected)
	}
}
