package api_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// stalledClients are requests whose writes block until resume, as they do once the socket buffers are full.
type stalledClients struct {
	resumed      chan struct{}
	blockedCount atomic.Int32
	handlers     sync.WaitGroup
	replies      []*httptest.ResponseRecorder
	// resume returns once every request has ended.
	resume func()
}

type stalledWriter struct {
	*httptest.ResponseRecorder
	clients *stalledClients
}

func (w stalledWriter) Write(data []byte) (int, error) {
	w.clients.blockedCount.Add(1)
	<-w.clients.resumed
	return w.ResponseRecorder.Write(data)
}

// startStalledClients returns once clientCount requests are blocked in their first write.
func startStalledClients(
	t *testing.T, node *apitest.Node, clientCount int32, method, contentType string, body []byte,
) *stalledClients {
	clients := &stalledClients{resumed: make(chan struct{})}
	clients.resume = sync.OnceFunc(func() { close(clients.resumed); clients.handlers.Wait() })
	t.Cleanup(clients.resume)
	for range clientCount {
		request := httptest.NewRequestWithContext(context.Background(), http.MethodPost,
			"/twinsync.v1.TwinService/"+method, bytes.NewReader(body))
		request.Header = http.Header{"Authorization": {"Bearer " + apitest.ReadToken}, "Content-Type": {contentType}}
		writer := stalledWriter{httptest.NewRecorder(), clients}
		clients.replies = append(clients.replies, writer.ResponseRecorder)
		clients.handlers.Go(func() { node.Server.ServeHTTP(writer, request) })
	}
	expect.WaitUntil(t, func() bool { return clients.blockedCount.Load() == clientCount }, func() string {
		return fmt.Sprint(clients.blockedCount.Load(), " of ", clientCount, " requests have reached their first write")
	})
	return clients
}

// counterRowCount rows of two channels fill several messages of StreamHistory.
const counterRowCount = 50_000

// writeCounters gives the channels x and y the values from 0 to counterRowCount-1, and returns the first time.
func writeCounters(c *apitest.Cluster) *timestamppb.Timestamp {
	device := c.AddDevice(site, "wtg1", schema.Channel{Name: "x", Kind: schema.Uint},
		schema.Channel{Name: "y", Kind: schema.Uint})
	startMs, rows := c.NowMs(), schema.RowTable{Width: 2}
	c.Advance(time.Minute)
	for row := range int64(counterRowCount) {
		qualities, values := rows.AppendRow(startMs + row)
		qualities[0] = schema.Good
		qualities[1] = schema.Good
		values[0] = schema.Value(row)
		values[1] = schema.Value(row)
		if len(rows.Times) == 100 {
			c.Commit(site, twin.Input{Messages: []protocol.Message{device.EncodeFrame(schema.High, &rows)}})
			rows.Reset(2)
		}
	}
	return timestamppb.New(time.UnixMilli(startMs))
}

func expectWindows(t *testing.T, node *apitest.Node, from *timestamppb.Timestamp) {
	t.Helper()
	ctx, stub := node.NewStub(apitest.ReadToken)
	response, err := stub.GetWindows(ctx,
		&apiv1.GetWindowsRequest{Streams: []string{"fenmark/wtg1/x"}, From: from, Length: durationpb.New(time.Minute)})
	expect.NoError(t, err)
	sampleCount := uint64(0)
	for _, window := range response.Series[0].Windows {
		sampleCount += window.GoodCount
	}
	expect.Equal(t, "sample count of the windows", sampleCount, counterRowCount)
}

func TestStalledHistoryStreamsBlockNoReadAndLoseNoSample(t *testing.T) {
	c := apitest.New(t)
	request := &apiv1.StreamHistoryRequest{Streams: []string{"fenmark/wtg1/*"}, From: writeCounters(c)}
	encoded := expect.Must(proto.Marshal(request))
	envelope := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	clients := startStalledClients(t, c.Nodes[0], 20, "StreamHistory", "application/connect+proto", envelope)
	expectWindows(t, c.Nodes[0], request.From)
	ctx, stub := c.Nodes[0].NewStub(apitest.ReadToken)
	expect.NoError(t, receiveError(stub.StreamHistory(ctx, request)))

	clients.resume()
	for _, reply := range clients.replies {
		counts := map[string]uint64{}
		for prefix := reply.Body.Next(5); prefix[0] == 0; prefix = reply.Body.Next(5) {
			var message apiv1.StreamHistoryResponse
			expect.NoError(t, proto.Unmarshal(reply.Body.Next(int(binary.BigEndian.Uint32(prefix[1:]))), &message))
			for _, chunk := range message.Chunks {
				for _, value := range chunk.Values {
					if value != counts[chunk.Channel] {
						t.Fatalf("sample %d of %s has the value %d", counts[chunk.Channel], chunk.Channel, value)
					}
					counts[chunk.Channel]++
				}
			}
		}
		expect.Equal(t, "sample counts", counts, map[string]uint64{"x": counterRowCount, "y": counterRowCount})
	}
}

func TestStalledLargeRepliesBlockNoRead(t *testing.T) {
	c := apitest.New(t)
	request := &apiv1.GetHistoryRequest{Streams: []string{"fenmark/wtg1/x"}, From: writeCounters(c), PageSize: 100}
	startStalledClients(t, c.Nodes[0], 8, "GetHistory", "application/proto", expect.Must(proto.Marshal(request)))
	expectWindows(t, c.Nodes[0], request.From)
}
