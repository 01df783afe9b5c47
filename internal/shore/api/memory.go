package api

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/shore/api/admission"
)

// The memory, in bytes, that each part of a request is charged. journal/decisions/api-memory.md has the measurements.
const (
	// requestBytes covers a connection's buffers and goroutine. streamBytes is added for each site of a stream.
	requestBytes = 32 << 10
	streamBytes  = 32 << 10
	// sharedStreamBytes replaces it for a local site of a stream with several, which has no connection of its own.
	sharedStreamBytes = 16 << 10
	// bytesPerBodyByte covers a request's body, its decoded message, its patterns and their selector.
	bytesPerBodyByte = 16
	// bytesPerSitePattern covers the copies of a pattern for one of the sites that it spans.
	bytesPerSitePattern = 256

	// A reply is charged, before it is built, for its copy of the twin, its messages and its encoding.
	bytesPerValue        = 1024
	bytesPerPackedValue  = 128
	bytesPerListedStream = 256
	bytesPerSample       = 512
	bytesPerAnnouncement = 4096
	// bytesPerWatchedStream covers the state of a WatchCondition.
	bytesPerWatchedStream = 32

	// A message that exists already is charged by the size of its binary encoding. Packed rows are bytes in both.
	binarySizeFactor = 5
	jsonSizeFactor   = 12
	rowSizeFactor    = 3
)

// replySizeHeader tells a forwarding node the size of a reply, so that it can reserve memory before reading it.
const replySizeHeader = "Twinsync-Reply-Size"

// chargePerStream returns a siteCall.getMemory for a reply that takes byteCount bytes per stream.
func chargePerStream(byteCount int64) func(int64) int64 {
	return func(streamCount int64) int64 { return streamCount * byteCount }
}

// chargeFixed returns a siteCall.getMemory for a reply that takes byteCount bytes.
func chargeFixed(byteCount int) func(int64) int64 {
	return func(int64) int64 { return int64(byteCount) }
}

// getMessageMemory returns the memory of a message with encodedSize, and of its encoding for the caller.
func (c *caller) getMessageMemory(encodedSize int64) int64 {
	if c.isJSON {
		return encodedSize * jsonSizeFactor
	}
	return encodedSize * binarySizeFactor
}

// measureMessage returns the memory of message and of its encoding for the caller.
func (c *caller) measureMessage(message any) int64 {
	var rowSize int64
	if packed, hasRows := message.(interface{ GetRows() []byte }); hasRows {
		rowSize = int64(len(packed.GetRows()))
	}
	return c.getMessageMemory(int64(proto.Size(message.(proto.Message)))-rowSize) + rowSize*rowSizeFactor
}

// chargeRequest adds byteCount to the memory of the request itself. Only the handler's goroutine calls it.
func (c *caller) chargeRequest(byteCount int64) error {
	c.requestBytes += byteCount
	return c.admission.Reserve(admission.Requests, "", c.requestBytes)
}

// chargeBody makes the memory for r's body part of the request's, before Connect decodes it.
func (c *caller) chargeBody(r *http.Request) error {
	for _, name := range []string{"Content-Encoding", "Connect-Content-Encoding", "Grpc-Encoding"} {
		if encoding := r.Header.Get(name); encoding != "" && !strings.EqualFold(encoding, "identity") {
			// The size is unknown until the body is decompressed.
			return c.chargeRequest(requestBytes + maxRequestSize*bytesPerBodyByte)
		}
	}
	r.Body = chargedBody{r.Body, c}
	return c.chargeRequest(requestBytes)
}

// chargedBody charges a body as it arrives, because a gRPC or chunked request does not state its length.
type chargedBody struct {
	io.ReadCloser
	caller *caller
}

func (b chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 && b.caller.requestBytes < requestBytes+maxRequestSize*bytesPerBodyByte {
		if err := b.caller.chargeRequest(int64(count) * bytesPerBodyByte); err != nil {
			return 0, err
		}
	}
	return count, err
}

// admitReplies is an interceptor that admits the encoding of each unary reply.
func admitReplies(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(ctx, request)
		if err != nil {
			return nil, err
		}
		c := getCaller(ctx)
		if c.isForwarded {
			response.Header().Set(replySizeHeader, strconv.Itoa(proto.Size(response.Any().(proto.Message))))
		}
		site, isLarge := c.admission.FindLargeReply()
		if !isLarge {
			// The size of some replies, such as lists of guards, does not follow from their requests.
			byteCount := c.measureMessage(response.Any())
			if admission.GetReplyUsage(byteCount) != admission.LargeReplies {
				return response, nil
			}
			site = anySite
			if err := c.admission.Reserve(admission.LargeReplies, site, byteCount); err != nil {
				return nil, err
			}
		}
		return response, c.admission.AcquireEncodingCore(ctx, site)
	}
}

// chargingClient reserves the memory for another node's unary reply about site before it is read.
type chargingClient struct {
	next connect.HTTPClient
	site string
}

func (f chargingClient) Do(request *http.Request) (*http.Response, error) {
	response, err := f.next.Do(request)
	if err != nil {
		return nil, err
	}
	// Errors and streams have no such header.
	if size, err := strconv.ParseInt(response.Header.Get(replySizeHeader), 10, 64); err == nil {
		c := getCaller(request.Context())
		if err := c.admission.ReserveReply(request.Context(), f.site, c.getMessageMemory(size)); err != nil {
			_ = response.Body.Close() // The reply is discarded.
			return nil, err
		}
	}
	return response, nil
}
