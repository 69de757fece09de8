package outbox

import _ "embed"

var (
	//go:embed tables.sql
	tables string
	//go:embed functions.sql
	functions string
	//go:embed seals.sql
	seals string
	//go:embed flows.sql
	flows string
)

// Schema is the SQL that makes the outbox. It is one statement, so no program sees a part of it, and a failure changes nothing.
var Schema = `-- rove's outbox, for PostgreSQL 13 or later. Running this again changes nothing, and running it over an earlier release's keeps the rows.
DO $outbox$ BEGIN

SET LOCAL client_min_messages = warning; -- a step with nothing to do is no news
PERFORM pg_advisory_xact_lock(x'726f7665ffffffff'::bigint); -- one run at a time
PERFORM FROM pg_catalog.pg_am LIMIT 0; -- a table's lock renews the cached catalog, which an advisory lock does not

` + tables + "\n" + functions + "\n" + seals + "\n" + flows + "\nEND $outbox$;\n"
