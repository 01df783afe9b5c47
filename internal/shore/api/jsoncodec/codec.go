// Package jsoncodec encodes API messages as JSON.
package jsoncodec

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// Codec is Connect's JSON codec, except that replies include zero values and that an unknown
// field in a request is an error. Its value is its name.
type Codec string

// Name implements connect.Codec.
func (c Codec) Name() string { return string(c) }

// Unmarshal implements connect.Codec.
func (Codec) Unmarshal(data []byte, message any) error {
	if len(data) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, message.(proto.Message))
}

// Marshal implements connect.Codec.
func (Codec) Marshal(message any) ([]byte, error) {
	// protojson's reflection would take most of the time of these replies.
	switch response := message.(type) {
	case *apiv1.GetValuesResponse:
		if len(response.UnavailableSites) == 0 {
			return marshalValues(response), nil
		}
	case *apiv1.GetHistoryResponse:
		if len(response.UnavailableSites) == 0 {
			dst := appendList([]byte(`{"series":`), response.Series, appendSeries)
			dst = appendString(append(dst, `,"nextPageToken":`...), response.NextPageToken)
			return appendReplyEnd(dst, response.Unverified), nil
		}
	case *apiv1.SubscribeResponse:
		if len(response.Values) > 0 {
			return marshalUpdate(response)
		}
	}
	return marshalOptions.Marshal(message.(proto.Message))
}

var marshalOptions = protojson.MarshalOptions{EmitDefaultValues: true}

// marshalUpdate leaves all fields of response but its values to protojson. It does not modify response.
func marshalUpdate(response *apiv1.SubscribeResponse) ([]byte, error) {
	rest := &apiv1.SubscribeResponse{}
	for field, value := range response.ProtoReflect().Range {
		rest.ProtoReflect().Set(field, value)
	}
	rest.Values = nil
	text, err := marshalOptions.Marshal(rest)
	if err != nil {
		return nil, err
	}
	// Only lists of strings follow the key, and a string cannot contain its unescaped quotes.
	const key, emptyList = `"values":`, "[]"
	end := bytes.LastIndex(text, []byte(key+emptyList)) + len(key)
	dst := append(make([]byte, 0, len(text)+len(response.Values)*typicalValueJSONSize), text[:end]...)
	return append(appendList(dst, response.Values, appendValue), text[end+len(emptyList):]...), nil
}

// The typical sizes of elements, for preallocation.
const typicalValueJSONSize, typicalSampleJSONSize = 320, 110

// marshalValues returns the JSON of a GetValuesResponse. Like all below, it is equivalent to protojson's.
func marshalValues(response *apiv1.GetValuesResponse) []byte {
	dst := append(make([]byte, 0, (len(response.Values)+1)*typicalValueJSONSize), `{"values":`...)
	dst = append(appendList(dst, response.Values, appendValue), `,"positions":`...)
	return appendReplyEnd(appendList(dst, response.Positions, appendPosition), response.Unverified)
}

func appendReplyEnd(dst []byte, isUnverified bool) []byte {
	return append(strconv.AppendBool(append(dst, `,"unavailableSites":[],"unverified":`...), isUnverified), '}')
}

func appendPosition(dst []byte, position *apiv1.ReadPosition) []byte {
	dst = appendString(append(dst, `{"site":`...), position.Site)
	dst = appendString(append(dst, `,"epoch":`...), position.Epoch)
	dst = strconv.AppendUint(append(dst, `,"index":"`...), position.Index, 10)
	dst = strconv.AppendInt(append(dst, `","clusterTimeUs":"`...), position.ClusterTimeUs, 10)
	return append(strconv.AppendBool(append(dst, `","allowsLocalRead":`...), position.AllowsLocalRead), '}')
}

func appendList[Element any](dst []byte, elements []Element, appendElement func([]byte, Element) []byte) []byte {
	dst = append(dst, '[')
	for index, element := range elements {
		if index > 0 {
			dst = append(dst, ',')
		}
		dst = appendElement(dst, element)
	}
	return append(dst, ']')
}

func appendSeries(dst []byte, series *apiv1.Series) []byte {
	dst = appendString(append(slices.Grow(dst, len(series.Samples)*typicalSampleJSONSize), `{"stream":`...),
		series.Stream)
	dst = appendString(append(dst, `,"unit":`...), series.Unit)
	dst = appendList(append(dst, `,"samples":`...), series.Samples, appendSample)
	dst = appendList(append(dst, `,"gaps":`...), series.Gaps, appendGap)
	return append(appendTimeResolution(dst, series.TimeResolution), '}')
}

func appendTimeResolution(dst []byte, resolution *durationpb.Duration) []byte {
	if resolution == nil {
		return dst
	}
	return appendDuration(append(dst, `,"timeResolution":`...), resolution)
}

func appendSample(dst []byte, sample *apiv1.Sample) []byte {
	dst = appendTime(append(dst, `{"time":`...), sample.Time)
	switch number := sample.Number.(type) {
	case *apiv1.Sample_Value:
		dst = appendFloat(append(dst, `,"value":`...), number.Value)
	case *apiv1.Sample_IntValue:
		dst = appendString(append(dst, `,"intValue":`...), number.IntValue)
	}
	dst = appendFloat(append(dst, `,"bound":`...), sample.Bound)
	dst = appendString(append(dst, `,"quality":`...), apiv1.Quality_name[int32(sample.Quality)])
	if sample.TimeEstimated != nil {
		dst = strconv.AppendBool(append(dst, `,"timeEstimated":`...), *sample.TimeEstimated)
	}
	if sample.Held != nil {
		dst = strconv.AppendBool(append(dst, `,"held":`...), *sample.Held)
	}
	if sample.DisputedValue != nil {
		dst = appendString(append(dst, `,"disputedValue":`...), *sample.DisputedValue)
	}
	return append(appendDisputedSince(dst, sample.DisputedSince), '}')
}

func appendDisputedSince(dst []byte, since *timestamppb.Timestamp) []byte {
	if since == nil {
		return dst
	}
	return appendTime(append(dst, `,"disputedSince":`...), since)
}

func appendGap(dst []byte, gap *apiv1.Gap) []byte {
	dst = appendTime(append(appendTime(append(dst, `{"from":`...), gap.From), `,"to":`...), gap.To)
	dst = appendString(append(dst, `,"reason":`...), gap.Reason.String())
	if gap.Uncertain != nil {
		dst = strconv.AppendBool(append(dst, `,"uncertain":`...), *gap.Uncertain)
	}
	return append(dst, '}')
}

func appendValue(dst []byte, value *apiv1.Value) []byte {
	dst = appendString(append(dst, `{"stream":`...), value.Stream)
	switch number := value.Number.(type) {
	case *apiv1.Value_Value:
		dst = appendFloat(append(dst, `,"value":`...), number.Value)
	case *apiv1.Value_IntValue:
		dst = appendString(append(dst, `,"intValue":`...), number.IntValue)
	}
	dst = appendFloat(append(dst, `,"bound":`...), value.Bound)
	dst = appendFloat(append(dst, `,"nominalBound":`...), value.NominalBound)
	if value.AsOf != nil {
		dst = appendTime(append(dst, `,"asOf":`...), value.AsOf)
		dst = appendDuration(append(dst, `,"age":`...), value.Age)
	}
	dst = strconv.AppendBool(append(dst, `,"stale":`...), value.Stale)
	dst = append(append(append(dst, `,"quality":"`...), apiv1.Quality_name[int32(value.Quality)]...), '"')
	dst = appendString(append(dst, `,"unit":`...), value.Unit)
	dst = append(append(append(dst, `,"priority":"`...), apiv1.Priority_name[int32(value.Priority)]...), '"')
	dst = appendDuration(append(dst, `,"staleAfter":`...), value.StaleAfter)
	dst = strconv.AppendBool(append(dst, `,"shed":`...), value.Shed)
	dst = strconv.AppendBool(append(dst, `,"decimated":`...), value.Decimated)
	dst = strconv.AppendBool(append(appendTimeResolution(dst, value.TimeResolution), `,"held":`...), value.Held)
	dst = strconv.AppendBool(append(dst, `,"unverified":`...), value.Unverified)
	return append(appendDisputedSince(dst, value.DisputedSince), '}')
}

// appendFloat appends the shortest text that parses to the same finite number.
func appendFloat(dst []byte, number float64) []byte {
	return strconv.AppendFloat(dst, number, 'g', -1, 64)
}

// appendString quotes valid UTF-8 text.
func appendString(dst []byte, text string) []byte {
	dst = append(dst, '"')
	start := 0
	for index := range len(text) {
		if character := text[index]; character == '"' || character == '\\' || character < ' ' {
			dst, start = fmt.Appendf(append(dst, text[start:index]...), `\u%04x`, character), index+1
		}
	}
	return append(append(dst, text[start:]...), '"')
}

func appendTime(dst []byte, timestamp *timestamppb.Timestamp) []byte {
	dst = time.Unix(timestamp.GetSeconds(), 0).UTC().AppendFormat(append(dst, '"'), time.RFC3339)
	return append(appendFraction(dst[:len(dst)-len("Z")], timestamp.GetNanos()), `Z"`...)
}

// appendDuration appends a duration that is not negative.
func appendDuration(dst []byte, duration *durationpb.Duration) []byte {
	dst = strconv.AppendInt(append(dst, '"'), duration.GetSeconds(), 10)
	return append(appendFraction(dst, duration.GetNanos()), `s"`...)
}

// appendFraction appends nanoseconds as 0, 3, 6 or 9 decimals.
func appendFraction(dst []byte, nanoseconds int32) []byte {
	if nanoseconds == 0 {
		return dst
	}
	// The leading 1 pads the digits with zeros and is then replaced by the decimal point.
	digits, start := int64(nanoseconds)+int64(time.Second), len(dst)
	for digits%1000 == 0 {
		digits /= 1000
	}
	dst = strconv.AppendInt(dst, digits, 10)
	dst[start] = '.'
	return dst
}
