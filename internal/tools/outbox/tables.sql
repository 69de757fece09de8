-- The tables, and the steps by which those of earlier releases become them.
CREATE SCHEMA IF NOT EXISTS rove;

-- Two constants, which are functions so that a restore of the rows leaves them alone.
IF to_regproc('rove.id') IS NULL THEN
    -- The random part of the database's name: see rove.database.
    EXECUTE format('CREATE FUNCTION rove.id() RETURNS text LANGUAGE sql STABLE AS $$ SELECT %L $$', gen_random_uuid());
END IF;
IF to_regproc('rove.spares_until') IS NULL THEN
    -- How long a transaction that began before this upgrade may still call the first release's rove.latest.
    EXECUTE format('CREATE FUNCTION rove.spares_until() RETURNS timestamptz LANGUAGE sql STABLE AS $$ SELECT to_timestamp(%s) $$',
        CASE WHEN to_regclass('rove.keys') IS NOT NULL AND to_regproc('rove.next_number') IS NULL THEN extract(epoch FROM now() + interval '7 days') ELSE 0 END);
END IF;

CREATE OR REPLACE FUNCTION rove.new_source() RETURNS text LANGUAGE sql AS $$
    SELECT 'db.' || left(replace(gen_random_uuid()::text, '-', ''), 12)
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

-- For rove.outcome.
CREATE OR REPLACE FUNCTION rove.note_deletion() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    late json := nullif(current_setting('rove.ticket', true), '');
BEGIN
    -- During the commit it is too late to tell rove.outcome, so the transaction's events are noted as late ones.
    IF late IS NOT NULL AND current_setting('rove.deleted', true) IS DISTINCT FROM 'true' THEN
        INSERT INTO rove.late SELECT rove.since(late), (late ->> 'ticket')::uuid, ordinality - 1, entity, key, source, seq
        FROM ROWS FROM (json_to_recordset(rove.uncommitted()) AS (entity text, key text, source text, seq bigint)) WITH ORDINALITY
        ON CONFLICT DO NOTHING;
    END IF;
    PERFORM set_config('rove.deleted', 'true', true); -- for rove.outcome
    RETURN NULL;
END $$;

-- The first release's rove.emit gives a name as it is, and no writer. Its calls may be under way while this is run.
-- It tells its caller the name in the row, so a long name keeps a spare row, which takes its numbers from the digest's.
CREATE OR REPLACE FUNCTION rove.index_names() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    digest      text := '^#+[0-9a-f]{64}$'; -- a restored row has its digest already
    held_entity text := CASE WHEN NEW.entity ~ digest THEN NEW.entity ELSE rove.indexed(NEW.entity) END;
    held_key    text := CASE WHEN NEW.key ~ digest THEN NEW.key ELSE rove.indexed(NEW.key) END;
BEGIN
    IF (held_entity, held_key) = (NEW.entity, NEW.key) THEN
        RETURN NEW;
    ELSIF TG_OP = 'INSERT' THEN
        INSERT INTO rove.keys AS k (entity, key, source, seq) VALUES (held_entity, held_key, NEW.source, NEW.seq)
        ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET seq = k.seq + 1;
    END IF;
    SELECT source, seq, '0' INTO NEW.source, NEW.seq, NEW.writer FROM rove.keys WHERE entity = held_entity AND key = held_key;
    RETURN NEW;
END $$;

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
    IF columns ? 'written' THEN
        RETURN;
    END IF;
    -- Writers queue behind a request for this lock, so it gives way to them until it finds a gap.
    FOR try IN 1 .. 100 LOOP
        BEGIN
            PERFORM set_config('lock_timeout', CASE try WHEN 100 THEN patience ELSE '200ms' END, true);
            LOCK rove.keys;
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
        ADD written timestamptz NOT NULL DEFAULT now(),
        ADD written_before timestamptz;
    IF columns ? 'writer' THEN
        RETURN;
    END IF;

    CREATE TRIGGER note_deletion AFTER DELETE ON rove.keys EXECUTE FUNCTION rove.note_deletion();
    CREATE TRIGGER index_names BEFORE INSERT ON rove.keys FOR EACH ROW WHEN (NEW.writer IS NULL) EXECUTE FUNCTION rove.index_names();
    CREATE TRIGGER number_spare BEFORE UPDATE OF seq ON rove.keys FOR EACH ROW WHEN (OLD.writer = '0') EXECUTE FUNCTION rove.index_names();

    -- To link a trigger's event to its flow, a service changes the row that it has written.
    PERFORM rove.grant_like('INSERT', 'SELECT, UPDATE ON rove.outbox');

    -- A long name's row stays for the calls of the first release's rove.latest that wait for this. With a writer, a restore leaves its name alone.
    FOR old IN SELECT ctid, * FROM rove.keys WHERE greatest(octet_length(entity), octet_length(key)) > 250 LOOP
        BEGIN
            CONTINUE WHEN (old.entity, old.key) = (rove.indexed(old.entity), rove.indexed(old.key));
            INSERT INTO rove.keys (entity, key, source, seq) VALUES (rove.indexed(old.entity), rove.indexed(old.key), old.source, old.seq);
            UPDATE rove.keys SET writer = '0' WHERE ctid = old.ctid;
        EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN -- such a key gets no more events
        END;
    END LOOP;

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
GRANT INSERT ON rove.service_notes TO PUBLIC;
GRANT SELECT, DELETE ON rove.relay_notes TO PUBLIC;
GRANT SELECT, INSERT, UPDATE ON rove.relay_stored TO PUBLIC;

-- The server's runs. Any recovery empties an unlogged table, so a crash or a copy of a running server leaves none whose commits may be elsewhere.
CREATE UNLOGGED TABLE IF NOT EXISTS rove.runs (
    started timestamptz,
    writer  xid DEFAULT xid(pg_current_xact_id()) -- a restored row has another xmin, and does not count
);
