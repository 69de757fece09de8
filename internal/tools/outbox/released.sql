-- What only the client libraries of 160ee38 and bb9736ec call. They ask before a commit which events it has, and afterwards for those written during it.

-- The late events of the last minutes: those written during such a commit. A relay deletes older ones.
IF to_regclass('rove.late') IS NULL THEN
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
    PERFORM rove.grant_like('INSERT', 'SELECT, INSERT ON rove.late'), rove.grant_like('DELETE', 'SELECT, DELETE ON rove.late');
END IF;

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

-- When a ticket of rove.expect was given.
CREATE OR REPLACE FUNCTION rove.since(ticket json) RETURNS timestamptz LANGUAGE sql STABLE AS $$
    SELECT (ticket ->> 'since')::timestamptz
$$;

-- What stands for a key in a token's summary.
CREATE OR REPLACE FUNCTION rove.summary_digest(name bytea) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT left(translate(encode(rove.crc32(name), 'base64'), '+/', '-_'), 5)
$$;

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

-- Refuses or notes an event that may be late, and returns its `after`.
CREATE OR REPLACE FUNCTION rove.during_commit(entry jsonb, place int, after json) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
    late json := nullif(current_setting('rove.ticket', true), '');
BEGIN
    IF rove.is_closed() THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'rove: no flow could hear of an event that is written during this commit: '
            'write it earlier, as by flushing an ORM first, or, if a deferred trigger writes it and no function names rove.emit, name that in one, if only in a comment';
    END IF;
    IF late IS NULL THEN
        RETURN after;
    END IF;
    INSERT INTO rove.late VALUES (rove.since(late), (late ->> 'ticket')::uuid, place, entry ->> 'entity', entry ->> 'key', entry ->> 'source', (entry -> 'seq')::bigint);
    RETURN coalesce(after, rove.expected(entry ->> 'entity', entry ->> 'key')::json);
END $$;

-- Whether a function of the program's may write events. What a trigger reaches can't be told, so any such function counts.
CREATE OR REPLACE FUNCTION rove.sql_emits() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_proc'::regclass AND refobjid IN ('rove.emit(text, text, text, json, json)'::regprocedure, 'rove.write'::regproc))
        OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 -- not built in
            AND prosrc ~* 'rove"?[.]"?(emit|write)|[[:<:]]emit(_all)?"?[[:space:]]*[(]'
            AND NOT (pronamespace = 'rove'::regnamespace AND proname IN ('emit', 'during_commit', 'sql_emits')));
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
