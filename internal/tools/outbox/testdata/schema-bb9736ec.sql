-- rove's outbox, for PostgreSQL 13 or later. Running this again changes nothing, and running it over an earlier release's keeps the rows.
CREATE SCHEMA IF NOT EXISTS rove;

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

-- What the tables have gained since the first release.
DO $$
DECLARE
    old record;
BEGIN
    IF EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'rove.keys'::regclass AND attname = 'writer') THEN
        RETURN;
    END IF;
    ALTER TABLE rove.keys
        ADD server text, -- the database, and the run of the server, in which the row was last written
        ADD writer xid,  -- the xmin that it had then
        ADD ended jsonb NOT NULL DEFAULT '[]'; -- the last event of each of the key's earlier sources
    CREATE TRIGGER note_deletion AFTER DELETE ON rove.keys EXECUTE FUNCTION rove.note_deletion();
    CREATE TRIGGER index_names BEFORE INSERT ON rove.keys FOR EACH ROW WHEN (NEW.writer IS NULL) EXECUTE FUNCTION rove.index_names();
    CREATE TRIGGER number_spare BEFORE UPDATE OF seq ON rove.keys FOR EACH ROW WHEN (OLD.writer = '0') EXECUTE FUNCTION rove.index_names();

    -- To link a trigger's event to its flow, a service changes the row that it has written.
    FOR old IN SELECT DISTINCT grantee FROM pg_class, aclexplode(relacl) WHERE oid = 'rove.outbox'::regclass AND privilege_type = 'INSERT' AND grantee <> relowner LOOP
        EXECUTE 'GRANT SELECT, UPDATE ON rove.outbox TO ' || CASE old.grantee WHEN 0 THEN 'PUBLIC' ELSE old.grantee::regrole::text END;
    END LOOP;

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

-- The events of this transaction that no savepoint has taken back.
CREATE OR REPLACE FUNCTION rove.uncommitted() RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    written int := coalesce(nullif(current_setting('rove.written', true), ''), '0');
    list    text := '';
BEGIN
    FOR page IN 0 .. (written + 99) / 100 - 1 LOOP
        list := list || current_setting('rove.written_' || page);
    END LOOP;
    RETURN '[' || substr(list, 2) || ']';
END $$;

-- Passes text from or to a client library, which speaks UTF-8 whatever its connection says.
CREATE OR REPLACE FUNCTION rove.utf8(message text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF pg_client_encoding() NOT IN ('UTF8', 'SQL_ASCII') AND getdatabaseencoding() <> 'SQL_ASCII' AND message ~ '[^[:ascii:]]' THEN
        RAISE character_not_in_repertoire USING
            MESSAGE = format('rove: text that is not ASCII needs a connection with client_encoding=UTF8, and this one has %s', pg_client_encoding());
    END IF;
    RETURN message;
END $$;

-- The client libraries call the next two functions. They come before rove.emit, since a program may run between any two statements
-- of this file: they read what either release's rove.emit writes, which the first release's do not.

-- The latest committed event of each of some keys.
CREATE OR REPLACE FUNCTION rove.latest(wanted text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(json_agg(committed), '[]') FROM (
            SELECT w.entity, w.key, coalesce(own.previous ->> 'source', own.source, k.source) AS source,
                coalesce((own.previous ->> 'seq')::bigint, own.seq - 1, k.seq) AS seq
            FROM json_to_recordset(rove.utf8(wanted)::json) AS w(entity text, key text)
            CROSS JOIN LATERAL (SELECT * FROM rove.keys WHERE entity = rove.indexed(w.entity) AND key = rove.indexed(w.key) LIMIT 1) k
            LEFT JOIN (
                SELECT DISTINCT ON (entity, key) *
                FROM ROWS FROM (json_to_recordset(rove.uncommitted()) AS (entity text, key text, source text, seq bigint, previous json)) WITH ORDINALITY
                ORDER BY entity, key, ordinality
            ) own ON own.entity = w.entity AND own.key = w.key
        ) committed WHERE seq > 0);
END $$;

-- Which of the events that rove.pending gave exist, after a commit that got no answer. It is null while the transaction is open.
CREATE OR REPLACE FUNCTION rove.outcome(pending text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    id      xid8 := pending::json ->> 'transaction';
    deleted boolean := pending::json ->> 'deleted';
BEGIN
    -- A crash can lose an id, and give it out again. So the id alone proves nothing.
    IF id >= pg_current_xact_id() THEN
        RETURN '[]';
    ELSIF NOT pg_visible_in_snapshot(id, pg_current_snapshot()) THEN
        RETURN 'null';
    ELSIF pg_xact_status(id) = 'aborted' THEN
        RETURN '[]';
    END IF;
    RETURN (
        WITH events AS (
            SELECT e, e.seq <= (
                SELECT max(last.seq) FROM rove.keys k, jsonb_to_recordset(k.ended || jsonb_build_object('source', k.source, 'seq', k.seq)) AS last(source text, seq bigint)
                WHERE k.entity = rove.indexed(e.entity) AND k.key = rove.indexed(e.key) AND last.source = e.source) AS numbered -- null if no row has its source
            FROM json_to_recordset(pending::json -> 'events') AS e(entity text, key text, source text, seq bigint))
        SELECT coalesce(json_agg(e), '[]') FROM events
        -- A transaction that deleted keys may have left no row to tell by. But a source that stops short of one of its events shows that it was lost.
        WHERE numbered OR deleted AND NOT EXISTS (SELECT FROM events WHERE NOT numbered));
END $$;

-- A transaction that is open may yet call the first release's rove.latest, which would miss the new events of long names.
-- So an upgrade waits for those, unless it is one transaction. Two upgrades would wait for each other, hence the limit.
DO $$
DECLARE
    earlier text[];
BEGIN
    IF to_regproc('rove.next_number') IS NOT NULL OR pg_current_xact_id_if_assigned() IS NOT NULL THEN
        RETURN;
    ELSIF NOT EXISTS (SELECT FROM rove.keys WHERE writer = '0') THEN
        RETURN;
    END IF;
    earlier := ARRAY(SELECT virtualxid FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE virtualxid = virtualtransaction AND datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid());
    WHILE clock_timestamp() < statement_timestamp() + interval '1 minute' AND EXISTS (SELECT FROM pg_locks WHERE virtualxid = ANY (earlier)) LOOP
        PERFORM pg_sleep(0.05);
    END LOOP;
END $$;

-- The late events of the last minutes: those written during a client library's commit, which it can ask for only afterwards. A relay deletes older ones.
DO $$
DECLARE
    held record;
BEGIN
    IF to_regclass('rove.late') IS NOT NULL THEN
        RETURN;
    END IF;
    CREATE TABLE rove.late (
        since  timestamptz NOT NULL, -- when the commit began
        ticket uuid NOT NULL,        -- names the commit, since a crash can give a transaction's id out again
        place  int NOT NULL,
        entity text NOT NULL,
        key    text NOT NULL,
        source text NOT NULL,
        seq    bigint NOT NULL,
        PRIMARY KEY (since, ticket, place)
    );
    FOR held IN SELECT DISTINCT grantee, privilege_type FROM pg_class, aclexplode(relacl)
        WHERE oid = 'rove.outbox'::regclass AND privilege_type IN ('INSERT', 'DELETE')
    LOOP
        EXECUTE format('GRANT SELECT, %s ON rove.late TO %s', held.privilege_type, CASE held.grantee WHEN 0 THEN 'PUBLIC' ELSE held.grantee::regrole::text END);
    END LOOP;
    EXECUTE format('GRANT ALL ON rove.late TO %s', (SELECT relowner::regrole FROM pg_class WHERE oid = 'rove.outbox'::regclass));
END $$;

-- Takes a key's next number, and its lock.
--
-- A row that has come through a restart, a failover or a restore may be behind numbers that were given out. Its
-- server or its xmin then differs from what it recorded, and the key goes on under a new source.
CREATE OR REPLACE FUNCTION rove.next_number(entity text, key text) RETURNS rove.keys LANGUAGE plpgsql AS $$
DECLARE
    here   text := concat(extract(epoch FROM pg_postmaster_start_time()), '/', (SELECT oid FROM pg_database WHERE datname = current_database()));
    taken  record;
BEGIN
    INSERT INTO rove.keys AS k (entity, key, server, writer)
    VALUES (rove.indexed(next_number.entity), rove.indexed(next_number.key), here, pg_current_xact_id()::xid)
    ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET server = here, writer = excluded.writer,
        source = CASE WHEN k.server = here AND k.writer = k.xmin THEN k.source ELSE excluded.source END,
        seq    = CASE WHEN k.server = here AND k.writer = k.xmin THEN k.seq + 1 ELSE 1 END,
        ended  = CASE WHEN k.server = here AND k.writer = k.xmin THEN k.ended ELSE k.ended || jsonb_build_object('source', k.source, 'seq', k.seq) END
    RETURNING k AS latest, k.writer = k.xmin AS stamped INTO taken;
    IF NOT taken.stamped THEN -- a savepoint has an id of its own, which shows only in a row that it wrote
        INSERT INTO rove.keys AS k SELECT (taken.latest).* ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET writer = k.xmin;
        PERFORM set_config('rove.nested', 'true', true); -- for rove.hand_over
    END IF;
    RETURN taken.latest;
END $$;

-- The `after` that names the events of both. One that is no object is left for the relay to refuse.
CREATE OR REPLACE FUNCTION rove.joined(after json, other jsonb) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
    IF json_typeof(after) NOT IN ('object', 'null') THEN
        RETURN after;
    END IF;
    RETURN (
        SELECT json_object_agg(key, value) FROM (
            SELECT DISTINCT ON (key) key, value
            FROM (SELECT * FROM jsonb_each(nullif(after::jsonb, 'null')) UNION ALL SELECT * FROM jsonb_each(other)) named
            ORDER BY key, value DESC
        ) latest);
END $$;

-- When a ticket of rove.expect was given.
CREATE OR REPLACE FUNCTION rove.since(ticket json) RETURNS timestamptz LANGUAGE sql STABLE AS $$
    SELECT (ticket ->> 'since')::timestamptz
$$;

-- What stands for a key in a token's summary: 30 bits of the CRC-32 of its name.
CREATE OR REPLACE FUNCTION rove.summary_digest(name bytea) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    crc    bigint := 4294967295;
    digest bytea := decode('00000000', 'hex');
BEGIN
    FOR n IN 0 .. 8 * length(name) - 1 LOOP
        crc := (crc >> 1) # (3988292384 * ((crc & 1) # get_bit(name, n)));
    END LOOP;
    FOR n IN 0 .. 3 LOOP
        digest := set_byte(digest, n, 255 - ((crc >> (8 * n)) & 255)::int);
    END LOOP;
    RETURN left(translate(encode(digest, 'base64'), '+/', '-_'), 5);
END $$;

-- What a late event for a key follows in the past that rove.expect was given.
CREATE OR REPLACE FUNCTION rove.expected(entity text, key text) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    name   bytea := convert_to(entity, 'UTF8') || decode('00', 'hex') || convert_to(key, 'UTF8');
    hash   text := encode(sha256(name), 'hex');
    listed text := nullif(current_setting('rove.past_' || left(hash, 2), true), '')::json ->> hash;
    marks  text := current_setting('rove.marks');
BEGIN
    IF listed IS NOT NULL THEN
        RETURN convert_from(decode(listed, 'base64'), 'UTF8');
    ELSIF marks = '' THEN
        RETURN NULL;
    END IF;
    RETURN CASE WHEN marks = '*' OR marks ~ ('^(.....)*' || rove.summary_digest(name)) THEN '{"lost-context": 1}' END;
END $$;

-- Whether a commit is under way whose events no flow could hear of. The setting is `true`, or the id of the transaction or savepoint
-- that is being committed. That id's lock ends with a savepoint, where a setting outlasts it.
CREATE OR REPLACE FUNCTION rove.is_closed() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    closed text := coalesce(current_setting('rove.closed', true), '');
BEGIN
    IF closed IN ('', 'true') THEN
        RETURN closed = 'true';
    ELSIF EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND transactionid::text = closed) THEN
        RETURN true;
    ELSIF current_query() ~* '^[[:space:]]*(commit|end)[^;]*[;[:space:]]*$' THEN -- which ends open savepoints before it runs the deferred triggers
        RETURN true;
    END IF;
    PERFORM set_config('rove.closed', '', true);
    RETURN false;
END $$;

-- Writes one event, which follows the key's earlier ones here and those in `after`.
-- A bad event fails the transaction, so that none commits without its event.
CREATE OR REPLACE FUNCTION rove.emit(entity text, key text, type text, attrs json DEFAULT NULL, after json DEFAULT NULL)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    latest  rove.keys;
    line    text;
    place   tid;
    linked  boolean := after IS NOT NULL;
    entry   jsonb;
    late    json := nullif(current_setting('rove.ticket', true), '');
    earlier int := coalesce(nullif(current_setting('rove.written', true), ''), '0');
    page    text := 'rove.written_' || earlier / 100;
BEGIN
    IF rove.is_closed() THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'rove: no flow could hear of an event that is written during this commit: '
            'write it earlier, as by flushing an ORM first, or, if a deferred trigger writes it and no function names rove.emit, name that in one, if only in a comment';
    END IF;
    IF (entity <> '' AND key <> '' AND type <> '') IS NOT TRUE THEN
        RAISE invalid_parameter_value USING MESSAGE = 'rove: an event needs an entity, a key and a type';
    END IF;
    IF json_typeof(attrs) NOT IN ('object', 'null') THEN
        RAISE invalid_parameter_value USING MESSAGE = 'rove: the attributes are not a JSON object';
    END IF;

    latest := rove.next_number(entity, key);
    entry := jsonb_build_object('entity', entity, 'key', key, 'source', latest.source, 'seq', latest.seq);
    IF latest.seq = 1 AND latest.ended <> '[]' THEN
        entry := entry || jsonb_build_object('previous', latest.ended -> -1); -- for rove.latest
        after := rove.joined(after, jsonb_build_object(latest.ended -> -1 ->> 'source', latest.ended -> -1 -> 'seq'));
    END IF;

    IF late IS NOT NULL THEN
        INSERT INTO rove.late VALUES (rove.since(late), (late ->> 'ticket')::uuid, earlier, emit.entity, emit.key, latest.source, latest.seq);
        IF NOT linked THEN
            after := rove.joined(after, rove.expected(entity, key));
        END IF;
    END IF;

    line := json_build_object('entity', entity, 'key', key, 'type', type, 'source', latest.source, 'seq', latest.seq,
        'after', after, 'attrs', attrs, 'time', clock_timestamp());
    -- The conversion also refuses text that the relay could not read as UTF-8.
    IF octet_length(convert_to(line, 'UTF8')) > 262144 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'rove: an event passes the limit of 262144 bytes';
    END IF;
    INSERT INTO rove.outbox (entity, key, source, seq, event)
    VALUES (emit.entity, emit.key, latest.source, latest.seq, translate(line, E'\r\n', '  '))
    RETURNING ctid INTO place;
    IF NOT linked THEN
        entry := entry || jsonb_build_object('unlinked', place); -- for rove.link
    END IF;

    -- A local setting rolls back with a savepoint, and reading it takes no predicate lock.
    -- The list is cut into pages, since each addition copies one.
    PERFORM set_config(page, concat(current_setting(page, true), ',', entry), true),
        set_config('rove.written', (earlier + 1)::text, true);

    -- Else the relay could send an event that a crash then takes back.
    IF current_setting('synchronous_commit') = 'off' THEN
        PERFORM set_config('synchronous_commit', 'local', true);
    END IF;
END $$;

-- The client libraries call the functions below. Each takes and returns JSON as text, which every driver can pass.

-- Writes events, locking their keys in a fixed order. It returns the transaction's id.
CREATE OR REPLACE FUNCTION rove.emit_all(events text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    e record;
BEGIN
    PERFORM set_config('rove.closed', '', true); -- the last commit was only of a savepoint, as under a test's transaction
    FOR e IN
        SELECT * FROM json_to_recordset(rove.utf8(events)::json) AS list(entity text, key text, type text, attrs text, after json)
        ORDER BY list.entity COLLATE "C", list.key COLLATE "C"
    LOOP
        PERFORM rove.emit(e.entity, e.key, e.type, nullif(e.attrs, '')::json, e.after);
    END LOOP;
    RETURN to_json(pg_current_xact_id()::text);
END $$;

-- The transaction's id, and the events that a commit would publish. Given an id, it fails in any other transaction.
CREATE OR REPLACE FUNCTION rove.pending(transaction_id text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    id text := pg_current_xact_id_if_assigned();
BEGIN
    IF transaction_id::json #>> '{}' NOT IN ('', coalesce(id, '')) THEN
        RAISE invalid_transaction_state USING MESSAGE = 'rove: the events were written in another transaction, or in none';
    END IF;
    RETURN rove.utf8(json_build_object('transaction', id, 'events', rove.uncommitted(),
        'deleted', current_setting('rove.deleted', true) IS NOT DISTINCT FROM 'true')::text);
END $$;

-- Whether a function of the program's may write events. What a trigger reaches can't be told, so any such function counts.
CREATE OR REPLACE FUNCTION rove.sql_emits() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid = 'rove.emit(text, text, text, json, json)'::regprocedure)
        OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 -- not built in
            AND prosrc ~* 'rove"?[.]"?emit|[[:<:]]emit(_all)?"?[[:space:]]*[(]'
            AND NOT (pronamespace = 'rove'::regnamespace AND proname IN ('emit', 'emit_all', 'sql_emits')));
END $$;

-- Whether this transaction has written to a table that has a deferrable trigger of the program's.
CREATE OR REPLACE FUNCTION rove.may_defer() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    tables oid[] := ARRAY(SELECT tgrelid FROM pg_trigger WHERE tgdeferrable AND tgfoid >= 16384); -- not built in
BEGIN
    IF tables = '{}' OR pg_current_xact_id_if_assigned() IS NULL THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation = ANY (tables));
END $$;

-- rove.pending for a transaction whose next statement is COMMIT. With `late`, deferred triggers may yet write events, and the client
-- library must call rove.expect. That has a cost, so it is asked for only where a function may write events. Elsewhere they are refused.
CREATE OR REPLACE FUNCTION rove.finish(transaction_id text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF current_setting('transaction_read_only')::boolean OR NOT rove.may_defer() THEN
        RETURN rove.pending(transaction_id);
    ELSIF rove.sql_emits() THEN
        PERFORM set_config('rove.closed', '', true);
        RETURN rove.pending(transaction_id)::jsonb || '{"late": true}';
    END IF;
    PERFORM set_config('rove.closed', 'true', true);
    RETURN rove.pending(transaction_id);
END $$;

-- rove.finish where a function of the program's commits. It may first run statements, as an ORM does, whose events are refused
-- unless late ones are expected anyway. Or it may only release a savepoint, after which events are welcome again.
CREATE OR REPLACE FUNCTION rove.hand_over(transaction_id text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    pending text := rove.finish(transaction_id);
    closed  text := 'true';
    reopens boolean := current_setting('rove.nested', true) IS NOT DISTINCT FROM 'true';
BEGIN
    IF pending::json -> 'late' IS NOT NULL OR current_setting('transaction_read_only')::boolean THEN
        RETURN pending;
    END IF;
    -- A savepoint's id shows only in a row that it wrote. That is spared if neither a savepoint nor a trigger is known to write events.
    IF NOT reopens AND EXISTS (SELECT FROM pg_trigger WHERE NOT tgisinternal AND tgrelid <> 'rove.keys'::regclass) THEN
        reopens := rove.sql_emits();
    END IF;
    IF reopens AND has_table_privilege('rove.late', 'INSERT') THEN
        INSERT INTO rove.late VALUES (clock_timestamp(), gen_random_uuid(), 0, '', '', '', 0) RETURNING xmin INTO closed;
    END IF;
    PERFORM set_config('rove.closed', closed, true);
    RETURN pending;
END $$;

-- Takes the past that late events follow, and returns a ticket for rove.late_events. The past may have names that the database's encoding lacks.
-- So `clocks` has each key's `after` in base64, under a hash. `marks` has the digests of the other keys whose context is lost, or * for all.
CREATE OR REPLACE FUNCTION rove.expect(past text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    -- It is cut into pages, since each event reads one.
    PERFORM set_config('rove.past_' || left(key, 2), json_object_agg(key, value)::text, true) FROM json_each(past::json -> 'clocks') GROUP BY left(key, 2);
    PERFORM set_config('rove.marks', past::json ->> 'marks', true);
    RETURN set_config('rove.ticket', json_build_object('since', clock_timestamp(), 'ticket', gen_random_uuid(), 'transaction', pg_current_xact_id()::text,
        'role', nullif(current_user, session_user))::text, true);
END $$;

-- Gives an `after` to events of this transaction that SQL wrote with none, and returns how many.
-- It finds them by their place, since any scan would take predicate locks on other transactions' rows.
CREATE OR REPLACE FUNCTION rove.link(links text) RETURNS text LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    l record;
BEGIN
    FOR l IN SELECT * FROM json_to_recordset(rove.utf8(links)::json) AS list(place tid, after jsonb) LOOP
        -- No name can hold these quotes, and such an `after` names at most the key's earlier source.
        UPDATE rove.outbox SET event = (
            SELECT overlay(event PLACING '"after" : ' || rove.joined(own[1]::json, l.after)::text FROM strpos(event, '"after" : ' || own[1]) FOR length('"after" : ' || own[1]))
            FROM regexp_match(event, '"after" : (null|[{][^}]*[}])') own)
        WHERE ctid = l.place;
        IF NOT FOUND THEN
            RAISE invalid_transaction_state USING MESSAGE = 'rove: a row of rove.outbox was changed before its commit';
        END IF;
    END LOOP;
    RETURN json_array_length(links::json);
END $$;

-- The late events that a transaction has committed. It is null while the transaction is open.
CREATE OR REPLACE FUNCTION rove.late_events(given text) RETURNS text LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    IF rove.since(given::json) < clock_timestamp() - interval '5 minutes' THEN -- half the time for which a relay leaves them
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'rove: the late events of so old a commit may be deleted';
    ELSIF NOT pg_visible_in_snapshot((given::json ->> 'transaction')::xid8, pg_current_snapshot()) THEN
        IF rove.outcome(given) = 'null' THEN
            RETURN 'null';
        END IF;
    END IF;
    RETURN rove.utf8((
        SELECT coalesce(json_agg(json_build_object('entity', entity, 'key', key, 'source', source, 'seq', seq) ORDER BY place), '[]')::text
        FROM rove.late WHERE since = rove.since(given::json) AND ticket = (given::json ->> 'ticket')::uuid));
END $$;
