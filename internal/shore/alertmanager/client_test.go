package alertmanager

import (
	"crypto/tls"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strconv"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

func postOneAlert(t *testing.T, settings config.Alertmanager) error {
	c := &client{settings: settings, endpoint: expect.Must(url.Parse(settings.URL)).JoinPath(alertsPath)}
	return c.postAlerts(t.Context(), []alert{{}})
}

func TestRedirectRepeatsThePostOrFails(t *testing.T) {
	received := make(chan string, 1)
	mux := http.NewServeMux()
	mux.HandleFunc(alertsPath, func(_ http.ResponseWriter, r *http.Request) {
		var alerts []alert
		user, password, _ := r.BasicAuth()
		err := json.NewDecoder(r.Body).Decode(&alerts)
		received <- fmt.Sprintln(r.Method, r.Header.Get("Content-Type"), user, password, len(alerts), err)
	})
	mux.HandleFunc("/{status}"+alertsPath, func(w http.ResponseWriter, r *http.Request) {
		switch name := r.PathValue("status"); name {
		case "login":
			http.Redirect(w, r, "/sign-in", http.StatusFound)
		case "loop":
			http.Redirect(w, r, r.URL.Path, http.StatusFound)
		case "page":
			w.Header().Set("Content-Type", "text/html")
		default:
			http.Redirect(w, r, "http://"+r.Host+alertsPath, expect.Must(strconv.Atoi(name)))
		}
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	base := strings.Replace(server.URL, "//", "//anna:secret@", 1)
	for _, status := range []string{"301", "302", "303", "307", "308"} {
		expect.NoError(t, postOneAlert(t, config.Alertmanager{URL: base + "/" + status}))
		expect.Equal(t, "request after "+status, <-received, "POST application/json anna secret 1 <nil>\n")
	}
	for path, expected := range map[string]string{"login": "does not end in", "loop": "redirects", "page": "expected"} {
		text := fmt.Sprint(postOneAlert(t, config.Alertmanager{URL: base + "/" + path}))
		expect.Equal(t, text+" names the cause", strings.Contains(text, expected), true)
		expect.Equal(t, text+" has the password", strings.Contains(text, "secret"), false)
	}
}

func TestClientPresentsItsCertificateAndToken(t *testing.T) {
	received := make(chan string, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/insecure") {
			http.Redirect(w, r, "http://"+r.Host+alertsPath, http.StatusTemporaryRedirect)
			return
		}
		received <- r.Header.Get("Authorization")
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.StartTLS()
	defer server.Close()
	settings := config.Alertmanager{
		URL: server.URL, TokenFile: peertest.WriteFile(t, "first\n"),
		ClientCertificate: pkitest.NewIssuer(t).IssueFile(pki.RoleTwin, "", "twin-1"),
		ServerCertificate: peertest.WriteFile(t,
			string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))),
	}
	for _, token := range []string{"first", "second"} {
		expect.NoError(t, os.WriteFile(settings.TokenFile, []byte(token+"\n"), 0o600), postOneAlert(t, settings))
		expect.Equal(t, "header", <-received, "Bearer "+token)
	}
	for expected, change := range map[string]func(*config.Alertmanager){
		"unknown authority":  func(s *config.Alertmanager) { s.ServerCertificate = "" },
		"no PEM certificate": func(s *config.Alertmanager) { s.ServerCertificate = s.TokenFile },
		"client_certificate": func(s *config.Alertmanager) { s.ClientCertificate = s.TokenFile },
		"token_file":         func(s *config.Alertmanager) { s.TokenFile += ".missing" },
		"from HTTPS to HTTP": func(s *config.Alertmanager) { s.URL += "/insecure" },
	} {
		changed := settings
		change(&changed)
		text := fmt.Sprint(postOneAlert(t, changed))
		expect.Equal(t, text+" names "+expected, strings.Contains(text, expected), true)
	}
}

// A connection can die without a reset while it is idle, and it keeps the certificate of its handshake.
func TestEachRequestHasANewConnection(t *testing.T) {
	for _, usesHTTP2 := range []bool{true, false} {
		received := make(chan string, 1)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			received <- r.TLS.PeerCertificates[0].Subject.CommonName
		}))
		server.TLS, server.EnableHTTP2 = &tls.Config{ClientAuth: tls.RequireAnyClientCert}, usesHTTP2
		server.StartTLS()
		t.Cleanup(server.Close)
		c := &client{endpoint: expect.Must(url.Parse(server.URL)), settings: config.Alertmanager{
			ClientCertificate: peertest.WriteFile(t, ""),
			ServerCertificate: peertest.WriteFile(t,
				string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))),
		}}
		for _, name := range []string{"first", "renewed"} {
			path := pkitest.NewIssuer(t).IssueFile(pki.RoleTwin, "", name)
			expect.NoError(t, os.Rename(path, c.settings.ClientCertificate), c.postAlerts(t.Context(), []alert{{}}))
			expect.Equal(t, "the connection's certificate", <-received, name)
		}
	}
}
