package engine

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// maxAnnotationCount limits a reply's warnings, and its infos.
	maxAnnotationCount = 10
	// statusClientClosed is what Prometheus answers to a cancelled query.
	statusClientClosed = 499
	// partSize is the size from which a part of encodedData ends.
	partSize = 64 << 10
)

// reply is the envelope of the Prometheus HTTP API.
type reply struct {
	Status    string   `json:"status"`
	ErrorType string   `json:"errorType,omitempty"`
	Error     string   `json:"error,omitempty"`
	Warnings  []string `json:"warnings,omitempty"`
	Infos     []string `json:"infos,omitempty"`
	Data      any      `json:"data,omitempty"`
}

// encodedData is a reply's data as JSON. It is in parts, so that it is never copied as a whole.
type encodedData [][]byte

// WriteBody writes a reply that is encoded already.
func WriteBody(w http.ResponseWriter, status int, parts ...[]byte) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(size))
	w.WriteHeader(status)
	for _, part := range parts {
		if _, err := w.Write(part); err != nil {
			// The client is gone.
			return
		}
	}
}

func writeReply(w http.ResponseWriter, status int, body reply) {
	parts, isEncoded := body.Data.(encodedData)
	if isEncoded {
		body.Data = nil
	}
	text, err := json.Marshal(body)
	switch {
	case err != nil:
		WriteError(w, connect.NewError(connect.CodeInternal, err))
	case isEncoded:
		text = append(text[:len(text)-1], `,"data":`...)
		WriteBody(w, status, slices.Concat(encodedData{text}, parts, encodedData{[]byte("}\n")})...)
	default:
		WriteBody(w, status, append(text, '\n'))
	}
}

// WriteData writes a successful reply.
func WriteData(w http.ResponseWriter, data any) {
	writeReply(w, http.StatusOK, reply{Status: "success", Data: data})
}

// WriteError writes err with the status code and the error type that Prometheus gives its kind.
func WriteError(w http.ResponseWriter, err error) {
	status, errorType, message := http.StatusUnprocessableEntity, "execution", err.Error()
	if connectErr, found := errors.AsType[*connect.Error](err); found {
		message = connectErr.Message()
	}
	timeout, isTimeout := errors.AsType[promql.ErrQueryTimeout](err)
	switch code := connect.CodeOf(err); {
	case isTimeout:
		status, errorType, message = http.StatusServiceUnavailable, "timeout", timeout.Error()
	case errors.Is(err, context.Canceled):
		status, errorType = statusClientClosed, "canceled"
	case code == connect.CodeInvalidArgument:
		status, errorType = http.StatusBadRequest, "bad_data"
	case code == connect.CodeUnauthenticated:
		status = http.StatusUnauthorized
	case code == connect.CodePermissionDenied:
		status = http.StatusForbidden
	case code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded:
		status, errorType = http.StatusServiceUnavailable, "unavailable"
	case code == connect.CodeInternal:
		status, errorType = http.StatusInternalServerError, "internal"
	}
	writeReply(w, status, reply{Status: "error", ErrorType: errorType, Error: message})
}

// encodeSeries returns the data of a vector or a matrix. The engine's own encoding marshals each point by reflection.
func encodeSeries[List ~[]Series, Series any](
	resultType parser.ValueType, list List, appendSeries func([]byte, Series) ([]byte, error),
) (parts encodedData, err error) {
	text := []byte(`{"resultType":"` + resultType + `","result":[`)
	for index, series := range list {
		if index > 0 {
			text = append(text, ',')
		}
		if text, err = appendSeries(text, series); err != nil {
			return nil, err
		}
		if len(text) >= partSize {
			parts, text = append(parts, bytes.Clone(text)), text[:0]
		}
	}
	return append(parts, append(text, "]}"...)), nil
}

func appendMatrixSeries(text []byte, series promql.Series) ([]byte, error) {
	text, err := appendMetric(text, series.Metric)
	text = append(text, `,"values":[`...)
	for index, point := range series.Floats {
		if index > 0 {
			text = append(text, ',')
		}
		text = appendPoint(text, point.T, point.F)
	}
	return append(text, "]}"...), err
}

func appendVectorSample(text []byte, sample promql.Sample) ([]byte, error) {
	text, err := appendMetric(text, sample.Metric)
	return append(appendPoint(append(text, `,"value":`...), sample.T, sample.F), '}'), err
}

func appendMetric(text []byte, metric labels.Labels) ([]byte, error) {
	encoded, err := metric.MarshalJSON()
	return append(append(text, `{"metric":`...), encoded...), err
}

// appendPoint uses an exponent for the same numbers as Prometheus.
func appendPoint(text []byte, timeMs int64, value float64) []byte {
	format := byte('f')
	if magnitude := math.Abs(value); magnitude != 0 && magnitude < 1e-6 || magnitude >= 1e21 {
		format = 'e'
	}
	text = strconv.AppendFloat(append(text, '['), float64(timeMs)/1000, 'f', -1, 64)
	return append(strconv.AppendFloat(append(text, `,"`...), value, format, -1, 64), `"]`...)
}
