// Package dashboard serves the page that docs/reference/dashboard.md describes. The files hold no data: the page logs in with an
// administrator's token and uses the ordinary API, so there is no cookie to steal or to forge requests with.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where the page is.
const Path = "/dashboard/"

//go:embed static
var static embed.FS

// Handler serves the files under Path.
func Handler() http.Handler {
	files, _ := fs.Sub(static, "static") // the name is valid
	serve := http.StripPrefix(Path, http.FileServerFS(files))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Range") // a request for thousands of ranges would cost tens of milliseconds, and needs no token
		h := w.Header()
		h.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		serve.ServeHTTP(w, r)
	})
}
