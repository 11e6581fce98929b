// Package dashboard serves the operator's web page, and keeps the history that its charts show.
//
// The page is static and holds no cluster data. Its scripts read the admin API with the operator's token.
package dashboard

import (
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"

	"github.com/pocket-arena/sparecast/internal/httpapi"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the embedded files. With Trusted Types required and no policy
// allowed, the browser refuses every assignment of a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// RegisterRoutes registers the page and its files. They need no token.
func RegisterRoutes(router httpapi.Router) {
	router.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) { serveAsset(w, "index.html") })
	router.HandleFunc("GET /dashboard/{file}", func(w http.ResponseWriter, r *http.Request) { serveAsset(w, r.PathValue("file")) })
}

// contentTypes replaces mime.TypeByExtension, whose result depends on the host's files.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

func serveAsset(w http.ResponseWriter, name string) {
	content, err := fs.ReadFile(assets, "assets/"+name)
	if err != nil {
		httpapi.WriteError(w, http.StatusNotFound, fmt.Errorf("dashboard has no file %.80q", name))
		return
	}
	header := w.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	_, _ = w.Write(content) // A failure means that the client has disconnected.
}
