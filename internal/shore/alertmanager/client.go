package alertmanager

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
)

const (
	alertsPath       = "/api/v2/alerts"
	postTimeout      = 10 * time.Second
	listTimeout      = 2 * time.Minute
	maxRedirectCount = 5
	maxListSize      = 1 << 30
)

var errTooLarge = errors.New("the request is too large")

// serverClock limits Alertmanager's time, by which it tells a firing alert from a resolved one. The Date header of a
// response was from date to date+width at the monotonic time receivedAt.
type serverClock struct {
	date, receivedAt time.Time
	width            time.Duration
}

func (c serverClock) isKnown() bool { return !c.receivedAt.IsZero() }

// getRange returns the limits of Alertmanager's present time, to the millisecond that it keeps.
func (c serverClock) getRange() (earliest, latest time.Time) {
	earliest = c.date.Add(time.Since(c.receivedAt)).Truncate(time.Millisecond).UTC()
	return earliest, earliest.Add(c.width)
}

// client calls one Alertmanager. It is safe for concurrent use.
type client struct {
	settings config.Alertmanager
	// endpoint can hold a user name and password.
	endpoint *url.URL

	mutex sync.Mutex
	// transport is nil until the files of settings have been read.
	transport http.RoundTripper
	clock     serverClock
}

func (c *client) getClock() serverClock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clock
}

func (c *client) getTransport() (http.RoundTripper, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.transport != nil {
		return c.transport, nil
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// Each request gets its own connection. A kept one can die without a reset, and would delay the next raise.
	transport.DisableKeepAlives, transport.TLSClientConfig = true, &tls.Config{}
	if path := c.settings.ServerCertificate; path != "" {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("read server_certificate: %w", err)
		}
		transport.TLSClientConfig.RootCAs = x509.NewCertPool()
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("server_certificate %s has no PEM certificate", path)
		}
	}
	if path := c.settings.ClientCertificate; path != "" {
		// Each handshake reads the file, so a renewal needs no restart.
		transport.TLSClientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			certificate, err := tls.LoadX509KeyPair(path, path)
			if err != nil {
				return nil, fmt.Errorf("load client_certificate %s: %w", path, err)
			}
			return &certificate, nil
		}
	}
	c.transport = transport
	return transport, nil
}

// repeatRequest makes next, a redirect, a repetition of the first request. By default a POST would become a GET, which
// Alertmanager answers with status 200. It refuses any other destination, such as a login page, for the same reason.
func repeatRequest(next *http.Request, previous []*http.Request) (err error) {
	first := previous[0]
	switch {
	case len(previous) > maxRedirectCount:
		return fmt.Errorf("more than %d redirects", maxRedirectCount)
	case !strings.HasSuffix(strings.TrimSuffix(next.URL.Path, "/"), alertsPath):
		return fmt.Errorf("redirected to a path that does not end in %s", alertsPath)
	case next.URL.Scheme != "https" && previous[len(previous)-1].URL.Scheme == "https":
		return errors.New("redirected from HTTPS to HTTP")
	}
	next.Method, next.URL.RawQuery = first.Method, first.URL.RawQuery
	if first.GetBody != nil {
		next.Header.Set("Content-Type", first.Header.Get("Content-Type"))
		next.GetBody, next.ContentLength = first.GetBody, first.ContentLength
		next.Body, err = first.GetBody()
	}
	return err
}

// call sends request, and passes the body of a successful response to read.
func (c *client) call(request *http.Request, read func(io.Reader) error) error {
	transport, err := c.getTransport()
	if err != nil {
		return err
	}
	if user := request.URL.User; user != nil {
		// Unlike the URL's credentials, the header follows a redirect within the host.
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	if c.settings.TokenFile != "" {
		token, err := os.ReadFile(c.settings.TokenFile)
		if err != nil {
			return fmt.Errorf("read token_file: %w", err)
		}
		request.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	}
	sentAt := time.Now()
	response, err := (&http.Client{Transport: transport, CheckRedirect: repeatRequest}).Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	clock := serverClock{receivedAt: time.Now(), width: time.Second + time.Since(sentAt)}
	if clock.date, err = http.ParseTime(response.Header.Get("Date")); err != nil {
		clock.date = sentAt.Truncate(time.Second)
	}
	if response.StatusCode == http.StatusRequestEntityTooLarge {
		return errTooLarge
	}
	if response.StatusCode != http.StatusOK || strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		// The body only explains the failure, so an error in reading it adds nothing.
		text, _ := io.ReadAll(io.LimitReader(response.Body, 300))
		return fmt.Errorf("expected Alertmanager's status 200, got %s with %q", response.Status, text)
	}
	c.mutex.Lock()
	c.clock = clock
	c.mutex.Unlock()
	return read(response.Body)
}

func (c *client) postAlerts(ctx context.Context, alerts []alert) error {
	body, err := json.Marshal(alerts)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, postTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	return c.call(request, func(io.Reader) error { return nil })
}

// listAlerts returns the alerts of site's alarms that fire, whether Alertmanager silences them or not.
func (c *client) listAlerts(ctx context.Context, site string) (alerts []alert, err error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.endpoint.String(), nil)
	if err != nil {
		return nil, err
	}
	request.URL.RawQuery = url.Values{"filter": {
		`site="` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(site) + `"`,
		`alertname=~"` + alarmName + "|" + undeterminedName + `"`,
	}}.Encode()
	err = c.call(request, func(body io.Reader) error {
		// Decoding by element keeps the text of a long list out of memory.
		decoder := json.NewDecoder(io.LimitReader(body, maxListSize))
		if token, err := decoder.Token(); token != json.Delim('[') {
			return errors.Join(errors.New("the response is no list of alerts"), err)
		}
		for decoder.More() {
			var a alert
			if err := decoder.Decode(&a); err != nil {
				return err
			}
			if a.Labels.Site == site && (a.Labels.Name == alarmName || a.Labels.Name == undeterminedName) {
				alerts = append(alerts, a)
			}
		}
		_, err := decoder.Token()
		return err
	})
	return alerts, err
}
