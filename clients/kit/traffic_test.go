package kit

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// compare runs each script with wrappers and without. It is given a name that no other run has.
func compare[Script any](t *testing.T, command []string, env string, scripts map[string]Script, run func(t *testing.T, a *agent, name string, s Script) []string) {
	nodes := "ROVE_URL=" + streamtest.Start(t, 1).URL
	wrapped, bare := startAgent(t, command, nodes, env), startAgent(t, command, nodes, env, "KIT_BARE=1")
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			name = strings.ReplaceAll(name, " ", "-")
			if with, without := run(t, wrapped, name, script), run(t, bare, name, script); !slices.Equal(with, without) {
				t.Errorf("with wrappers:\n%.600q\nwithout:\n%.600q", with, without)
			}
		})
	}
}

var ownFields = regexp.MustCompile(`(?i)\r\n(date|rove-\w+): [^\r]*`)

// withoutOwnFields leaves any trailer as it is.
func withoutOwnFields(message []byte) string {
	head, body, _ := strings.Cut(string(message), "\r\n\r\n")
	return ownFields.ReplaceAllString(head, "") + "\r\n\r\n" + body
}

func head(status int, fields ...string) step {
	s := step{Do: "head", Status: status}
	for field := range slices.Chunk(fields, 2) {
		s.Fields = append(s.Fields, [2]string(field))
	}
	return s
}

func write(size int) step { return step{Do: "write", Bytes: size} }
func end(size int) step   { return step{Do: "end", Bytes: size} }

var (
	pay   = step{Do: "emit", Key: "P1", Type: "paid"}
	flush = step{Do: "flush"}
	// seen has the handler wait until its caller has the header and so many bytes, which exposes a wrapper that holds them back.
	seen = func(size int) step { return step{Do: "seen", Bytes: size} }
)

var handlers = map[string][]step{
	"empty":               {pay, end(0)},
	"small":               {pay, end(100)},
	"late status":         {head(404, "Set-Cookie", "a=1", "Set-Cookie", "b=2"), pay, end(100)},
	"no content":          {head(204), write(10), pay, end(0)},
	"small writes":        {write(1000), pay, write(1000), pay, end(1000)},
	"stream":              {flush, seen(0), pay, write(10), flush, seen(10), pay, end(0)},
	"sized":               {head(200, "Content-Length", "20"), write(10), flush, seen(10), pay, write(10), flush, seen(20), pay, end(0)},
	"short of its length": {head(200, "Content-Length", "20"), pay, end(10)},
	"download":            {pay, head(200, "Content-Length", "3145728"), write(1 << 20), seen(1 << 19), pay, write(1 << 20), end(1 << 20)},
	"unsized download":    {write(1 << 20), seen(1 << 19), pay, end(1 << 20)},
	"broken":              {pay, write(10), flush, seen(10), {Do: "abort"}},
}

// connection gathers all that a server sends.
type connection struct {
	chunks chan []byte
	got    []byte
}

func request(t *testing.T, a *agent, line string) *connection {
	conn, err := net.Dial("tcp", strings.TrimPrefix(a.url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "%s\r\nHost: a\r\nRove-Stream: keeps\r\nConnection: close\r\n\r\n", line)
	c := &connection{chunks: make(chan []byte, 1<<16)}
	go func() {
		defer close(c.chunks)
		for buffer := make([]byte, 64<<10); ; {
			n, err := conn.Read(buffer)
			if c.chunks <- bytes.Clone(buffer[:n]); err != nil {
				return
			}
		}
	}()
	return c
}

// await returns once so many bytes have come after the header, or the connection has ended.
func (c *connection) await(t *testing.T, size int) {
	for timeout := time.After(patience); ; {
		if _, body, whole := bytes.Cut(c.got, []byte("\r\n\r\n")); whole && len(body) >= size {
			return
		}
		select {
		case chunk, open := <-c.chunks:
			if c.got = append(c.got, chunk...); !open {
				return
			}
		case <-timeout:
			t.Fatalf("the response is held back after %.300q", c.got)
		}
	}
}

func TestAHandlerSendsTheSameBytes(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		compare(t, command, "", handlers, func(t *testing.T, a *agent, name string, steps []step) (outcome []string) {
			for i, form := range []string{"GET /plain/%s HTTP/1.1", "GET /layer/%s HTTP/1.1", "GET /plain/%s HTTP/1.0", "HEAD /plain/%s HTTP/1.1"} {
				flow := fmt.Sprint(name, i)
				c := request(t, a, fmt.Sprintf(form, flow))
				a.must(t, step{Do: "accept", Name: flow})
				for _, s := range steps {
					if s.Flow = flow; s.Do != "seen" {
						outcome = append(outcome, fmt.Sprint(a.result(t, s)))
					} else if !strings.HasPrefix(form, "HEAD") {
						c.await(t, s.Bytes)
					}
				}
				c.await(t, 1<<30)
				outcome = append(outcome, withoutOwnFields(c.got))
			}
			return outcome
		})
	})
}

// onceAnswered parts a response. The rest is sent when the caller has the header, since
// Java's own client fails on a trailer, and would otherwise do so in either of two steps.
const onceAnswered = "<once answered>"

// responses are sent as they are, but for the fields by which their bodies have a reference.
func responses() map[string]string {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(content(1 << 20)) // it writes to memory
	packer.Close()
	const chunked = "200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\npaid\r\n"
	return map[string]string{
		"sized":            "200 OK\r\nContent-Length: 3145728\r\nSet-Cookie: a=1\r\nSet-Cookie: b=2\r\n\r\n" + string(content(3<<20)),
		"chunked":          chunked + "0\r\n\r\n",
		"with a trailer":   chunked + onceAnswered + "0\r\nChecksum: 1\r\n\r\n",
		"until its end":    "799 Odd\r\n\r\npaid",
		"compressed":       fmt.Sprintf("200 OK\r\nContent-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", packed.Len(), &packed),
		"badly compressed": "200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 12\r\n\r\nnot any gzip",
		"no content":       "204 No Content\r\n\r\n",
		"cut short":        "200 OK\r\nContent-Length: 10\r\n\r\npaid",
		"with no end":      chunked,
		"see other":        "303 See Other\r\nLocation: /next\r\nContent-Length: 0\r\n\r\n",
		"moved":            "307 Moved\r\nLocation: /next\r\nContent-Length: 0\r\n\r\n",
		"malformed":        "200 OK\r\nContent-Length: some\r\n\r\n",
	}
}

// origin answers with raw bytes, and notes the requests.
type origin struct {
	*httptest.Server
	answers  chan rawAnswer
	requests chan string
}

type rawAnswer struct {
	text     string
	answered <-chan struct{}
}

func (o *origin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)             // one that is cut short shows in the comparison
	dump, _ := httputil.DumpRequest(r, false) // it writes to memory
	o.requests <- withoutOwnFields(dump) + string(body) + fmt.Sprint(r.Trailer)
	answer := rawAnswer{text: "200 OK\r\nContent-Length: 4\r\n\r\nnext"}
	if r.URL.Path != "/next" {
		answer = <-o.answers
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		panic(err)
	}
	defer conn.Close()
	reference := event.Reference{Writer: "origin", Call: 1, Mark: event.Unread}.ID()
	first, last, parted := strings.Cut(answer.text, onceAnswered)
	status, rest, _ := strings.Cut(first, "\r\n")
	fmt.Fprintf(conn, "HTTP/1.1 %s\r\nConnection: close\r\nRove-Stream: whole\r\nRove-Context: %v\r\nRove-Note: %08x\r\n%s",
		status, causal.Refer(reference), crc32.ChecksumIEEE([]byte(reference.Source)), rest)
	if parted {
		<-answer.answered
		fmt.Fprint(conn, last)
	}
}

func TestACallerSendsAndGetsTheSameBytes(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		o := &origin{answers: make(chan rawAnswer, 1), requests: make(chan string, 16)}
		o.Server = httptest.NewServer(o)
		t.Cleanup(o.Close)
		compare(t, command, "", responses(), func(t *testing.T, a *agent, name string, answer string) (outcome []string) {
			for i, steps := range [][]step{{{Do: "call"}}, {{Do: "call", Bytes: 10}, pay, {Do: "send", Bytes: 100_000}, {Do: "sent"}}} {
				waiting, answered := context.WithCancel(t.Context())
				o.answers <- rawAnswer{answer, waiting.Done()}
				flow := fmt.Sprint(name, i)
				a.must(t, step{Do: "begin", Name: flow})
				for _, s := range slices.Concat([]step{pay}, steps, []step{{Do: "answer"}, {Do: "drain"}}) {
					s.Flow, s.Name, s.Text = flow, flow+".call", o.URL
					if s.Do == "drain" {
						answered()
					}
					r := a.result(t, s)
					if outcome = append(outcome, fmt.Sprint(r)); r.Error != "" {
						break
					}
				}
				answered()
				for len(o.requests) > 0 {
					outcome = append(outcome, <-o.requests)
				}
			}
			return outcome
		})
	})
}

func query(text string) step { return step{Do: "sql", Text: text} }

var (
	scan         = query("INSERT INTO scans VALUES ('P1', 'scanned')")
	deferredScan = query("INSERT INTO deferred_scans VALUES ('P1', 'scanned')")
	check        = query("INSERT INTO checked_at_commit VALUES ('same')")
)

var transactions = map[string][]step{
	"empty":                   {},
	"events and triggers":     {scan, pay, deferredScan},
	"rolled back":             {scan, pay, {Do: "rollback"}},
	"a statement fails":       {scan, pay, query("SELECT 1/0")},
	"the commit fails":        {pay, deferredScan, check, check},
	"savepoints":              {query("SAVEPOINT a"), scan, pay, query("ROLLBACK TO a"), deferredScan, query("RELEASE a"), scan},
	"its own commit":          {pay, deferredScan, query("COMMIT"), query("BEGIN"), scan},
	"a commit among others":   {query(deferredScan.Text + "; COMMIT; " + scan.Text)},
	"its own rollback":        {scan, query("ROLLBACK"), deferredScan},
	"read only":               {query("SET TRANSACTION READ ONLY"), query("SELECT count(*) FROM scans")},
	"its own isolation level": {query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"), scan, pay},
	"immediate constraints":   {deferredScan, query("SET CONSTRAINTS ALL IMMEDIATE"), deferredScan},
}

func TestATransactionCommitsTheSameRows(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		db := pgtest.Start(t, schema)
		compare(t, command, "KIT_DATABASE="+db.URL, transactions, func(t *testing.T, a *agent, name string, steps []step) []string {
			db.Exec("DELETE FROM scans; DELETE FROM deferred_scans; DELETE FROM checked_at_commit")
			a.must(t, step{Do: "begin", Name: name}, step{Do: "emit", Flow: name, Key: "P1", Type: "ordered"})
			r := a.result(t, step{Do: "transaction", Flow: name, Steps: steps})
			return []string{r.Error, fmt.Sprint(db.Count("scans"), db.Count("deferred_scans"), db.Count("checked_at_commit"))}
		})
	})
}
