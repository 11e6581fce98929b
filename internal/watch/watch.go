// Package watch serves a page that plays a channel.
//
// assets/hls.light.min.js and assets/hls-license.txt are unmodified files of the npm package hls.js,
// at the version in test/players/package.json. 'make update-hls' copies them.
package watch

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pocket-arena/sparecast/internal/channel"
	"github.com/pocket-arena/sparecast/internal/httpapi"
)

// contentPolicy allows blob: for the MediaSource and for hls.js's transmuxing worker.
const contentPolicy = "default-src 'self'; media-src 'self' blob:; worker-src blob:; img-src data:; base-uri 'none'"

//go:embed assets
var assets embed.FS

// RegisterRoutes adds /watch/{channel} and its assets. The page is the same for all channels, and
// uses relative URLs, so that it works behind an edge cache and under a path prefix.
func RegisterRoutes(router httpapi.Router) {
	files := loadFiles()
	router.HandleFunc("GET /watch/{channel}", func(w http.ResponseWriter, r *http.Request) {
		if err := channel.ValidateName("channel", r.PathValue("channel")); err != nil {
			httpapi.WriteError(w, http.StatusNotFound, err)
			return
		}
		files["page.html"].ServeHTTP(w, r)
	})
	router.HandleFunc("GET /watch/assets/{file}", func(w http.ResponseWriter, r *http.Request) {
		if asset, exists := files[r.PathValue("file")]; exists {
			asset.ServeHTTP(w, r)
		} else {
			httpapi.WriteError(w, http.StatusNotFound, fmt.Errorf("watch page has no file %.64q", r.PathValue("file")))
		}
	})
}

type file struct {
	name, etag string
	content    []byte
}

// loadFiles ignores errors, which an embedded directory cannot cause.
func loadFiles() map[string]file {
	files := map[string]file{}
	entries, _ := fs.ReadDir(assets, "assets")
	for _, entry := range entries {
		content, _ := assets.ReadFile("assets/" + entry.Name())
		files[entry.Name()] = file{entry.Name(), fmt.Sprintf(`"%016x"`, xxh3.Hash(content)), content}
	}
	return files
}

func (f file) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Cache-Control", "max-age=300")
	header.Set("Content-Security-Policy", contentPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("ETag", f.etag)
	http.ServeContent(w, r, f.name, time.Time{}, bytes.NewReader(f.content))
}
