package prometheus

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"connectrpc.com/connect"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// reply is the envelope of the Prometheus HTTP API.
type reply struct {
	Status    string   `json:"status"`
	Data      any      `json:"data,omitempty"`
	ErrorType string   `json:"errorType,omitempty"`
	Error     string   `json:"error,omitempty"`
	Warnings  []string `json:"warnings,omitempty"`
}

func writeReply(w http.ResponseWriter, status int, body reply) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // It fails only if the client is gone.
}

func writeError(w http.ResponseWriter, err error) {
	if storageErr, isStorageErr := errors.AsType[promql.ErrStorage](err); isStorageErr {
		err = storageErr.Err
	}
	status, errorType := http.StatusUnprocessableEntity, "execution"
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		status, errorType = http.StatusBadRequest, "bad_data"
	case connect.CodePermissionDenied:
		status = http.StatusForbidden
	case connect.CodeUnavailable:
		status, errorType = http.StatusServiceUnavailable, "unavailable"
	}
	writeReply(w, status, reply{Status: "error", ErrorType: errorType, Error: err.Error()})
}

// encodeResult returns the "data" of a query's reply.
func encodeResult(value parser.Value) (data map[string]any, err error) {
	var result json.RawMessage
	if matrix, isMatrix := value.(promql.Matrix); isMatrix {
		result, err = encodeMatrix(matrix)
	} else if vector, isVector := value.(promql.Vector); isVector {
		result, err = json.Marshal(append(promql.Vector{}, vector...))
	} else {
		result, err = json.Marshal(value)
	}
	return map[string]any{"resultType": value.Type(), "result": result}, err
}

// encodeMatrix avoids the engine's own encoding, which marshals each point by reflection.
func encodeMatrix(matrix promql.Matrix) (json.RawMessage, error) {
	text := []byte{'['}
	for seriesIndex, series := range matrix {
		metric, err := json.Marshal(series.Metric)
		if err != nil {
			return nil, err
		}
		if seriesIndex > 0 {
			text = append(text, ',')
		}
		text = append(append(append(text, `{"metric":`...), metric...), `,"values":[`...)
		for index, point := range series.Floats {
			if index > 0 {
				text = append(text, ',')
			}
			text = strconv.AppendFloat(append(text, '['), float64(point.T)/1000, 'f', -1, 64)
			text = strconv.AppendFloat(append(text, `,"`...), point.F, 'g', -1, 64)
			text = append(text, `"]`...)
		}
		text = append(text, "]}"...)
	}
	return append(text, ']'), nil
}
