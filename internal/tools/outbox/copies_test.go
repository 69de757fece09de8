package outbox_test

import (
	"database/sql"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/outbox"
	"rove.example/rove/internal/verify/pgtest"
)

// listedAs returns the name that a relay would give a database, and leaves no connection to it.
func listedAs(t *testing.T, server *pgtest.Server, database string, first ...string) (name string) {
	t.Helper()
	db, err := sql.Open("pgx", strings.Replace(server.URL, "/postgres?", "/"+database+"?", 1))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for _, statement := range first {
		if _, err := db.Exec(statement); err != nil {
			t.Fatal(err)
		}
	}
	if err := db.QueryRow("SELECT rove.log() FROM rove.names()").Scan(&name); err != nil {
		t.Fatal(err)
	}
	return name
}

func TestCopiesOfATemplateHaveNamesOfTheirOwn(t *testing.T) {
	t.Parallel()
	db := pgtest.StartBare(t)
	db.Exec("CREATE DATABASE base")
	base := listedAs(t, db, "base", outbox.Schema)
	db.Exec("CREATE DATABASE north TEMPLATE base")
	db.Exec("CREATE DATABASE south TEMPLATE base")
	north, south := listedAs(t, db, "north"), listedAs(t, db, "south", outbox.Schema)
	if north == south || north == base || south == base {
		t.Errorf("the names are %s, %s and %s", base, north, south)
	}
	db.Exec("ALTER DATABASE north RENAME TO east")
	if east := listedAs(t, db, "east"); east != north {
		t.Errorf("%s has become %s", north, east)
	}
}

// The cluster would wait for ever for the relay of a name that has gone.
func TestOnlyARestoreOfTheRowsKeepsTheName(t *testing.T) {
	t.Parallel()
	db, other, dump := pgtest.Start(t, ""), pgtest.StartBare(t), filepath.Join(t.TempDir(), "dump")
	name := listedAs(t, db, "postgres")
	db.Run("pg_dump", "--format=custom", "--file", dump)
	other.Run("pg_restore", "--schema-only", dump)
	if listedAs(t, other, "postgres") == name {
		t.Error("a dump of the schema has given its name away")
	}
	other.Exec("DROP SCHEMA rove CASCADE")
	other.Run("pg_restore", "--section=pre-data", dump)
	if _, err := other.DB.Exec("SELECT rove.names()"); err == nil {
		t.Error("it has taken a name in the middle of a restore")
	}
	other.Run("pg_restore", "--section=data", "--section=post-data", dump)
	if restored := listedAs(t, other, "postgres"); restored != name {
		t.Errorf("%s has become %s", name, restored)
	}
}

func TestAnUpgradeKeepsTheNameOfADatabaseInUse(t *testing.T) {
	t.Parallel()
	db := pgtest.StartBare(t)
	name := listedAs(t, db, "postgres", schemaOf(t, "5a0151f3"), "SELECT rove.emit('parcel', 'P', 'paid')", outbox.Schema)
	if db.Count("(SELECT) one WHERE '"+name+"' = 'db.' || left(rove.id(), 8) || '/'") != 1 {
		t.Errorf("it has become %s", name)
	}
}

func TestAnAdministratorMayUpgradeAnotherRolesOutbox(t *testing.T) {
	t.Parallel()
	db := pgtest.StartBare(t)
	db.Exec("CREATE ROLE shop")
	db.Exec("CREATE DATABASE shop OWNER shop")
	if listedAs(t, db, "shop", "SET ROLE shop;"+schemaOf(t, "5a0151f3")+"RESET ROLE", outbox.Schema) == "" {
		t.Error("it has no name")
	}
}
