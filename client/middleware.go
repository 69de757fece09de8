package client

import (
	"context"
	"net/http"
	"slices"
	"strings"
)

// servedKey is in the context of a request that has passed a Middleware.
type servedKey struct{}

// Middleware gives each request's context a flow that follows the caller's events, and the
// response carries that flow back. A response that is streamed also carries it in a trailer.
// Put it outside any layer that answers in the handler's place, other than [http.TimeoutHandler].
func (c *Client) Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		received := c.receive(r.Header.Values(HeaderName)...)
		answer := &reply{client: c, request: r, received: received, copiedBlindly: takeCallHost(r)}
		stamped := newResponseWriter(w, answer)
		ctx := importToken(context.WithValue(r.Context(), servedKey{}, true), received)
		answer.flow = flowOf(ctx)
		inner, endUpload := r.WithContext(ctx), func() {}
		if !answer.nested() { // or else the outer middleware's flow follows this one
			stamped.timeout = guardTimeout(w, stamped.reply)
			endUpload = c.watchUpload(inner, stamped)
		}
		defer func() { // also after a panic, which an outer layer may answer
			endUpload()
			copyBack(r, inner)
			stamped.timeout.end()
			stamped.finish()
		}()
		next.ServeHTTP(stamped.forHandler(), inner)
	})
}

// copyBack shows outer layers what the handler has put in its copy of a request. net/http deletes an upload's files by that.
func copyBack(outer, inner *http.Request) {
	if outer.MultipartForm != inner.MultipartForm {
		outer.MultipartForm = inner.MultipartForm
	}
	if outer.Form == nil && inner.Form != nil {
		outer.Form, outer.PostForm = inner.Form, inner.PostForm
	}
	if outer.Pattern != inner.Pattern {
		outer.Pattern = inner.Pattern
	}
}

// withTokens joins the tokens that a proxy or another layer has put in a header, so that one bounded text stands for all.
func (c *Client) withTokens(t Token, texts []string) Token {
	if len(texts) == 0 {
		return t
	}
	return c.receive(texts...).Join(t)
}

// reply writes a response's fields. Whatever a gateway has copied of the origin's is joined and replaced.
type reply struct {
	client   *Client
	flow     *flow
	request  *http.Request
	received Token

	copiedBlindly bool // the request came through a gateway that may copy any field

	open bool  // the header told the caller to wait for the trailer
	sent Token // what it carried
	// bypassed says that the handler relays a stream whose trailer does not come to the flow, so it has to copy that too.
	bypassed bool
}

func (r *reply) caller() Audience {
	return AudienceBehind(r.request.RemoteAddr, r.request.Header.Values)
}

// nested reports whether the request has passed another Middleware.
func (r *reply) nested() bool { return r.request.Context().Value(servedKey{}) != nil }

// takesLength reports whether the next hop can give a moved length back, or at least pass the trailer on.
func (r *reply) takesLength() bool {
	q := r.request
	return q.Proto == "HTTP/1.1" && strings.HasPrefix(q.Header.Get(streamHeader), "call") &&
		strings.Contains(q.Header.Get("Te"), "trailers") && !r.nested() && !r.copiedBlindly
}

// needsWholeHeader reports whether the caller has a client library, and can get no trailer over HTTP/1.
func (r *reply) needsWholeHeader() bool {
	return r.request.ProtoMajor == 1 && r.request.Header.Get(streamHeader) != "" && !r.takesLength() && !r.nested()
}

// begin notes what the handler relays, once its header is fixed.
func (r *reply) begin(header http.Header) {
	r.bypassed = header.Get(streamHeader) == "open" && !slices.Contains(r.flow.takenNames(), header.Get(takenHeader))
}

// stampHeader adds the flow and what else is known.
func (r *reply) stampHeader(header http.Header, open bool, more Token) {
	past, doubt := r.client.pastForCaller(r.flow)
	doubt = doubt || open && r.bypassed && header.Get(doubtHeader) != ""
	r.open, r.sent = open, lostIf(past, doubt && !open)
	token := r.client.withTokens(r.sent.Join(more), header.Values(HeaderName))
	// A cache would give what the caller has sent to others. A lossy token may stand for more.
	if putsBack(r.request) && !r.received.lossy() {
		token = token.Since(r.received)
	}
	for _, name := range [...]string{HeaderName, streamHeader, doubtHeader, takenHeader, "Rove-Length", "Rove-Written"} { // two are of older clients
		header.Del(name)
	}
	takeLength(header)
	if open {
		header.Set(streamHeader, "open")
		// Without this, net/http may state the length of a compressed body. Over HTTP/2 that does no harm, and a trailer that stays empty would never end.
		if r.request.ProtoMajor == 1 {
			header[http.TrailerPrefix+streamHeader] = nil
		}
		if doubt {
			header.Set(doubtHeader, "1")
		}
	} else if r.request.Header.Get(streamHeader) != "" {
		header.Set(streamHeader, "whole")
	}
	if text := r.client.ReplyHeader(token, r.caller(), headerSize(header)); text != "" {
		header.Set(HeaderName, text)
	}
}

// takeTrailer removes the fields that the handler has copied since it fixed its header, and returns their token.
func (r *reply) takeTrailer(changes http.Header) Token {
	take := func(name string) []string {
		values := slices.Concat(changes[name], changes[http.TrailerPrefix+name])
		delete(changes, name)
		delete(changes, http.TrailerPrefix+name)
		return values
	}
	ended := slices.Contains(take(streamHeader), "end")
	if r.bypassed && !ended {
		r.client.forgot(errNoTrailer)
	}
	return lostIf(r.client.withTokens(Token{}, take(HeaderName)), r.bypassed && !ended)
}

// awaitsTrailer reports whether the handler may yet get the trailer of a stream that it has read or relayed.
func (r *reply) awaitsTrailer() bool {
	_, doubt := r.client.pastForCaller(r.flow)
	return doubt || r.bypassed
}

// refusesTrailer reports whether the caller closes the connection and has asked for no trailer.
// node-fetch 3 would then take one for a body that was cut short.
func (r *reply) refusesTrailer() bool {
	q := r.request
	return q.Close && q.ProtoMajor == 1 && q.Header.Get("Te")+q.Header.Get(streamHeader) == "" && !r.nested()
}

// stampTrailer adds what the header lacked, and returns that.
func (r *reply) stampTrailer(trailer http.Header, more Token) (late Token) {
	late = lostIf(r.client.pastForCaller(r.flow)).Since(r.sent).Join(more)
	if r.refusesTrailer() {
		return late
	}
	if r.open {
		trailer[http.TrailerPrefix+streamHeader] = []string{"end"}
	}
	// net/http reads a whole trailer within 4 KiB, whatever HeaderBytes says.
	room := max(replyHeaderBytes-headerSize(trailer), minReplyTokenBytes)
	if text := r.client.text(late, r.caller(), min(room, r.client.headerBytes(room))); text != "" {
		trailer[http.TrailerPrefix+HeaderName] = []string{text}
	}
	return late
}
