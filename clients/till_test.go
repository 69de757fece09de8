package clients_test

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"rove.example/rove/client"
)

// A till is a service that runs the steps posted to it, in the request's flow. There is
// one in each language, so that both clients face the same transactions.
type step struct {
	Do     string       `json:"do"`
	Keys   []client.Key `json:"keys"`
	Type   string       `json:"type"`
	Attrs  string       `json:"attrs"`
	SQL    string       `json:"sql"`
	Steps  []step       `json:"steps"`
	Commit []step       `json:"commit"`
}

// emit makes an event outside any transaction, and write makes one inside the current one.
func emit(kind string, keys ...client.Key) step  { return step{Do: "emit", Type: kind, Keys: keys} }
func write(kind string, keys ...client.Key) step { return step{Do: "write", Type: kind, Keys: keys} }
func follow(keys ...client.Key) step             { return step{Do: "follow", Keys: keys} }
func query(format string, args ...any) step {
	return step{Do: "sql", SQL: fmt.Sprintf(format, args...)}
}
func transaction(steps ...step) step { return step{Do: "transaction", Steps: steps} }

// plain is a transaction that no client library has begun.
func plain(steps ...step) step { return step{Do: "plain", Steps: steps} }

// attached joins the open transaction as another driver would, and runs the steps. Its function for the commit runs the given ones.
func attached(commit []step, steps ...step) step {
	return step{Do: "attached", Steps: steps, Commit: commit}
}

// abandoned is attached, and leaves the commit to the driver.
func abandoned(steps ...step) step { return step{Do: "abandoned", Steps: steps} }

// flushed is a transaction whose function for the commit first runs the steps, as an ORM's does.
func flushed(steps ...step) step { return plain(attached(append(steps, query("COMMIT")))) }

// nested is attached in a savepoint, which its commit releases.
func nested(steps ...step) step {
	return step{Do: "all", Steps: []step{query("SAVEPOINT nested"), attached([]step{query("RELEASE nested")}, steps...)}}
}

// export runs SQL with the transaction's token as its parameter.
func export(sql string) step { return step{Do: "export", SQL: sql} }

// imported runs steps in a new flow, which follows a token.
func imported(token string, steps ...step) step {
	return step{Do: "import", Attrs: token, Steps: steps}
}

// try ignores a failure, and retry starts again after a deadlock or a serialization failure.
func try(steps ...step) step   { return step{Do: "try", Steps: steps} }
func retry(steps ...step) step { return step{Do: "retry", Steps: steps} }

var (
	fail = step{Do: "fail"}
	die  = step{Do: "die"}
)

func (s step) with(attrs string) step {
	s.Attrs = attrs
	return s
}

// post has a till run the steps, in ctx's flow.
func post(ctx context.Context, caller *client.Client, till string, steps ...step) error {
	body, err := json.Marshal(steps)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, till, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set(client.HeaderName, caller.Export(ctx))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	caller.Absorb(ctx, response.Header.Values(client.HeaderName)...)
	failure, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(string(failure))
	}
	return err
}

// TestMain makes the test binary the Go till, when it is run as `BINARY till DATABASE`.
func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == "till" {
		log.Fatal(serveTill(os.Args[2]))
	}
	m.Run()
}

// oneConnection ends the URL of a till whose pool has no other.
const oneConnection = "&application_name=one"

func serveTill(database string) error {
	rove, err := client.New(client.Options{Name: "till"})
	if err != nil {
		return err
	}
	db, err := sql.Open("pgx", database)
	if err != nil {
		return err
	}
	db.SetMaxOpenConns(16)
	db.SetMaxIdleConns(16)
	if strings.HasSuffix(database, oneConnection) {
		db.SetMaxOpenConns(1)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Printf("http://%s\n", listener.Addr())
	return http.Serve(listener, rove.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var steps []step
		err := json.NewDecoder(r.Body).Decode(&steps)
		if err == nil {
			err = goTill{rove: rove, pool: db, db: db}.run(r.Context(), steps)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})))
}

type goTill struct {
	rove *client.Client
	pool *sql.DB
	db   interface {
		client.Querier
		ExecContext(ctx context.Context, query string, args ...any) (sql.Result, error)
	}
	tx *client.TxEvents // nil outside a transaction
}

func (g goTill) run(ctx context.Context, steps []step) error {
	for _, s := range steps {
		if err := g.step(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

func (g goTill) step(ctx context.Context, s step) (err error) {
	db := g.db
	attrs := client.Object([]byte(s.Attrs))
	switch one := len(s.Keys) == 1; {
	case s.Do == "emit" && one:
		g.rove.Emit(ctx, s.Keys[0].Entity, s.Keys[0].Key, s.Type, attrs)
	case s.Do == "emit":
		g.rove.EmitAll(ctx, s.Keys, s.Type, attrs)
	case s.Do == "write" && one:
		err = g.tx.Emit(ctx, s.Keys[0].Entity, s.Keys[0].Key, s.Type, attrs)
	case s.Do == "write":
		err = g.tx.EmitAll(ctx, s.Keys, s.Type, attrs)
	case s.Do == "follow":
		_, err = g.rove.Follow(ctx, client.SQL(db), s.Keys...)
	case s.Do == "sql":
		_, err = db.ExecContext(ctx, s.SQL)
	case s.Do == "export":
		var text string
		text, err = g.tx.Export(ctx)
		if err == nil {
			_, err = db.ExecContext(ctx, s.SQL, text)
		}
	case s.Do == "transaction":
		err = g.transaction(ctx, s.Steps)
	case s.Do == "plain":
		err = g.plain(ctx, s.Steps)
	case s.Do == "attached":
		ctx, g.tx = g.rove.Attach(ctx, client.SQL(db), client.SQL(g.pool))
		if err = g.run(ctx, s.Steps); err == nil {
			err = g.tx.Commit(func() error { return g.run(ctx, s.Commit) })
		}
	case s.Do == "abandoned":
		ctx, g.tx = g.rove.Attach(ctx, client.SQL(db), nil)
		err = g.run(ctx, s.Steps)
	case s.Do == "all":
		err = g.run(ctx, s.Steps)
	case s.Do == "import":
		err = g.run(g.rove.Import(client.Fork(ctx), s.Attrs), s.Steps)
	case s.Do == "try":
		_ = g.run(ctx, s.Steps)
	case s.Do == "retry":
		for again := true; again; {
			err = g.run(ctx, s.Steps)
			refusal, ok := errors.AsType[*pgconn.PgError](err)
			again = ok && strings.HasPrefix(refusal.Code, "40")
		}
	case s.Do == "die":
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	default:
		err = errors.New(s.Do)
	}
	return err
}

func (g goTill) plain(ctx context.Context, steps []step) error {
	tx, err := g.pool.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // does nothing after Commit
	g.db = tx
	if err := g.run(ctx, steps); err != nil {
		return err
	}
	return tx.Commit()
}

func (g goTill) transaction(ctx context.Context, steps []step) error {
	ctx, tx, err := g.rove.Begin(ctx, g.pool, nil)
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // does nothing after Commit
	g.db, g.tx = tx, tx.TxEvents
	if err := g.run(ctx, steps); err != nil {
		return err
	}
	return tx.Commit()
}
