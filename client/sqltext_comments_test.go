package client

import "testing"

func TestACommentHidesNoRestOfAStatement(t *testing.T) {
	for query, ends := range map[string]bool{
		"ROLLBACK /* retry */ TO SAVEPOINT s": false,
		"ROLLBACK -- retry\nTO s":             false,
		"ROLLBACK /* retry */":                true,
		"COMMIT -- done":                      true,
		"/* first */ COMMIT":                  true,
	} {
		if got := readSQL(query, true).ends; got != ends {
			t.Errorf("%q ends its transaction: %v", query, got)
		}
	}
}
