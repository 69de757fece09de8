package outbox_test

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// losses are the ways in which a database goes back. Each takes a copy, and returns a URL that outlives
// the loss, and the function that brings it about and returns the server that goes on.
var losses = map[string]func(*testing.T, *pgtest.Server) (url string, lose func() *pgtest.Server){
	"failover": func(_ *testing.T, primary *pgtest.Server) (string, func() *pgtest.Server) {
		replica := primary.Replica()
		return primary.Or(replica), func() *pgtest.Server {
			replica.TakeOver(primary)
			return replica
		}
	},
	"restore": func(t *testing.T, db *pgtest.Server) (string, func() *pgtest.Server) {
		dump := filepath.Join(t.TempDir(), "dump")
		db.Run("pg_dump", "--format=custom", "--file", dump)
		return db.URL, func() *pgtest.Server {
			db.Run("pg_restore", "--clean", dump)
			return db
		}
	},
	"restore of the rows alone": func(t *testing.T, db *pgtest.Server) (string, func() *pgtest.Server) {
		dump := filepath.Join(t.TempDir(), "dump")
		db.Run("pg_dump", "--format=custom", "--file", dump)
		return db.URL, func() *pgtest.Server {
			db.Exec("DELETE FROM rove.keys; DELETE FROM rove.outbox")
			db.Run("pg_restore", "--data-only", dump)
			return db
		}
	},
}

func TestLateAnswersTouchNoRowThatTookTheirID(t *testing.T) {
	t.Parallel()
	for name, loss := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
			url, lose := loss(t, db)
			arrived, lost := make(chan struct{}), make(chan struct{})
			hold := sync.OnceFunc(func() {
				close(arrived)
				select {
				case <-lost:
				case <-t.Context().Done():
				}
			})
			node.SetPolicy(func(*event.Event) clientproto.Result {
				hold()
				return clientproto.Acked
			})
			// Every other row is invalid.
			db.Exec(`SELECT rove.emit('parcel', 'old ' || n, 'paid', after => json_build_object('depot', n % 2)) FROM generate_series(1, 100) n`)
			startRelay(t, url, node.URL)
			<-arrived
			db = lose()
			db.Exec(`SELECT rove.emit('parcel', 'new ' || n, 'released') FROM generate_series(1, 100) n`)
			close(lost)
			db.Await("rove.outbox WHERE refused IS NULL", 0)
			sent := map[string]bool{}
			for _, e := range node.Events() {
				if e.Type == "released" {
					sent[e.Key] = true
				}
			}
			if refused := db.Count("rove.outbox"); len(sent) != 100 || refused > 0 {
				t.Errorf("of 100 new rows, %d were sent and %d set aside", len(sent), refused)
			}
		})
	}
}

func TestNoIdentityIsGivenOutAgainAfterALoss(t *testing.T) {
	t.Parallel()
	for name, loss := range losses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db, cluster := pgtest.StartFollowed(t, ""), localtest.Start(t, rules, "--pending-timeout", "2s")
			node := cluster.Nodes[0]
			db.Exec(`SELECT rove.emit('parcel', 'kept', 'paid'), rove.emit('parcel', 'busy', 'created'), rove.emit('parcel', 'heard of', 'created')`)
			url, lose := loss(t, db)
			startRelay(t, url, cluster.URLs()...)
			db.Exec(`SELECT rove.emit('parcel', 'busy', 'scanned') FROM generate_series(1, 300)`)
			db.Await("rove.outbox", 0)
			// A flow hears of an event that no relay sees.
			var heard string
			db.Exec(`SELECT rove.emit('parcel', 'heard of', 'reserved'); DELETE FROM rove.outbox`)
			if err := db.DB.QueryRow(`SELECT json_build_object(source, seq) FROM rove.keys WHERE key = 'heard of'`).Scan(&heard); err != nil {
				t.Fatal(err)
			}

			db = lose()
			db.Exec(`SELECT rove.emit('parcel', 'kept', 'released'), rove.emit('parcel', 'busy', 'released'), rove.emit('parcel', 'heard of', 'paid')`)
			db.Exec(`INSERT INTO rove.outbox (entity, key, source, seq, event) VALUES ('parcel', 'heard of', 'depot', 1, $1)`,
				`{"entity": "parcel", "key": "heard of", "type": "released", "source": "depot", "seq": 1, "after": `+heard+`}`)
			localtest.Want(t, node, "heard of", "paid-first", verdict.Inconclusive)
			localtest.Want(t, node, "kept", "paid-first", verdict.Satisfied)
			localtest.Want(t, node, "busy", "paid-first", verdict.Violated)
			db.Await("rove.outbox", 0)
		})
	}
}

// Each source costs a monitor memory, so only a possible loss may begin one.
func TestOrdinaryUseKeepsAKeysSource(t *testing.T) {
	t.Parallel()
	db := pgtest.StartFollowed(t, "")
	const emit = `SELECT rove.emit('parcel', 'P1', 'scanned');`
	for _, sql := range []string{
		"BEGIN; SAVEPOINT s;" + emit + "COMMIT", emit + emit, "BEGIN;" + emit + "ROLLBACK", "VACUUM FULL FREEZE", emit, outbox.Schema,
		"BEGIN;" + emit + "SAVEPOINT s;" + emit + "SAVEPOINT t;" + emit + "ROLLBACK TO t;" + emit + "RELEASE s;" + emit + "COMMIT", emit,
	} {
		db.Exec(sql)
	}
	if db.Count("rove.keys WHERE seq = 9") != 1 {
		t.Errorf("the key has %d sources", db.Count("(SELECT DISTINCT source FROM rove.outbox) s"))
	}
}

func TestOrderCrossesAChangeOfSource(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	var latest string
	const wanted = `rove.latest('[{"entity": "parcel", "key": "P1"}]')`
	db.Exec(`SELECT rove.emit_all('[{"entity": "parcel", "key": "P1", "type": "first", "after": {}}]')`)
	if err := db.DB.QueryRow("SELECT " + wanted).Scan(&latest); err != nil {
		t.Fatal(err)
	}
	db.Restart()
	var inside string
	if err := db.DB.QueryRow(`SELECT left(rove.emit('parcel', 'P1', 'second'), 0) || `+wanted+`, (`+linkLast+`)`).Scan(&inside, new(string)); err != nil || inside != latest {
		t.Errorf("the latest committed event was %s, and in the next transaction it is %s (%v)", latest, inside, err)
	}
	db.Restart()
	db.Exec(`SELECT rove.emit('parcel', 'P1', 'third', after => '{"shop": 2}')`)
	startRelay(t, db.URL, node.URL)
	db.Await("rove.outbox", 0)
	if past := fmt.Sprint(node.Past("P1", "third")); past != "[first missing missing second]" { // those of bank and shop
		t.Errorf("the past is %s", past)
	}
}

func TestTheRelayWaitsOutARestore(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, "CREATE ROLE relay LOGIN"), streamtest.Start(t, 1)
	const grant = "GRANT USAGE ON SCHEMA rove TO relay; GRANT SELECT, UPDATE, DELETE ON rove.outbox TO relay"
	shop, url := createDatabase(t, db, "UTF8")
	shop.SetMaxIdleConns(0)
	run := func(sql string) {
		t.Helper()
		if _, err := shop.Exec(sql); err != nil {
			t.Fatal(err)
		}
	}
	relays := func() {
		t.Helper()
		run(`SELECT rove.emit('parcel', 'P1', 'scanned')`)
		await(t, "an empty outbox", func() (empty bool) {
			return shop.QueryRow("SELECT count(*) = 0 FROM rove.outbox").Scan(&empty) == nil && empty
		})
	}
	run(grant)
	startRelay(t, url+"&user=relay", node.URL)
	relays()
	const retry = 700 * time.Millisecond // so that the relay meets each stage
	db.Exec("DROP DATABASE other WITH (FORCE)")
	time.Sleep(retry)
	db.Exec("CREATE DATABASE other")
	time.Sleep(retry)
	run(outbox.Schema)
	time.Sleep(retry)
	run(grant)
	relays()
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if t.Failed() || time.Now().After(deadline) {
			t.Fatal("gave up waiting for " + what)
		}
	}
}
