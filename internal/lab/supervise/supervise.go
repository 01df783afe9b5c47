// Package supervise lets the demo inject faults into the nodes that it starts, and ends those
// nodes when the demo ends. The channel is the node's standard input, so it has no listener.
package supervise

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"time"

	"twinsync.example/twinsync/internal/lab/netemu"
)

// Environment marks a supervised node. It is not part of the command line, so a script that
// restarts a node from run.json gets an unsupervised one.
const Environment = "TWINSYNC_SUPERVISED"

// The actions of a Fault.
const (
	ClockStep = "clock_step"
	Isolate   = "isolate"
	Diverge   = "diverge"
	// SlowDisk replaces the delay of each sync. SetPath is for the network emulator.
	SlowDisk = "slow_disk"
	SetPath  = "set_path"
)

// Fault is one JSON value on a supervised node's standard input.
type Fault struct {
	Action        string        `json:"action"`
	OffsetSeconds float64       `json:"offset_s,omitempty"`
	Enabled       bool          `json:"enabled,omitempty"`
	Device        string        `json:"device,omitempty"`
	SyncDelay     time.Duration `json:"sync_delay_ns,omitempty"`
	Path          netemu.Path   `json:"path,omitzero"`
}

// IsSupervised reports whether the demo has started this process.
func IsSupervised() bool { return os.Getenv(Environment) != "" }

// Watch calls inject for each Fault and returns a context that ends with standard input.
// For an unsupervised node it returns ctx.
func Watch(ctx context.Context, inject func(Fault)) context.Context {
	if !IsSupervised() {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		readFaults(os.Stdin, inject)
	}()
	return ctx
}

func readFaults(input io.Reader, inject func(Fault)) {
	for decoder := json.NewDecoder(input); ; {
		var fault Fault
		if decoder.Decode(&fault) != nil {
			return
		}
		inject(fault)
	}
}
