package client

import (
	"cmp"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// maxStampingHosts bounds the hosts that a client remembers. Past it, any host may have a middleware.
const maxStampingHosts = 8192

// stampingHosts are those that have shown a sign of rove's middleware.
type stampingHosts struct {
	mu    sync.Mutex
	hosts map[string]bool
}

// learn takes note of an answer, and reports whether its host has ever shown the sign.
func (s *stampingHosts) learn(host string, stamped bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.hosts == nil {
		s.hosts = map[string]bool{}
	}
	if stamped && len(s.hosts) < maxStampingHosts {
		s.hosts[host] = true
	}
	return s.hosts[host] || len(s.hosts) == maxStampingHosts
}

// isGatewayError reports whether a status is one with which a proxy answers in its origin's place.
func isGatewayError(status int) bool {
	return status >= http.StatusBadGateway && status <= http.StatusGatewayTimeout
}

// mayBeReplaced reports whether an answer may stand in place of one that had a handler's events.
// That of a service with no middleware has the same bytes, so only the operator can tell them apart. A gRPC server's token is in its trailer.
func (c *Client) mayBeReplaced(from *url.URL, stamped, grpc, byGateway bool) bool {
	expected := c.stamping.learn(strings.ToLower(from.Host), stamped) || !grpc && isPrivate(from.Host) || byGateway
	return !stamped && expected && !slices.ContainsFunc(c.options.Uninstrumented, func(pattern string) bool { return isAt(from, pattern) })
}

// placePattern has a host, a port and a path. Only the host is needed.
var placePattern = regexp.MustCompile(`^(\*[^*/:]*|[^*/:]+|\[[^*/]+\])(?::([0-9]+))?(/[^*]*\*?)?$`)

func isAt(u *url.URL, pattern string) bool {
	parts := placePattern.FindStringSubmatch(pattern)
	port, usual := parts[2], "80"
	if u.Scheme == "https" {
		usual = "443"
	}
	prefix, open := strings.CutSuffix(parts[3], "*")
	if !open {
		prefix = strings.TrimSuffix(prefix, "/") + "/"
	}
	return isNamed(u, strings.Trim(parts[1], "[]")) && (port == "" || port == cmp.Or(u.Port(), usual)) && strings.HasPrefix(u.EscapedPath()+"/", prefix)
}

// isNamed reports whether a URL's host matches a name, or * and a suffix.
func isNamed(u *url.URL, pattern string) bool {
	host := strings.ToLower(u.Hostname())
	suffix, isSuffix := strings.CutPrefix(strings.ToLower(pattern), "*")
	return host == suffix || isSuffix && strings.HasSuffix(host, suffix)
}
