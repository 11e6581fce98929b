package httpapi

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"time"

	"github.com/zeebo/xxh3"
)

// contentTypes replaces mime.TypeByExtension, whose result depends on the host's files. With
// nosniff, a browser refuses a script or a style sheet of the wrong type.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
	".txt":  "text/plain; charset=utf-8",
}

// Assets serves the static files of a web page.
type Assets struct {
	headers map[string]string
	files   map[string]asset
}

type asset struct {
	etag    string
	content []byte
}

// NewAssets serves the files in the directory "assets" of embedded, each with headers.
func NewAssets(embedded embed.FS, headers map[string]string) *Assets {
	a := &Assets{headers: headers, files: map[string]asset{}}
	entries, _ := fs.ReadDir(embedded, "assets") // Reading embedded files cannot fail.
	for _, entry := range entries {
		content, _ := embedded.ReadFile("assets/" + entry.Name())
		a.files[entry.Name()] = asset{fmt.Sprintf(`"%016x"`, xxh3.Hash(content)), content}
	}
	return a
}

// ServeFile sends the file with this name, 304 if the client has it, or 404.
func (a *Assets) ServeFile(w http.ResponseWriter, r *http.Request, name string) {
	file, exists := a.files[name]
	if !exists {
		WriteError(w, http.StatusNotFound, fmt.Errorf("file %.80q does not exist", name))
		return
	}
	header := w.Header()
	for key, value := range a.headers {
		header.Set(key, value)
	}
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("ETag", file.etag)
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(file.content))
}
