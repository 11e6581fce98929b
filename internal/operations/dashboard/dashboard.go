// Package dashboard serves the operator's web page, and keeps the history that its charts show.
//
// The page is static and holds no cluster data. Its scripts read the admin API with the operator's token.
package dashboard

import (
	"embed"
	"net/http"

	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the embedded files. With Trusted Types required and no policy
// allowed, the browser refuses every assignment of a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// RegisterRoutes registers the page and its files. They need no token.
func RegisterRoutes(router httpapi.Router) {
	files := httpapi.NewAssets(assets, map[string]string{
		"Cache-Control": "no-cache", "Content-Security-Policy": contentSecurityPolicy, "Referrer-Policy": "no-referrer",
	})
	router.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { files.ServeFile(w, r, "index.html") })
	router.HandleFunc("GET /dashboard/{file}", func(w http.ResponseWriter, r *http.Request) { files.ServeFile(w, r, r.PathValue("file")) })
}
