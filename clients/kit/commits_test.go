package kit

import (
	"errors"
	"fmt"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

const commitRules = `
entity: parcel
rules:
  - {name: ordered-first, when: paid, require: ordered}
  - {name: paid-first, when: released, require: paid}
`

// detour is a transaction that pays for a parcel, runs a statement past the library, and then emits directly.
type detour struct {
	statement string
	commits   bool // the statement does
	rollsBack bool // the library does, at the end
	waits     bool // the transaction lasts until the cluster has judged the release
}

func detours(waits bool) (all []detour) {
	for statement, commits := range map[string]bool{
		"COMMIT": true, "COMMIT AND CHAIN": true, "COMMIT; BEGIN": true,
		"SELECT 1": false, "SAVEPOINT s; ROLLBACK TO s": false,
	} {
		all = append(all, detour{statement, commits, false, waits}, detour{statement, commits, true, waits})
	}
	return all
}

func (d detour) key() string { return fmt.Sprintf("%+v", d) }

func (d detour) steps() []step {
	inner := []step{
		{Do: "sql", Text: fmt.Sprintf("INSERT INTO scans VALUES ('%s', 'paid')", d.key())},
		{Do: "unseen", Text: d.statement},
		{Do: "direct", Key: d.key(), Type: "released"},
		{Do: "direct", Key: d.key(), Type: "ordered"},
	}
	if d.waits {
		inner = append(inner, step{Do: "sql", Text: "SELECT pg_advisory_xact_lock(1)"})
	}
	if d.rollsBack {
		inner = append(inner, step{Do: "rollback"})
	}
	return []step{{Do: "begin", Name: d.key()}, {Do: "transaction", Flow: d.key(), Steps: inner}}
}

func (d detour) run(a *agent) (err error) {
	var r result
	for _, s := range d.steps() {
		if r, err = a.try(s); err != nil {
			return err
		}
	}
	if (r.Error != "") != d.rollsBack {
		return fmt.Errorf("%s ends with the error %q", d.key(), r.Error)
	}
	return nil
}

func (d detour) checkRelease(t *testing.T, node *local.Node) {
	t.Helper()
	want := verdict.Violated
	if d.commits {
		want = verdict.Inconclusive
	}
	localtest.Want(t, node, d.key(), "paid-first", want)
}

// checkPayment checks the other direction: a trigger's event follows its flow only up to the true commit.
func (d detour) checkPayment(t *testing.T, node *local.Node) {
	t.Helper()
	switch {
	case d.commits:
		if localtest.Verdict(t, node, d.key(), "ordered-first").Outcome == verdict.Satisfied {
			t.Errorf("%s: the payment follows an event that came after its commit", d.key())
		}
	case !d.rollsBack:
		localtest.Want(t, node, d.key(), "ordered-first", verdict.Satisfied)
	}
}

func TestACommitThatPassesTheLibraryByIsNotMisjudged(t *testing.T) {
	inEachLanguage(t, checkDetours)
}

func checkDetours(t *testing.T, command []string) {
	// Events wait for the relay, however long it takes to build and start. So no timeout can give the inconclusive verdicts either.
	node, db := localtest.Start(t, commitRules, "--pending-timeout", "10m").Nodes[0], pgtest.Start(t, schema)
	late := detours(false)
	a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_DATABASE="+db.URL)
	for _, d := range late { // with no relay, the cluster learns nothing of these before they have ended
		if err := d.run(a); err != nil {
			t.Fatal(err)
		}
	}
	db.Relay(node.URL)
	for _, d := range detours(true) {
		lock, err := db.DB.BeginTx(t.Context(), nil)
		if err == nil {
			_, err = lock.Exec("SELECT pg_advisory_xact_lock(1)")
		}
		if err != nil {
			t.Fatal(err)
		}
		ended := make(chan error, 1)
		go func() { ended <- d.run(a) }()
		d.checkRelease(t, node)
		if err := errors.Join(lock.Rollback(), <-ended); err != nil {
			t.Fatal(err)
		}
	}
	for _, d := range append(late, detours(true)...) {
		d.checkRelease(t, node)
		d.checkPayment(t, node)
	}
}

func TestAFlowThatReadsOnAStandbyIsJudged(t *testing.T) {
	t.Parallel()
	node, db := localtest.Start(t, commitRules, "--pending-timeout", "10m").Nodes[0], pgtest.Start(t, schema)
	standby := db.Replica()
	check := func(t *testing.T, command []string) {
		a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_DATABASE="+standby.URL)
		a.must(t, step{Do: "begin", Name: "reader"}, step{Do: "transaction", Flow: "reader", Steps: []step{{Do: "sql", Text: "SELECT 1"}}},
			step{Do: "emit", Flow: "reader", Key: t.Name(), Type: "released"})
		localtest.Want(t, node, t.Name(), "paid-first", verdict.Violated)
	}
	t.Run("with no relay", func(t *testing.T) { inEachLanguage(t, check) })
}
