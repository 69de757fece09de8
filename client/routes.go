package client

import (
	"hash/maphash"
	"net/http"
	"strings"
	"sync"
)

// maxRoutes is how many of the latest routes a client surely remembers.
const maxRoutes = 8192

// routeKind is the most that a route's answers have shown of what serves it.
type routeKind uint8

const (
	unknownRoute routeKind = iota // a server's error shows nothing, since any proxy or outer layer may give one
	plainRoute                    // it answers with no middleware
	stampedRoute                  // it has a middleware
	tellingRoute                  // and has told of events
)

// routes tells an answer that has replaced a handler's from that of a service with no middleware. Only the route's other answers differ.
type routes struct {
	mu            sync.Mutex
	recent, older map[uint64]routeKind
}

var routeSeed = maphash.MakeSeed()

// routeOf hashes a request's method, host and path. A segment with a digit is taken for an id, and left out.
func routeOf(r *http.Request) uint64 {
	route := maphash.Comparable(routeSeed, [...]string{r.Method, r.URL.Host, r.Host})
	for segment := range strings.SplitSeq(r.URL.Path, "/") {
		if strings.ContainsAny(segment, "0123456789") {
			segment = "*"
		}
		route = maphash.Comparable(routeSeed, [...]uint64{route, maphash.String(routeSeed, segment)})
	}
	return route
}

// learn adds what an answer shows, and returns all that is known of its route.
func (s *routes) learn(route uint64, shown routeKind) routeKind {
	s.mu.Lock()
	defer s.mu.Unlock()
	kind := max(shown, s.recent[route], s.older[route])
	if s.recent == nil || len(s.recent) == maxRoutes {
		s.recent, s.older = map[uint64]routeKind{}, s.recent
	}
	s.recent[route] = kind
	return kind
}

// mayBeReplaced reports whether a response, which has the token reply, may stand in place of one that had a handler's events.
func (s *routes) mayBeReplaced(r *http.Request, response *http.Response, reply Token) bool {
	shown, stamped := unknownRoute, response.Header.Get(libraryHeader) != ""
	switch {
	case stamped && reply.keys() > 0:
		shown = tellingRoute
	case stamped:
		shown = stampedRoute
	case response.StatusCode < http.StatusInternalServerError:
		shown = plainRoute
	}
	switch kind := s.learn(routeOf(r), shown); {
	case stamped || !reply.empty():
		return false
	case flowOf(r.Context()) == nil: // its doubt reaches all the process's later work, which a failed health check must not do
		return kind == tellingRoute
	default:
		return kind != plainRoute
	}
}
