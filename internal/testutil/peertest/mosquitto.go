package peertest

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
)

// Mosquitto is the configuration of a loopback broker that requires TLS and a password.
type Mosquitto struct {
	Port, Username, Password, PasswordPath, CertificatePath, KeyPath, ConfigPath string
}

// WriteFile writes content to a new temporary file and returns its path.
func WriteFile(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// ConfigureMosquitto writes a broker's files. Its certificate is the loopback one of package httptest.
func ConfigureMosquitto(t testing.TB) *Mosquitto {
	t.Helper()
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	m := &Mosquitto{
		Port:     ReservePort(t),
		Username: "scada",
		Password: "secret",
		CertificatePath: WriteFile(t,
			string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))),
		KeyPath: WriteFile(t, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))),
	}
	usersPath := WriteFile(t, "")
	if output, err := NewCommand(t, "bin/mosquitto_passwd", "-b", usersPath, m.Username,
		m.Password).CombinedOutput(); err != nil {
		t.Fatalf("mosquitto_passwd: %v: %s", err, output)
	}
	m.PasswordPath = WriteFile(t, m.Password+"\n")
	// Without "user", a broker that root starts changes to a user who cannot read the files.
	m.ConfigPath = WriteFile(t,
		fmt.Sprintf("user root\npassword_file %s\nlistener %s 127.0.0.1\ncertfile %s\nkeyfile %s\n", usersPath, m.Port,
			m.CertificatePath, m.KeyPath))
	return m
}

// Start runs the broker until the test ends.
func (m *Mosquitto) Start(t testing.TB) *Server {
	t.Helper()
	return StartServer(t, m.Port, "sbin/mosquitto", "-c", m.ConfigPath)
}
