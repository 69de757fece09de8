package clientproto

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
)

// Where and how a stream is asked for.
const (
	Path     = "/v1/stream"
	Protocol = "rove-stream/1"

	// LineProtocol is the same for a pump's line.
	LineProtocol = "rove-ring/1"

	switching    = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "
	secretHeader = "Rove-Context-Secret"
	idleHeader   = "Rove-Retain-Idle"
	clockHeader  = "Rove-Clock"
	agesHeader   = "Rove-Ages"
	leadsHeader  = "Rove-Leads"
)

// Greeting is what a node says in its Hello, and in the answer before that.
type Greeting struct {
	Node uint32
	// Retain is how long the node recognises a repeated event of any entity, in whole milliseconds. 0 means for ever.
	Retain time.Duration
	// Secret is the cluster's for sealing tokens.
	Secret string
	// Brief is optional. It has the entities with a short retention of their own, and all others then have the Usual one.
	Brief map[string]time.Duration
	Usual time.Duration
	// RetainIdle is how long a key must at least be idle to be forgotten, in whole milliseconds. 0 means that the node does not say.
	RetainIdle time.Duration
	// Leads says that every node allows for a trigger whose time is ahead.
	Leads bool
}

// Cluster tells the node's cluster from others, and does not give its secret away.
func (g *Greeting) Cluster() []byte {
	sum := sha256.Sum256([]byte("rove cluster " + g.Secret))
	return sum[:]
}

// RetainOf is Retain for one entity.
func (g *Greeting) RetainOf(entity string) time.Duration {
	if len(g.Brief) == 0 {
		return g.Retain
	}
	if retain, ok := g.Brief[entity]; ok {
		return retain
	}
	return g.Usual
}

// AppendHello appends a Hello frame.
func AppendHello(b []byte, g Greeting) []byte {
	payload := appendMillis(codec.Uint(nil, g.Node), g.Retain)
	if len(g.Brief) > 0 {
		payload = codec.Uint(appendMillis(payload, g.Usual), len(g.Brief))
		for _, entity := range slices.Sorted(maps.Keys(g.Brief)) {
			payload = appendMillis(codec.Bytes(payload, entity), g.Brief[entity])
		}
	}
	return AppendFrame(b, Hello, payload)
}

func appendMillis(b []byte, d time.Duration) []byte { return codec.Uint(b, uint64(d.Milliseconds())) }

func readMillis(r *codec.Reader) time.Duration {
	ms := r.Uint()
	if ms > math.MaxInt64/uint64(time.Millisecond) {
		r.Fail()
	}
	return time.Duration(ms) * time.Millisecond
}

func readHello(from io.Reader) (Greeting, error) {
	kind, payload, err := ReadFrame(from, nil)
	if err != nil {
		return Greeting{}, err
	}
	r := codec.NewReader(payload)
	g := Greeting{Node: readUint32(&r), Retain: readMillis(&r)}
	if kind != Hello {
		r.Fail()
	}
	if r.Len() > 0 {
		g.Usual, g.Brief = readMillis(&r), map[string]time.Duration{}
		for range r.Count() {
			entity := r.Text()
			g.Brief[entity] = readMillis(&r)
		}
	}
	return g, r.Err()
}

// Conn is an open stream. Frames are read from Reader, and written to the connection itself.
type Conn struct {
	net.Conn
	Reader *bufio.Reader
	Greeting
	// Clocks says that the node reads Clock frames.
	Clocks bool
	// Ages says that the other end knows ages, and the frames from Sender on.
	Ages bool
	// Asked is when the request was about to be written, or at the node when it arrived. Clock frames count from it.
	// The Hello would not do: a client may read that late, and the node would take the delay for transit.
	Asked time.Time
	trips trips
}

// Close never waits. It leaves out TLS's farewell, which waits 5 s for a frozen node, and which whole frames don't need.
func (c *Conn) Close() error {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		return secure.NetConn().Close()
	}
	return c.Conn.Close()
}

// farewellTime is how long a full socket may hold a farewell up.
const farewellTime = 10 * time.Millisecond

// HangUp closes a stream with a farewell, by which the node tells that from a process that has died.
func (c *Conn) HangUp() {
	_ = c.SetWriteDeadline(time.Now().Add(farewellTime))
	_, _ = c.Write(AppendFrame(nil, Farewell, nil)) // a broken stream needs none
	c.Close()
}

// ErrNotUpgrade means that a request does not ask for this version of the protocol.
var ErrNotUpgrade = errors.New(`this call needs HTTP/1.1 with the header "Upgrade: ` + Protocol + `"`)

// ErrOldClient means that a request is from a release that nodes no longer serve.
var ErrOldClient = errors.New("this is a client library or command of release bb9736ec or earlier, which nodes no longer serve: " +
	"upgrade it to 4e200e32 or later. Any other client of the stream must send the header " + notesHeader + ": 1")

// Accept takes over a request's connection, answers 101 and says hello. The
// connection has no deadlines. After ErrNotUpgrade or ErrOldClient the caller still has to answer.
func Accept(w http.ResponseWriter, r *http.Request, g Greeting) (*Conn, error) {
	if r.ProtoMajor != 1 || !strings.EqualFold(r.Header.Get("Upgrade"), Protocol) {
		return nil, ErrNotUpgrade
	}
	if r.Header.Get(notesHeader) == "" {
		return nil, ErrOldClient
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, fmt.Errorf("take over the connection: %w", err)
	}
	if _, err := conn.Write(Welcome(g, true)); err != nil {
		conn.Close()
		return nil, fmt.Errorf("say hello: %w", err)
	}
	return &Conn{Conn: conn, Reader: buffered.Reader, Greeting: g, Ages: r.Header.Get(agesHeader) != ""}, nil
}

// Welcome returns the answer that opens a stream, and the Hello. ages is as in Conn.
func Welcome(g Greeting, ages bool) []byte {
	head := switching + Protocol + "\r\n" + secretHeader + ": " + g.Secret + "\r\n"
	head += idleHeader + ": " + strconv.FormatInt(g.RetainIdle.Milliseconds(), 10) + "\r\n"
	head += notesHeader + ": 1\r\n"
	if g.Leads {
		head += leadsHeader + ": 1\r\n"
	}
	if ages {
		head += clockHeader + ": 1\r\n" + agesHeader + ": 1\r\n"
	}
	return AppendHello([]byte(head+"\r\n"), g)
}

// WantsLine reports whether a request for a stream is a pump's.
func WantsLine(r *http.Request) bool {
	return r.ProtoMajor == 1 && strings.EqualFold(r.Header.Get("Upgrade"), LineProtocol)
}

// AcceptLine takes over such a request's connection, and answers 101. The connection has no deadlines.
func AcceptLine(w http.ResponseWriter) (*Conn, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, fmt.Errorf("take over the connection: %w", err)
	}
	asked := time.Now()
	if _, err := io.WriteString(conn, switching+LineProtocol+"\r\n\r\n"); err != nil {
		conn.Close()
		return nil, err
	}
	return &Conn{Conn: conn, Reader: buffered.Reader, Asked: asked}, nil
}

// StatusError is the HTTP answer of a node that did not open a stream.
type StatusError struct {
	Status int
	Body   string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("the node answered %d: %q", e.Status, e.Body)
}

// Dial opens a stream to the node at an http or https URL. The token and config are optional.
func Dial(ctx context.Context, node *url.URL, token string, config *tls.Config) (*Conn, error) {
	return dial(ctx, node, token, config)
}

// DialPaced is Dial for a client that reads Deciding and Beat frames.
func DialPaced(ctx context.Context, node *url.URL, token string, config *tls.Config) (*Conn, error) {
	return dial(ctx, node, token, config, decidingHeader, beatHeader)
}

func dial(ctx context.Context, node *url.URL, token string, config *tls.Config, wishes ...string) (*Conn, error) {
	conn, err := connect(ctx, node, config)
	if err != nil {
		return nil, err
	}
	return open(ctx, conn, node, token, wishes...)
}

// OpenPaced is DialPaced on a connection to an agent, which passes the stream on to a node.
func OpenPaced(ctx context.Context, agent net.Conn) (*Conn, error) {
	return open(ctx, agent, &url.URL{Host: "agent"}, "", decidingHeader, beatHeader)
}

func open(ctx context.Context, conn net.Conn, node *url.URL, token string, wishes ...string) (*Conn, error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Unix(1, 0)) })
	c := &Conn{Conn: conn, Reader: bufio.NewReaderSize(conn, 1024)}
	err := c.upgrade(node, token, wishes)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("open a stream to %s: %w", node.Host, err)
	}
	return c, nil
}

func connect(ctx context.Context, node *url.URL, config *tls.Config) (net.Conn, error) {
	port := node.Port()
	if port == "" {
		port = node.Scheme
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(node.Hostname(), port))
	if err != nil {
		return nil, err
	}
	if node.Scheme != "https" {
		return quiet(conn), nil
	}
	config = cmp.Or(config.Clone(), new(tls.Config))
	config.ServerName = cmp.Or(config.ServerName, node.Hostname())
	config.NextProtos = nil // HTTP/2 has no Upgrade
	secure := tls.Client(quiet(conn), config)
	if err := secure.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secure, nil
}

func (c *Conn) upgrade(node *url.URL, token string, wishes []string) error {
	target := *node
	target.Path = strings.TrimSuffix(node.Path, "/") + Path
	request := &http.Request{Method: http.MethodGet, URL: &target, Header: http.Header{"Connection": {"Upgrade"}, "Upgrade": {Protocol}}}
	for _, header := range append(wishes, notesHeader) {
		request.Header.Set(header, "1")
	}
	request.Header.Set(agesHeader, "1")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	c.Asked = time.Now()
	if err := request.Write(c.Conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(c.Reader, request) //nolint:bodyclose // closing the connection ends it, without reading it all
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		cause, _ := io.ReadAll(io.LimitReader(response.Body, maxCause))
		return &StatusError{Status: response.StatusCode, Body: strings.TrimSpace(string(cause))}
	}
	if response.Header.Get(notesHeader) == "" {
		return errors.New("it is of an earlier release: upgrade the nodes first")
	}
	c.Greeting, err = readHello(c.Reader)
	c.trips.handshake = time.Since(c.Asked)
	c.RetainIdle, _ = time.ParseDuration(response.Header.Get(idleHeader) + "ms") // an earlier release gives none
	c.Clocks, c.Ages = response.Header.Get(clockHeader) != "", response.Header.Get(agesHeader) != ""
	c.Secret, c.Leads = response.Header.Get(secretHeader), response.Header.Get(leadsHeader) != ""
	return err
}
