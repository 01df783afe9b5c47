package query

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin"
)

const pageTokenVersion = 1

// skippedSiteSeparator, which is not in the base64 alphabet, precedes the first skipped site in a page token.
const skippedSiteSeparator = "."

// TimeRange runs from fromMs, inclusive, to toMs, exclusive.
type TimeRange struct {
	FromMs, ToMs int64
}

// ParseRange leaves a side open if its timestamp is nil.
func ParseRange(from, to *timestamppb.Timestamp) (TimeRange, error) {
	ends := [2]int64{math.MinInt64, math.MaxInt64}
	for index, end := range []*timestamppb.Timestamp{from, to} {
		if end == nil {
			continue
		}
		if err := end.CheckValid(); err != nil {
			return TimeRange{}, connect.NewError(connect.CodeInvalidArgument, err)
		}
		// Sample times are whole milliseconds, so rounding up selects the same samples.
		ends[index] = end.Seconds*1000 + (int64(end.Nanos)+999_999)/1_000_000
	}
	if ends[0] >= ends[1] {
		return TimeRange{}, apierror.New(connect.CodeInvalidArgument, "from (%v) must be before to (%v)", from.AsTime(),
			to.AsTime())
	}
	return TimeRange{ends[0], ends[1]}, nil
}

// PrepareQuery passes the barrier and returns a range of history, which by default ends
// now, or after the newest live value if a source's clock is ahead.
func (s *Site) PrepareQuery(ctx context.Context, from, to *timestamppb.Timestamp) (TimeRange, error) {
	if from == nil {
		return TimeRange{}, apierror.New(connect.CodeInvalidArgument, `from is required, as in "2027-01-07T12:00:00Z"`)
	}
	if err := s.WaitForQuorum(ctx); err != nil {
		return TimeRange{}, err
	}
	if to == nil {
		nowMs, err := s.GetNowMs()
		if err != nil {
			return TimeRange{}, err
		}
		s.Twin.View(func(view *twin.View) { to = convert.Time(max(nowMs, view.NewestAsOfMs()+1)) })
	}
	return ParseRange(from, to)
}

// ConvertError gives an error of the twin's history its code.
func ConvertError(err error) error {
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

// ResolveLimit returns the named request field, or defaultValue for 0.
func ResolveLimit(field string, value, defaultValue, limit uint32) (int, error) {
	if value > limit {
		return 0, apierror.New(connect.CodeInvalidArgument, "%s is %d; the limit is %d", field, value, limit)
	}
	return int(cmp.Or(value, defaultValue)), nil
}

// PageToken is where the next page starts. With only site set, that is the site's beginning.
type PageToken struct {
	site            string
	device, channel string
	timeMs          int64
	// endMs fixes the end of a history query whose request leaves it to the default.
	endMs int64
	// sequence is that of the next announcement, or the number of samples at timeMs that were returned.
	sequence uint64
}

func (p *PageToken) encode() string {
	data := wire.AppendString(wire.AppendString(wire.AppendString([]byte{pageTokenVersion}, p.site), p.device),
		p.channel)
	data = binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint(data, p.timeMs), p.endMs), p.sequence)
	return base64.RawURLEncoding.EncodeToString(data)
}

func parsePageToken(text string) (PageToken, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	reader := wire.NewReader(data)
	reader.ExpectVersion("page token", pageTokenVersion)
	token := PageToken{
		reader.ReadString(), reader.ReadString(), reader.ReadString(), reader.ReadVarint(), reader.ReadVarint(),
		reader.ReadUvarint(),
	}
	if err = cmp.Or(err, reader.Finish()); err != nil {
		return PageToken{}, apierror.New(connect.CodeInvalidArgument, "page_token is malformed: %w", err)
	}
	return token, nil
}

// Page locates one page of a request that walks through its sites in order.
type Page struct {
	Target *selection.Target
	Start  PageToken
	// NextSiteToken continues the request once target is exhausted. It is empty for the last site.
	NextSiteToken string
	// SkippedSite is the first site that the request skipped because it was unavailable.
	SkippedSite string
}

// BuildNextToken returns the next page's token from siteToken, the one in the target's response. A request with a
// SkippedSite never gets an empty token: its last one fails, so a partial result cannot pass as complete.
func (p *Page) BuildNextToken(siteToken string) string {
	token, _, _ := strings.Cut(siteToken, skippedSiteSeparator) // A forwarded response has the suffix.
	token = cmp.Or(token, p.NextSiteToken)
	if p.SkippedSite == "" {
		return token
	}
	return token + skippedSiteSeparator + p.SkippedSite
}

// FindPage returns the page that the token text names, or the first page if text is empty.
func FindPage(targets []*selection.Target, text string) (Page, error) {
	text, skippedSite, hasSkipped := strings.Cut(text, skippedSiteSeparator)
	if hasSkipped && text == "" {
		return Page{}, apierror.New(connect.CodeAborted,
			"the result is incomplete: site %q was unavailable; repeat the request without page_token", skippedSite)
	}
	start, index := PageToken{site: targets[0].Site}, 0
	if text != "" {
		var err error
		start, err = parsePageToken(text)
		if err != nil {
			return Page{}, err
		}
		index = slices.IndexFunc(targets, func(t *selection.Target) bool {
			return t.Site == start.site
		})
		if index < 0 {
			return Page{}, apierror.New(connect.CodeInvalidArgument,
				"page_token belongs to a request with other patterns")
		}
	}
	result := Page{Target: targets[index], Start: start, SkippedSite: skippedSite}
	if index+1 < len(targets) {
		result.NextSiteToken = (&PageToken{site: targets[index+1].Site}).encode()
	}
	return result, nil
}
