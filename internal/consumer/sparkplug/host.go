package sparkplug

import (
	"encoding/json"
	"errors"
	"fmt"
)

// primaryHost follows the STATE messages of the primary host application on one connection.
type primaryHost struct {
	isOnline bool
	// timestampMs is the newest timestamp received. A host's will repeats that of its online message.
	timestampMs int64
}

// applyState ignores a message from an earlier session of the host.
func (h *primaryHost) applyState(message []byte) error {
	var state struct {
		Online    *bool  `json:"online"`
		Timestamp *int64 `json:"timestamp"`
	}
	if err := json.Unmarshal(message, &state); err != nil {
		return fmt.Errorf("STATE is not the JSON object of Sparkplug 3.0: %w", err)
	}
	if state.Online == nil || state.Timestamp == nil {
		return errors.New(`STATE lacks "online" or "timestamp"`)
	}
	if *state.Timestamp >= h.timestampMs {
		h.isOnline, h.timestampMs = *state.Online, *state.Timestamp
	}
	return nil
}
