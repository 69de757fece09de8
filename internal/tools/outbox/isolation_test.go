package outbox_test

import (
	"testing"

	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// A serializable relay would lock the whole outbox for reading, and so abort the services' transactions.
func TestTheRelayIsNotSerializableWhereThatIsTheDefault(t *testing.T) {
	t.Parallel()
	db, node := pgtest.Start(t, `
		CREATE TABLE levels (level text);
		CREATE FUNCTION note_level() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN INSERT INTO levels VALUES (current_setting('transaction_isolation')); RETURN NULL; END $$;
		CREATE TRIGGER note_level AFTER DELETE ON rove.outbox FOR EACH ROW EXECUTE FUNCTION note_level();
		SELECT rove.emit('parcel', 'P1', 'paid')`), streamtest.Start(t, 1)
	startRelay(t, db.URL+"&default_transaction_isolation=serializable", node.URL)
	db.Await("levels", 1)
	if db.Count("levels WHERE level = 'read committed'") != 1 {
		t.Error("the relay took the default level")
	}
}
