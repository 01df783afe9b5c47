package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/failover"
)

// The kinds of node, in the order of a summary.
var kinds = []string{"twins", "gateways", "devices"}

// Node is the state of a twin, a gateway or a device, or of a whole site that cannot be asked.
type Node struct {
	Kind string `json:"kind"`
	Name string `json:"name"`
	// Revision is the one that the node last reported.
	Revision    uint64 `json:"revision"`
	IsConnected bool   `json:"connected"`
	// Difference is empty if the node runs the revision in force.
	Difference  string `json:"difference"`
	NeedsAction bool   `json:"needs_action"`

	report deploy.NodeReport
}

func newNode(kind, name string, isConnected bool, state *apiv1.NodeRevision) Node {
	rotation := state.GetRotation()
	return Node{kind, name, state.GetRunning(), isConnected, state.GetDifference(), state.GetNeedsAction(),
		deploy.NodeReport{
			Revision: state.GetRunning(), Rotation: rotation.GetRotation(), HasDuplicate: rotation.GetDuplicate(),
			Installation: rotation.GetInstallation(), FirstInstallation: rotation.GetFirstInstallation(),
			Request: pki.KeyRequest{Key: string(rotation.GetNextKey()), Proof: string(rotation.GetProof())},
		}}
}

// isPending reports whether the node is expected to take the revision soon.
func (n Node) isPending() bool { return n.Difference != "" && n.IsConnected && !n.NeedsAction }

// Progress compares every node with the revision in force.
type Progress struct {
	// Revision is 0 if no signed revision has been delivered.
	Revision uint64 `json:"revision"`
	// Journal holds the oldest entry first. It is empty if CatalogError is set.
	Journal      []JournalEntry `json:"journal"`
	CatalogError string         `json:"catalog_error"`
	Nodes        []Node         `json:"nodes"`
}

// JournalEntry is an apiv1.RolloutEntry.
type JournalEntry struct {
	Revision    uint64    `json:"revision"`
	Time        time.Time `json:"time"`
	Author      string    `json:"author"`
	DeliveredBy string    `json:"delivered_by"`
	// Note says how the revision differs from the plain publication of a new plan, or is empty.
	Note string `json:"note"`
}

func convertEntry(entry *apiv1.RolloutEntry) JournalEntry {
	var notes []string
	if entry.Undo {
		notes = append(notes, "undo")
	}
	if entry.Plan != entry.Revision {
		notes = append(notes, fmt.Sprint("the plan of revision ", entry.Plan))
	}
	if entry.Devices != "" {
		notes = append(notes, "only for the devices "+entry.Devices)
	}
	if entry.OverwrittenRevision != 0 {
		notes = append(notes, fmt.Sprint("made without knowledge of revision ", entry.OverwrittenRevision))
	}
	return JournalEntry{entry.Revision, entry.Time.AsTime(), entry.Author, entry.DeliveredBy, strings.Join(notes, ", ")}
}

// GetProgress needs no quorum of the catalog.
func (c *Connection) GetProgress(ctx context.Context) (*Progress, error) {
	var rollout *apiv1.GetRolloutResponse
	_, err := c.askEachTwin(ctx, queryTimeout, func(ctx context.Context, twin twinClient) error {
		response, err := twin.GetRollout(ctx, &apiv1.GetRolloutRequest{})
		if err != nil {
			return err
		} else if rollout = response; response.CatalogError != "" {
			return errors.New(response.CatalogError)
		}
		return nil
	})
	if rollout == nil {
		return nil, err
	}
	progress := &Progress{Revision: rollout.Revision, CatalogError: rollout.CatalogError}
	for _, entry := range rollout.Journal {
		progress.Journal = append(progress.Journal, convertEntry(entry))
	}
	for _, twin := range rollout.Twins {
		progress.Nodes = append(progress.Nodes, newNode("twins", twin.Twin, twin.Reachable, &apiv1.NodeRevision{
			Running: twin.Revision, Difference: twin.Difference, NeedsAction: twin.NeedsAction, Rotation: twin.Rotation,
		}))
	}
	return progress, c.addSiteNodes(ctx, progress)
}

func (c *Connection) addSiteNodes(ctx context.Context, progress *Progress) error {
	options, err := c.getClientOptions()
	if err != nil {
		return err
	}
	// The twin that has just answered has the newest list of sites.
	options.URLs = slices.Concat(options.URLs[c.preferred:], options.URLs[:c.preferred])
	reader, err := client.New(options)
	if err != nil {
		return err
	}
	defer reader.Close()
	health, err := reader.GetFleetHealth(ctx, "")
	if partial, isPartial := errors.AsType[*client.PartialError](err); isPartial {
		for _, site := range partial.Sites {
			progress.Nodes = append(progress.Nodes,
				Node{Kind: "sites", Name: site.Site, IsConnected: true, Difference: "unavailable: " + site.Reason})
		}
	} else if err != nil {
		progress.Nodes = append(progress.Nodes,
			Node{Kind: "sites", Name: "*", IsConnected: true, Difference: "unavailable: " + failover.GetMessage(err)})
	}
	for _, gateway := range health.GetGateways() {
		progress.addNode("gateways", gateway.Site+"/"+gateway.Gateway, gateway.Reporting, gateway.Revision)
	}
	for _, device := range health.GetDevices() {
		progress.addNode("devices", device.Site+"/"+device.Device,
			device.State == apiv1.ConnectionState_CONNECTION_STATE_CONNECTED, device.Revision)
	}
	return nil
}

func (p *Progress) addNode(kind, name string, isConnected bool, state *apiv1.NodeRevision) {
	node := newNode(kind, name, isConnected, state)
	switch {
	case state == nil && !isConnected:
		node.Difference = "has never connected"
	case state == nil:
		node.Difference = "is not in its site's revision"
	case state.Planned != p.Revision:
		node.Difference, node.NeedsAction = fmt.Sprintf("its site has revision %d", state.Planned), false
	}
	p.Nodes = append(p.Nodes, node)
}

// Summarize counts the nodes that run the revision.
func (p *Progress) Summarize() string {
	var counts []string
	for _, kind := range kinds {
		doneCount, count := 0, 0
		for _, node := range p.Nodes {
			if node.Kind == kind {
				if count++; node.Difference == "" {
					doneCount++
				}
			}
		}
		counts = append(counts, fmt.Sprintf("%d of %d %s", doneCount, count, kind))
	}
	return fmt.Sprintf("Revision %d: %s", p.Revision, strings.Join(counts, ", "))
}

// PrintDifferences prints one line for each difference, with every node that has it.
func (p *Progress) PrintDifferences(output io.Writer) {
	var texts []string
	namesByText := map[string][]string{}
	for _, node := range p.Nodes {
		text := node.Difference
		if text == "" {
			continue
		} else if !node.IsConnected {
			text = "offline, and gets the revision when it connects; " + text
		}
		if namesByText[text] == nil {
			texts = append(texts, text)
		}
		namesByText[text] = append(namesByText[text], node.Name)
	}
	for _, text := range texts {
		// A node's text must not command the terminal.
		fmt.Fprintf(output, "  %s: %s\n", strings.Join(namesByText[text], ", "),
			strings.Join(strings.FieldsFunc(text, unicode.IsControl), " "))
	}
}

// Check fails if a connected node differs from the revision.
func (p *Progress) Check() error {
	count := 0
	for _, node := range p.Nodes {
		if node.Difference != "" && node.IsConnected {
			count++
		}
	}
	if count > 0 {
		return fmt.Errorf("connected nodes that differ from revision %d: %d", p.Revision, count)
	}
	return nil
}

// Wait is followProgress, and then prints the differences. It fails unless every connected node runs the revision.
func (c *Connection) Wait(ctx context.Context, number uint64, timeout time.Duration, output io.Writer) error {
	progress, err := c.followProgress(ctx, number, timeout, output)
	if err != nil {
		return err
	}
	progress.PrintDifferences(output)
	return progress.Check()
}

// followProgress prints the progress of the revision with number until no node is pending or timeout has passed.
func (c *Connection) followProgress(
	ctx context.Context, number uint64, timeout time.Duration, output io.Writer,
) (*Progress, error) {
	var printed string
	var printTime time.Duration
	for deadline := clock.Now() + timeout; ; {
		progress, err := c.GetProgress(ctx)
		if err == nil && progress.Revision > number {
			return nil, fmt.Errorf("revision %d has replaced revision %d; see `twinsync rollout status`",
				progress.Revision, number)
		} else if err == nil && progress.Revision < number {
			err = fmt.Errorf("no twin that answers has revision %d; if they were restored meanwhile, "+
				"run the command again", number)
		}
		isOver := clock.Now() > deadline || err == nil && !slices.ContainsFunc(progress.Nodes, Node.isPending)
		if err == nil && progress.Summarize() != printed && (isOver || clock.Now() >= printTime) {
			printed, printTime = progress.Summarize(), clock.Now()+time.Second
			fmt.Fprintln(output, printed)
		}
		if isOver {
			return progress, err
		} else if !clock.Sleep(ctx, pollInterval) {
			return nil, errors.New("interrupted; the rollout continues, and `twinsync rollout status` shows it")
		}
	}
}

// DescribeApplied says what a rollout would do while the revision of p is in force, or returns "" for nothing.
func (c *Connection) DescribeApplied(p *Progress) string {
	switch number := c.applied.Revision.Number; {
	case number > p.Revision:
		return fmt.Sprintf("Revision %d is applied in %s, and not published.", number, c.options.Directory)
	case !c.applied.IsKnown(p.Revision):
		return fmt.Sprintf("Revision %d is not from %s.", p.Revision, c.options.Directory)
	}
	return ""
}
