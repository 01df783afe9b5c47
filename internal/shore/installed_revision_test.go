package shore

import (
	"log/slog"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/shore/catalog"
	"twinsync.example/twinsync/internal/shore/cluster"
	"twinsync.example/twinsync/internal/shore/cluster/clustertest"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func TestTwinIsAWitnessWhileItsCatalogHasNeitherARevisionNorAQuorum(t *testing.T) {
	var addresses []string
	for range 3 {
		addresses = append(addresses, "127.0.0.1:"+peertest.ReservePort(t))
	}
	issuer, nodes := pkitest.NewIssuer(t), make([]*cluster.Node, len(addresses))
	var options cluster.Options
	for index := range nodes {
		options = cluster.Options{
			DataDirectory: t.TempDir(),
			Topology:      clustertest.NewTopology(addresses, clustertest.NewSite("north", 0, 1, 2)),
			Credential:    issuer.Issue(pki.RoleTwin, "", clustertest.GetNodeName(index)),
			Logger:        slog.New(slog.DiscardHandler), HasCatalog: true,
			NewStateMachine: func(string, store.Store) cluster.StateMachine { return catalog.NewMachine() },
		}
		nodes[index] = expect.Must(cluster.Open(options))
	}
	expect.WaitUntil(t, func() bool { return nodes[2].GetCatalog().Status().Ready },
		func() string { return nodes[2].GetCatalog().Status().Reason })
	for _, node := range nodes {
		expect.NoError(t, node.Close())
	}

	node := &Node{Cluster: expect.Must(cluster.Open(options)), follower: &config.Follower[config.Twin, *config.Twin]{}}
	defer func() { expect.NoError(t, node.Cluster.Close()) }()
	var err error
	expect.WaitUntil(t, func() bool {
		_, err = node.answerWitness()
		return err == nil
	}, func() string { return err.Error() })
}
