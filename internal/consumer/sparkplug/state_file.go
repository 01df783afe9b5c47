package sparkplug

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema/pattern"
)

const stateFileVersion = 1

// stateFile records what the host has of one site. An older file only causes more repetition, so no message waits for
// a write.
type stateFile struct {
	Version int `json:"version"`
	// StartedAt is the first start with Patterns.
	StartedAt time.Time     `json:"startedAt"`
	Patterns  []string      `json:"patterns"`
	Host      hostSession   `json:"host"`
	Streams   []streamState `json:"streams"`
	// Sites holds all that the publisher has seen. Release 0.5.0 omits it.
	Sites []string `json:"sites"`
}

// streamState holds the result of coverage.getResumeMs, and coverage.fallbackMs.
type streamState struct {
	Device     string   `json:"device"`
	Channel    string   `json:"channel"`
	ResumeMs   int64    `json:"resumeMs"`
	FallbackMs [2]int64 `json:"fallbackMs"`
	// Disputes holds the start, the mark's time and the search's expiry of each of coverage.lateChanges.
	Disputes [][3]int64 `json:"disputes,omitempty"`
}

// getStatePrefix returns the start of the names of all files of one broker and group.
func (o *Options) getStatePrefix() string {
	return url.QueryEscape(o.Broker.Address + " " + o.Group + " ")
}

// getStatePath returns a path for each broker, group and site, of which there is one publisher.
func (p *sitePublisher) getStatePath() string {
	return filepath.Join(p.options.StateDirectory, p.options.getStatePrefix()+url.QueryEscape(p.node.site)+".json")
}

func isSelected(patterns []pattern.Pattern, site, device, channel string) bool {
	return slices.ContainsFunc(patterns, func(p pattern.Pattern) bool {
		return p.Site.Match(site) && p.DropLabels().Device.Match(device) && p.Channel.Match(channel)
	})
}

// loadState must precede the first update.
func (p *sitePublisher) loadState() error {
	data, err := os.ReadFile(p.getStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var file stateFile
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	if err == nil && file.Version != stateFileVersion {
		err = fmt.Errorf("its version is %d, expected %d", file.Version, stateFileVersion)
	}
	if err != nil {
		return fmt.Errorf("read the state file %s: %w; delete it or change --state-dir to start without backfill "+
			"of the time before", p.getStatePath(), err)
	}
	patterns, err := pattern.ParseList(p.options.Patterns)
	if err != nil {
		return err
	}
	n := &p.node
	n.host, n.restored = file.Host, map[string][]coverage{}
	if slices.Equal(file.Patterns, p.options.Patterns) {
		n.startedAt = file.StartedAt
	}
	for _, stream := range file.Streams {
		if isSelected(patterns, n.site, stream.Device, stream.Channel) {
			c := coverage{channelName: stream.Channel}
			c.startAfter(stream.ResumeMs)
			c.fallbackMs = stream.FallbackMs
			c.resumeLateChanges(stream.Disputes)
			n.restored[stream.Device] = append(n.restored[stream.Device], c)
		}
	}
	return nil
}

func (p *sitePublisher) saveState() error {
	file := stateFile{Version: stateFileVersion, Patterns: p.options.Patterns, Sites: p.sites.listNames()}
	addStream := func(device string, c *coverage) {
		if c.seenMs != 0 {
			file.Streams = append(file.Streams,
				streamState{device, c.channelName, c.getResumeMs(), c.fallbackMs, c.listDisputes()})
		}
	}
	p.updateNode(func() {
		file.StartedAt, file.Host = p.node.startedAt, p.node.host
		for _, d := range p.node.devices {
			for c := range d.listCoverages() {
				addStream(d.source.Name, c)
			}
		}
		for device, coverages := range p.node.restored {
			for index := range coverages {
				addStream(device, &coverages[index])
			}
		}
	})
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return atomicfile.Write(p.getStatePath(), data)
}

// runStateWriter saves the state at once, at the interval of checkpoints, and when ctx ends.
func (p *sitePublisher) runStateWriter(ctx context.Context) {
	for isRunning := true; ; isRunning = clock.Sleep(ctx, p.node.getCheckpointInterval()) {
		if err := p.saveState(); err != nil {
			p.node.logger.Error("cannot write the state file, which backfill needs after a restart", "error", err)
		}
		if !isRunning {
			return
		}
	}
}
