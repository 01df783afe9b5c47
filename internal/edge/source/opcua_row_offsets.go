package source

import (
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

const (
	// rowOffsetsName is in the data directory.
	rowOffsetsName = "opcua-row-offsets.json"
	// maxRowOffsetCount covers several starts that each end before they have acknowledged a message.
	maxRowOffsetCount = 16
)

// rowOffset states that the samples which the server stamped from FromMs to ToMs were written OffsetMs later.
type rowOffset struct {
	FromMs   int64 `json:"from_ms"`
	ToMs     int64 `json:"to_ms"`
	OffsetMs int64 `json:"offset_ms"`
}

// rowOffsets finds the rows of samples that a server repeats. Only the server's timestamp is the same in both copies,
// because the device's clock can have another error in each start.
type rowOffsets struct {
	// path is empty for a probe.
	path string
	// list ascends by the time of writing. The last element has no ToMs yet.
	// earlier is its copy from the session's start.
	list, earlier []rowOffset
}

// loadRowOffsets returns an empty list with an error, which can repeat a reading but not lose one.
func loadRowOffsets(directory string) (offsets rowOffsets, _ error) {
	if directory == "" {
		return offsets, nil
	}
	offsets.path = filepath.Join(directory, rowOffsetsName)
	text, err := os.ReadFile(offsets.path)
	if errors.Is(err, fs.ErrNotExist) {
		return offsets, nil
	} else if err != nil {
		return offsets, err
	}
	if err := json.Unmarshal(text, &offsets.list); err != nil {
		return rowOffsets{path: offsets.path}, err
	}
	offsets.earlier = slices.Clone(offsets.list)
	return offsets, nil
}

// recordOffset precedes the write of samples from the server's time fromMs on. nowMs is the server's present time.
func (r *rowOffsets) recordOffset(fromMs, nowMs, offsetMs, toleranceMs int64) error {
	last := len(r.list) - 1
	switch {
	case last < 0 || !isWithin(r.list[last].OffsetMs-offsetMs, toleranceMs):
		if last >= 0 {
			r.list[last].ToMs = nowMs
		}
		r.list = append(r.list[max(len(r.list)+1-maxRowOffsetCount, 0):], rowOffset{fromMs, math.MaxInt64, offsetMs})
	case fromMs < r.list[last].FromMs:
		r.list[last].FromMs = fromMs
	default:
		return nil
	}
	if r.path == "" {
		return nil
	}
	text, _ := json.Marshal(r.list) // It has only integers.
	return atomicfile.Write(r.path, text)
}

// listOffsets returns those with which an earlier session can have written a sample of serverMs. presentMs applies if
// no record does, and can be more exact than one within toleranceMs of it.
func (r *rowOffsets) listOffsets(serverMs, presentMs, toleranceMs int64) (offsetsMs []int64) {
	for _, recorded := range r.earlier {
		if recorded.FromMs-toleranceMs <= serverMs && serverMs <= recorded.ToMs {
			offsetsMs = append(offsetsMs, recorded.OffsetMs)
		}
	}
	isNear := func(offsetMs int64) bool { return isWithin(offsetMs-presentMs, toleranceMs) }
	if offsetsMs == nil || slices.ContainsFunc(offsetsMs, isNear) && !slices.Contains(offsetsMs, presentMs) {
		offsetsMs = append(offsetsMs, presentMs)
	}
	return offsetsMs
}

func isWithin(differenceMs, toleranceMs int64) bool {
	return max(differenceMs, -differenceMs) <= toleranceMs
}
