package postgres_test

import (
	"database/sql"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	connector "rove.example/rove/internal/tools/connect"
	"rove.example/rove/internal/verify/pgtest"
)

// preview returns the attributes of the events that some SQL gives, or "dropped", and the log. An unknown value is a "?".
func preview(t *testing.T, db *pgtest.Server, publication, attrs string, rows int, script ...string) (all []string, log string, err error) {
	t.Helper()
	sources, err := connector.Parse(fmt.Appendf(nil, `
- postgres: {url-env: %s, publication: %q, slot: rove}
  events: [{entity: e, key: '"k"', type: op, attrs: %s}]`, db.ReaderEnv(db.URL), publication, attrs))
	check(t, err)
	var lines, logged strings.Builder
	done := make(chan error, 1)
	go func() {
		done <- connector.Preview(t.Context(), sources, rows, &lines, slog.New(slog.NewTextHandler(&logged, nil)))
	}()
	await(t, "the preview", func() bool {
		return len(done) > 0 || db.Count("pg_stat_replication WHERE reply_time IS NOT NULL") == 1
	})
	for _, statement := range script {
		db.Exec(statement)
	}
	err = <-done
	db.Await("pg_replication_slots", 0)
	db.Await("pg_stat_replication", 0)
	for line := range strings.Lines(lines.String()) {
		e := struct{ Attrs json.RawMessage }{json.RawMessage("dropped")}
		check(t, json.Unmarshal([]byte(line), &e))
		all = append(all, strings.ReplaceAll(string(e.Attrs), rules.UnknownJSON, "?"))
	}
	return all, logged.String(), err
}

func TestValuesKeepTheirMeaning(t *testing.T) {
	t.Parallel()
	db := pgtest.StartLogical(t, `CREATE PUBLICATION rove FOR ALL TABLES; CREATE TYPE mood AS ENUM ('1'); CREATE DOMAIN cents AS bigint; CREATE DOMAIN prices AS cents[];
		ALTER ROLE reader SET datestyle = 'German'; ALTER ROLE reader SET timezone = 'Asia/Kolkata'; ALTER ROLE reader SET extra_float_digits = -5; ALTER ROLE reader SET bytea_output = 'escape'`)
	cases := [][2]string{
		{"9007199254740993", "9007199254740993"},
		{"-12345678901234567890.123456789", "-12345678901234567890.123456789"},
		{"0.1::float8 + 0.2", "0.30000000000000004"},
		{"1e100::float8", "1e+100"},
		{"'NaN'::numeric", `"NaN"`},
		{"'-Infinity'::float4", `"-Infinity"`},
		{"true", "true"},
		{"NULL::int", "null"},
		{"''::text", `""`},
		{`E'12 "é" \\ \n'::text`, `"12 \"é\" \\ \u000a"`},
		{"'1'::mood", `"1"`},
		{"7::cents", "7"},
		{"'{1,NULL}'::prices", "[1,null]"},
		{"'2026-02-03 04:05:06.000007+02'::timestamptz", `"2026-02-03T02:05:06.000007Z"`},
		{"'2026-02-03 04:05:06'::timestamp", `"2026-02-03T04:05:06Z"`},
		{"' a'::char(4)", `" a"`},
		{"ARRAY['a'::char(3)]", `["a"]`},
		{"'a '::varchar(4)", `"a "`},
		{`'["\ud800"]'::json`, `["\ud800"]`},
		{"'infinity'::timestamptz", `"infinity"`},
		{"'2026-02-03'::date", `"2026-02-03"`},
		{"'90 minutes'::interval", `"PT1H30M"`},
		{`'\xff00'::bytea`, `"/wA="`},
		{`'{"n":9007199254740993}'::json`, `{"n":9007199254740993}`},
		{`'[1.10]'::jsonb`, `[1.10]`},
		{`ARRAY['NULL', NULL, '', 'a,"b"}\', 'c']`, `["NULL",null,"","a,\"b\"}\\","c"]`},
		{"'[0:1][1:2]={{1,2},{3,4}}'::int[]", "[[1,2],[3,4]]"},
		{"'{}'::int[]", "[]"},
		{`ARRAY['{"a":"\""}'::json]`, `[{"a":"\""}]`},
		{"ARRAY['2026-02-03 04:05:06Z'::timestamptz]", `["2026-02-03T04:05:06Z"]`},
		{"ARRAY['(1,1),(0,0)'::box, '(2,2),(0,0)']", `["(1,1),(0,0)","(2,2),(0,0)"]`},
		{"'(1,2)'::point", `"(1,2)"`},
	}
	var script []string
	for i, c := range cases {
		script = append(script, fmt.Sprintf("CREATE TABLE t%d AS SELECT %s AS v", i, c[0]))
	}
	got, log, err := preview(t, db, "rove", "new", len(cases), script...)
	if err != nil || len(got) != len(cases) {
		t.Fatalf("got %q and %v:\n%s", got, err, log)
	}
	for i, c := range cases {
		if want := `{"v":` + c[1] + "}"; got[i] != want {
			t.Errorf("%s gives %s, want %s", c[0], got[i], want)
		}
	}
}

func TestWhatTheLogLacksIsUnknownAndNamesStayText(t *testing.T) {
	t.Parallel()
	const publication = `a'b", x\; --`
	db := pgtest.StartLogical(t, `CREATE TABLE "T'""" (id int PRIMARY KEY, n int, large text); ALTER TABLE "T'""" ALTER large SET STORAGE EXTERNAL;
		CREATE PUBLICATION "a'b"", x\; --" FOR ALL TABLES`)
	var script, want []string
	large := strings.Repeat("x", 3000)
	for _, step := range [][2]string{
		{`INSERT INTO T VALUES (1, NULL, repeat('x', 3000))`, `null,"new":{"id":1,"n":null,"large":"L"}`},
		{`UPDATE T SET n = 2`, `{"id":1,"n":?,"large":?},"new":{"id":1,"n":2,"large":?}`},
		{`UPDATE T SET id = 3`, `{"id":1,"n":?,"large":?},"new":{"id":3,"n":2,"large":?}`},
		{`ALTER TABLE T REPLICA IDENTITY FULL; UPDATE T SET n = NULL`, `{"id":3,"n":2,"large":"L"},"new":{"id":3,"n":null,"large":"L"}`},
		{`ALTER TABLE T DROP large, ADD "a""b" bool, ALTER id TYPE text; UPDATE T SET n = 4`, `{"id":"3","n":null,"a\"b":null},"new":{"id":"3","n":4,"a\"b":null}`},
		{`ALTER TABLE T REPLICA IDENTITY DEFAULT; DELETE FROM T`, `{"id":"3","n":?,"a\"b":?},"new":null`},
	} {
		script = append(script, strings.NewReplacer(" T ", ` "T'""" `, "FROM T", `FROM "T'"""`).Replace(step[0]))
		want = append(want, `{"table":"public.T'\"","old":`+strings.ReplaceAll(step[1], "L", large)+"}")
	}
	got, log, err := preview(t, db, publication, `{table: 'schema + "." + table', old: old, new: new}`, len(script), script...)
	if got, want := strings.Join(got, "\n"), strings.Join(want, "\n"); err != nil || got != want {
		t.Errorf("got %v\n%s\nwant\n%s\n%s", err, strings.ReplaceAll(got, large, "L"), strings.ReplaceAll(want, large, "L"), log)
	}
	got, log, err = preview(t, db, publication, "{n: old.n + 1}", 2, `INSERT INTO "T'""" VALUES (1, 1); UPDATE "T'""" SET n = 2`)
	if err != nil || strings.Join(got, " ") != "dropped dropped" || strings.Count(log, "REPLICA IDENTITY FULL") != 1 {
		t.Errorf("an old value that the log lacks gives %q and %v:\n%s", got, err, log)
	}
}

func TestTheStartNamesAllThatIsMissing(t *testing.T) {
	t.Parallel()
	db := pgtest.StartBare(t)
	db.Exec("CREATE ROLE reader LOGIN")
	db.Exec("ALTER SYSTEM SET synchronous_standby_names = '*'")
	db.Restart()
	_, _, err := preview(t, db, "rove", "new", 1)
	for _, want := range []string{"SET wal_level = logical", `CREATE PUBLICATION "rove"`, `ALTER ROLE "reader" REPLICATION`, "synchronous_standby_names"} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("the error lacks %s: %v", want, err)
		}
	}
}

func TestMistakesInTheFileHaveTheirCauses(t *testing.T) {
	const good = "- postgres: {url-env: URL, publication: rove, slot: rove}\n  events: [{entity: e, key: new.id, type: op}]"
	_, err := connector.Parse([]byte(good))
	check(t, err)
	for _, c := range [][3]string{
		{"URL", "'postgres://u:secret@h'", "not the name of a variable"},
		{"slot: rove", "slot: Rove", "not a slot's name"},
		{", slot: rove", "", `lacks the field "slot"`},
		{"type: op", "type: op, seq: new.n", "takes no seq"},
		{"new.id", "value.id", `unknown name "value"`},
		{good, good + "\n" + good, "appears twice"},
	} {
		if _, err := connector.Parse([]byte(strings.Replace(good, c[0], c[1], 1))); !strings.Contains(fmt.Sprint(err), c[2]) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gave %v", c[1], err)
		}
	}
}

func TestAPartitionWithNoFullIdentityGivesNoFalseOldValues(t *testing.T) {
	t.Parallel()
	db := pgtest.StartLogical(t, `CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE PUBLICATION rove FOR TABLE t WITH (publish_via_partition_root);
		CREATE TABLE narrow PARTITION OF t FOR VALUES FROM (0) TO (10); CREATE TABLE wide PARTITION OF t FOR VALUES FROM (10) TO (20);
		ALTER TABLE t REPLICA IDENTITY FULL; ALTER TABLE wide REPLICA IDENTITY FULL; INSERT INTO t VALUES (1, 1), (2, 2), (10, 10)`)
	got, log, err := preview(t, db, "rove", "old", 6, "UPDATE t SET n = 3 WHERE id = 1", "UPDATE t SET n = NULL WHERE id = 10", "UPDATE t SET id = 4 WHERE id = 1",
		"DELETE FROM t WHERE id = 2", "ALTER TABLE narrow REPLICA IDENTITY FULL; UPDATE t SET n = 5 WHERE id = 4", "DELETE FROM t WHERE id = 10")
	if want := `{"id":1,"n":?} {"id":10,"n":10} {"id":1,"n":?} {"id":2,"n":?} {"id":4,"n":3} {"id":10,"n":null}`; err != nil || strings.Join(got, " ") != want {
		t.Errorf("got %s and %v, want %s:\n%s", got, err, want, log)
	}
}

// startIn starts a server whose database has an encoding.
func startIn(t *testing.T, encoding string) *pgtest.Server {
	t.Parallel()
	return switchTo(t, pgtest.StartLogical(t, ""), encoding)
}

func switchTo(t *testing.T, db *pgtest.Server, encoding string) *pgtest.Server {
	db.Exec("CREATE DATABASE encoded TEMPLATE template0 ENCODING " + encoding)
	check(t, db.DB.Close())
	var err error
	db.URL = strings.Replace(db.URL, "/postgres?", "/encoded?client_encoding=UTF8&", 1)
	db.DB, err = sql.Open("pgx", db.URL)
	check(t, err)
	return db
}

func TestAByteThatIsNoCharacterCostsOnlyItsValue(t *testing.T) {
	db := startIn(t, "WIN1252")
	db.Exec(`CREATE TABLE "é" (n int, "€" text); CREATE PUBLICATION "ö" FOR ALL TABLES`)
	got, log, err := preview(t, db, "ö", "{t: table, r: new}", 2, `INSERT INTO "é" VALUES (1, E'\x81')`, `INSERT INTO "é" VALUES (2, 'ß€')`)
	if want := `{"t":"é","r":{"n":1,"€":?}} {"t":"é","r":{"n":2,"€":"ß€"}}`; err != nil || strings.Join(got, " ") != want {
		t.Errorf("got %s and %v, want %s:\n%s", got, err, want, log)
	}
}
