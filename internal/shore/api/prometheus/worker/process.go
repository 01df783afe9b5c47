package worker

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// MemoryLimit is the memory, in bytes, that a worker can map in addition to the program itself.
	MemoryLimit = 512 << 20
	// markerVariable is set in the environment of a worker.
	markerVariable = "TWINSYNC_WORKER"
	// A worker serves on serveDescriptor, and calls its parent on parentDescriptor.
	serveDescriptor, parentDescriptor = 3, 4
	maxOutputSize                     = 256
)

// ExitError reports a worker that ended during a request.
type ExitError struct {
	// Output is the start of its standard error, or else its exit status.
	Output string
}

func (e *ExitError) Error() string { return "the worker process ended: " + e.Output }

// IsOutOfMemory reports whether the Go runtime gave the memory limit as the cause.
func (e *ExitError) IsOutOfMemory() bool {
	return slices.ContainsFunc([]string{"out of memory", "cannot allocate", "address space"}, func(cause string) bool {
		return strings.Contains(e.Output, cause)
	})
}

// process is the parent's handle of one worker.
type process struct {
	command *exec.Cmd
	client  *http.ClientConn
	// exited is closed once the process has been waited for. Only then may output be read.
	exited    chan struct{}
	output    prefixWriter
	idleTimer *time.Timer
}

// prefixWriter keeps the first maxOutputSize bytes.
type prefixWriter []byte

func (w *prefixWriter) Write(data []byte) (int, error) {
	*w = append(*w, data[:min(len(data), maxOutputSize-len(*w))]...)
	return len(data), nil
}

func startProcess(parentHandler http.Handler) (*process, error) {
	executable, err := getExecutable()
	if err != nil {
		return nil, fmt.Errorf("start a worker process: %w", err)
	}
	toWorker, serveFile, serveErr := newSocketPair()
	fromWorker, parentFile, parentErr := newSocketPair()
	p := &process{exited: make(chan struct{})}
	p.command = &exec.Cmd{
		Path: executable, Args: []string{os.Args[0], "query-worker"}, Stderr: &p.output,
		ExtraFiles: []*os.File{serveFile, parentFile},
		// With cgo, the C library would reserve 64 MiB of the limit for each thread.
		Env: []string{markerVariable + "=1", "GOMAXPROCS=2", "GOTRACEBACK=none", "MALLOC_ARENA_MAX=1"},
		// Its own group takes a priority for all threads at once, and gets no signal from the terminal.
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if err = errors.Join(serveErr, parentErr); err == nil {
		err = p.command.Start()
	}
	// Only the worker may hold these ends. Their closing then ends both connections, also if it did not start.
	_, _ = serveFile.Close(), parentFile.Close()
	if parentErr == nil {
		serveConnection(fromWorker, parentHandler, func() {})
	}
	if serveErr == nil {
		p.client, serveErr = newClient(toWorker)
	}
	if err != nil {
		return nil, fmt.Errorf("start a worker process: %w", err)
	}
	go func() {
		_ = p.command.Wait() // ProcessState has the result.
		close(p.exited)
	}()
	if serveErr != nil {
		return nil, errors.Join(fmt.Errorf("connect to a worker process: %w", serveErr), p.stop())
	}
	return p, nil
}

func (p *process) exchange(request *http.Request, read func(*http.Response) error) error {
	response, err := p.client.RoundTrip(request)
	if err != nil {
		return err
	}
	return errors.Join(read(response), response.Body.Close(), context.Cause(request.Context()))
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// stop kills the process and waits for it. It returns an *ExitError if the process had failed by itself.
func (p *process) stop() error {
	_ = p.command.Process.Kill() // It fails only if the process has ended.
	<-p.exited
	if len(p.output) > 0 {
		return &ExitError{strings.Join(strings.Fields(string(p.output)), " ")}
	} else if p.command.ProcessState.Exited() {
		return &ExitError{p.command.ProcessState.String()}
	}
	return nil
}
