package bench

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestBrokenStreamIsUnavailableButAServerErrorIsNot(t *testing.T) {
	codes := []connect.Code{connect.CodeUnavailable, connect.CodeInternal, connect.CodeInvalidArgument}
	for _, expected := range codes {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if expected == connect.CodeInternal {
				_ = connect.NewErrorWriter().Write(w, r, connect.NewError(expected, nil))
				return
			}
			w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
			if expected == connect.CodeInvalidArgument {
				_, _ = w.Write([]byte{0, 0, 0, 0, 1, 0xff}) // The message is malformed.
			}
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}))
		t.Cleanup(server.Close)
		stub := twinsyncv1connect.NewTwinServiceClient(server.Client(), server.URL)
		stream := expect.Must(stub.StreamHistory(t.Context(), &apiv1.StreamHistoryRequest{}))
		expect.Equal(t, "a message arrived", stream.Receive(), false)
		expect.Equal(t, "error code", connect.CodeOf(closeStream(stream)), expected)
	}
}
