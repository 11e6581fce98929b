// Package playerpage serves a page that plays a channel.
//
// assets/hls.light.min.js and assets/hls-license.txt are unmodified files of the npm package hls.js,
// at the version in test/players/package.json. 'make update-hls' copies them.
package playerpage

import (
	"embed"
	"net/http"
	"net/url"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/protocols/httpapi"
)

// contentSecurityPolicy allows blob: for the MediaSource.
const contentSecurityPolicy = "default-src 'self'; media-src 'self' blob:; img-src 'self' data:; base-uri 'none'"

//go:embed assets
var assets embed.FS

//go:embed not-found.html
var notFoundPage []byte

// RegisterRoutes adds /watch/{channel} and its assets. The page is the same for all channels, and
// uses relative URLs, so that it works behind an edge cache and under a path prefix.
func RegisterRoutes(router httpapi.Router) {
	files := httpapi.NewAssets(assets, map[string]string{"Cache-Control": "max-age=300", "Referrer-Policy": "no-referrer", "Content-Security-Policy": contentSecurityPolicy})
	router.HandleFunc("GET /watch/{channel}", requireChannelName(func(w http.ResponseWriter, r *http.Request) { files.ServeFile(w, r, "page.html") }))
	router.HandleFunc("GET /watch/{channel}/{$}", requireChannelName(func(w http.ResponseWriter, r *http.Request) {
		target := url.URL{Path: "../" + r.PathValue("channel"), RawQuery: r.URL.RawQuery}
		w.Header().Set("Location", target.String()) // http.Redirect would drop a path prefix.
		w.WriteHeader(http.StatusMovedPermanently)
	}))
	router.HandleFunc("GET /watch/", serveNotFound)
	router.HandleFunc("GET /watch/assets/{file}", func(w http.ResponseWriter, r *http.Request) {
		files.ServeFile(w, r, r.PathValue("file"))
	})
}

func requireChannelName(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if channel.ValidateName("channel", r.PathValue("channel")) != nil {
			serveNotFound(w, r)
			return
		}
		next(w, r)
	}
}

func serveNotFound(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusNotFound)
	_, _ = w.Write(notFoundPage) // A failure means that the client has disconnected.
}
