package linkemu

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strconv"
	"time"
)

const (
	// NoIntervals is the firstInterval argument that requests the totals only.
	NoIntervals = math.MaxInt32

	maxChangeSize  = 4096
	maxStatusSize  = 8 << 20
	controlTimeout = 5 * time.Second
)

// startControl serves GET and PATCH /link. The interface has no authentication, so it refuses
// to listen off loopback.
func (r *Relay) startControl(address string) error {
	if address == "" {
		return nil
	}
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return err
	}
	if !resolved.IP.IsLoopback() {
		return fmt.Errorf("%q is not a loopback address", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /link", r.serveStatus)
	mux.HandleFunc("PATCH /link", r.serveChange)
	r.control = &http.Server{Handler: mux, ReadTimeout: controlTimeout}
	// Closing an idle connection would race with a client's next PATCH, which net/http does not retry.
	r.control.SetKeepAlivesEnabled(false)
	r.controlAddress = listener.Addr().String()
	r.goroutines.Go(func() { _ = r.control.Serve(listener) })
	return nil
}

func (r *Relay) serveStatus(response http.ResponseWriter, request *http.Request) {
	firstInterval := NoIntervals
	if text := request.URL.Query().Get("first_interval"); text != "" {
		var err error
		firstInterval, err = strconv.Atoi(text)
		if err != nil {
			http.Error(response, fmt.Sprintf("first_interval %q is not an integer", text), http.StatusBadRequest)
			return
		}
	}
	response.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(response).Encode(r.GetStatus(firstInterval))
}

func (r *Relay) serveChange(response http.ResponseWriter, request *http.Request) {
	change, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxChangeSize))
	if err == nil {
		err = r.ChangeConditions(change)
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadRequest)
		return
	}
	r.serveStatus(response, request)
}

// Client calls the control interface of a Relay in another process.
type Client struct {
	// Address is the relay's control address, as HOST:PORT.
	Address string
}

// GetStatus returns the conditions and counters, with the intervals from number firstInterval on.
func (c Client) GetStatus(ctx context.Context, firstInterval int) (Status, error) {
	return c.sendRequest(ctx, http.MethodGet, "?first_interval="+strconv.Itoa(firstInterval), nil)
}

// ChangeConditions replaces the fields that the JSON object change names.
func (c Client) ChangeConditions(ctx context.Context, change []byte) (Status, error) {
	return c.sendRequest(ctx, http.MethodPatch, "", change)
}

// SetConditions replaces all conditions.
func (c Client) SetConditions(ctx context.Context, conditions Conditions) error {
	change, err := json.Marshal(conditions)
	if err == nil {
		_, err = c.ChangeConditions(ctx, change)
	}
	return err
}

func (c Client) sendRequest(ctx context.Context, method, query string, body []byte) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.Address+"/link"+query, bytes.NewReader(body))
	if err != nil {
		return Status{}, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return Status{}, fmt.Errorf("reach the link emulator: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxStatusSize))
	if err != nil {
		return Status{}, fmt.Errorf("read the link emulator's reply: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return Status{}, fmt.Errorf("link emulator: %s", bytes.TrimSpace(reply))
	}
	var status Status
	err = json.Unmarshal(reply, &status)
	return status, err
}
