-- rove's outbox, for PostgreSQL 13 or later. Running this again changes nothing.
CREATE SCHEMA IF NOT EXISTS rove;

-- Each key's latest event. The row's lock puts the key's transactions in order,
-- and a rollback gives the number back. The source is random, so that neither
-- another database nor a row made afresh reuses an event's identity.
CREATE TABLE IF NOT EXISTS rove.keys (
    entity text COLLATE "C" NOT NULL,
    key    text COLLATE "C" NOT NULL,
    source text NOT NULL DEFAULT 'db.' || left(replace(gen_random_uuid()::text, '-', ''), 12),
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

-- Writes one event, which follows the key's earlier ones here and those in `after`.
-- A bad event fails the transaction, so that none commits without its event.
CREATE OR REPLACE FUNCTION rove.emit(entity text, key text, type text, attrs json DEFAULT NULL, after json DEFAULT NULL)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    latest  rove.keys;
    line    text;
    earlier int := coalesce(nullif(current_setting('rove.written', true), ''), '0');
    page    text := 'rove.written_' || earlier / 100;
BEGIN
    IF (entity <> '' AND key <> '' AND type <> '') IS NOT TRUE THEN
        RAISE invalid_parameter_value USING MESSAGE = 'rove: an event needs an entity, a key and a type';
    END IF;
    IF json_typeof(attrs) NOT IN ('object', 'null') THEN
        RAISE invalid_parameter_value USING MESSAGE = 'rove: the attributes are not a JSON object';
    END IF;

    INSERT INTO rove.keys AS k (entity, key) VALUES (emit.entity, emit.key)
    ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET seq = k.seq + 1
    RETURNING * INTO latest;

    line := json_build_object('entity', entity, 'key', key, 'type', type, 'source', latest.source, 'seq', latest.seq,
        'after', after, 'attrs', attrs, 'time', clock_timestamp());
    IF octet_length(line) > 262144 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'rove: an event passes the limit of 262144 bytes';
    END IF;
    INSERT INTO rove.outbox (entity, key, source, seq, event)
    VALUES (latest.entity, latest.key, latest.source, latest.seq, translate(line, E'\r\n', '  '));

    -- A local setting rolls back with a savepoint, and reading it takes no predicate lock.
    -- The list is cut into pages, since each addition copies one.
    PERFORM set_config(page, concat(current_setting(page, true), ',', row_to_json(latest)), true),
        set_config('rove.written', (earlier + 1)::text, true);

    -- Else the relay could send an event that a crash then takes back.
    IF current_setting('synchronous_commit') = 'off' THEN
        PERFORM set_config('synchronous_commit', 'local', true);
    END IF;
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

-- The client libraries call the functions below. Each takes and returns JSON as text, which every driver can pass.

-- Writes events, locking their keys in a fixed order. It returns the transaction's id.
CREATE OR REPLACE FUNCTION rove.emit_all(events text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    e record;
BEGIN
    FOR e IN
        SELECT * FROM json_to_recordset(events::json) AS list(entity text, key text, type text, attrs text, after json)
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
    RETURN json_build_object('transaction', id, 'events', rove.uncommitted());
END $$;

-- The latest committed event of each of some keys.
CREATE OR REPLACE FUNCTION rove.latest(wanted text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(json_agg(committed), '[]') FROM (
            SELECT k.entity, k.key, k.source, coalesce(own.first - 1, k.seq) AS seq
            FROM json_to_recordset(wanted::json) AS w(entity text, key text)
            CROSS JOIN LATERAL (SELECT * FROM rove.keys WHERE entity = w.entity AND key = w.key LIMIT 1) k
            LEFT JOIN (
                SELECT entity, key, min(seq) AS first FROM json_populate_recordset(NULL::rove.keys, rove.uncommitted()) GROUP BY 1, 2
            ) own ON own.entity = k.entity AND own.key = k.key
        ) committed WHERE seq > 0);
END $$;

-- Which of the events that rove.pending gave exist, after a commit that got no answer. It is null while the transaction is open.
CREATE OR REPLACE FUNCTION rove.outcome(pending text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    id xid8 := pending::json ->> 'transaction';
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
        SELECT coalesce(json_agg(e), '[]') FROM json_populate_recordset(NULL::rove.keys, pending::json -> 'events') e
        WHERE e.seq <= (SELECT k.seq FROM rove.keys k WHERE (k.entity, k.key, k.source) = (e.entity, e.key, e.source)));
END $$;
