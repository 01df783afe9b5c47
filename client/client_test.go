package client_test

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/runfile"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const site = apitest.Site

type readings = apitest.Readings

func TestGetValuesFailsOver(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1").Write(readings{
		"counter": uint64(math.MaxUint64), "code": int64(math.MinInt64), "exact": 0.1, "power": math.NaN(),
	})
	c.Nodes[0].Stop()
	c.Nodes[1].SetMode(site, apitest.Frozen)
	reader := c.NewClient(apitest.ReadToken)
	values, err := reader.GetValues(t.Context(), "fenmark/wtg1/*")
	expect.NoError(t, err)
	var lines []string
	for _, value := range values[1:] {
		lines = append(lines,
			fmt.Sprint(value.Quality, " ", value.Number.Format(value.Kind), " ", math.IsNaN(value.GetFloat())))
	}
	expect.Equal(t, "values", lines, []string{
		"absent 0 true", "sensor_fault 0 true", "good 18446744073709551615 false", "good -9223372036854775808 false",
		"good 0.1 false",
	})

	_, err = reader.GetValues(t.Context(), "fenmark/wtg2/*")
	apitest.ExpectError(t, err, connect.CodeNotFound, "wtg2")
	c.Nodes[2].SetMode(site, apitest.Isolated)
	_, err = reader.GetValues(t.Context(), "fenmark/wtg1/*")
	apitest.ExpectError(t, err, connect.CodeUnavailable, c.Nodes[2].URL+`: site "fenmark": no quorum`)
}

func TestP2ValueAgesOnTheLocalClock(t *testing.T) {
	c := apitest.New(t)
	c.AddDevice(site, "wtg1").Write(readings{"speed": 1.0})
	c.Advance(1700 * time.Millisecond)
	values, err := c.NewClient(apitest.ReadToken).GetValues(t.Context(), "fenmark/wtg1/speed")
	expect.NoError(t, err)
	time.Sleep(300 * time.Millisecond)
	if value := values[0]; !value.IsStale() || value.GetAge() < 2*time.Second || !value.GetProto().Stale {
		t.Errorf("the value is %v, expected it stale at an age of at least 2s", value.GetProto())
	}
}

func TestReadHistoryResumesWithoutLossOrRepetition(t *testing.T) {
	c := apitest.New(t)
	const channelCount, rowCount = 2000, 300
	channels, row := make([]schema.Channel, channelCount), readings{}
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprint("c", index)}
		row[channels[index].Name] = 1.0
	}
	from, device := time.Now(), c.AddDevice(site, "wtg1", channels...)
	// Each timestamp has three readings, which a resumed read must neither skip nor repeat.
	var timeMs int64
	for number := range rowCount {
		for name := range row {
			row[name] = float64(number)
		}
		if number%3 == 0 {
			timeMs = device.Write(row)
		} else {
			c.Commit(site, twin.Input{Messages: device.EncodeRow(timeMs, row)})
		}
	}
	c.Advance(time.Millisecond)

	// The first node is behind a proxy that fails in the middle of the device.
	target, err := url.Parse(c.Nodes[0].URL)
	expect.NoError(t, err)
	proxy := httptest.NewServer(truncateReplies(httputil.NewSingleHostReverseProxy(target), 1<<20))
	defer proxy.Close()
	counts := map[string]int{}
	lastMs := map[string]int64{}
	progress := 0.0
	reader := c.NewClient(apitest.ReadToken, proxy.URL, c.Nodes[1].URL)
	expect.NoError(t,
		reader.ReadHistory(t.Context(), client.Query{Patterns: []string{"fenmark/*/*"}, From: from},
			func(series *client.Series) error {
				for _, sample := range series.Samples {
					if sample.TimeMs < lastMs[series.Channel] ||
						sample.Number.Float() != float64(counts[series.Channel]) {
						return fmt.Errorf("%+v of %s follows time %d and %d samples", sample, series.Channel,
							lastMs[series.Channel], counts[series.Channel])
					}
					counts[series.Channel], lastMs[series.Channel] = counts[series.Channel]+1, sample.TimeMs
				}
				progress = series.Progress
				return nil
			}))
	for _, channel := range channels {
		expect.Equal(t, "sample count of "+channel.Name, counts[channel.Name], rowCount)
	}
	expect.Equal(t, "progress above 0.9", progress > 0.9, true)

	// Alone, the proxy never gets further, which must not repeat forever.
	err = c.NewClient(apitest.ReadToken, proxy.URL).ReadHistory(t.Context(),
		client.Query{Patterns: []string{"fenmark/*/*"}, From: from}, func(*client.Series) error { return nil })
	apitest.ExpectError(t, err, connect.CodeUnavailable, proxy.URL)
}

func TestTokenIsNeverSentUnencryptedOffLoopback(t *testing.T) {
	for text, isValid := range map[string]bool{
		"http://127.0.0.1:1": true, "http://[::1]:1": true, "http://localhost:1": true, "https://shore.invalid:1": true,
		"http://shore.invalid:1": false, "shore.invalid:1": false, "": false,
	} {
		_, err := client.New(client.Options{URLs: []string{text}})
		expect.Equal(t, "validity of "+text, err == nil, isValid)
	}
}

func TestDiscovery(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"TWINSYNC_API", "TWINSYNC_TOKEN", "TWINSYNC_TOKEN_FILE", "TWINSYNC_CA"} {
		t.Setenv(name, "")
	}
	t.Setenv("XDG_CACHE_HOME", directory)
	expectOptions := func(discovery client.Discovery, expected string) {
		t.Helper()
		options, err := discovery.FindOptions()
		expect.NoError(t, err)
		expect.Equal(t, "options", fmt.Sprint(options.URLs, " ", options.Token), expected)
	}
	_, err := client.Discovery{}.FindOptions()
	apitest.ExpectError(t, err, connect.CodeUnknown, "no running demo")

	tokenFile := filepath.Join(directory, "read.token")
	expect.NoError(t,
		errors.Join(runfile.Write(directory, &runfile.Run{API: []string{"a", "b"}, Token: "demo"}),
			runfile.SetCurrent(directory),
			os.WriteFile(tokenFile, []byte("file\r\n"), 0o600)))
	expectOptions(client.Discovery{}, "[a b] demo")
	expectOptions(client.Discovery{URLs: []string{"b"}}, "[b] demo")
	_, err = client.Discovery{URLs: []string{"c"}}.FindOptions()
	apitest.ExpectError(t, err, connect.CodeUnknown, "no token")
	_, err = client.Discovery{CAFile: tokenFile}.FindOptions()
	apitest.ExpectError(t, err, connect.CodeUnknown, "no PEM certificate")

	t.Setenv("TWINSYNC_API", "c, d")
	t.Setenv("TWINSYNC_TOKEN", "environment")
	expectOptions(client.Discovery{}, "[c d] environment")
	expectOptions(client.Discovery{TokenFile: tokenFile}, "[c d] file")
	expectOptions(client.Discovery{DemoDirectory: directory}, "[a b] demo")
}

// truncateReplies aborts every reply of next after size bytes.
func truncateReplies(next http.Handler, size int) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(&truncatingWriter{w, size}, r)
	})
}

type truncatingWriter struct {
	http.ResponseWriter
	remainingBytes int
}

func (w *truncatingWriter) Write(data []byte) (int, error) {
	w.remainingBytes -= len(data)
	if w.remainingBytes < 0 {
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}
