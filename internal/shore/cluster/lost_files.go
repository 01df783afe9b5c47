package cluster

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/store"
)

// CountLostFiles returns how many of the files of CountLackingFiles no other node has either. Reads that need them
// fail, but they do not make this replica a worse copy than any other.
func (g *Group) CountLostFiles() int { return len(g.node.disk.GetSealedFiles(g.site).ListLost()) }

// listUnobtainableFiles returns the sorted names of the files that the replica of site lacks, and that the backup
// directories of a deferred restore have no intact copy of. A directory that is unreadable or not mounted may have any
// file.
func (n *Node) listUnobtainableFiles(site string) []string {
	names := slices.Clone(n.disk.GetSealedFiles(site).ListLacking())
	paths, err := readRestoreSources(n.options.DataDirectory)
	damagedPaths, damagedErr := readPathList(filepath.Join(n.options.DataDirectory, damagedSourcesName))
	if err != nil || damagedErr != nil {
		return nil
	}
	for _, path := range paths {
		files := BackupDirectory{Path: path}.getFiles(site)
		presentNames, err := files.ListDirectory()
		if _, statErr := os.Stat(filepath.Join(path, sitesDirectoryName)); err != nil || statErr != nil {
			return nil
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			return slices.Contains(presentNames, name) &&
				!slices.Contains(damagedPaths, filepath.Join(files.Directory, name))
		})
	}
	return names
}

// answerUnobtainableRequest answers whether the node has a replica of the site, and then listUnobtainableFiles.
func (n *Node) answerUnobtainableRequest(request *wire.Reader) ([]byte, error) {
	site := request.ReadString()
	if err := request.Finish(); err != nil {
		return nil, err
	} else if n.Group(site) == nil {
		return wire.AppendBool(nil, false), nil
	}
	return store.AppendNames(wire.AppendBool(nil, true), n.listUnobtainableFiles(site)), nil
}

func (f *fileFetcher) askUnobtainableFiles(
	ctx context.Context, peer config.Node, site string,
) (names []string, hasReplica bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	answer, err := f.node.ask(ctx, peer, wire.AppendString([]byte{requestUnobtainable}, site))
	if err != nil {
		return nil, false, err
	}
	reader := wire.NewReader(answer)
	hasReplica = reader.ReadBool()
	return store.ReadNames(reader), hasReplica, reader.Finish()
}

// addRenamedFiles returns peerNames, the files that are unobtainable for peer, with those of candidates that it has
// lost under another name. Replicas have different files of rollups while one of them lacks late rows.
func (f *fileFetcher) addRenamedFiles(
	ctx context.Context, peer config.Node, site string, candidates, peerNames []string,
) []string {
	// A peer whose lost files are all listed here can have the others in the directory of a deferred restore.
	listed, err := f.node.disk.GetSealedFiles(site).ListManifest()
	if err != nil || len(store.IntersectNames(peerNames, listed)) == len(peerNames) {
		return peerNames
	}
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	for _, name := range candidates {
		// A part beyond the end of a file is empty, and that of a missing file is an error.
		if answer, err := f.node.ask(ctx, peer, appendPartRequest(site, name, maxPartOffset)); err == nil {
			if _, err := parseAnswer(answer, nil); err != nil {
				peerNames = append(peerNames, name)
			}
		}
	}
	return slices.Sorted(slices.Values(peerNames))
}

// updateLostFiles marks as lost the files that are unobtainable for every replica of site. While a twin of the topology
// does not answer, no further file becomes lost, because that twin can have the last copy. It removes the sources that
// do not answer.
func (f *fileFetcher) updateLostFiles(ctx context.Context, site string, sources *[]config.Node) error {
	files, lostNames := f.node.disk.GetSealedFiles(site), f.node.listUnobtainableFiles(site)
	previousNames, topology := files.ListLost(), f.node.GetTopology()
	for _, peer := range slices.Clone(*sources) {
		if len(lostNames) == 0 {
			break
		}
		names, hasReplica, err := f.askUnobtainableFiles(ctx, peer, site)
		if err != nil {
			removeSource(sources, peer)
			_, hasReplica = topology.FindNode(peer.Name)
			names = previousNames
		} else {
			names = f.addRenamedFiles(ctx, peer, site, lostNames, names)
		}
		if hasReplica {
			lostNames = store.IntersectNames(lostNames, names)
		}
	}
	if len(lostNames) > 0 && !slices.Equal(lostNames, previousNames) {
		f.node.options.Logger.Error("files of sealed history are lost on all twins; copy them from a backup directory",
			"site", site, "files", lostNames)
	}
	return files.SetLost(lostNames)
}
