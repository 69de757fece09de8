package client

import (
	"context"
	"database/sql"
	"errors"
	"reflect"
	"sync/atomic"
	"time"
)

const (
	// releaseEvery is how late a connection may return to its pool, if its transaction ends with no call of the wrapper.
	releaseEvery = 10 * time.Millisecond
	// glance is how long a token or a reply waits for a connection that another goroutine is using.
	glance = 10 * time.Millisecond
)

// flag is a setting that a ticket turns on for its transaction, on which it has no effect.
// PostgreSQL 14 and later report each change of it, so the driver hears of the transaction's end with the answer to whatever ends it.
const flag = "default_transaction_read_only"

// session is pgx's record of what the server has reported.
type session interface {
	TxStatus() byte
	ParameterStatus(name string) string
}

// endWatch tells whether a transaction has ended, however that came. It sends nothing to the database.
type endWatch struct {
	conn    *sql.Conn
	tx      *sql.Tx
	session session // nil if the driver shows none
	shown   bool    // the flag is on exactly while the transaction is open

	over     atomic.Bool  // a look has seen the end, and no ticket has entered since
	running  atomic.Int32 // statements that began in the transaction and won't end it
	stuck    atomic.Bool  // a look has given up, and the connection is still in use
	looks    chan chan bool
	ended    chan struct{}
	released chan struct{} // closed once the pool has the connection again
}

// newEndWatch precedes the transaction.
func newEndWatch(conn *sql.Conn) *endWatch {
	w := &endWatch{conn: conn, looks: make(chan chan bool), ended: make(chan struct{}, 1), released: make(chan struct{})}
	_ = conn.Raw(func(own any) error {
		w.session = sessionOf(own)
		w.shown = w.session != nil && !w.flagged()
		return nil
	})
	return w
}

// start follows the first ticket's entry.
func (w *endWatch) start(tx *sql.Tx) {
	w.tx, w.shown = tx, w.shown && w.read(w.flagged)
	go w.serve()
}

// reset follows a later ticket's entry.
func (w *endWatch) reset() {
	if w != nil {
		w.over.Store(false)
	}
}

func (w *endWatch) flagged() bool { return w.session.ParameterStatus(flag) == "on" }

// read runs a test of the session once no statement does. It is false if the connection is gone.
func (w *endWatch) read(test func() bool) (holds bool) {
	defer func() { _ = recover() }() // Raw panics if a broken connection is closed just as it begins
	_ = w.conn.Raw(func(any) error { holds = test(); return nil })
	return holds
}

// sessionOf finds pgx's Conn().PgConn() without an import of that driver. It returns nil for any other.
func sessionOf(driverConn any) session {
	get := func(method reflect.Value) reflect.Value {
		if !method.IsValid() || method.Type().NumIn() != 0 || method.Type().NumOut() != 1 || method.Type().Out(0).Kind() != reflect.Pointer {
			return reflect.ValueOf(struct{}{})
		}
		return method.Call(nil)[0]
	}
	conn := get(reflect.ValueOf(driverConn).MethodByName("Conn"))
	s, _ := get(conn.MethodByName("PgConn")).Interface().(session)
	return s
}

func (w *endWatch) serve() {
	defer close(w.released)
	defer w.conn.Close()
	tick := time.NewTicker(releaseEvery)
	defer tick.Stop()
	for !isDone(w.tx) {
		w.stuck.Store(false)
		select {
		case answer := <-w.looks:
			answer <- isDone(w.tx) || !w.mayBeOpen()
		case <-w.ended:
		case <-tick.C:
		}
	}
}

// isDone reports whether Commit or Rollback was called. Stmt refuses another database's statement, and first says that.
func isDone(tx *sql.Tx) bool {
	return errors.Is(tx.StmtContext(context.Background(), new(sql.Stmt)).Close(), sql.ErrTxDone)
}

// mayBeOpen is false once the server has reported the transaction's end. It waits while a statement runs.
func (w *endWatch) mayBeOpen() bool {
	return w.session == nil || w.read(func() bool {
		over := w.session.TxStatus() == 'I' || w.shown && !w.flagged()
		w.over.Store(over)
		return !over
	})
}

// hasMovedOn reports whether a transaction is open that is not the ticket's, or has lost the ticket to a reset.
func (w *endWatch) hasMovedOn() bool {
	return w != nil && w.shown && w.look(time.Second) == txOver && !isDone(w.tx) && w.read(func() bool { return w.session.TxStatus() == 'T' })
}

// during runs a statement that does not end the transaction, so that no look need wait for it.
func (w *endWatch) during(run func() error) {
	if w != nil && w.mayBeOpen() {
		w.running.Add(1)
		defer w.running.Add(-1)
	}
	_ = run()
}

// txState is what a look at a transaction has found.
type txState uint8

const (
	txOpen   txState = iota
	txHidden         // no end has shown, but the driver or the server would not show every one
	txBusy           // its connection was in use, so it may have ended
	txOver
)

// countsAsOpen takes the program's word where nothing else can tell.
func (s txState) countsAsOpen() bool { return s == txOpen || s == txHidden }

// look waits for at most so long. A nil watch is that of a transaction which the program has yet to get.
func (w *endWatch) look(patience time.Duration) txState {
	if w == nil {
		return txOpen
	}
	open := txHidden
	if w.shown {
		open = txOpen
	}
	select {
	case <-w.released:
		return txOver
	default:
	}
	if w.over.Load() {
		return txOver
	}
	if w.running.Load() > 0 && w.session != nil {
		return open
	}
	if patience <= glance && w.stuck.Load() {
		return txBusy
	}
	looks, answer := w.looks, make(chan bool, 1)
	for halves := 0; halves < 2; { // a pause of the whole process uses up only one
		select {
		case looks <- answer:
			looks = nil
		case over := <-answer:
			if !over {
				return open
			}
			return txOver
		case <-w.released:
			return txOver
		case <-time.After(patience / 2):
			halves++
		}
	}
	w.stuck.Store(true)
	return txBusy
}

// release follows a commit or a rollback, and returns its error. After one that passed, the pool has the connection again.
func (w *endWatch) release(err error) error {
	if w == nil {
		return err
	}
	select {
	case w.ended <- struct{}{}:
	default:
	}
	if err == nil {
		<-w.released
	}
	return err
}
