package httpapi

import (
	"net/http"

	"rove.example/rove/internal/server/web"
)

func isPage(r *http.Request) bool {
	return r.URL.Path == "/" && (r.Method == http.MethodGet || r.Method == http.MethodHead)
}

// getPage refuses a call without the token like any other, but with the page as the body, which asks for it.
func (s *Server) getPage(w http.ResponseWriter, r *http.Request) {
	status := http.StatusOK
	if s.authorize(r) != nil {
		w.Header().Set("WWW-Authenticate", `Bearer realm="rove"`)
		status = http.StatusUnauthorized
	}
	web.Write(w, status)
}
