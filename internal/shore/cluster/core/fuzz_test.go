package core

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// fuzzFormat checks that example survives encoding, and that whatever parses survives it too.
func fuzzFormat[T any](f *testing.F, example T, encode func(T, []byte) []byte, parse func([]byte) (T, error)) {
	if parsed, err := parse(encode(example, nil)); err != nil || !reflect.DeepEqual(parsed, example) {
		f.Fatalf("parsed %+v, %v; expected %+v", parsed, err, example)
	}
	f.Add(encode(example, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		value, err := parse(data)
		if err != nil {
			return
		}
		if again, err := parse(encode(value, nil)); err != nil || !bytes.Equal(encode(again, nil), encode(value, nil)) {
			t.Errorf("%+v became %+v, %v", value, again, err)
		}
	})
}

func FuzzEnvelope(f *testing.F) {
	type envelope struct {
		header header
		items  []item
	}
	example := envelope{header{bootID: 1, challenge: 2, echo: 3, generation: 4}, []item{
		{kind: itemReports, payload: []byte{1}},
		{kind: itemRaft, site: "north", lineage: storage.Lineage{Origin: 5, Generation: 6}, payload: []byte{2}},
	}}
	fuzzFormat(f, example, func(e envelope, dst []byte) []byte {
		dst = e.header.appendTo(dst)
		for _, i := range e.items {
			dst = i.appendTo(dst)
		}
		return dst
	}, func(data []byte) (e envelope, err error) {
		e.header, e.items, err = parseEnvelope(data)
		return e, err
	})
}

func FuzzReports(f *testing.F) {
	membership := storage.Membership{Index: 7, Voters: []uint64{1, 2}, Learners: []uint64{3}, Outgoing: []uint64{4}}
	example := []report{
		{
			site: "north", memberID: 1, flags: flagReady, term: 2, last: storage.Position{Term: 2, Index: 9},
			membership: membership, gateways: []Gateway{{Name: "gateway-1", HasDevices: true}},
		},
	}
	state := nodeState{5, []peerDelay{{"twin-2", delay{6, 9}}}, 3, 1, 4}
	fuzzFormat(f, nodeReport{state, 8, 7, example}, nodeReport.appendTo, parseReports)
}

func FuzzEntryData(f *testing.F) {
	fuzzFormat(f, entryData{
		timeMs: 5, marks: []mark{{1, 2}}, commands: [][]byte{{1}, {2, 3}},
	}, entryData.appendTo, parseEntryData)
}

func FuzzForward(f *testing.F) {
	fuzzFormat(f, forward{
		origin: 1, baseSequence: 2, firstSequence: 3, commands: [][]byte{{4}},
	}, forward.appendTo, parseForward)
}

func FuzzTransferMessage(f *testing.F) {
	fuzzFormat(f, transferMessage{
		transferID: 1, from: 2, to: 3, term: 4, sequence: 5, data: []byte{6},
	}, transferMessage.appendTo, parseTransferMessage)
}

func FuzzTopology(f *testing.F) {
	example := topology.Topology{
		Generation: 3, Sites: []topology.Site{{Name: "north", Replicas: []string{"a", "b", "c"}}},
	}
	for _, name := range example.Sites[0].Replicas {
		example.Nodes = append(example.Nodes, topology.Node{
			Name: name, PeerAddress: "127.0.0.1:1", LinkAddress: "127.0.0.1:2", APIAddress: "127.0.0.1:3",
		})
	}
	fuzzFormat(f, example, func(topology topology.Topology, dst []byte) []byte {
		return appendTopology(dst, topology)
	}, parseTopology)
}

func TestMalformedRaftMessagesAreRefused(t *testing.T) {
	for name, m := range map[string]*raftpb.Message{
		"local message":     {Type: raftpb.MsgStorageAppendResp.Enum(), Term: new(uint64(1))},
		"proposal":          {Type: raftpb.MsgProp.Enum()},
		"snapshot":          {Type: raftpb.MsgSnap.Enum(), Term: new(uint64(1))},
		"no term":           {Type: raftpb.MsgHeartbeat.Enum()},
		"short context":     {Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(1)), Context: []byte{1}},
		"read without data": {Type: raftpb.MsgReadIndex.Enum()},
		"gap in entries": {
			Type: raftpb.MsgApp.Enum(), Term: new(uint64(1)), Entries: []*raftpb.Entry{{Index: new(uint64(5))}},
		},
	} {
		payload, _ := proto.Marshal(m)
		if _, err := parseRaftMessage(payload); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestOtherProtocolVersionIsRefused(t *testing.T) {
	data := header{}.appendTo(nil)
	data[0]++
	if _, _, err := parseEnvelope(data); err == nil || !strings.Contains(err.Error(), "peer protocol version 8") {
		t.Errorf("the error is %v", err)
	}
}
