package kit

import (
	"strings"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

func TestEventsFromSQLStayTiedToTheFlowThatCommitsThem(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node, db := localtest.Start(t, commitRules).Nodes[0], pgtest.Start(t, schema)
		db.Relay(node.URL)
		a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_DATABASE="+db.URL)
		run := func(key, how string, texts ...string) {
			var steps []step
			for _, text := range texts {
				steps = append(steps, step{Do: how, Text: strings.ReplaceAll(text, "KEY", key)})
			}
			a.must(t, step{Do: "begin", Name: key}, step{Do: "emit", Flow: key, Key: key, Type: "ordered"},
				step{Do: "transaction", Flow: key, Steps: steps}, step{Do: "emit", Flow: key, Key: key, Type: "released"})
		}
		const pay = "INSERT INTO scans VALUES ('KEY', 'paid')"
		for name, texts := range map[string][]string{
			"plain":          {pay},
			"reset":          {"SELECT 1", "RESET ALL", pay},
			"deferred reset": {"INSERT INTO deferred_scans VALUES ('KEY', 'paid')", "RESET ALL"},
			"retry":          {pay, "ROLLBACK AND CHAIN", pay},
			"one text":       {"COMMIT; BEGIN; " + pay},
			"and another":    {"COMMIT; BEGIN; " + pay, "SELECT 1"},
			"own token":      {"SELECT rove.emit('parcel', 'KEY', 'paid', after => to_json(''::text))"},
		} {
			for _, how := range []string{"sql", "unseen"} {
				run(name+" "+how, how, texts...)
				defer localtest.Want(t, node, name+" "+how, "ordered-first", verdict.Satisfied)
				defer localtest.Want(t, node, name+" "+how, "paid-first", verdict.Satisfied)
			}
		}

		a.must(t, step{Do: "begin", Name: "f"}, step{Do: "transaction", Flow: "f", Steps: []step{
			{Do: "sql", Text: strings.ReplaceAll(pay, "KEY", "prepared")}, {Do: "sql", Text: "PREPARE TRANSACTION 'payment'"},
		}})
		db.Exec("COMMIT PREPARED 'payment'")
		a.must(t, step{Do: "emit", Flow: "f", Key: "prepared", Type: "released"})
		localtest.Want(t, node, "prepared", "paid-first", verdict.Inconclusive)
	})
}
