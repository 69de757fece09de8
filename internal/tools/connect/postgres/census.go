package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// The log says nothing when a table enters or leaves a publication, or changes its name. The catalog's rows do, since each change gives one a new xmin.
//
// The invariant is that each table which has had a row was covered under one name since its creation, or since the last break.
// The queries read only the catalog, so no lock on a table holds them up. See journal/bugs/tables-came-and-went-unseen.md.

const firstUserOID = "16384"

// census is what a publication covered at one time.
type census struct {
	// digest differs after any change, and settings after one to the publication itself.
	digest, settings string
	tables           map[uint32]member
	// unread names the partitions and children of those tables whose rows the log lacks.
	unread map[uint32]string
	// outside has the database's other tables, unless the publication lists all of its own, each with the transaction that last altered it.
	outside map[uint32]uint32
	// It shows all transactions before horizon, and none from unborn on.
	horizon, unborn uint64
	coverage
}

type member struct {
	// Named is the transaction that gave it its name, schema and owner, and Attached the one that made it a partition, or 0.
	Named, Attached uint32
	// Schema is the name of that, which can change with no trace in the table's own rows.
	Schema string
	// Written changes whenever the table may have been unlogged for a while.
	Written uint32
	// Native says that its creation did both, and Rewritten that it has another file since, as after a time of being unlogged.
	Native, Rewritten bool
}

// withPartitions defines tree, which has the pg_class rows of the tables that a query gives, and of their partitions.
func withPartitions(roots string) string {
	return `ids (id) AS (` + roots + ` UNION SELECT inhrelid FROM ids JOIN pg_inherits ON inhparent = id JOIN pg_class c ON c.oid = inhrelid AND relispartition),
		tree AS (SELECT c.* FROM ids JOIN pg_class c ON c.oid = id) `
}

// written selects member.Written for a row of tree. PostgreSQL keeps a listed table logged, and gives any other a new file and a new TOAST table when it
// becomes logged again. VACUUM FULL and CLUSTER keep the TOAST table, so only for a table with none can they not be told from that.
const written = `CASE WHEN relfilenode IN (0, tree.oid) OR EXISTS (SELECT FROM pg_publication_rel JOIN publication p ON prpubid = p.oid WHERE prrelid = tree.oid) THEN 0
	WHEN reltoastrelid = 0 THEN relfilenode::int8
	WHEN EXISTS (SELECT FROM pg_depend a, pg_depend b WHERE (a.classid, a.objid, a.deptype) = ('pg_class'::regclass, reltoastrelid, 'i')
		AND (b.classid, b.objid, b.deptype) = ('pg_type'::regclass, reltype, 'i') AND a.xmin = b.xmin) THEN 0
	ELSE reltoastrelid::int8 END`

// published defines publication, which is the one named $1, and tree and members, which have its tables.
func (db *server) published() string {
	schemas := "'{}'::oid[]"
	if db.version >= schemasVersion {
		schemas = "ARRAY(SELECT pnnspid FROM pg_publication_namespace WHERE pnpubid = p.oid)"
	}
	return `WITH RECURSIVE publication AS (SELECT p.*, p.xmin AS altered, ` + schemas + ` AS schemas FROM pg_publication p WHERE pubname = $1), ` +
		withPartitions(`SELECT prrelid FROM pg_publication_rel JOIN publication p ON prpubid = p.oid
			UNION SELECT c.oid FROM pg_class c, publication WHERE (SELECT puballtables OR schemas <> '{}' FROM publication)
			AND c.oid >= `+firstUserOID+` AND relkind IN ('r', 'p') AND relpersistence = 'p' AND (puballtables OR relnamespace = ANY (schemas))`) + `,
		members AS NOT MATERIALIZED (SELECT tree.*, (SELECT xmin FROM pg_type WHERE oid = reltype)::text::int8 AS named,
			coalesce((SELECT xmin FROM pg_inherits WHERE inhrelid = tree.oid AND relispartition)::text::int8, 0) AS attached, ` + written + ` AS written
			FROM tree WHERE relpersistence = 'p'),
		kin (id) AS ((SELECT inhrelid FROM members m JOIN pg_inherits i ON inhparent = m.oid WHERE relhassubclass AND (relkind = 'p' OR NOT EXISTS (` + listedWithout + `))
				EXCEPT SELECT oid FROM members WHERE relkind <> 'f')
			UNION SELECT inhrelid FROM kin JOIN pg_inherits ON inhparent = id),
		unread AS (SELECT c.oid FROM kin JOIN pg_class c ON c.oid = id WHERE relpersistence <> 't'
			AND (relkind = 'f' OR relkind = 'r' AND NOT EXISTS (SELECT FROM members m WHERE m.oid = id))) `
}

// listedWithout finds that m was listed with ONLY, since it already had the child in i, a row of pg_inherits.
const listedWithout = `SELECT FROM pg_publication_rel r JOIN publication p ON prpubid = p.oid
	WHERE prrelid = m.oid AND r.oid > inhrelid AND age(r.xmin) <= age(i.xmin)`

// settingsAndDigest selects those of a census.
func (db *server) settingsAndDigest() (settings, digest string) {
	schemas := ""
	if db.version >= schemasVersion {
		schemas = ", ARRAY(SELECT oid FROM pg_publication_namespace WHERE pnpubid = p.oid ORDER BY 1)"
	}
	settings = `coalesce((SELECT concat_ws(' ', p.oid, altered, ARRAY(SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid ORDER BY 1)` + schemas + `) FROM publication p), '')`
	return settings, `concat_ws(' ', hashtextextended(` + settings + `, 0), (SELECT sum(hashtextextended(concat_ws(' ', oid, named, attached, written), 0)) FROM members),
		(SELECT sum(hashtextextended(nspname, oid::int8)) FROM pg_namespace WHERE oid IN (SELECT DISTINCT relnamespace FROM members)),
		(SELECT sum(hashtextextended(oid::text, 0)) FROM unread))`
}

// takeCensus tells a table's creation by the row in pg_depend that ties its type to it, which never changes.
// A new name replaces that type's row, and ATTACH PARTITION replaces those of all columns.
func (db *server) takeCensus(ctx context.Context, publication string) (*census, error) {
	c := new(census)
	settings, digest := db.settingsAndDigest()
	err := db.ask(ctx, db.published()+`SELECT `+settings+`, `+digest+`, (SELECT coalesce(json_object_agg(m.oid, json_build_object(
		'Named', named, 'Attached', attached, 'Schema', (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), 'Written', written, 'Rewritten', relfilenode NOT IN (0, m.oid), 'Native', EXISTS (
			SELECT FROM pg_depend d, pg_type t WHERE classid = 'pg_type'::regclass AND objid = reltype AND deptype = 'i' AND t.oid = reltype AND t.xmin = d.xmin AND t.cmin = d.cmin
			AND (attached = 0 OR EXISTS (SELECT FROM pg_attribute a WHERE attrelid = m.oid AND attnum > 0 AND a.xmin = d.xmin AND a.cmin = d.cmin))))), '{}') FROM members m),
		(SELECT coalesce(json_object_agg(oid, oid::regclass::text), '{}') FROM unread),
		(SELECT coalesce(json_object_agg(oid, altered), '{}') FROM (SELECT c.oid, c.xmin::text::int8 AS altered FROM pg_class c, publication
			WHERE (puballtables OR schemas <> '{}') AND c.oid >= `+firstUserOID+` AND relkind IN ('r', 'p') AND relpersistence <> 't'
			EXCEPT SELECT oid, (SELECT xmin::text::int8 FROM pg_class WHERE oid = m.oid) FROM members m) others),
		pg_snapshot_xmin(pg_current_snapshot())::text::int8, pg_snapshot_xmax(pg_current_snapshot())::text::int8`,
		[]any{publication}, &c.settings, &c.digest, &c.tables, &c.unread, &c.outside, &c.horizon, &c.unborn)
	c.coverage = coverage{c.summary(), c.rosterUpTo(slices.Max(slices.AppendSeq([]uint32{0}, maps.Keys(c.tables))))}
	return c, err
}

// coverage is what a cursor keeps of a census. It is short, and lets native tables be made, detached and dropped while no connector runs.
type coverage struct {
	// Published is the summary.
	Published string `json:"published"`
	// Roster is zero in a cursor of release 13add524.
	Roster roster `json:"roster,omitzero"`
}

// roster has digests of the tables up to the Newest that was published. A table that leaves changes both Inside and Outside, and a dropped one only either.
type roster struct {
	Newest  uint32 `json:"newest"`
	Inside  uint64 `json:"inside"`
	Outside uint64 `json:"outside"`
	Schemas uint64 `json:"schemas"`
	Unread  uint64 `json:"unread"`
	// Horizon is that of the census.
	Horizon uint64 `json:"horizon"`
}

func (c *census) rosterUpTo(newest uint32) roster {
	inside, schemas := []uint32{}, map[string]bool{}
	for _, oid := range slices.Sorted(maps.Keys(c.tables)) {
		if oid <= newest {
			inside, schemas[c.tables[oid].Schema] = append(inside, oid), true
		}
	}
	outside := slices.DeleteFunc(slices.Sorted(maps.Keys(c.outside)), func(oid uint32) bool { return oid > newest })
	digest := func(list any) uint64 { return xxhash.Sum64String(fmt.Sprint(list)) }
	return roster{newest, digest(inside), digest(outside), digest(schemas), digest(slices.Sorted(maps.Keys(c.unread))), c.horizon}
}

// continues reports whether only harmless changes can have led from what a cursor keeps to this census.
func (c *census) continues(kept coverage) bool {
	was := kept.Roster
	if kept.Published != c.Published || was == c.Roster {
		return kept.Published == c.Published
	} else if was == (roster{}) {
		return len(c.unread) == 0
	}
	now := c.rosterUpTo(was.Newest)
	return (now.Inside == was.Inside || now.Outside == was.Outside || !c.mayHaveLeft(was)) && now.Schemas == was.Schemas && now.Unread == was.Unread
}

// mayHaveLeft reports whether a table that is outside now was altered after a roster, as one is that leaves.
func (c *census) mayHaveLeft(was roster) bool {
	for oid, altered := range c.outside {
		if oid <= was.Newest && uint64(altered-uint32(was.Horizon)) < c.unborn-was.Horizon { // the catalog has only the lower half of an id
			return true
		}
	}
	return false
}

// lacksMore reports whether a table is unread that was not before. That is a break even while it is blank, since nothing will tell of its rows.
func (c *census) lacksMore(earlier *census) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(c.unread)), func(oid uint32) bool { return earlier.unread[oid] == "" })
}

// summary leaves out the native tables.
func (c *census) summary() string {
	sum := xxhash.New()
	_, _ = sum.WriteString(c.settings) // which can't fail
	for _, oid := range slices.Sorted(maps.Keys(c.tables)) {
		if t := c.tables[oid]; !t.Native || t.Written != 0 {
			fmt.Fprintln(sum, oid, t.Named, t.Attached, t.Written)
		}
	}
	return fmt.Sprintf("%016x", sum.Sum64())
}

// suspects lists the tables that may have had rows which the log lacks, or gave under another name. A detached partition takes its later rows with it.
func (c *census) suspects(earlier *census) (oids []uint32) {
	for oid, t := range c.tables {
		was, known := earlier.tables[oid]
		if !known && (!t.Native || t.Rewritten) || known && (t.Named != was.Named || t.Schema != was.Schema || t.Written != was.Written || t.Attached != was.Attached && t.Attached != 0) {
			oids = append(oids, oid)
		}
	}
	for oid, was := range earlier.tables {
		if _, stays := c.tables[oid]; !stays && was.Attached == 0 {
			oids = append(oids, oid)
		}
	}
	return oids
}

// areBlank reports whether some tables have never had a row, or are dropped. Only a table that seems blank is locked.
func (db *server) areBlank(ctx context.Context, oids []uint32) (blank bool, err error) {
	err = db.ask(ctx, `WITH RECURSIVE `+withPartitions("SELECT unnest($1::oid[])")+`SELECT NOT EXISTS (SELECT FROM tree WHERE pg_stat_get_tuples_inserted(oid) > 0 OR relpages > 0)
		AND NOT EXISTS (SELECT FROM tree WHERE pg_relation_size(oid) > 0)`, []any{oids}, &blank)
	return blank, err
}
