package kit

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"

	"rove.example/rove/client"
)

// TestMain makes the test binary the Go agent, when it is run as `BINARY agent`.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "agent" {
		log.Fatal(serveGoAgent())
	}
	m.Run()
}

type goAgent struct {
	bare  bool
	rove  *client.Client
	http  *http.Client
	db    *sql.DB
	named sync.Map // of *named
}

// named is what the steps know by one name: a flow, which may be a handler's, a call or a body.
type named struct {
	flow    context.Context
	arrived chan struct{}
	output  chan func(http.ResponseWriter) (last bool)

	upload *io.PipeWriter
	answer func() (*http.Response, error)
	body   io.ReadCloser
}

func serveGoAgent() (err error) {
	a := &goAgent{bare: os.Getenv("KIT_BARE") != "", http: &http.Client{}}
	buffer, _ := strconv.Atoi(os.Getenv("KIT_BUFFER")) // 0 is the default
	if a.rove, err = client.New(client.Options{Name: "go", BufferBytes: buffer, OnError: func(error) {}}); err != nil {
		return err
	}
	if a.db, err = sql.Open("pgx", os.Getenv("KIT_DATABASE")); err != nil {
		return err
	}
	a.db.SetMaxOpenConns(4)
	var service http.Handler = http.HandlerFunc(a.serve)
	if !a.bare {
		service, a.http.Transport = a.rove.Middleware(service), a.rove.Transport(nil)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/step", a.step)
	mux.Handle("/plain/", service)
	mux.HandleFunc("/layer/", func(w http.ResponseWriter, r *http.Request) { service.ServeHTTP(layer{w}, r) })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Printf("http://%s\n", listener.Addr())
	return http.Serve(listener, mux)
}

// layer changes nothing, but hides net/http's own writer.
type layer struct{ http.ResponseWriter }

func (l layer) Unwrap() http.ResponseWriter { return l.ResponseWriter }

func (a *goAgent) get(name string) *named {
	n, _ := a.named.LoadOrStore(name, &named{arrived: make(chan struct{}), output: make(chan func(http.ResponseWriter) bool)})
	return n.(*named)
}

func (a *goAgent) serve(w http.ResponseWriter, r *http.Request) {
	name := path.Base(r.URL.Path)
	n := a.get(name)
	n.flow, a.get(name+".request").body = context.WithoutCancel(r.Context()), r.Body
	close(n.arrived)
	for do := range n.output {
		if do(w) {
			return
		}
	}
}

func (a *goAgent) step(w http.ResponseWriter, r *http.Request) {
	var s step
	var out result
	err := json.NewDecoder(r.Body).Decode(&s)
	if err == nil {
		out.Value, err = a.run(s)
	}
	if err != nil {
		out = result{Error: err.Error()}
	}
	_ = json.NewEncoder(w).Encode(out) // the kit notices a missing result
}

func content(size int) []byte { return bytes.Repeat([]byte("rove"), size/4+1)[:size] }

func summary(data []byte, err error) (string, error) {
	return fmt.Sprint(len(data), crc32.ChecksumIEEE(data)), err
}

func (a *goAgent) run(s step) (value string, err error) {
	ctx, n := a.get(s.Flow).flow, a.get(s.Name)
	switch s.Do {
	case "begin":
		n.flow = client.Fork(context.Background())
	case "import":
		n.flow = a.rove.Import(context.Background(), s.Text)
	case "fork":
		n.flow = client.Fork(ctx)
	case "join":
		client.Join(ctx, n.flow)
	case "emit":
		a.rove.Emit(ctx, "parcel", s.Key, s.Type)
	case "export":
		value = a.rove.Export(ctx)
	case "absorb":
		a.rove.Absorb(ctx, s.Text)
	case "accept":
		<-n.arrived
	case "head", "write", "flush", "end", "abort":
		err = a.respond(s)
	case "transaction":
		err = a.transaction(ctx, s.Steps)
	case "settle":
		err = a.rove.Flush(context.Background())
	case "stats":
		stats := a.rove.Stats()
		value = fmt.Sprint(stats.Emitted, stats.Acked, stats.Dropped)
	case "close":
		err = a.rove.Close(context.Background())
	default:
		return a.exchange(ctx, n, s)
	}
	return value, err
}

func (a *goAgent) exchange(ctx context.Context, n *named, s step) (value string, err error) {
	switch s.Do {
	case "call":
		err = a.call(ctx, n, s)
	case "send":
		_, err = n.upload.Write(content(s.Bytes))
	case "sent":
		err = n.upload.Close()
	case "answer":
		response, err := n.answer() //nolint:bodyclose // later steps do
		if err != nil {
			return "", err
		}
		var fields strings.Builder
		err = response.Header.WriteSubset(&fields, map[string]bool{"Date": true, "Rove-Context": true, "Rove-Note": true, "Rove-Stream": true})
		n.body = response.Body
		return fmt.Sprint(response.StatusCode, response.ContentLength, fields.String()), err
	case "read":
		return summary(io.ReadAll(io.LimitReader(n.body, int64(s.Bytes))))
	case "drain":
		defer n.body.Close()
		return summary(io.ReadAll(n.body))
	case "cancel":
		err = n.body.Close()
	default:
		err = fmt.Errorf("unknown step %q", s.Do)
	}
	return "", err
}

func (a *goAgent) call(ctx context.Context, n *named, s step) error {
	method, body := http.MethodGet, io.Reader(nil)
	if s.Bytes > 0 {
		method = http.MethodPost
		body, n.upload = io.Pipe()
	}
	request, err := http.NewRequestWithContext(ctx, method, s.Text, body)
	if err != nil {
		return err
	}
	n.answer = sync.OnceValues(func() (*http.Response, error) { return a.http.Do(request) }) //nolint:bodyclose // later steps do
	go n.answer()                                                                            //nolint:errcheck // the step "answer" does
	if s.Bytes > 0 {
		_, err = n.upload.Write(content(s.Bytes))
	}
	return err
}

// respond has a handler's own goroutine do a step.
func (a *goAgent) respond(s step) error {
	done := make(chan error, 1)
	a.get(s.Flow).output <- func(w http.ResponseWriter) bool {
		var err error
		defer func() { done <- err }()
		switch s.Do {
		case "head":
			for _, field := range s.Fields {
				w.Header().Add(field[0], field[1])
			}
			w.WriteHeader(s.Status)
		case "flush":
			err = http.NewResponseController(w).Flush()
		case "abort":
			panic(http.ErrAbortHandler)
		}
		if s.Bytes > 0 {
			_, err = w.Write(content(s.Bytes))
		}
		return s.Do == "end"
	}
	return <-done
}

func (a *goAgent) transaction(ctx context.Context, steps []step) (err error) {
	var tx interface {
		ExecContext(context.Context, string, ...any) (sql.Result, error)
		Commit() error
		Rollback() error
	}
	if a.bare {
		tx, err = a.db.BeginTx(ctx, nil)
	} else {
		ctx, tx, err = a.rove.Begin(ctx, a.db, nil)
	}
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // it fails after a commit
	for _, s := range steps {
		switch {
		case s.Do == "sql":
			_, err = tx.ExecContext(ctx, s.Text)
		case s.Do == "rollback":
			err = errors.New("the program has rolled back")
		case s.Do == "direct":
			a.rove.Emit(ctx, "parcel", s.Key, s.Type)
		case s.Do == "unseen":
			_, err = tx.(*client.Tx).Tx.ExecContext(ctx, s.Text)
		case !a.bare:
			err = tx.(*client.Tx).Emit(ctx, "parcel", s.Key, s.Type)
		}
		if err != nil {
			return err
		}
	}
	return tx.Commit()
}
