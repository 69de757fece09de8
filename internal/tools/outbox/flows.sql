-- What only the client libraries of 4e200e32 and 5a0151f3 use. They keep their flow in a local setting, and write no seal.

-- A ticket names a client library's transaction, and is the source of a reference. The local setting rove.flow has words: the tokens
-- that SQL's events follow, and then the tickets. One from a savepoint has its id after a colon, and is dropped once that is released.
CREATE OR REPLACE FUNCTION rove.flow() RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    setting text := nullif(current_setting('rove.flow', true), '');
    held    text[];
BEGIN
    IF strpos(setting, ':') > 0 THEN
        held := ARRAY(SELECT transactionid::text FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'transactionid') || ''::text;
        SELECT set_config('rove.flow', string_agg(word, ' ' ORDER BY place), true) INTO setting
        FROM unnest(string_to_array(setting, ' ')) WITH ORDINALITY AS words(word, place) WHERE split_part(word, ':', 2) = ANY (held);
    END IF;
    RETURN string_to_array(setting, ' ');
END $$;

-- Gives an `after` to events of this transaction that SQL wrote with none, and returns how many.
-- It finds them by their place, since any scan would take predicate locks on other transactions' rows.
CREATE OR REPLACE FUNCTION rove.link(links text) RETURNS text LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    l record;
BEGIN
    FOR l IN SELECT * FROM json_to_recordset(rove.utf8(links)::json) AS list(place tid, after jsonb) LOOP
        -- No name can hold these quotes, and such an `after` names at most the key's earlier source, and the lack of a flow.
        UPDATE rove.outbox SET event = (
            SELECT overlay(event PLACING '"after" : ' || rove.joined((nullif(own[1], 'null')::jsonb - ('token ' || rove.no_flow()) - 'token unticketed')::json, l.after)::text
                FROM strpos(event, '"after" : ' || own[1]) FOR length('"after" : ' || own[1]))
            FROM regexp_match(event, '"after" : (null|[{][^}]*[}])') own)
        WHERE ctid = l.place;
        IF NOT FOUND THEN
            RAISE invalid_transaction_state USING MESSAGE = 'rove: a row of rove.outbox was changed before its commit';
        END IF;
    END LOOP;
    RETURN json_array_length(links::json);
END $$;

-- Joins a flow to a transaction that a client library has not begun itself, and returns the tickets that the flow holds after its commit.
--
-- That commit may only release a savepoint, and deferred triggers then run later. So such a ticket has only the events of its
-- savepoint. The flow also holds one for the whole transaction, which has a + and whose events it only may follow.
CREATE OR REPLACE FUNCTION rove.enter(given text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    token  text := given::json ->> 'token';
    call   text := '?' || (given::json ->> 'call');
    writer text := concat('?', rove.database(), '/', given::json ->> 'process');
    flow   text[] := rove.flow();
    whole  text := substring(array_to_string(flow, ' ') FROM '[^ ]+[+][^ ]+');
    own    text := writer || call;
    fresh  text[] := '{}'; -- the tickets that have the events so far
    savepoint text;
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN
        RETURN '[]';
    END IF;
    -- This has no effect on an open transaction. The server tells the driver when it lapses, and so when the transaction ends.
    IF (given::json ->> 'flag')::boolean THEN
        PERFORM set_config('default_transaction_read_only', 'on', true);
    END IF;
    savepoint := rove.savepoint();
    IF whole IS NULL AND (flow IS NOT NULL OR savepoint IS NOT NULL) THEN
        whole := concat(writer, '@', hashtext(own) & 2147483647, '+', call);
        fresh := ARRAY[whole];
    END IF;
    IF cardinality(flow) > 8 THEN -- each event writes a row for each ticket
        own := NULL;
    ELSIF whole IS NOT NULL THEN
        own := writer || substring(whole FROM '@[0-9]+') || call;
    END IF;
    PERFORM pg_advisory_xact_lock_shared(rove.lock_of(coalesce(whole, own))), set_config('rove.flow', concat_ws(' ',
        concat_ws(',', CASE WHEN length(flow[1]) > 16384 THEN 'lost' ELSE flow[1] END, token), nullif(array_to_string(flow[2:], ' '), ''),
        fresh[1], own || coalesce(':' || savepoint, '')), true);

    IF savepoint IS NULL AND own IS NOT NULL THEN
        fresh := fresh || own;
    END IF;
    IF fresh <> '{}' AND current_setting('rove.written', true) <> '' THEN
        INSERT INTO rove.service_notes SELECT ticket, entity, key, source, seq, CASE ticket WHEN whole THEN 0 ELSE 3 END
        FROM unnest(fresh) ticket, json_to_recordset(rove.uncommitted()) AS e(entity text, key text, source text, seq bigint);
        PERFORM rove.link(json_agg(json_build_object('place', unlinked, 'after', json_build_object('token ' || token, 1)))::text)
        FROM json_to_recordset(rove.uncommitted()) AS e(unlinked tid) WHERE unlinked IS NOT NULL AND flow IS NULL HAVING count(*) > 0;
    END IF;
    RETURN to_json(array_remove(ARRAY[own, whole], NULL));
END $$;

-- The transaction's id, and the events that a commit would publish. Given an id, it fails in any other transaction.
-- A rollback to an open savepoint would give its events' numbers to others, so a reference to a ticket stands for each of those.
CREATE OR REPLACE FUNCTION rove.pending(transaction_id text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    id      text := pg_current_xact_id_if_assigned();
    events  json := rove.uncommitted();
    tickets text[] := coalesce((rove.flow())[2:], '{}');
BEGIN
    IF transaction_id::json #>> '{}' NOT IN ('', coalesce(id, '')) THEN
        RAISE invalid_transaction_state USING MESSAGE = 'rove: the events were written in another transaction, or in none';
    END IF;
    IF tickets <> '{}' AND current_setting('rove.nested', true) = 'true' THEN
        -- Only a write can show that no savepoint is open.
        IF (CASE WHEN current_setting('transaction_read_only')::boolean THEN true ELSE rove.savepoint() IS NOT NULL END) THEN
            SELECT json_agg(CASE WHEN e ? 'revocable' THEN e || jsonb_build_object('source', coalesce(e ->> 'revocable', tickets[1]), 'seq', 3) ELSE e END ORDER BY place)
            INTO events FROM jsonb_array_elements(events::jsonb) WITH ORDINALITY AS list(e, place);
        END IF;
    END IF;
    RETURN rove.utf8(json_build_object('transaction', id, 'events', events, 'tickets', tickets)::text);
END $$;
