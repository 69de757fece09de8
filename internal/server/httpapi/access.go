package httpapi

import (
	"context"
	"net/http"
	"strings"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/access"
)

var (
	errNoToken      = refusal(schema.Unauthorized, "this call needs a token (ROVE_TOKEN), as Authorization: Bearer TOKEN")
	errUnknownToken = refusal(schema.Unauthorized, "this node does not know the token (ROVE_TOKEN): it is mistyped, withdrawn, or not yet given to this node")
	errForeignHost  = refusal(schema.Forbidden, "a node with no token (ROVE_TOKEN) answers only to its address, to localhost, or to the name in --http")
	errWithdrawn    = refusal(schema.Unauthorized, "the token was withdrawn")
)

// rightsFor returns the rights of which a call needs one, and whom those belong to. Whatever it does not know is for administrators.
func rightsFor(r *http.Request) (access.Rights, string) {
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	switch path := r.URL.Path; {
	case path == eventsPath, path == clientproto.Path, path == connectorCursorsPath, path == connectorsPath && !reads:
		return access.Emit, "emit"
	case reads && path == clusterPath: // senders learn there for how long they may repeat an event
		return access.Emit | access.Read | access.OwnSet, "emit or to read"
	case reads && path == tokenPath: // a repair is a sender's job
		return access.Emit | access.Read, "emit or to read"
	case path == resolvePath:
		return access.Resolve, "resolve or to administer"
	case path == withdrawPath && !reads: // which checks whose rule it is
		return access.Administer | access.OwnSet, "administer"
	case strings.HasPrefix(path, schema.ArchivePath):
		return access.Archive, "archive or to administer"
	case strings.HasPrefix(path, backupPath):
	case path == verdictsPath, path == holdPath, reads && (path == "/" || path == "/metrics" || strings.HasPrefix(path, "/v1/")):
		return access.Read, "read"
	}
	return access.Administer, "administer"
}

// bearer returns the call's token, or "".
func bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// authorize returns the refusal of a call that its token does not allow.
func (s *Server) authorize(r *http.Request) error {
	needed, purpose := rightsFor(r)
	switch rights := s.options.Tokens.RightsOf(bearer(r)); {
	case !s.isMeant(r):
		return errForeignHost
	case rights&needed != 0, r.URL.Path == readyPath, s.options.Tokens.Owns(bearer(r), setIn(r.URL.Path)):
		return nil
	case bearer(r) == "":
		return errNoToken
	case rights == 0:
		return errUnknownToken
	case rights&access.OwnSet != 0 && setIn(r.URL.Path) != "":
		return notOwner(setIn(r.URL.Path))
	}
	return refusal(schema.Forbidden, "this call needs a token to %s, and this token is not one", purpose)
}

// isMeant is false for a call that may be a web site's, with no token to stop it.
func (s *Server) isMeant(r *http.Request) bool {
	return s.options.Tokens != nil || schema.IsOwnHost(r.Host, s.options.Listen)
}

func notOwner(set string) error {
	return refusal(schema.Forbidden, "this token is for another rule set than %.70q", set)
}

func (s *Server) administers(r *http.Request) bool {
	return s.options.Tokens.RightsOf(bearer(r))&access.Administer != 0
}

// author names the token with which a call changes a rule set, or is "" if the node has no tokens.
func (s *Server) author(r *http.Request, set string) string {
	switch {
	case s.options.Tokens == nil:
		return ""
	case s.administers(r):
		return "administrator"
	}
	return "set:" + set
}

// whileAuthorized ends a lasting call when its token is withdrawn.
func (s *Server) whileAuthorized(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		token := bearer(r)
		needed, _ := rightsFor(r)
		go func() {
			s.options.Tokens.AwaitLoss(ctx, token, needed)
			cancel()
		}()
		handler(w, r.WithContext(ctx))
	}
}
