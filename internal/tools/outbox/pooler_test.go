package outbox

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestAPoolersRefusalEndsOnlyARelayThatIsSetUpWrongly(t *testing.T) {
	for message, lasting := range map[string]bool{
		"SASL authentication failed": true, "password authentication failed": true, "no such database: shop": true, "no such user": true,
		"no more connections allowed (max_client_conn)": false, "query_wait_timeout": false,
	} {
		refusal := &pgconn.PgError{Code: "08P01", Message: message}
		if got := new(table).failure("SELECT 1", refusal).lasting; got != lasting {
			t.Errorf("%q at the start ends the relay: %v", message, got)
		}
		if running := (&table{worked: map[string]bool{"SELECT 1": true}}); running.failure("SELECT 1", refusal).lasting {
			t.Errorf("%q ends a relay that has worked", message)
		}
	}
}
