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

// endWatch tells whether a transaction has ended, however that came. It sends nothing to the database.
type endWatch struct {
	conn   *sql.Conn
	tx     *sql.Tx
	status func() byte // the driver's record of the session's state, if it shows that

	running  atomic.Int32 // statements that began in the transaction and won't end it
	stuck    atomic.Bool  // a look has given up, and the connection is still in use
	looks    chan chan bool
	ended    chan struct{}
	released chan struct{} // closed once the pool has the connection again
}

func newEndWatch(conn *sql.Conn, tx *sql.Tx) *endWatch {
	w := &endWatch{conn: conn, tx: tx, looks: make(chan chan bool), ended: make(chan struct{}, 1), released: make(chan struct{})}
	_ = conn.Raw(func(own any) error {
		w.status = statusOf(own)
		return nil
	})
	go w.serve()
	return w
}

// statusOf finds pgx's Conn().PgConn().TxStatus without an import of that driver. It returns nil for any other.
func statusOf(driverConn any) func() byte {
	get := func(method reflect.Value) reflect.Value {
		if !method.IsValid() || method.Type().NumIn() != 0 || method.Type().NumOut() != 1 || method.Type().Out(0).Kind() != reflect.Pointer {
			return reflect.ValueOf(struct{}{})
		}
		return method.Call(nil)[0]
	}
	conn := get(reflect.ValueOf(driverConn).MethodByName("Conn"))
	if session, ok := get(conn.MethodByName("PgConn")).Interface().(interface{ TxStatus() byte }); ok {
		return session.TxStatus
	}
	return nil
}

func (w *endWatch) serve() {
	defer close(w.released)
	defer w.conn.Close()
	tick := time.NewTicker(releaseEvery)
	defer tick.Stop()
	for !w.isDone() {
		w.stuck.Store(false)
		select {
		case answer := <-w.looks:
			answer <- w.isDone() || w.isIdle()
		case <-w.ended:
		case <-tick.C:
		}
	}
}

// isDone reports whether Commit or Rollback was called. Stmt refuses another database's statement, and first says that.
func (w *endWatch) isDone() bool {
	return errors.Is(w.tx.StmtContext(context.Background(), new(sql.Stmt)).Close(), sql.ErrTxDone)
}

// isIdle reports whether a statement is known to have ended the transaction. It waits while one runs.
func (w *endWatch) isIdle() (idle bool) {
	if w.status == nil {
		return false
	}
	defer func() { _ = recover() }() // Raw panics if a broken connection is closed just as it begins
	idle = true
	_ = w.conn.Raw(func(any) error { idle = w.status() == 'I'; return nil })
	return idle
}

// during runs a statement that does not end the transaction, so that no look need wait for it.
func (w *endWatch) during(run func() error) {
	if w != nil && !w.isIdle() {
		w.running.Add(1)
		defer w.running.Add(-1)
	}
	_ = run()
}

// txState is what a look at a transaction has found.
type txState uint8

const (
	txOpen txState = iota
	txBusy         // its connection was in use, so it may have ended
	txOver
)

// look waits for at most so long. A nil watch is that of a transaction which the program has yet to get.
func (w *endWatch) look(patience time.Duration) txState {
	if w == nil || w.running.Load() > 0 && w.status != nil {
		return txOpen
	}
	select {
	case <-w.released:
		return txOver
	default:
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
				return txOpen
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
