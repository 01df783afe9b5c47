//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"
)

type object = map[string]any

const pausingHoldMs = 2500

var (
	token      string
	twinURLs   []string
	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}}
)

func drawTwin() int { return rand.IntN(len(twinURLs)) }

// newTimeoutContext returns a context that only its timeout ends.
func newTimeoutContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(timeout, cancel)
	return ctx
}

// sendRequest returns the body of a successful reply. The text of any other reply's error starts with its status code.
func sendRequest(
	ctx context.Context, method string, twinIndex int, path, contentType string, body []byte,
) (io.ReadCloser, error) {
	request := requireValue(http.NewRequestWithContext(ctx, method, twinURLs[twinIndex%len(twinURLs)]+path,
		bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", contentType)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	text, err := io.ReadAll(response.Body)
	check("API-1", "internal error", nil, response.StatusCode != http.StatusInternalServerError,
		"%s %.300s: %s", path, body, text)
	return nil, errors.Join(fmt.Errorf("%d %s", response.StatusCode, text), err, response.Body.Close())
}

func postMethod(ctx context.Context, twinIndex int, method string, request any) (io.ReadCloser, error) {
	return sendRequest(ctx, http.MethodPost, twinIndex, "/twinsync.v1.TwinService/"+method, "application/json",
		requireValue(json.Marshal(request)))
}

func callMethod(twinIndex int, method string, timeout time.Duration, request, reply any) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	body, err := postMethod(ctx, twinIndex, method, request)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(body)
	if err = errors.Join(err, body.Close()); err != nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

func fetchValues(pattern string) []value {
	var reply struct{ Values []value }
	requireSuccess(retryMethod("GetValues", object{"streams": []string{pattern}}, &reply))
	return reply.Values
}

// retryMethod repeats a request on random replicas until one gives a definite answer.
func retryMethod(method string, request object, reply any) error {
	for {
		if err := callMethod(drawTwin(), method, 5*time.Second, request, reply); err == nil ||
			strings.HasPrefix(err.Error(), "4") {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// followStream resumes a stream on the next replica after every error and after holdMs, until recording ends.
// With pausingHoldMs it also waits for up to 13 s, around the end of a replica's buffer.
func followStream(method string, request object, holdMs int64, handle func(text []byte, p progress, createdMs int64)) {
	epoch := ""
	for replica := drawTwin(); isRecording.Load(); replica++ {
		sentMs := getNowMs()
		ctx, cancel := context.WithCancel(context.Background())
		watchdog := time.AfterFunc(time.Second, cancel)
		if body, err := postMethod(ctx, replica, method, request); err == nil {
			for reader := bufio.NewReader(body); getNowMs()-sentMs < holdMs && isRecording.Load(); {
				text, err := reader.ReadBytes('\n')
				var message struct {
					Progress progress
					Error    *struct{}
				}
				if err != nil || json.Unmarshal(text, &message) != nil || message.Error != nil {
					break
				}
				watchdog.Reset(time.Second)
				p := message.Progress
				if p.Epoch != "" && epoch != "" && p.Epoch != epoch {
					check("BAK-4", "epoch change not reported", nil, p.Snapshot && p.EpochChanged && p.Missed != nil,
						"%s %+v", method, p)
				}
				if p.Cursor != "" {
					epoch, request["cursors"] = p.Epoch, []string{p.Cursor}
				}
				handle(text, p, sentMs+p.ElapsedUs*999/1e6)
			}
			_ = body.Close() // The request is abandoned.
		} else {
			time.Sleep(100 * time.Millisecond)
		}
		if cancel(); holdMs == pausingHoldMs {
			sleepMs(rand.IntN(13000))
		}
	}
}

// fetchHistory reads all pages, and joins the series of each channel. Each sample keeps its series' unit.
func fetchHistory(replica func() int, pattern string, fromMs, toMs int64, pageSize int) (map[string]*series, error) {
	request := object{"streams": []string{pattern}, "from": formatTime(fromMs), "pageSize": pageSize}
	if toMs != 0 {
		request["to"] = formatTime(toMs)
	}
	result := map[string]*series{}
	for {
		var page struct {
			Series        []series
			NextPageToken string
		}
		if err := callMethod(replica(), "GetHistory", 20*time.Second, request, &page); err != nil {
			return nil, err
		}
		for _, part := range page.Series {
			_, name := parseStream(part.Stream)
			if result[name] == nil {
				result[name] = &series{Stream: part.Stream}
			}
			joined := result[name]
			for _, s := range part.Samples {
				s.Unit = part.Unit
				joined.Samples = append(joined.Samples, s)
			}
			for _, g := range part.Gaps {
				if last := len(joined.Gaps) - 1; last >= 0 && joined.Gaps[last].To == g.From &&
					joined.Gaps[last].Reason == g.Reason && joined.Gaps[last].Uncertain == g.Uncertain {
					joined.Gaps[last].To = g.To
				} else {
					joined.Gaps = append(joined.Gaps, g)
				}
			}
		}
		if request["pageToken"] = page.NextPageToken; page.NextPageToken == "" {
			return result, nil
		}
	}
}
