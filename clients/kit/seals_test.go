package kit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

// sale is a random transaction that pays for a parcel, with the flow's order and release somewhere before, in or after it.
// It keeps what truly happened.
type sale struct {
	key   string
	steps []step

	pending, paid     bool  // the payment waits for a commit, or has had one
	deferred, library bool  // how it was written
	saved             *bool // pending, at the open savepoint
	entered           bool  // no reset or new start has taken the library's entry

	ordered            bool
	orderedFirst       bool // before the payment's commit
	orderedBeforeWrite bool
	paidFirst          bool
	hiddenCommit       bool
	unprobed           bool // a payment had no entry, and may have had no seal
}

func newSale(key string, random *rand.Rand) *sale {
	s := &sale{key: key, entered: true}
	moves := []string{"paid", "ordered", "released", "begin", "end"}
	for range random.IntN(4) {
		moves = append(moves, "other")
	}
	for ok := false; !ok; {
		random.Shuffle(len(moves), func(i, j int) { moves[i], moves[j] = moves[j], moves[i] })
		begin, end := slices.Index(moves, "begin"), slices.Index(moves, "end")
		ok = begin < end && !slices.ContainsFunc(slices.Concat(moves[:begin], moves[end:]), func(m string) bool { return m == "paid" || m == "other" })
	}
	s.steps = []step{{Do: "begin", Name: key}}
	var inner []step
	for _, move := range moves {
		switch move {
		case "begin":
			inner = []step{{Do: "sql", Text: "SELECT 1"}}
		case "paid":
			inner = append(inner, s.pay(random))
		case "other":
			inner = append(inner, step{Do: pick(random, "sql", "unseen"), Text: s.other(random)})
		case "end":
			if random.IntN(4) == 0 {
				inner = append(inner, step{Do: "rollback"})
			} else {
				s.commit()
			}
			s.steps, inner = append(s.steps, step{Do: "transaction", Flow: key, Steps: inner}), nil
		default:
			s.ordered = s.ordered || move == "ordered"
			s.paidFirst = s.paidFirst || move == "released" && s.paid
			if inner != nil {
				inner = append(inner, step{Do: "direct", Key: key, Type: move})
			} else {
				s.steps = append(s.steps, step{Do: "emit", Flow: key, Key: key, Type: move})
			}
		}
	}
	return s
}

func pick(random *rand.Rand, all ...string) string { return all[random.IntN(len(all))] }

func (s *sale) pay(random *rand.Rand) step {
	how := pick(random, "scans", "deferred_scans", "library")
	s.pending, s.deferred, s.library, s.orderedBeforeWrite = true, how == "deferred_scans", how == "library", s.ordered
	if s.library {
		return step{Do: "emit", Key: s.key, Type: "paid"}
	}
	s.unprobed = !s.entered
	return step{Do: pick(random, "sql", "unseen"), Text: fmt.Sprintf("INSERT INTO %s VALUES ('%s', 'paid')", how, s.key)}
}

func (s *sale) other(random *rand.Rand) string {
	text := pick(random, "RESET ALL", "SAVEPOINT s", "ROLLBACK TO s", "ROLLBACK AND CHAIN", "COMMIT AND CHAIN", "SELECT 1; COMMIT; BEGIN")
	switch {
	case text == "RESET ALL":
		s.entered = false
	case text == "SAVEPOINT s":
		s.saved = new(s.pending)
	case text == "ROLLBACK TO s" && s.saved == nil:
		return "SELECT 1"
	case text == "ROLLBACK TO s":
		s.pending = *s.saved
	default:
		if strings.Contains(text, "COMMIT") {
			s.hiddenCommit = true
			s.unprobed = s.unprobed || s.pending && s.deferred && !s.entered
			s.commit()
		}
		s.pending, s.saved, s.entered = false, nil, false
	}
	return text
}

func (s *sale) commit() {
	if s.pending {
		s.paid, s.orderedFirst = true, s.ordered
	}
}

// check allows `inconclusive` only where the library can't have sealed the payment.
func (s *sale) check(t *testing.T, node *local.Node, mayDoubt bool) {
	t.Helper()
	holds := map[string]bool{"paid-first": s.paidFirst}
	if s.paid && s.library { // which follows the flow as it is at the call
		holds["ordered-first"] = s.orderedBeforeWrite
	} else if s.paid {
		holds["ordered-first"] = s.orderedFirst
	}
	for rule, holds := range holds {
		want := map[bool]verdict.Outcome{true: verdict.Satisfied, false: verdict.Violated}[holds]
		if v := localtest.Verdict(t, node, s.key, rule); v.Outcome != want && (v.Outcome != verdict.Inconclusive || !mayDoubt) {
			t.Errorf("%s is %v, and truly %v, after %s", rule, v.Outcome, want, s)
		}
	}
}

func (s *sale) String() string {
	var words []string
	for _, outer := range s.steps[1:] {
		words = append(words, "| "+outer.Do+" "+outer.Type)
		for _, inner := range outer.Steps {
			words = append(words, "("+inner.Do+" "+inner.Type+inner.Text+")")
		}
	}
	return strings.Join(words, " ")
}

// An event is tied to its flow exactly if a seal committed with it. No other way to commit gives a wrong verdict.
func TestRandomTransactionsAreNeverMisjudged(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node, db := localtest.Start(t, commitRules).Nodes[0], pgtest.Start(t, schema)
		db.Relay(node.URL)
		a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_DATABASE="+db.URL)
		random, phases := rand.New(rand.NewPCG(1, 0)), map[bool][]*sale{}
		for n := range 300 {
			s := newSale(fmt.Sprint("P", n), random)
			phases[s.unprobed && s.hiddenCommit] = append(phases[s.unprobed && s.hiddenCommit], s)
		}
		for _, announced := range []bool{false, true} {
			if announced { // which takes the place of their probes
				db.Exec("INSERT INTO rove.unsealed VALUES ('parcel', 'paid')")
				localtest.AwaitConnector(t, node)
			}
			for _, s := range phases[announced] {
				for _, next := range s.steps {
					fails := len(next.Steps) > 0 && next.Steps[len(next.Steps)-1].Do == "rollback"
					if r, err := a.try(next); err != nil || fails != (r.Error != "") {
						t.Fatalf("%s gave %v %s", s, err, r.Error)
					}
				}
			}
			for _, s := range phases[announced] {
				s.check(t, node, s.hiddenCommit)
			}
		}
		for _, table := range []string{"rove.outbox", "rove.seals", "rove.notes"} {
			db.Await(table, 0)
		}
	})
}

func TestATransactionsEventsKeepTheirServicesName(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node, db := localtest.Start(t, commitRules).Nodes[0], pgtest.StartFollowed(t, schema)
		db.Relay(node.URL)
		a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_DATABASE="+db.URL)
		db.Exec("INSERT INTO scans VALUES ('written', 'weighed'), ('plain', 'paid')")
		a.must(t, step{Do: "begin", Name: "f"}, step{Do: "emit", Flow: "f", Key: "direct", Type: "paid"}, step{Do: "transaction", Flow: "f", Steps: []step{
			{Do: "emit", Key: "written", Type: "paid"}, {Do: "sql", Text: "INSERT INTO deferred_scans VALUES ('deferred', 'paid')"},
		}})
		service := func(key string) string {
			return verdict.ServiceOf(localtest.Verdict(t, node, key, "ordered-first").Trigger.Source)
		}
		if own := service("direct"); service("written") != own || service("deferred") != own || service("plain") != "db" {
			t.Errorf("%s has written events as %s and %s, and plain SQL as %s", own, service("written"), service("deferred"), service("plain"))
		}
	})
}
