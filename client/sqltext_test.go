package client

import "testing"

func TestOnlyAnEndOutsideQuotesIsACommit(t *testing.T) {
	for query, ends := range map[string]bool{
		"SELECT $1,$2; COMMIT": true, `SELECT E'\\'; COMMIT; SELECT ''`: true, `SELECT date'\'; COMMIT; SELECT ''`: true,
		"SELECT $$a$$; COMMIT; SELECT $$b$$": true, "SELECT 1 AS a$b$; END; SELECT 1 AS c$b$": true,
		"DO $fn1$ BEGIN NULL; END; $fn1$": false, "SELECT $a$ $A$; END; $a$": false, `SELECT e'a''\'; END; '`: false,
		"/* /* */ */ COMMIT": true, "SELECT /* /* */ ' */ 1; END; SELECT ''": true, "SELECT '/*'; END; /*/ */": true, "-- a\rEND": true,
		"/* /* */ END /* */ */ SELECT 1": false, "SELECT 1 /* /*/ */ ; END; */": false, "SELECT 1 /* ; END": false,
		"CREATE PROCEDURE p() BEGIN ATOMIC SELECT 1; SELECT 2; END": false, "CREATE PROCEDURE p() begin /**/ atomic; end; SELECT 1": false,
		"CREATE PROCEDURE p() BEGIN ATOMIC SELECT 1; END; END": true, "CREATE PROCEDURE p() BEGIN ATOMIC END; END": true,
	} {
		if readSQL(query, true).ends != ends {
			t.Errorf("%s: ends is not %v", query, ends)
		}
	}
}

func TestOnlyAnEndAfterAPlainStringsBackslashIsUnsure(t *testing.T) {
	for query, unsure := range map[string]bool{
		`SELECT 'a\'; END; --'`: true, `SELECT 'a''\'; SELECT 1; END; --'`: true,
		`SELECT E'\\', E'\'', 'a\b', $$\$$; END`: false, `END; SELECT '\'`: false, `COMMIT -- \'`: false,
	} {
		if text := readSQL(query, true); !text.ends || text.prepares != unsure {
			t.Errorf("%s: got %+v", query, text)
		}
	}
}
