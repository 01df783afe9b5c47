// Package codec turns the readings of one lane into frames and back. docs/format/predictors.md explains the
// method, and docs/format/codec.md the formats.
//
// The device and the twin run the same code. Every function whose name starts with "code" takes
// the value to write, which is ignored when decoding, and returns the value that both ends now
// share. Shared state is updated from returned values only, and is bit-exact on every CPU.
package codec

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/scan"
	"twinsync.example/twinsync/internal/codec/internal/slow"
	v1 "twinsync.example/twinsync/internal/codec/v1"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// Version is the newest format. Every keyframe and decoder state starts with its version.
	Version = 5
	// versionWithoutEvents codes event rows as scans. It is only read.
	versionWithoutEvents = 4
	// versionWithoutOmissions lacks schema.Omissions, and versionWithoutRows also schema.FrameRows. An Encoder writes
	// the lowest version that holds what its keyframe states.
	versionWithoutOmissions = 3
	versionWithoutRows      = 2
	// MaxRowCount limits the rows of one frame.
	MaxRowCount = 1024
	// MaxSampleCount limits the rows of one frame times the lane's channels.
	MaxSampleCount = 1 << 16
	// ChecksumSize is the length of the little-endian checksum that follows a frame's body.
	ChecksumSize = 4
	// shortChecksumSize replaces ChecksumSize in segments of earlier releases, whose version lacks longChecksumFlag.
	shortChecksumSize = 2
	longChecksumFlag  = 0x80
	// marksFlag is in the version of a state that has a markModel, and compactMarksFlag too if that has compactMarks.
	// No keyframe has them.
	marksFlag, compactMarksFlag = 0x40, 0x10
	// slowFlag is in the version of a segment that has the slow predictor, and no other.
	slowFlag = 0x20
	// FrameOverhead is the typical number of a frame's bytes that do not depend on its rows.
	FrameOverhead = ChecksumSize + 1
)

// ErrChecksum means that a frame does not match the decoder's state.
var ErrChecksum = entropy.ErrChecksum

// IsVersionSupported reports whether a Decoder reads segments of version.
func IsVersionSupported(version int) bool { return version >= v1.Version && version <= Version }

// GetRowLimit returns the most rows that one frame of a lane with channelCount channels holds.
func GetRowLimit(channelCount int) int { return min(MaxRowCount, MaxSampleCount/max(channelCount, 1)) }

// MergeRows sorts rows by time and joins those with one time, unless that would change the order of
// some channel's samples. Samples that were written one by one then cost as little as whole rows.
func MergeRows(rows *schema.RowTable) { scan.MergeRows(rows) }

// Encoder encodes one segment of one lane.
type Encoder struct {
	lane
	chooser chooser
	// frameEnds holds the number of complete scans after each of the last of frameCount frames that are not confirmed.
	frameEnds                      []uint64
	frameCount, confirmedScanCount uint64
}

// NewEncoder returns an Encoder whose first frame is a keyframe. identity seeds the checksum.
func NewEncoder(channels []schema.Channel, identity uint64) *Encoder {
	encoder := newEncoder(channels, identity, slow.FitsLane(channels))
	encoder.predictors.enableSelection(identity)
	return encoder
}

// NewBackfillEncoder is NewEncoder for a segment that never has to meet a storm in time, so it uses a model
// without first warming up the adaptive predictor.
func NewBackfillEncoder(channels []schema.Channel, identity uint64) *Encoder {
	encoder := NewEncoder(channels, identity)
	encoder.chooser.skipsWarmUp = true
	return encoder
}

// NewHoldEncoder returns an Encoder that never leaves the hold predictor. It is the reference
// against which prediction is measured; its frames decode like any others.
func NewHoldEncoder(channels []schema.Channel, identity uint64) *Encoder {
	return newEncoder(channels, identity, false)
}

func newEncoder(channels []schema.Channel, identity uint64, isSlow bool) *Encoder {
	encoder := &Encoder{chooser: chooser{pathCount: DefaultPathCount}}
	encoder.allocate(channels, isSlow)
	encoder.startSegment(identity)
	return encoder
}

// Encode appends one frame to dst. A Good Float sample that is not finite becomes a SensorFault.
// It panics if rows does not fit the lane and GetRowLimit, or a field of p exceeds its limit.
func (e *Encoder) Encode(dst []byte, rows *schema.RowTable, p schema.Parameters) []byte {
	if rowCount := len(rows.Times); rowCount > 0 && rows.Width != len(e.channels) ||
		rowCount > GetRowLimit(rows.Width) {
		panic(fmt.Sprintf("codec: %d rows of width %d do not fit %d channels", rowCount, rows.Width, len(e.channels)))
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	if !e.hasKeyframe {
		e.statesRows, e.statesOmissions = p.Rows.IsStated, p.Rows.IsStated && p.Omissions.IsStated
		if e.statesOmissions {
			e.separateEvents()
		}
		dst = append(dst, e.getVersion())
	}
	e.groupRows(w, rows, p.Decimated)
	e.coder.StartEncoding(dst)
	e.codeFrame(w, p, &e.chooser, nil)
	e.recordFrameEnd()
	if err := e.coder.Err(); err != nil {
		panic(fmt.Sprintf("codec: encode frame: %v", err))
	}
	if e.hasPrefixCodes() {
		dst = e.coder.FinishPrefixEncoding()
	} else {
		dst = e.coder.FinishEncoding()
	}
	return e.appendChecksum(dst)
}

// CorrectionCount returns how many Good samples of the segment were not suppressed.
func (e *Encoder) CorrectionCount() uint64 { return e.correctionCount }

// InjectDivergence corrupts the state, for fault tests.
func (e *Encoder) InjectDivergence() { e.corrupt(1) }

// Decoder decodes one segment of one lane.
type Decoder struct {
	// frozen replaces lane in a segment of version 1.
	frozen *v1.Decoder
	err    error
	// isAudited is no part of the state.
	isAudited bool
	lane
}

// NewDecoder returns a Decoder that expects the keyframe of the segment with this identity.
func NewDecoder(channels []schema.Channel, identity uint64) *Decoder {
	decoder := AllocateDecoder(channels)
	decoder.StartSegment(identity)
	return decoder
}

// AllocateDecoder is the expensive half of NewDecoder, with all of the Decoder's page faults.
// StartSegment must follow, once.
func AllocateDecoder(channels []schema.Channel) *Decoder {
	decoder := &Decoder{}
	decoder.allocate(channels, slow.FitsLane(channels))
	return decoder
}

// StartSegment makes the result of AllocateDecoder expect the keyframe of the segment with identity.
func (d *Decoder) StartSegment(identity uint64) { d.startSegment(identity) }

// Decode resets out and fills it, Bounds included, from the segment's next frame. A sample's bound
// is that of the level or the lease, or narrower next to a guard threshold. After an error out is
// empty and every later call fails.
func (d *Decoder) Decode(frame []byte, out *schema.RowTable) (schema.Parameters, error) {
	if d.frozen == nil && !d.hasKeyframe && len(frame) > 0 {
		d.setVersion(frame[0])
		if frame[0] == v1.Version {
			d.frozen, d.lane = v1.NewDecoder(d.channels, d.identity), lane{channels: d.channels}
		}
	}
	out.Reset(len(d.channels))
	var p schema.Parameters
	switch end := len(frame) - getChecksumSize(d.hasShortChecksum); {
	case d.err != nil:
	case d.frozen != nil:
		p, d.err = d.frozen.Decode(frame, out)
	case end < 0:
		d.err = wire.ErrTruncated
	default:
		p, d.err = d.decodeBody(frame[:end], out)
		if d.err == nil && !bytes.Equal(frame[end:], d.appendChecksum(make([]byte, 0, ChecksumSize))) {
			d.err = ErrChecksum
		}
	}
	return d.finishFrame(p, out)
}

// DecodeBody is Decode for a frame after version 1 without its checksum. It returns the whole frame, with the
// checksum that it has computed. Most wrong bodies decode without an error, so the caller must verify that
// checksum before it uses out, and discard the Decoder if that fails.
func (d *Decoder) DecodeBody(body []byte, out *schema.RowTable) (schema.Parameters, []byte, error) {
	out.Reset(len(d.channels))
	var p schema.Parameters
	if d.frozen != nil {
		d.err = cmp.Or(d.err, errors.New("a frame of codec version 1 has no separate checksum"))
	}
	if d.err == nil {
		p, d.err = d.decodeBody(body, out)
	}
	p, err := d.finishFrame(p, out)
	return p, d.appendChecksum(slices.Clip(body)), err
}

func (d *Decoder) decodeBody(body []byte, out *schema.RowTable) (schema.Parameters, error) {
	if !d.hasKeyframe {
		if len(body) == 0 {
			return schema.Parameters{}, wire.ErrTruncated
		} else if version := body[0] &^ (longChecksumFlag | slowFlag); version < versionWithoutRows ||
			version > Version {
			return schema.Parameters{}, fmt.Errorf(
				"codec version %d is not supported: this build reads versions %d to %d", version, v1.Version, Version)
		}
		d.setVersion(body[0])
		body = body[1:]
	}
	body, attachment, err := splitAttachment(body)
	if err != nil {
		return schema.Parameters{}, err
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	if len(attachment) > 0 {
		// MakeSelfContained cannot add a second attachment.
		d.reference.source, d.guardSets.known = nil, nil
	}
	d.decodeTable(w, body, attachment)
	if d.hasPrefixCodes() {
		d.coder.FinishMarkedDecoding()
	} else {
		d.coder.FinishDecoding()
	}
	if err := d.coder.Err(); err != nil {
		return schema.Parameters{}, err
	}
	return d.parameters.current, d.expandRows(w, out)
}

// decodeTable fills w.table from the range code at the start of data.
func (d *Decoder) decodeTable(w *workspace, data, attachment []byte) {
	d.isAudited = d.isAudited || d.unauditedCount >= AuditRowCount
	d.coder.StartDecoding(data)
	w.events.Clear(len(d.channels))
	d.codeFrame(w, schema.Parameters{}, nil, attachment)
}

func (d *Decoder) finishFrame(p schema.Parameters, out *schema.RowTable) (schema.Parameters, error) {
	if d.err != nil {
		out.Reset(len(d.channels))
		return schema.Parameters{}, fmt.Errorf("decode frame: %w", d.err)
	}
	return p, nil
}

// CorrectionCount returns how many Good samples of the segment were not suppressed.
func (d *Decoder) CorrectionCount() uint64 {
	if d.frozen != nil {
		return d.frozen.CorrectionCount()
	}
	return d.correctionCount
}

// IsAudited reports whether the checksum of a frame that d has decoded covered the whole state.
func (d *Decoder) IsAudited() bool { return d.isAudited }

// InjectDivergence corrupts the state of a segment after version 1, for fault tests. Real faults are
// independent, so it differs from the Encoder's: one on each end must not cancel out.
func (d *Decoder) InjectDivergence() { d.corrupt(0x5bd1e996) }

// PrefetchHeader starts loading the fields through which Decode finds the rest of the state. d may be nil.
func (d *Decoder) PrefetchHeader() {
	prefetch.Load((*[unsafe.Offsetof(d.parameters)]byte)(unsafe.Pointer(d)))
}
