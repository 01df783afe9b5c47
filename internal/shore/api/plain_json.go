package api

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apierror"
)

// A message of a Connect stream follows a flags byte and its length as a big-endian uint32.
const (
	envelopePrefixSize = 5
	endStreamFlag      = 0x02
)

// plainTypes are the content types of a request in plain JSON: also none, and the defaults of curl and of fetch.
var plainTypes = []string{"application/json", "", "application/x-www-form-urlencoded", "text/plain"}

// acceptPlainJSON lets a client without a Connect library call every method with a JSON body. A streaming
// method then answers with one JSON message per line. It follows RequireRole, which charges the body.
func acceptPlainJSON(next http.Handler) http.Handler {
	methods := apiv1.File_twinsync_v1_service_proto.Services().ByName("TwinService").Methods()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		method := methods.ByName(protoreflect.Name(path.Base(r.URL.Path)))
		contentType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
		isPlain := slices.Contains(plainTypes, contentType)
		getCaller(r.Context()).isJSON = isPlain || strings.HasSuffix(contentType, "+json")
		switch {
		case method == nil || r.Method != http.MethodPost:
			next.ServeHTTP(w, r)
		case isPlain && method.IsStreamingServer():
			serveJSONLines(w, r, next)
		case isPlain:
			r.Header.Set("Content-Type", "application/json")
			next.ServeHTTP(w, r)
		case isSupportedType(contentType, method):
			next.ServeHTTP(w, r)
		default:
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusUnsupportedMediaType)
			_ = json.NewEncoder(w).Encode(errorBody{ // It fails only if the client is gone.
				Code: connect.CodeInvalidArgument,
				Message: string(method.Name()) + " does not take the content type " + contentType +
					"; send application/json",
			})
		}
	})
}

func isSupportedType(contentType string, method protoreflect.MethodDescriptor) bool {
	protocol, codec, _ := strings.Cut(strings.TrimPrefix(contentType, "application/"), "+")
	switch protocol {
	case "grpc", "grpc-web":
		return codec == "" || codec == "proto" || codec == "json"
	case "connect":
		return method.IsStreamingServer() && (codec == "proto" || codec == "json")
	}
	return contentType == "application/proto" && !method.IsStreamingServer()
}

type errorBody struct {
	Code    connect.Code `json:"code"`
	Message string       `json:"message"`
}

// serveJSONLines serves r, whose body is plain JSON, as a Connect stream.
func serveJSONLines(w http.ResponseWriter, r *http.Request, next http.Handler) {
	r.Header.Set("Content-Type", "application/json")
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestSize))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		err = apierror.New(connect.CodeResourceExhausted, "the request is larger than %d bytes", maxRequestSize)
	}
	if err != nil {
		_ = errorWriter.Write(w, r, err) // It fails only if the client is gone.
		return
	}
	framed := r.Clone(r.Context())
	framed.Header.Set("Content-Type", "application/connect+json")
	framed.Header.Del("Connect-Accept-Encoding")
	framed.Body = io.NopCloser(bytes.NewReader(append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))),
		body...)))
	lines := &lineWriter{ResponseWriter: w}
	next.ServeHTTP(lines, framed)

	var end struct {
		Error *errorBody `json:"error"`
	}
	// These writes fail only if the client is gone, in which case the stream has no end either.
	switch {
	case json.Unmarshal(lines.end, &end) != nil || end.Error == nil:
	case lines.hasStarted:
		_ = json.NewEncoder(w).Encode(end)
	default:
		_ = errorWriter.Write(w, r, apierror.New(end.Error.Code, "%s", end.Error.Message))
	}
}

// lineWriter replaces the envelopes of a Connect stream with line ends. JSON from jsoncodec has none inside.
// It keeps the stream's last message, so that an error before the first line can have its HTTP status.
type lineWriter struct {
	http.ResponseWriter
	hasStarted bool
	// prefix holds what has arrived of the current envelope's prefix. Once it is complete,
	// remainingCount bytes of the message follow.
	prefix         []byte
	remainingCount int
	end            []byte
}

func (w *lineWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if len(w.prefix) < envelopePrefixSize {
			count := min(envelopePrefixSize-len(w.prefix), len(rest))
			w.prefix, rest = append(w.prefix, rest[:count]...), rest[count:]
			if len(w.prefix) == envelopePrefixSize {
				w.remainingCount = int(binary.BigEndian.Uint32(w.prefix[1:]))
			}
			continue
		}
		count := min(w.remainingCount, len(rest))
		if err := w.writePart(rest[:count]); err != nil {
			return 0, err
		}
		rest = rest[count:]
	}
	return len(data), nil
}

// writePart takes the next bytes of the current message, at most remainingCount.
func (w *lineWriter) writePart(part []byte) error {
	if w.prefix[0]&endStreamFlag != 0 {
		w.end = append(w.end, part...)
		return nil
	}
	if !w.hasStarted {
		w.hasStarted = true
		w.Header().Set("Content-Type", "application/x-ndjson")
	}
	w.remainingCount -= len(part)
	_, err := w.ResponseWriter.Write(part)
	if err == nil && w.remainingCount == 0 {
		w.prefix = w.prefix[:0]
		_, err = io.WriteString(w.ResponseWriter, "\n")
	}
	return err
}

// Flush implements http.Flusher. The next write reports a failure.
func (w *lineWriter) Flush() {
	if w.hasStarted {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
	}
}
