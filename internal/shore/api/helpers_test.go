package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/shore/api/apitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const site = apitest.Site

type readings = apitest.Readings

// sendRequest returns the status and body of a plain HTTP request. header holds names and values.
func sendRequest(t *testing.T, method, url, body string, header ...string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	expect.NoError(t, err)
	for index := 0; index < len(header); index += 2 {
		request.Header.Set(header[index], header[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	expect.NoError(t, err)
	text, err := io.ReadAll(response.Body)
	expect.NoError(t, err)
	expect.NoError(t, response.Body.Close())
	return response.StatusCode, string(text)
}

// postJSON calls a method as curl -d does, and decodes the reply.
func postJSON(t *testing.T, node *apitest.Node, token, method, body string) (reply map[string]any) {
	t.Helper()
	_, text := sendRequest(t, http.MethodPost, node.URL+"/twinsync.v1.TwinService/"+method, body,
		"Authorization", "Bearer "+token, "Content-Type", "application/x-www-form-urlencoded")
	expect.NoError(t, json.Unmarshal([]byte(text), &reply))
	return reply
}

// receiveUntil returns the first message of stream that satisfies isExpected.
func receiveUntil[Message any](
	t *testing.T, stream *connect.ServerStreamForClient[Message], isExpected func(*Message) bool,
) *Message {
	t.Helper()
	for stream.Receive() {
		if isExpected(stream.Msg()) {
			return stream.Msg()
		}
	}
	t.Fatalf("the stream ended with %v", stream.Err())
	return nil
}

// receiveError reads stream to its end.
func receiveError[Message any](stream *connect.ServerStreamForClient[Message], err error) error {
	for err == nil && stream.Receive() {
		continue
	}
	if err != nil {
		return err
	}
	return stream.Err()
}
