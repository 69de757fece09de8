-- The tables, and the steps by which those of earlier releases become them.
CREATE SCHEMA IF NOT EXISTS rove;

-- A constant, which is a function so that a restore of the rows leaves it alone.
IF to_regproc('rove.id') IS NULL THEN
    -- The random part of the database's name: see rove.database.
    EXECUTE format('CREATE FUNCTION rove.id() RETURNS text LANGUAGE sql STABLE AS $$ SELECT %L $$', gen_random_uuid());
END IF;

-- This database among those of all servers. A standby has its primary's.
CREATE OR REPLACE FUNCTION rove.place() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT concat((pg_control_system()).system_identifier, '/', (SELECT oid FROM pg_database WHERE datname = current_database()))
$$;

-- What begins all sources of this database, and what the cluster lists it as. A template or a dump of the schema gives many databases
-- one rove.id, so each has its own. Once a relay has recorded that, it outlasts a change of name, or a restore under the same name.
CREATE OR REPLACE FUNCTION rove.log() RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    known text := (SELECT log FROM rove.homes WHERE database = current_database() ORDER BY since DESC LIMIT 1);
BEGIN
    IF known IS NOT NULL THEN
        RETURN known;
    ELSIF to_regclass('rove.homes_are_loaded') IS NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'rove: the restore of this database has not ended';
    END IF;
    RETURN coalesce((SELECT log FROM rove.homes WHERE place = (SELECT rove.place()) ORDER BY since DESC LIMIT 1),
        'db.' || left(encode(sha256(convert_to(rove.id() || rove.place(), 'UTF8')), 'hex'), 8) || '/');
END $$;

CREATE OR REPLACE FUNCTION rove.new_source() RETURNS text LANGUAGE sql AS $$
    SELECT rove.log() || left(replace(gen_random_uuid()::text, '-', ''), 12)
$$;

-- What an event and a seal of one transaction share. After a restore, the id alone may be another's.
CREATE OR REPLACE FUNCTION rove.transaction() RETURNS text LANGUAGE sql AS $$
    SELECT pg_current_xact_id()::text || '/' || encode(timestamptz_send(now()), 'hex')
$$;

-- A name as rove.keys holds it. An index takes no long text, so such a name gives way to a digest, padded to be no short name.
CREATE OR REPLACE FUNCTION rove.indexed(name text) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN octet_length(convert_to(name, 'UTF8')) <= 1000 THEN name
        ELSE lpad(encode(sha256(convert_to(name, 'UTF8')), 'hex'), 1001, '#') END
$$;

-- Each key's latest event. The row's lock puts the key's transactions in order,
-- and a rollback gives the number back. The source is random, so that neither
-- another database nor a row made afresh reuses an event's identity.
CREATE TABLE IF NOT EXISTS rove.keys (
    entity text COLLATE "C" NOT NULL,
    key    text COLLATE "C" NOT NULL,
    source text NOT NULL DEFAULT rove.new_source(),
    seq    bigint NOT NULL DEFAULT 1,
    PRIMARY KEY (entity, key)
);

-- Events that the cluster has not acknowledged yet.
CREATE TABLE IF NOT EXISTS rove.outbox (
    id      bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    written timestamptz NOT NULL DEFAULT clock_timestamp(),
    entity  text NOT NULL,
    key     text NOT NULL,
    source  text NOT NULL,
    seq     bigint NOT NULL,
    event   text NOT NULL, -- one line for POST /v1/events
    refused text           -- why the cluster will never take it
) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);

-- Gives the roles that have a privilege on rove.outbox some more.
CREATE OR REPLACE FUNCTION rove.grant_like(held text, granted text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    holder oid;
BEGIN
    FOR holder IN
        SELECT DISTINCT grantee FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner))) WHERE oid = 'rove.outbox'::regclass AND privilege_type = held
    LOOP
        EXECUTE format('GRANT %s TO %s', granted, CASE holder WHEN 0 THEN 'PUBLIC' ELSE holder::regrole::text END);
    END LOOP;
END $$;

-- What the tables have gained since the first release. Each step does nothing if it has been taken.
DO $$
DECLARE
    columns  jsonb := to_jsonb(jsonb_populate_record(NULL::rove.keys, '{}')); -- unlike pg_attribute, this is never of an old snapshot
    patience text := current_setting('lock_timeout');
    old      record;
BEGIN
    IF to_jsonb(jsonb_populate_record(NULL::rove.outbox, '{}')) ? 'transaction' THEN
        RETURN;
    END IF;
    -- Writers queue behind a request for this lock, so it gives way to them until it finds a gap.
    FOR try IN 1 .. 100 LOOP
        BEGIN
            PERFORM set_config('lock_timeout', CASE try WHEN 100 THEN patience ELSE '200ms' END, true);
            LOCK rove.keys, rove.outbox;
            EXIT;
        EXCEPTION WHEN lock_not_available THEN
            IF try = 100 THEN
                RAISE;
            END IF;
            PERFORM pg_sleep(0.4);
        END;
    END LOOP;
    PERFORM set_config('lock_timeout', patience, true);

    ALTER TABLE rove.keys
        ADD IF NOT EXISTS server text, -- the database, and the run of the server, in which the row was last written
        ADD IF NOT EXISTS writer xid,  -- the xmin that it had then
        ADD IF NOT EXISTS ended jsonb NOT NULL DEFAULT '[]', -- the last event of each of the key's earlier sources
        ADD IF NOT EXISTS written timestamptz NOT NULL DEFAULT now(),
        ADD IF NOT EXISTS written_before timestamptz;
    ALTER TABLE rove.outbox
        ADD transaction text COLLATE "C",
        ADD entry text COLLATE "C", -- the call of the library's entry that was in force
        ADD of_sql boolean NOT NULL DEFAULT false; -- no library has given it its flow's past
    CREATE INDEX ON rove.outbox (transaction);
    DROP FUNCTION IF EXISTS rove.note_deletion, rove.index_names CASCADE; -- with their triggers
    IF columns ? 'writer' THEN
        RETURN;
    END IF;

    -- To link a trigger's event to its flow, a service changes the row that it has written.
    PERFORM rove.grant_like('INSERT', 'SELECT, UPDATE ON rove.outbox');

    -- The first release held a long name as it is.
    FOR old IN SELECT ctid, * FROM rove.keys WHERE greatest(octet_length(entity), octet_length(key)) > 250 LOOP
        BEGIN
            UPDATE rove.keys SET entity = rove.indexed(old.entity), key = rove.indexed(old.key) WHERE ctid = old.ctid;
        EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN -- such a key gets no more events
        END;
    END LOOP;

    -- A call of that release's rove.emit may be waiting for this. It must fail if it would give a long name a second row, with no order.
    ALTER TABLE rove.keys ADD CONSTRAINT try_again_after_the_upgrade CHECK (
        (octet_length(entity) <= 250 OR entity ~ '^#+[0-9a-f]{64}$' OR entity = rove.indexed(entity)) AND
        (octet_length(key) <= 250 OR key ~ '^#+[0-9a-f]{64}$' OR key = rove.indexed(key))) NOT VALID;

    -- Text that is not UTF-8 would fail the relay's every query. With its bytes escaped it is an invalid row, which marks its monitor.
    FOR old IN SELECT id, entity, key, event FROM rove.outbox WHERE refused IS NULL AND getdatabaseencoding() <> 'UTF8' LOOP
        BEGIN
            PERFORM convert_to(old.event, 'UTF8');
        EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
            UPDATE rove.outbox SET event = encode(convert_to(event, 'SQL_ASCII'), 'escape') WHERE id = old.id;
            BEGIN
                PERFORM convert_to(old.entity || old.key, 'UTF8');
            EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
                UPDATE rove.outbox SET entity = encode(convert_to(entity, 'SQL_ASCII'), 'escape'), key = encode(convert_to(key, 'SQL_ASCII'), 'escape')
                WHERE id = old.id;
            END;
        END;
    END LOOP;
END $$;

IF to_regclass('rove.notes') IS NULL THEN
    -- The events of each ticket, until a relay has stored them in the cluster.
    CREATE TABLE rove.notes (
        ticket text COLLATE "C" NOT NULL,
        entity text NOT NULL,
        key    text NOT NULL,
        source text COLLATE "C" NOT NULL,
        seq    bigint NOT NULL,
        mark   int NOT NULL, -- who surely follows the event: 2 for any holder of the ticket, 3 for one whose commit passed, 0 for none
        PRIMARY KEY (ticket, source, seq)
    ) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
    -- A bit for each ticket whose rows have left rove.notes. So an ended ticket that is in neither table had no events.
    CREATE TABLE rove.stored (
        writer text COLLATE "C" NOT NULL,
        block  bigint NOT NULL,
        calls  bit(1024) NOT NULL,
        PRIMARY KEY (writer, block)
    );
    CREATE UNLOGGED TABLE rove.probe (); -- never has a committed row: see rove.savepoint
    -- A service may take its role only after its transaction has begun.
    GRANT USAGE ON SCHEMA rove TO PUBLIC;
    GRANT SELECT, INSERT, DELETE ON rove.probe TO PUBLIC;
    -- A relay of 4e200e32 does not use the views below.
    PERFORM rove.grant_like('DELETE', 'SELECT, DELETE ON rove.notes'), rove.grant_like('DELETE', 'SELECT, INSERT, UPDATE ON rove.stored');
END IF;

IF to_regclass('rove.seals') IS NULL THEN
    -- The rows that tie events to flows. Each commits with its transaction, and stays for as long as any event of that does.
    CREATE TABLE rove.seals (
        id          bigint GENERATED ALWAYS AS IDENTITY,
        transaction text COLLATE "C" NOT NULL DEFAULT rove.transaction(),
        call        text COLLATE "C" NOT NULL, -- see rove.call_of
        kind        text COLLATE "C" NOT NULL, -- entry, export, savepoint or commit
        ticket      text COLLATE "C" NOT NULL,
        token       text,
        written     timestamptz NOT NULL DEFAULT clock_timestamp(),
        noted       boolean NOT NULL DEFAULT false, -- rove.notes has had its ticket's events
        PRIMARY KEY (call, kind)
    ) WITH (autovacuum_vacuum_scale_factor = 0, autovacuum_vacuum_threshold = 10000);
    CREATE INDEX ON rove.seals (transaction, kind, id);
    CREATE INDEX ON rove.seals (id) WHERE NOT noted;
    -- A seal must not fail for any role. Nobody can give it another transaction than their own.
    GRANT INSERT (call, kind, ticket, token) ON rove.seals TO PUBLIC;

    -- The types that SQL has written with no seal or token, which the relays tell the cluster.
    CREATE TABLE rove.unsealed (
        entity text NOT NULL,
        type   text NOT NULL
    );
END IF;

-- Earlier manuals grant privileges on this table, so migrations may name it.
CREATE TABLE IF NOT EXISTS rove.late ();

-- Only libraries that are no longer served call these.
DROP FUNCTION IF EXISTS rove.outcome, rove.since, rove.summary_digest, rove.expected, rove.is_closed, rove.during_commit,
    rove.sql_emits, rove.may_defer, rove.finish, rove.hand_over, rove.expect, rove.late_events;

-- Fails unless the role has a privilege on rove.outbox. A view that only hid its rows would pass a transaction off as empty.
CREATE OR REPLACE FUNCTION rove.require(privilege text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT pg_catalog.has_table_privilege('rove.outbox', privilege) THEN
        RAISE insufficient_privilege USING MESSAGE = format('rove: this needs %s on rove.outbox', privilege);
    END IF;
    RETURN true;
END $$;

-- Whoever may write or relay events may do so with their notes, whenever that was granted.
IF to_regclass('rove.service_notes') IS NULL THEN
    CREATE VIEW rove.service_notes AS SELECT * FROM rove.notes WHERE rove.require('INSERT') WITH CHECK OPTION;
    -- A query's own order does not pass the barrier, so it could use no index.
    CREATE VIEW rove.relay_notes WITH (security_barrier) AS SELECT * FROM rove.notes WHERE rove.require('DELETE') ORDER BY ticket;
    CREATE VIEW rove.relay_stored WITH (security_barrier) AS SELECT * FROM rove.stored WHERE rove.require('DELETE') WITH CHECK OPTION;
END IF;
IF to_regclass('rove.relay_seals') IS NULL THEN
    CREATE VIEW rove.relay_seals AS SELECT * FROM rove.seals WHERE rove.require('DELETE');
    CREATE VIEW rove.relay_new_notes AS SELECT * FROM rove.notes WHERE rove.require('DELETE') WITH CHECK OPTION;
    CREATE VIEW rove.relay_unsealed AS SELECT * FROM rove.unsealed WHERE rove.require('DELETE') WITH CHECK OPTION;
END IF;
GRANT INSERT ON rove.service_notes, rove.relay_new_notes TO PUBLIC;
GRANT SELECT, UPDATE (noted), DELETE ON rove.relay_seals TO PUBLIC;
GRANT SELECT, INSERT ON rove.relay_unsealed TO PUBLIC;
GRANT SELECT, DELETE ON rove.relay_notes TO PUBLIC;
GRANT SELECT, INSERT, UPDATE ON rove.relay_stored TO PUBLIC;

-- The server's runs. Any recovery empties an unlogged table, so a crash or a copy of a running server leaves none whose commits may be elsewhere.
CREATE UNLOGGED TABLE IF NOT EXISTS rove.runs (
    started timestamptz,
    writer  xid DEFAULT xid(pg_current_xact_id()) -- a restored row has another xmin, and does not count
);

IF to_regclass('rove.homes') IS NULL THEN
    -- The names and places under which this database has had a relay: see rove.log.
    CREATE TABLE rove.homes (
        database name NOT NULL,
        place    text NOT NULL,
        log      text NOT NULL,
        since    timestamptz NOT NULL DEFAULT now()
    );
    CREATE INDEX homes_are_loaded ON rove.homes (database); -- a restore makes indexes after it has loaded the rows
    GRANT SELECT ON rove.homes TO PUBLIC;
    -- The cluster may list a database that an earlier release has used.
    INSERT INTO rove.homes (database, place, log) SELECT current_database(), rove.place(), 'db.' || left(rove.id(), 8) || '/'
    WHERE EXISTS (SELECT FROM rove.keys) OR EXISTS (SELECT FROM rove.runs) OR EXISTS (SELECT FROM rove.stored);
END IF;
