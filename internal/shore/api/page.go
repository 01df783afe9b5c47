package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/twin"
)

const pageTokenVersion = 1

// timeRange runs from fromMs, inclusive, to toMs, exclusive.
type timeRange struct {
	fromMs, toMs int64
}

// parseRange leaves a side open if its timestamp is nil.
func parseRange(from, to *timestamppb.Timestamp) (timeRange, error) {
	ends := [2]int64{math.MinInt64, math.MaxInt64}
	for index, end := range []*timestamppb.Timestamp{from, to} {
		if end == nil {
			continue
		}
		if err := end.CheckValid(); err != nil {
			return timeRange{}, connect.NewError(connect.CodeInvalidArgument, err)
		}
		// Sample times are whole milliseconds, so rounding up selects the same samples.
		ends[index] = end.Seconds*1000 + (int64(end.Nanos)+999_999)/1_000_000
	}
	if ends[0] >= ends[1] {
		return timeRange{}, newError(connect.CodeInvalidArgument, "from (%v) must be before to (%v)", from.AsTime(), to.AsTime())
	}
	return timeRange{ends[0], ends[1]}, nil
}

// prepareQuery passes the barrier and returns a range of history, which by default ends now.
func (s *site) prepareQuery(ctx context.Context, from, to *timestamppb.Timestamp) (timeRange, error) {
	if from == nil {
		return timeRange{}, newError(connect.CodeInvalidArgument, `from is required, as in "2027-01-07T12:00:00Z"`)
	}
	if err := s.waitForQuorum(ctx); err != nil {
		return timeRange{}, err
	}
	if to == nil {
		nowMs, err := s.getNowMs()
		if err != nil {
			return timeRange{}, err
		}
		to = convertTime(nowMs)
	}
	return parseRange(from, to)
}

// convertQueryError gives an error of the twin's history its code.
func convertQueryError(err error) error {
	switch {
	case err == nil || connect.CodeOf(err) != connect.CodeUnknown:
		return err
	case errors.Is(err, twin.ErrUnknownStream):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, twin.ErrInvalidQuery):
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	// The fault is in this replica's store; another may be able to answer.
	return connect.NewError(connect.CodeUnavailable, err)
}

// resolveLimit returns the named request field, or defaultValue for 0.
func resolveLimit(field string, value, defaultValue, limit uint32) (int, error) {
	if value > limit {
		return 0, newError(connect.CodeInvalidArgument, "%s is %d; the limit is %d", field, value, limit)
	}
	return int(cmp.Or(value, defaultValue)), nil
}

// pageToken is where the next page starts. With only site set, that is the site's beginning.
type pageToken struct {
	site            string
	device, channel string
	timeMs          int64
	// endMs fixes the end of a history query whose request leaves it to the default.
	endMs int64
	// sequence is that of the next announcement, or the number of samples at timeMs that were returned.
	sequence uint64
}

func (p *pageToken) encode() string {
	data := wire.AppendString(wire.AppendString(wire.AppendString([]byte{pageTokenVersion}, p.site), p.device), p.channel)
	data = binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint(data, p.timeMs), p.endMs), p.sequence)
	return base64.RawURLEncoding.EncodeToString(data)
}

func parsePageToken(text string) (pageToken, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(data)
	reader.ExpectVersion("page token", pageTokenVersion)
	token := pageToken{reader.ReadString(), reader.ReadString(), reader.ReadString(), reader.ReadVarint(), reader.ReadVarint(), reader.ReadUvarint()}
	if err = cmp.Or(err, reader.Finish()); err != nil {
		return pageToken{}, newError(connect.CodeInvalidArgument, "page_token is malformed: %w", err)
	}
	return token, nil
}

// page locates one page of a request that walks through its sites in order.
type page struct {
	target *target
	start  pageToken
	// nextSiteToken continues the request once target is exhausted. It is empty for the last site.
	nextSiteToken string
}

func findPage(targets []*target, text string) (page, error) {
	start, index := pageToken{site: targets[0].Site}, 0
	if text != "" {
		var err error
		if start, err = parsePageToken(text); err != nil {
			return page{}, err
		}
		if index = slices.IndexFunc(targets, func(t *target) bool { return t.Site == start.site }); index < 0 {
			return page{}, newError(connect.CodeInvalidArgument, "page_token belongs to a request with other patterns")
		}
	}
	result := page{target: targets[index], start: start}
	if index+1 < len(targets) {
		result.nextSiteToken = (&pageToken{site: targets[index+1].Site}).encode()
	}
	return result, nil
}
