//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// rangeQuery asks for FUNCTION_over_time of all channels of a device, at queryStepCount steps after fromMs and at it.
type rangeQuery struct {
	function       string
	fromMs, stepMs int64
}

const queryStepCount = 60

// getExcludedChannel returns the circular channel for a sum, which the API refuses for it.
func (q rangeQuery) getExcludedChannel() string {
	if q.function == "sum" {
		return "direction"
	}
	return ""
}

type pointKey struct {
	channel, unit string
	step          timestamp
}

// fetchPoints returns nil if the twin is unavailable.
func (d *deviceRecord) fetchPoints(q rangeQuery) map[pointKey]float64 {
	ctx := newTimeoutContext(5 * time.Second)
	form := url.Values{
		"query": {fmt.Sprintf(`%s_over_time(twinsync_value{device="%s",channel!="%s"}[%dms])`, q.function,
			formatDeviceName(d.id), q.getExcludedChannel(), q.stepMs)},
		"start": {fmt.Sprint(q.fromMs / 1000)}, "end": {fmt.Sprint((q.fromMs + queryStepCount*q.stepMs) / 1000)},
		"step": {fmt.Sprint(q.stepMs / 1000)},
	}
	body, err := sendRequest(ctx, http.MethodPost, drawTwin(), "/api/v1/query_range",
		"application/x-www-form-urlencoded", []byte(form.Encode()))
	if err != nil {
		check("PQL-1", "query failed", d, strings.HasPrefix(err.Error(), "503") || ctx.Err() != nil,
			"%v: %v", form, err)
		return nil
	}
	var reply struct {
		Data struct {
			Result []struct {
				Metric struct{ Channel, Unit string }
				Values [][2]any
			}
		}
	}
	if errors.Join(json.NewDecoder(body).Decode(&reply), body.Close()) != nil {
		return nil
	}
	points := map[pointKey]float64{}
	for _, result := range reply.Data.Result {
		for _, point := range result.Values {
			k := pointKey{result.Metric.Channel, result.Metric.Unit, timestamp(math.Round(point[0].(float64) * 1000))}
			points[k] = requireValue(strconv.ParseFloat(point[1].(string), 64))
		}
	}
	return points
}

// checkPoints compares the answer to q with the final history.
func (d *deviceRecord) checkPoints(q rangeQuery, points map[pointKey]float64) {
	expected := map[pointKey]float64{}
	for name, stored := range d.history {
		if name == q.getExcludedChannel() {
			continue
		}
		for _, s := range stored.Samples {
			k := pointKey{name, s.Unit, timestamp((int64(s.Time) + q.stepMs - 1) / q.stepMs * q.stepMs)}
			if previous, exists := expected[k]; s.Quality == "QUALITY_GOOD" && int64(k.step) >= q.fromMs &&
				int64(k.step) <= q.fromMs+queryStepCount*q.stepMs {
				switch number := s.getNumber(); {
				case q.function == "count":
					expected[k]++
				case q.function == "sum":
					expected[k] += number
				case q.function == "last" || !exists || number > previous:
					expected[k] = number
				}
			}
		}
	}
	for k, got := range points {
		number, exists := expected[k]
		delete(expected, k)
		check("PQL-1", q.function+"_over_time wrong", d, exists && math.Abs(got-number) <= 1e-9*max(1,
			math.Abs(number)), "%+v of %+v: expected %v, got %v", k, q, number, got)
	}
	for k, number := range expected {
		reportViolation("PQL-1", q.function+"_over_time lacks a point", d, "%+v of %+v: expected %v", k, q, number)
	}
}
