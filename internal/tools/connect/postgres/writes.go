package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
)

// PostgreSQL refuses a published table's updates and deletes unless it has a replica identity, all of which is published.

// listedColumns selects those that a row of pg_publication_rel names, or null if it takes all.
func (db *server) listedColumns() string {
	if db.version < schemasVersion {
		return "NULL::int2[]"
	}
	return "prattrs::int2[]"
}

// hazard is a condition on m, a row of members, under which that table's writes fail.
type hazard struct {
	condition, remedy string
	// idle says that the table may never get such a write.
	idle bool
}

func (db *server) hazards(publication string) []hazard {
	const (
		// identity has the rows of pg_attribute that make it up.
		identity = `pg_attribute WHERE attrelid = m.oid AND attnum > 0 AND NOT attisdropped AND (relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = m.oid
			AND indimmediate AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]) AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)))`
		nameless = `relreplident <> 'f' AND NOT EXISTS (SELECT FROM ` + identity + `)`
		changed  = `pg_stat_get_tuples_updated(m.oid) + pg_stat_get_tuples_deleted(m.oid) > 0`
		giveKey  = "give them a primary key that is not deferrable, or REPLICA IDENTITY FULL"
	)
	listed := `(SELECT ` + db.listedColumns() + ` FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = m.oid AND NOT (pubviaroot AND relispartition))`
	all := []hazard{
		{condition: nameless + ` AND ` + changed, remedy: giveKey},
		{condition: nameless + ` AND NOT ` + changed, remedy: giveKey, idle: true},
		{condition: listed + ` IS NOT NULL AND (relreplident = 'f' OR EXISTS (SELECT FROM ` + identity + ` AND NOT ` + listed + ` @> ARRAY[attnum]))`, remedy: "publish them with no list of columns"},
	}
	if db.version < generatedVersion {
		return all
	}
	return append(all, hazard{
		condition: `EXISTS (SELECT FROM ` + identity + ` AND attgenerated = 'v')`,
		remedy:    "a virtual column can't be published, so give them a primary key and REPLICA IDENTITY DEFAULT",
	}, hazard{
		condition: `pubgencols <> 's' AND EXISTS (SELECT FROM ` + identity + ` AND attgenerated = 's') AND NOT EXISTS (
			SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prattrs IS NOT NULL AND (prrelid = m.oid OR prrelid IN (SELECT pg_partition_ancestors(m.oid))))`,
		remedy: fmt.Sprintf("run ALTER PUBLICATION %s SET (publish_generated_columns = stored)", quote(publication)),
	})
}

// checkWrites names the tables whose writes the publication makes fail. It only warns of them, unless it is to refuse.
func (db *server) checkWrites(ctx context.Context, publication string, refuse bool, log *slog.Logger) error {
	var refusals []error
	for _, h := range db.hazards(publication) {
		var tables []string
		if err := db.ask(ctx, db.published()+`SELECT ARRAY(SELECT m.oid::regclass::text FROM members m, publication p
			WHERE relkind = 'r' AND (pubupdate OR pubdelete) AND `+h.condition+` LIMIT 10)`, []any{publication}, &tables); err != nil {
			return err
		} else if len(tables) == 0 {
			continue
		}
		if refuse && !h.idle {
			refusals = append(refusals, fmt.Errorf("the publication makes PostgreSQL refuse updates and deletes in %s: %s", strings.Join(tables, ", "), h.remedy))
		} else {
			log.Warn("the publication makes PostgreSQL refuse updates and deletes in some tables: "+h.remedy, "tables", tables)
		}
	}
	return errors.Join(refusals...)
}
