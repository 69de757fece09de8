-- The functions that tie a transaction's events to flows: first the libraries', and then the relays'.

-- What a probe ?LASTING/DATABASE/PROCESS~?CALL and the ticket ?DATABASE/PROCESS?CALL of its seal have in common.
CREATE OR REPLACE FUNCTION rove.call_of(ticket text) RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT split_part(translate(reverse(split_part(reverse(split_part(ticket, '?', 2)), '/', 1)), '~', '@'), '@', 1) || '?' || split_part(ticket, '?', 3)
$$;

-- The probes of the transaction's entries that have no seal yet, which the local setting rove.entries has in their order.
CREATE OR REPLACE FUNCTION rove.entries() RETURNS text[] LANGUAGE sql STABLE AS $$
    SELECT string_to_array(coalesce(current_setting('rove.entries', true), ''), ' ')
$$;

CREATE OR REPLACE FUNCTION rove.latest_entry() RETURNS text LANGUAGE sql STABLE AS $$
    SELECT nullif(reverse(split_part(reverse(current_setting('rove.entries', true)), ' ', 1)), '')
$$;

-- An entry gets its row only once it matters, so a transaction that only reads writes nothing.
CREATE OR REPLACE FUNCTION rove.store_entry(probe text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO rove.seals (call, kind, ticket) VALUES (rove.call_of(probe), 'entry', probe) ON CONFLICT DO NOTHING;
END $$;

-- What begins a probe. Its first part outlasts a crash, since a rollback leaves no row by which to answer for it afterwards.
-- It is empty on a standby, for which no relay answers.
CREATE OR REPLACE FUNCTION rove.probed_name() RETURNS text LANGUAGE sql AS $$
    SELECT CASE WHEN pg_is_in_recovery() THEN '' ELSE rove.name_of(NULL) || '/' || rove.database() END
$$;

-- Enters a transaction that is under way, unless it still has the given probe. It returns the probe, or an empty one if nothing
-- can be written. A library that is `attached` does not commit by itself, so it also hears whether it is in a savepoint.
CREATE OR REPLACE FUNCTION rove.open(given text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    call  json := given;
    probe text := call ->> 'probe';
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN
        RETURN '{"probe": "", "nested": false}';
    END IF;
    IF (probe = ANY (rove.entries())) IS NOT TRUE THEN
        PERFORM rove.store_entry(outer_probe) FROM rove.latest_entry() outer_probe WHERE outer_probe IS NOT NULL;
        probe := concat('?', rove.probed_name(), '/', call ->> 'process', '~?', call ->> 'call');
        PERFORM set_config('rove.entries', array_to_string(rove.entries() || probe, ' '), true), set_config('rove.service', call ->> 'service', true);
    END IF;
    RETURN json_build_object('probe', probe, 'nested', CASE WHEN (call ->> 'attached')::boolean THEN rove.savepoint() IS NOT NULL ELSE false END);
END $$;

-- Writes events as rove.emit_all does, if the given `probe` is one of the transaction's, or its latest seal's ticket. It returns whether it is.
CREATE OR REPLACE FUNCTION rove.emit_entered(given text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF (given::json ->> 'probe' = ANY (rove.entries() || nullif(current_setting('rove.sealed', true), ''))) IS NOT TRUE THEN
        RETURN 'false';
    END IF;
    PERFORM rove.emit_all(given::json ->> 'events');
    RETURN 'true';
END $$;

-- Ties the transaction's events to a flow. Those that SQL writes follow the `token`, and a holder of the returned ticket follows them.
-- `before` says what comes next: `commit` itself, a `function` that commits or only a `release` of a savepoint, or else an `export`.
-- The ticket is empty if there can be no events. The result is `covered` if the flow has no more need of its `probe`.
-- It says `missed` if the transaction may have events, but has since been made read-only.
-- A connection that is `lent` may have gone back to its pool, so only a transaction that has the probe is sealed.
CREATE OR REPLACE FUNCTION rove.seal(given text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    seal    jsonb := given;
    before  text := seal ->> 'before';
    covered boolean := (seal ->> 'probe' = ANY (rove.entries())) IS TRUE;
    written boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
    tickets int := coalesce(nullif(current_setting('rove.tickets', true), ''), '0');
    ticket  text;
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN
        RETURN json_build_object('ticket', '', 'covered', covered AND NOT written, 'missed', written);
    ELSIF (seal ->> 'lent')::boolean AND NOT covered THEN
        RETURN '{"ticket": "", "covered": false}';
    END IF;
    IF before = 'commit' AND NOT written THEN
        IF NOT EXISTS (SELECT FROM pg_cursor() WHERE is_holdable) THEN -- whose query the commit runs
            RETURN json_build_object('ticket', '', 'covered', covered);
        END IF;
    END IF;
    IF before = 'function' THEN -- which may roll back to an open savepoint, and so take the seal back
        covered := covered AND rove.savepoint() IS NULL;
    END IF;

    -- A transaction's later tickets share a lock, or a savepoint for each item would fill the lock table.
    ticket := concat('?', rove.database(), '/', seal ->> 'process',
        CASE WHEN tickets >= 8 THEN '@' || (pg_current_xact_id()::text::bigint & 2147483647) END, '?', seal ->> 'call');
    PERFORM pg_advisory_xact_lock_shared(rove.lock_of(ticket)), set_config('rove.tickets', (tickets + 1)::text, true);
    INSERT INTO rove.seals (call, kind, ticket, token)
    VALUES (rove.call_of(ticket), CASE before WHEN 'export' THEN before WHEN 'release' THEN 'savepoint' ELSE 'commit' END, ticket, seal ->> 'token')
    ON CONFLICT DO NOTHING;
    IF before <> 'export' THEN
        PERFORM set_config('rove.entries', array_to_string(array_remove(rove.entries(), seal ->> 'probe'), ' '), true),
            set_config('rove.service', seal ->> 'service', true), set_config('rove.sealed', ticket, true);
    END IF;
    RETURN json_build_object('ticket', ticket, 'covered', covered);
END $$;

-- rove.seal for a driver that gives only a count of rows. That is 1 if the result is covered, plus 2 if its ticket is
-- the likely one, or 4 if it is another, which the setting rove.sealed then has.
CREATE OR REPLACE FUNCTION rove.seal_in_rows(given text, likely text) RETURNS SETOF int LANGUAGE plpgsql AS $$
DECLARE
    sealed json := rove.seal(given);
BEGIN
    RETURN QUERY SELECT generate_series(1, (sealed ->> 'covered')::boolean::int + CASE sealed ->> 'ticket' WHEN '' THEN 0 WHEN likely THEN 2 ELSE 4 END);
END $$;

-- The seal that an event belongs to: that of its entry, or with none the last before a commit.
CREATE OR REPLACE FUNCTION rove.seal_of(of_transaction text, entry text) RETURNS TABLE (id bigint, token text) LANGUAGE sql STABLE AS $$
    (SELECT id, token FROM rove.relay_seals WHERE call = entry AND kind IN ('commit', 'savepoint') AND transaction = of_transaction LIMIT 1)
    UNION ALL
    (SELECT id, token FROM rove.relay_seals WHERE entry IS NULL AND transaction = of_transaction AND kind = 'commit' ORDER BY id DESC LIMIT 1)
$$;

-- Gives rove.notes the events of these transactions' tickets and probes, and deletes the seals that no event needs.
-- One that only may follow events refers to a ticket with them all, and a transaction's later exports to its first, so that many take no quadratic room.
CREATE OR REPLACE FUNCTION rove.note_seals(transactions text[]) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
BEGIN
    IF current_setting('transaction_read_only')::boolean OR NOT EXISTS (SELECT FROM rove.relay_seals WHERE transaction = ANY (transactions)) THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock(x'726f7665fffffffe'::bigint); -- one relay at a time
    PERFORM set_config('synchronous_commit', 'off', true); -- what a crash takes back is done again

    WITH fresh AS (
        UPDATE rove.relay_seals SET noted = true WHERE transaction = ANY (transactions) AND NOT noted RETURNING id, transaction, call, kind, ticket
    ), holders AS (
        SELECT *, kind = 'export' OR kind = 'commit' AND id = max(id) FILTER (WHERE kind IN ('commit', 'savepoint')) OVER (PARTITION BY transaction) AS has_all,
            CASE WHEN kind = 'export' AND row_number() OVER exports > 4 THEN first_value(ticket) OVER exports END AS same_as,
            kind = 'entry' AND count(*) OVER (PARTITION BY transaction, call) > 1 AS has_none,
            concat('?', substring(first_value(ticket) OVER (PARTITION BY transaction ORDER BY id) FROM '(db[.][^/]+/)[^/]+$'), '+?', split_part(transaction, '/', 1)) AS whole
        FROM fresh WINDOW exports AS (PARTITION BY transaction, kind ORDER BY id)
    ), events AS (
        SELECT transaction, entity, key, source, seq, CASE WHEN of_sql THEN 3 ELSE 2 END AS mark, (SELECT id FROM rove.seal_of(transaction, entry)) AS seal
        FROM rove.outbox WHERE transaction = ANY (ARRAY(SELECT DISTINCT transaction FROM fresh))
    ), unsure AS (
        SELECT * FROM holders WHERE NOT has_all AND NOT has_none AND transaction IN (SELECT transaction FROM events)
    )
    INSERT INTO rove.relay_new_notes
    SELECT ticket, entity, key, source, seq, mark FROM holders JOIN events USING (transaction) WHERE has_all AND same_as IS NULL
    UNION ALL SELECT ticket, '', '', same_as, mark, mark FROM holders, generate_series(2, 3) mark
        WHERE same_as IS NOT NULL AND transaction IN (SELECT transaction FROM events)
    UNION ALL SELECT ticket, entity, key, source, seq, mark FROM holders JOIN events ON seal = id WHERE NOT has_all
    UNION ALL SELECT ticket, '', '', whole, 1, 0 FROM unsure
    UNION ALL SELECT whole, entity, key, source, seq, 0 FROM (SELECT DISTINCT transaction, whole FROM unsure) w JOIN events USING (transaction)
    -- An empty note is stored too, since nobody answers for the database's name after a crash.
    UNION ALL SELECT ticket, '', '', '', 0, 0 FROM holders WHERE kind <> 'entry' AND transaction NOT IN (SELECT transaction FROM events)
    ON CONFLICT DO NOTHING;

    DELETE FROM rove.relay_seals WHERE transaction = ANY (ARRAY(
        SELECT t FROM unnest(transactions) t WHERE NOT EXISTS (SELECT FROM rove.outbox WHERE transaction = t)));
END $$;
