// Package dashboard serves the operator dashboard: static files that read the public API from
// the browser. The files hold no site data, so they need no token.
package dashboard

import (
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy allows only the embedded scripts and styles, and no conversion of text to
// markup. connect-src names no node, because replicas can move while a page stays open.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self' https: http://127.0.0.1:* http://localhost:*; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; " +
	"trusted-types 'none'"

// NewHandler returns the dashboard's handler. A demoURL that is not empty enables the demo controls.
func NewHandler(demoURL string) http.Handler {
	static, _ := fs.Sub(files, "static") // It fails only for an invalid path.
	routes := http.NewServeMux()
	routes.Handle("GET /{$}", http.FileServerFS(static))
	routes.Handle("GET /static/", http.FileServerFS(files))
	routes.HandleFunc("GET /settings.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(map[string]string{"demoUrl": demoURL}) // It fails only if the client is gone.
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		// After an upgrade, a page must not combine modules of two versions.
		w.Header().Set("Cache-Control", "no-store")
		routes.ServeHTTP(w, r)
	})
}
