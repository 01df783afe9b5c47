package api_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/protobuf/proto"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// addPlannedDevices gives site deviceCount devices, each with a value in the channels c0 to c9.
func addPlannedDevices(cluster *apitest.Cluster, site string, deviceCount int) {
	var channels []schema.Channel
	var names []string
	for index := range 10 {
		channels = append(channels, schema.Channel{Name: fmt.Sprint("c", index), Priority: schema.Priority(index % 3)})
	}
	for index := range deviceCount {
		readings := apitest.Readings{}
		for column, channel := range channels {
			readings[channel.Name] = float64(10*index + column)
		}
		names = append(names, fmt.Sprintf("d%03d", index))
		device := cluster.AddDevice(site, names[index], channels...)
		cluster.Commit(site, twin.Input{Messages: device.EncodeRow(cluster.NowMs(), readings)})
	}
	cluster.CommitConfig(site, twin.SiteConfig{Devices: apitest.ListPlannedDevices(names...)})
}

// A wildcard makes a request take the general path, which must give the same values in the same order.
func TestNamedStreamsEqualThoseOfPatterns(t *testing.T) {
	cluster, random := apitest.NewFleet(t, 1, map[string][]int{site: {0}}), rand.New(rand.NewPCG(1, 2))
	addPlannedDevices(cluster, site, 4)
	reader := cluster.NewClient(apitest.ReadToken)
	for range 200 {
		var streams []string
		for range 1 + random.IntN(8) {
			streams = append(streams, fmt.Sprintf("%s/d%03d/c%d", site, random.IntN(4), random.IntN(4)))
		}
		var results [2][]string
		for index, patterns := range [][]string{streams, append([]string{streams[0] + "*"}, streams...)} {
			for _, value := range expect.Must(reader.GetValues(t.Context(), patterns...)) {
				results[index] = append(results[index], fmt.Sprint(value.Stream, value.Number, value.Priority))
			}
		}
		expect.Equal(t, fmt.Sprint("values of ", streams), results[0], results[1])
	}
}

// BenchmarkSharedPointReads serves, without a socket, what the Go client makes of 18 concurrent point reads in a fleet:
// a request without barriers, whose streams are mostly of the largest sites.
func BenchmarkSharedPointReads(b *testing.B) {
	const siteCount, streamCount = 20, 18
	hosts, getDeviceCount := map[string][]int{}, func(index uint64) int { return 600 / int(1+index*index) }
	for index := range siteCount {
		hosts[fmt.Sprint("s", index)] = []int{0}
	}
	cluster := apitest.NewFleet(b, 1, hosts)
	for index := range uint64(siteCount) {
		addPlannedDevices(cluster, fmt.Sprint("s", index), getDeviceCount(index))
	}
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.1, 1, siteCount-1)
	request := &apiv1.GetValuesRequest{}
	for range streamCount {
		index := zipf.Uint64()
		request.Streams = append(request.Streams,
			fmt.Sprintf("s%d/d%03d/c%d", index, random.IntN(getDeviceCount(index)), random.IntN(10)))
	}
	getSnapshot := func() []byte {
		call := httptest.NewRequestWithContext(b.Context(), http.MethodPost,
			twinsyncv1connect.TwinServiceGetSnapshotProcedure, bytes.NewReader(expect.Must(proto.Marshal(request))))
		call.Header.Set("Content-Type", "application/proto")
		call.Header.Set("Authorization", "Bearer "+apitest.ReadToken)
		recorder := httptest.NewRecorder()
		cluster.Nodes[0].Server.ServeHTTP(recorder, call)
		return recorder.Body.Bytes()
	}
	var first, last apiv1.GetSnapshotResponse
	var body []byte
	b.ReportAllocs()
	for count := 0; b.Loop(); count++ {
		// A site without recent entries allows no local read.
		if count%500 == 0 {
			b.StopTimer()
			for site := range hosts {
				cluster.Commit(site, twin.Input{})
			}
			request.Positions, request.LocalOnly = nil, false
			expect.NoError(b, proto.Unmarshal(getSnapshot(), &first))
			request.Positions, request.LocalOnly = first.Positions, true
			b.StartTimer()
		}
		body = getSnapshot()
	}
	expect.NoError(b, proto.Unmarshal(body, &last))
	expect.Equal(b, "site count", len(last.Sites), len(first.Sites))
	b.ReportMetric(float64(len(last.Sites)), "sites/op")
}
