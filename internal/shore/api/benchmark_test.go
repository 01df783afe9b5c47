package api_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// recordTurbine commits the given duration of a simulated turbine, in frames of one second.
func recordTurbine(b *testing.B, cluster *apitest.Cluster, duration time.Duration) *schema.Schema {
	storm, err := workload.Open(workload.Options{Name: "storm", DeviceCount: 1, Endless: true})
	expect.NoError(b, err)
	defer func() { expect.NoError(b, storm.Close()) }()
	source, err := storm.OpenSource(0)
	expect.NoError(b, err)
	channels, err := schema.New(storm.Devices[0].Channels)
	expect.NoError(b, err)
	device := cluster.AddDevice(site, "wtg1", channels.Channels...)
	var reading schema.RowTable
	for range duration / time.Second {
		var input twin.Input
		var lanes [schema.PriorityCount]schema.RowTable
		for startMs, offset := cluster.NowMs(), time.Duration(0); offset < time.Second; offset += apitest.Interval {
			expect.NoError(b, source.Next(&reading))
			for priority, lane := range channels.Lanes {
				lanes[priority].Width = len(lane.Channels)
				qualities, values := lanes[priority].AppendRow(startMs + offset.Milliseconds())
				for column, channel := range lane.Indexes {
					qualities[column], values[column] = reading.Qualities[channel], reading.Values[channel]
				}
			}
		}
		for priority := range schema.Priority(schema.PriorityCount) {
			input.Messages = append(input.Messages, device.EncodeFrame(priority, &lanes[priority]))
		}
		cluster.Advance(time.Second)
		cluster.Commit(site, input)
	}
	return channels
}

// BenchmarkLastHour reads one stream of each lane through the API, from a store in memory.
func BenchmarkLastHour(b *testing.B) {
	cluster := apitest.NewFleet(b, 1, map[string][]int{site: {0}})
	channels := recordTurbine(b, cluster, 2*time.Hour)
	reader, from := cluster.NewClient(apitest.ReadToken), time.UnixMilli(cluster.NowMs()).Add(-time.Hour)
	for priority := range schema.Priority(schema.PriorityCount) {
		stream := site + "/wtg1/" + channels.Lanes[priority].Channels[0].Name
		b.Run(priority.String()+"/client", func(b *testing.B) {
			sampleCount := 0
			for b.Loop() {
				expect.NoError(b,
					reader.ReadHistory(b.Context(), client.Query{Patterns: []string{stream}, From: from},
						func(series *client.Series) error {
							sampleCount += len(series.Samples)
							return nil
						}))
			}
			b.ReportMetric(float64(sampleCount)/float64(b.N), "samples/op")
		})
		b.Run(priority.String()+"/json", func(b *testing.B) {
			body := `{"streams": ["` + stream + `"], "from": "` + from.Format(time.RFC3339) + `"}`
			for b.Loop() {
				request, err := http.NewRequest(http.MethodPost,
					cluster.Nodes[0].URL+twinsyncv1connect.TwinServiceGetHistoryProcedure, strings.NewReader(body))
				expect.NoError(b, err)
				request.Header.Set("Authorization", "Bearer "+apitest.ReadToken)
				response, err := http.DefaultClient.Do(request)
				expect.NoError(b, err)
				_, err = io.Copy(io.Discard, response.Body)
				expect.NoError(b, err)
				expect.NoError(b, response.Body.Close())
				expect.Equal(b, "status", response.StatusCode, http.StatusOK)
			}
		})
	}
}
