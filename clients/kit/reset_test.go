package kit

import (
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

func TestATriggerBeforeAResetFollowsTheFlowUpToTheCommit(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node, db := localtest.Start(t, commitRules).Nodes[0], pgtest.Start(t, schema)
		db.Relay(node.URL)
		a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_DATABASE="+db.URL)
		a.must(t, step{Do: "begin", Name: "f"}, step{Do: "transaction", Flow: "f", Steps: []step{
			{Do: "sql", Text: "INSERT INTO scans VALUES ('P1', 'paid')"}, {Do: "sql", Text: "RESET ALL"},
			{Do: "sql", Text: "SELECT 1"}, {Do: "direct", Key: "P1", Type: "ordered"},
		}})
		localtest.Want(t, node, "P1", "ordered-first", verdict.Satisfied)
	})
}
