package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/store"
)

const (
	// fetchBytesPerSecond leaves most of a gigabit network, and of the disks, to the logs.
	fetchBytesPerSecond = 48 << 20
	// A file that no peer has supplied is requested again after fetchRetryInterval.
	fetchInterval, fetchRetryInterval = 200 * time.Millisecond, 10 * time.Second
	partTimeout                       = 30 * time.Second
)

// errPeerRefused is an error in a peer's answer, as opposed to no answer.
var errPeerRefused = errors.New("the node answered")

// CountLackingFiles returns the number of sealed files that this node's replica lists, and that are missing or damaged.
func (g *Group) CountLackingFiles() int { return len(g.node.disk.GetSealedFiles(g.site).ListLacking()) }

func appendPartRequest(site, name string, offset int64) []byte {
	return binary.AppendUvarint(wire.AppendString(wire.AppendString([]byte{requestPart}, site), name), uint64(offset))
}

// answerPartRequest returns 1 and the part, or 0 and an error's text.
func (n *Node) answerPartRequest(request *wire.Reader) ([]byte, error) {
	site, name, offset := request.ReadString(), request.ReadString(), int64(request.ReadUvarintMax(1<<62))
	if err := request.Finish(); err != nil {
		return nil, err
	}
	if n.Group(site) == nil {
		return fmt.Appendf([]byte{0}, "it has no replica of site %q", site), nil
	}
	part, err := n.disk.GetSealedFiles(site).ReadPart(name, offset)
	if err != nil {
		return append([]byte{0}, err.Error()...), nil
	}
	return append([]byte{1}, part...), nil
}

// parsePartAnswer is the other end of answerPartRequest.
func parsePartAnswer(answer []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	reader := wire.NewReader(answer)
	if !reader.ReadBool() {
		return nil, fmt.Errorf("%w: %s", errPeerRefused, reader.ReadRest())
	}
	return reader.ReadRest(), nil
}

// fileFetcher copies from the peers the sealed files that a node lacks, one at a time.
type fileFetcher struct {
	node    *Node
	limiter *rate.Limiter
	// peers includes those that have left the topology, which keep a moving site until it is copied.
	peers map[string]config.Node
	// retryTimes holds, by site, the monotonic time of the next attempt after a failed one.
	retryTimes map[string]time.Duration
}

func (n *Node) runFileFetcher() {
	ctx, cancel := context.WithCancel(context.Background())
	n.workers.Go(func() {
		<-n.done
		cancel()
	})
	fetcher := fileFetcher{
		node: n, limiter: rate.NewLimiter(fetchBytesPerSecond, 2*store.PartBytes), peers: map[string]config.Node{},
		retryTimes: map[string]time.Duration{},
	}
	for ; ctx.Err() == nil; clock.Sleep(ctx, fetchInterval) {
		for _, peer := range n.GetTopology().Nodes {
			fetcher.peers[peer.Name] = peer
		}
		delete(fetcher.peers, n.options.Name)
		for _, group := range n.listGroups() {
			if group.CountLackingFiles() > 0 && clock.Now() >= fetcher.retryTimes[group.site] {
				fetcher.fetchSite(ctx, group)
			}
		}
	}
}

// fetchSite fetches the newest files first, which most reads need.
func (f *fileFetcher) fetchSite(ctx context.Context, group *Group) {
	files, logger := f.node.disk.GetSealedFiles(group.site), f.node.options.Logger.With("site", group.site)
	sources := f.listSources(group.site)
	var fetchedCount int
	var lastErr error
	for _, name := range slices.Backward(files.ListLacking()) {
		if !slices.Contains(files.ListLacking(), name) || f.node.Group(group.site) != group {
			continue
		}
		if err := f.fetchFile(ctx, group.site, name, &sources); err != nil {
			lastErr = err
		} else {
			fetchedCount++
		}
	}
	if fetchedCount > 0 {
		logger.Info("fetched files of sealed history", "count", fetchedCount)
	}
	if lastErr != nil && ctx.Err() == nil {
		logger.Warn("files of sealed history are missing or damaged, and no peer has supplied them",
			"count", group.CountLackingFiles(), "error", lastErr)
		f.retryTimes[group.site] = clock.Now() + fetchRetryInterval
	}
}

// listSources returns the site's planned replicas, and then the other peers.
func (f *fileFetcher) listSources(site string) (sources []config.Node) {
	planned, _ := new(f.node.GetTopology()).FindStoredSite(site)
	for _, isPlanned := range []bool{true, false} {
		for _, name := range slices.Sorted(maps.Keys(f.peers)) {
			if slices.Contains(planned.Replicas, name) == isPlanned {
				sources = append(sources, f.peers[name])
			}
		}
	}
	return sources
}

// fetchFile tries each of sources, and removes those that do not answer.
func (f *fileFetcher) fetchFile(ctx context.Context, site, name string, sources *[]config.Node) error {
	result := fmt.Errorf("fetch %s", name)
	for _, peer := range slices.Clone(*sources) {
		err := f.node.disk.GetSealedFiles(site).Fetch(name, func(name string, offset int64) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, partTimeout)
			defer cancel()
			answer, err := f.node.ask(ctx, peer, appendPartRequest(site, name, offset))
			if err != nil {
				*sources = slices.DeleteFunc(*sources, func(other config.Node) bool { return other.Name == peer.Name })
			} else {
				err = f.limiter.WaitN(ctx, len(answer))
			}
			return parsePartAnswer(answer, err)
		})
		if err == nil {
			return nil
		}
		result = fmt.Errorf("%w; from %s: %w", result, peer.Name, err)
	}
	return result
}
