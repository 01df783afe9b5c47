package worker

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime/debug"
	"syscall"
)

// niceness gives a worker a tenth of the weight of its parent's threads.
const niceness = 10

// ServeIfWorker returns at once unless this process was started by a Pool. Otherwise it serves the
// result of newHandler, and exits when the parent does. parent sends requests to the Pool's handler.
//
// Call it from an init function, so that every program and test that can create the Pool can be its worker.
func ServeIfWorker(newHandler func(parent http.RoundTripper) http.Handler) {
	if os.Getenv(markerVariable) == "" {
		return
	}
	if err := serve(newHandler); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serve(newHandler func(parent http.RoundTripper) http.Handler) error {
	if err := limitMemory(); err != nil {
		return fmt.Errorf("limit memory to %d bytes: %w", MemoryLimit, err)
	}
	// The collector must free garbage before the hard limit counts it.
	debug.SetMemoryLimit(MemoryLimit / 2)
	_ = syscall.Setpriority(syscall.PRIO_PGRP, 0, niceness) // It fails if the priority is lower already.
	served, servedErr := openConnection(serveDescriptor)
	toParent, parentErr := openConnection(parentDescriptor)
	if err := errors.Join(servedErr, parentErr); err != nil {
		return err
	}
	parent, err := newClient(toParent)
	if err != nil {
		return err
	}
	closed := make(chan struct{}, 1)
	serveConnection(served, newHandler(parent), func() { closed <- struct{}{} })
	<-closed
	return nil
}
