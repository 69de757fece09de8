package postgres

import (
	"testing"

	"rove.example/rove/internal/verify/pgtest"
)

// A key must be the same as for a program that reads the row through the server.
func TestRawEncodingsAreReadAsTheServerReadsThem(t *testing.T) {
	t.Parallel()
	db := pgtest.StartBare(t)
	db.Exec(`CREATE FUNCTION character_of(code bytea, encoding name) RETURNS text LANGUAGE plpgsql AS
		'BEGIN RETURN convert_from(code, encoding); EXCEPTION WHEN data_exception THEN RETURN NULL; END'`)
	for name, from := range rawEncodings {
		rows, err := db.DB.Query(`SELECT code, text FROM generate_series(128, CASE WHEN $1 LIKE 'EUC%' THEN 65535 ELSE 255 END) n, decode(lpad(to_hex(n), 2 + 2 * (n > 255)::int, '0'), 'hex') code, character_of(code, $1::name) text
			WHERE (n < 256 OR n > 32768 AND n % 256 > 160) AND text IS NOT NULL`, name)
		if err != nil {
			t.Fatal(err)
		}
		for rows.Next() {
			var code, want string
			if err := rows.Scan(&code, &want); err != nil {
				t.Fatal(err)
			}
			if got, _ := from.NewDecoder().String(code); got != want {
				t.Errorf("%s reads %x as %+q, want %+q", name, code, got, want)
			}
		}
		if err := rows.Err(); err != nil {
			t.Fatal(name, err)
		}
	}
}
