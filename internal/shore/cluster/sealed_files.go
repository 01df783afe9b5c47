package cluster

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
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
	fetchInterval, fetchRetryInterval = time.Second, 10 * time.Second
	partTimeout                       = 30 * time.Second
	maxPartOffset                     = 1 << 62
)

// CountLackingFiles returns the number of sealed files that this node's replica lists, and that are missing or damaged.
func (g *Group) CountLackingFiles() int { return len(g.node.disk.GetSealedFiles(g.site).ListLacking()) }

func appendPartRequest(site, name string, offset int64) []byte {
	return binary.AppendUvarint(wire.AppendString(wire.AppendString([]byte{requestPart}, site), name), uint64(offset))
}

func (n *Node) answerPartRequest(request *wire.Reader) ([]byte, error) {
	site, name, offset := request.ReadString(), request.ReadString(), int64(request.ReadUvarintMax(maxPartOffset))
	if err := request.Finish(); err != nil {
		return nil, err
	}
	if n.Group(site) == nil {
		return encodeAnswer(nil, fmt.Errorf("it has no replica of site %q", site)), nil
	}
	return encodeAnswer(n.disk.GetSealedFiles(site).ReadPart(name, offset)), nil
}

func (n *Node) answerManifestRequest(request *wire.Reader) ([]byte, error) {
	site := request.ReadString()
	if err := request.Finish(); err != nil {
		return nil, err
	} else if n.Group(site) == nil {
		return encodeAnswer(nil, fmt.Errorf("it has no replica of site %q", site)), nil
	}
	return encodeAnswer(n.disk.GetSealedFiles(site).EncodeManifest()), nil
}

// encodeAnswer returns 1 and data, or 0 and the text of err.
func encodeAnswer(data []byte, err error) []byte {
	if err != nil {
		return append([]byte{0}, err.Error()...)
	}
	return append([]byte{1}, data...)
}

// parseAnswer undoes encodeAnswer, unless the request has failed with err.
func parseAnswer(answer []byte, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	reader := wire.NewReader(answer)
	if !reader.ReadBool() {
		return nil, fmt.Errorf("the node answered: %s", reader.ReadRest())
	}
	return reader.ReadRest(), nil
}

func newFetchLimiter() *rate.Limiter { return rate.NewLimiter(fetchBytesPerSecond, 2*store.PartBytes) }

// fileFetcher copies from the peers the sealed files that a node lacks, one at a time.
type fileFetcher struct {
	node    *Node
	limiter *rate.Limiter
	// peers includes those that have left the topology, which keep a moving site until it is copied.
	peers map[string]config.Node
	// retryTimes holds, by site, the monotonic time of the next attempt after a failed one.
	retryTimes map[string]time.Duration
	// restoreSources holds the backup directories that have the files of a restore, until the node lacks none.
	restoreSources []string
}

func (n *Node) runFileFetcher() {
	ctx, cancel := context.WithCancel(context.Background())
	n.workers.Go(func() {
		<-n.done
		cancel()
	})
	fetcher := fileFetcher{
		node: n, limiter: newFetchLimiter(), peers: map[string]config.Node{},
		retryTimes: map[string]time.Duration{},
	}
	var err error
	if fetcher.restoreSources, err = readRestoreSources(n.options.DataDirectory); err != nil {
		n.options.Logger.Error("the backup directories of the last restore are unknown", "error", err)
	}
	for ; ctx.Err() == nil; clock.Sleep(ctx, fetchInterval) {
		fetcher.fetchSites(ctx)
	}
}

func (f *fileFetcher) fetchSites(ctx context.Context) {
	n := f.node
	for _, peer := range n.GetTopology().Nodes {
		f.peers[peer.Name] = peer
	}
	delete(f.peers, n.options.Name)
	isComplete := true
	for _, group := range n.listGroups() {
		if group.CountLackingFiles() > 0 && clock.Now() >= f.retryTimes[group.site] {
			f.fetchSite(ctx, group)
		}
		isComplete = isComplete && n.disk.GetSealedFiles(group.site).CountRecoverable() == 0
	}
	if isComplete && ctx.Err() == nil && len(f.restoreSources) > 0 {
		n.options.Logger.Info("all restored history is copied from the backup")
		f.restoreSources = nil
		_ = removeRestoreSources(n.options.DataDirectory) // the next start repeats it
	}
}

// fetchSite fetches the newest files first, which most reads need.
func (f *fileFetcher) fetchSite(ctx context.Context, group *Group) {
	files, logger := f.node.disk.GetSealedFiles(group.site), f.node.options.Logger.With("site", group.site)
	sources := f.listSources(group.site)
	var fetchedCount int
	lastErr := f.updateLostFiles(ctx, group.site, &sources)
	for _, name := range slices.Backward(files.ListLacking()) {
		if !slices.Contains(files.ListLacking(), name) || slices.Contains(files.ListLost(), name) ||
			f.node.Group(group.site) != group {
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
	}
	if lastErr != nil || len(files.ListLost()) > 0 {
		files.OfferManifests(f.fetchManifests(ctx, group.site, sources)...)
		f.retryTimes[group.site] = clock.Now() + fetchRetryInterval
	}
}

// fetchManifests returns the manifests of those of sources that have the site.
func (f *fileFetcher) fetchManifests(ctx context.Context, site string, sources []config.Node) (encodings [][]byte) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	for _, peer := range sources {
		if encoding, err := parseAnswer(f.node.ask(ctx, peer,
			wire.AppendString([]byte{requestManifest}, site))); err == nil {
			encodings = append(encodings, encoding)
		}
	}
	return encodings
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

func removeSource(sources *[]config.Node, peer config.Node) {
	*sources = slices.DeleteFunc(*sources, func(other config.Node) bool { return other.Name == peer.Name })
}

// fetchFile tries the restore's backups, and then each of sources. It removes those that do not answer.
func (f *fileFetcher) fetchFile(ctx context.Context, site, name string, sources *[]config.Node) error {
	result, files := fmt.Errorf("fetch %s", name), f.node.disk.GetSealedFiles(site)
	for _, path := range f.restoreSources {
		err := files.Fetch(name, func(name string, offset int64) ([]byte, error) {
			part, err := BackupDirectory{Path: path}.getFiles(site).ReadPart(name, offset)
			return part, errors.Join(err, f.limiter.WaitN(ctx, len(part)))
		})
		if err == nil {
			return nil
		}
		// A missing file can be in a directory that is not mounted.
		backup := BackupDirectory{Path: path}
		if damage := backup.verifyFile(site, name); isFileDamage(damage) && !errors.Is(damage, os.ErrNotExist) {
			err = errors.Join(err, appendToPathList(filepath.Join(f.node.options.DataDirectory, damagedSourcesName),
				filepath.Join(backup.getFiles(site).Directory, name)))
		}
		result = fmt.Errorf("%w; from the backup: %w", result, err)
	}
	for _, peer := range slices.Clone(*sources) {
		err := files.Fetch(name, func(name string, offset int64) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, partTimeout)
			defer cancel()
			answer, err := f.node.ask(ctx, peer, appendPartRequest(site, name, offset))
			if err != nil {
				removeSource(sources, peer)
			} else {
				err = f.limiter.WaitN(ctx, len(answer))
			}
			return parseAnswer(answer, err)
		})
		if err == nil {
			return nil
		}
		result = fmt.Errorf("%w; from %s: %w", result, peer.Name, err)
	}
	return result
}
