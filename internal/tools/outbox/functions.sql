-- The functions that write events, and those that the client libraries call.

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

-- Takes a key's next number, and its lock.
--
-- A row that has come through a restart, a failover or a restore may be behind numbers that were given out. Its
-- server or its xmin then differs from what it recorded, and the key goes on under a new source. So it does when another
-- service writes it, since a source ends with its service's name. Monitors pay for sources, so a key's later ones have none.
CREATE OR REPLACE FUNCTION rove.next_number(entity text, key text) RETURNS rove.keys LANGUAGE plpgsql AS $$
DECLARE
    here    text := concat(extract(epoch FROM pg_postmaster_start_time()), '/', (SELECT oid FROM pg_database WHERE datname = current_database()), '/', rove.log());
    service text := left(regexp_replace(coalesce(current_setting('rove.service', true), ''), '[^A-Za-z0-9_.-]', '_', 'g'), 64);
    taken   record;
BEGIN
    INSERT INTO rove.keys AS k (entity, key, source, server, writer)
    VALUES (rove.indexed(next_number.entity), rove.indexed(next_number.key), concat(rove.new_source(), '@' || nullif(service, '')), here, pg_current_xact_id()::xid)
    ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET server = here, writer = excluded.writer, written = now(), written_before = k.written,
        (source, seq, ended) = (
            SELECT CASE WHEN goes_on THEN k.source WHEN named THEN excluded.source ELSE rove.new_source() END,
                CASE WHEN goes_on THEN k.seq + 1 ELSE 1 END,
                CASE WHEN goes_on THEN k.ended ELSE k.ended || jsonb_build_object('source', k.source, 'seq', k.seq) END
            FROM (SELECT jsonb_array_length(k.ended) < 100 AS named) n, LATERAL (
                SELECT k.server = here AND k.writer = k.xmin
                    AND (k.written = now() OR split_part(k.source, '@', 2) = CASE WHEN named THEN service ELSE '' END) AS goes_on) g)
    RETURNING k AS latest, k.writer = k.xmin AS stamped INTO taken;
    IF NOT taken.stamped THEN -- a savepoint has an id of its own, which shows only in a row that it wrote
        INSERT INTO rove.keys AS k SELECT (taken.latest).* ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET writer = k.xmin
        RETURNING k AS latest, true AS stamped INTO taken;
        PERFORM set_config('rove.nested', 'true', true); -- for rove.pending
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
        WITH named AS (SELECT * FROM jsonb_each(nullif(after::jsonb, 'null')) UNION ALL SELECT * FROM jsonb_each(other))
        SELECT json_object_agg(key, value) FROM (
            (SELECT DISTINCT ON (key) key, value FROM named WHERE key NOT LIKE 'token %' ORDER BY key, value DESC)
            UNION ALL SELECT 'token ' || string_agg(substr(key, 7), ','), '1' FROM named WHERE key LIKE 'token %' HAVING count(*) > 0
        ) latest);
END $$;

-- A restore makes rove.stored anew, so that it has another id than this.
IF to_regprocedure('rove.first_table()') IS NULL THEN
    EXECUTE format('CREATE FUNCTION rove.first_table() RETURNS oid LANGUAGE sql STABLE AS $$ SELECT %s::oid $$', to_regclass('rove.stored')::oid);
END IF;

-- The name under which this database's relays answer for its tickets. It changes at each start of the server, failover and restore, since a relay
-- could then take a transaction that happened elsewhere for one with no events. From inside, the start of a disk's copy looks like a restart.
CREATE OR REPLACE FUNCTION rove.name_of(started timestamptz) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN 'db.' || left(encode(sha256(convert_to(concat_ws(' ',
        rove.id(), (SELECT oid FROM pg_database WHERE datname = current_database()),
        (pg_control_system()).system_identifier, encode(timestamptz_send(started), 'hex'),
        greatest((pg_control_checkpoint()).timeline_id, (pg_control_recovery()).min_recovery_end_timeline),
        nullif(to_regclass('rove.stored')::oid, rove.first_table())), 'UTF8')), 'hex'), 12);
END $$;

CREATE OR REPLACE FUNCTION rove.database() RETURNS text LANGUAGE sql AS $$
    SELECT rove.name_of(pg_postmaster_start_time()) || CASE WHEN pg_is_in_recovery() THEN '_standby' ELSE '' END
$$;

-- The names whose transactions are all here: that of its probes, this run's, and those of the last few that ended cleanly. It records this run, and the database's home.
CREATE OR REPLACE FUNCTION rove.names() RETURNS text[] LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN -- as on a standby
        RETURN ARRAY[rove.database()];
    END IF;
    INSERT INTO rove.runs (started) SELECT pg_postmaster_start_time() EXCEPT SELECT started FROM rove.runs WHERE writer = xmin;
    INSERT INTO rove.homes (database, place, log) SELECT current_database(), rove.place(), rove.log()
    WHERE NOT EXISTS (SELECT FROM rove.homes WHERE database = current_database() AND place = (SELECT rove.place()));
    RETURN rove.name_of(NULL) || ARRAY(SELECT rove.name_of(started) FROM (
        SELECT started FROM rove.runs WHERE writer = xmin GROUP BY 1 ORDER BY started <> pg_postmaster_start_time(), started DESC LIMIT 8) latest);
END $$;

-- That function keeps its first owner, whichever role has made its tables since.
EXECUTE coalesce((SELECT format('GRANT INSERT ON rove.homes TO %s', proowner::regrole) FROM pg_proc
    WHERE oid = 'rove.names()'::regprocedure AND NOT has_table_privilege(proowner, 'rove.homes', 'INSERT')), '');

-- The advisory lock that shows a relay that a ticket's transaction is open. A transaction's later tickets name one that they share.
CREATE OR REPLACE FUNCTION rove.lock_of(ticket text) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
    SELECT x'726f766500000000'::bigint + coalesce(substring(ticket FROM '@([0-9]+)')::int, hashtext(ticket) & 2147483647)
$$;

-- The lossy token with the cause "SQL with no flow". It makes an event unsure, unless a seal gives that its flow.
CREATE OR REPLACE FUNCTION rove.no_flow() RETURNS text LANGUAGE sql IMMUTABLE AS $$
    SELECT 'r2.AwEwP2xvc3Q6U1FMIHdpdGggbm8gZmxvdz8wAn0l03E'
$$;

-- Writes one event, which follows the key's earlier ones here, those in `after`, and the transaction's flow.
-- A bad event fails the transaction, so that none commits without its event. It returns the key's row.
CREATE OR REPLACE FUNCTION rove.append(entity text, key text, type text, attrs json, after json) RETURNS rove.keys LANGUAGE plpgsql AS $$
DECLARE
    latest   rove.keys;
    line     text;
    place    tid;
    entry    jsonb;
    previous jsonb;
    ticket   text;
    given    boolean := coalesce(json_typeof(after), 'null') <> 'null';
    -- A client library's `after` is an object, and has its flow already.
    of_sql   boolean := NOT given OR json_typeof(after) = 'string' OR pg_trigger_depth() > 0;
    flow     text[] := rove.flow();
    probe    text := rove.latest_entry();
    earlier  int := coalesce(nullif(current_setting('rove.written', true), ''), '0');
    page     text := 'rove.written_' || earlier / 100;
BEGIN
    IF (entity <> '' AND key <> '' AND type <> '') IS NOT TRUE THEN
        RAISE invalid_parameter_value USING MESSAGE = 'rove: an event needs an entity, a key and a type';
    END IF;
    IF json_typeof(attrs) NOT IN ('object', 'null') THEN
        RAISE invalid_parameter_value USING MESSAGE = 'rove: the attributes are not a JSON object';
    END IF;
    -- The relay replaces a source of this form with what the tokens say of the key. A given one
    -- with references may have this very transaction's ticket, so the start of that tells the relay what to leave out.
    -- The pattern's second half starts a token whose references are in a clock with no entity, as an export has them.
    IF json_typeof(after) = 'string' OR NOT given AND flow IS NOT NULL THEN
        after := json_build_object('token ' || concat_ws(',', after #>> '{}', flow[1],
            CASE WHEN after #>> '{}' ~ 'r2[.]|r1[.]A.AFAHJlZnMA' THEN coalesce(substring(flow[2] FROM '^[^/]+/'), '?' || rove.database() || '/') END), 1);
    ELSIF of_sql AND flow IS NOT NULL THEN
        after := rove.joined(after, jsonb_build_object('token ' || flow[1], 1));
    ELSIF NOT given AND current_setting('rove.followed', true) IS DISTINCT FROM 'on' THEN
        after := json_build_object('token ' || rove.no_flow(), 1);
    END IF;

    latest := rove.next_number(entity, key);
    entry := jsonb_build_object('entity', entity, 'key', key, 'source', latest.source, 'seq', latest.seq);
    IF latest.written_before = now() THEN
        entry := entry || '{"again": true}'; -- for rove.latest: the key has an earlier event of this transaction
    END IF;
    IF latest.seq > 1 THEN
        previous := jsonb_build_object('source', latest.source, 'seq', latest.seq - 1);
    ELSIF latest.ended <> '[]' THEN
        previous := latest.ended -> -1;
        entry := entry || jsonb_build_object('previous', previous); -- for rove.latest
        after := rove.joined(after, jsonb_build_object(previous ->> 'source', previous -> 'seq'));
    END IF;

    line := json_build_object('entity', entity, 'key', key, 'type', type, 'source', latest.source, 'seq', latest.seq,
        'after', after, 'attrs', attrs, 'time', clock_timestamp());
    IF latest.written_before < now() - interval '1 second' THEN -- the cluster may have forgotten the key
        line := concat('{"idle": ', previous || jsonb_build_object('since', latest.written_before, 'until', now()), ', ', substr(line, 2));
    END IF;
    -- The conversion also refuses text that the relay could not read as UTF-8.
    IF octet_length(convert_to(line, 'UTF8')) > 262144 THEN
        RAISE program_limit_exceeded USING MESSAGE = 'rove: an event passes the limit of 262144 bytes';
    END IF;
    INSERT INTO rove.outbox (entity, key, source, seq, event, transaction, entry, of_sql)
    VALUES (append.entity, append.key, latest.source, latest.seq, translate(line, E'\r\n', '  '), rove.transaction(), rove.call_of(probe), of_sql)
    RETURNING ctid INTO place;
    IF probe IS NOT NULL THEN
        PERFORM rove.store_entry(probe);
    END IF;

    FOREACH ticket IN ARRAY coalesce(flow[2:], '{}') LOOP
        INSERT INTO rove.service_notes
        SELECT split_part(ticket, ':', 1), append.entity, append.key, latest.source, latest.seq,
            CASE WHEN ticket LIKE '%+?%' THEN 0 WHEN given AND pg_trigger_depth() = 0 THEN 2 ELSE 3 END
        FROM pg_advisory_xact_lock_shared(rove.lock_of(ticket));
    END LOOP;
    IF of_sql AND flow IS NULL AND coalesce(after::text, 'null') ~ '^(null|[{][^}]*[}])$' THEN
        entry := entry || jsonb_build_object('unlinked', place); -- for rove.link
    END IF;

    IF latest.writer <> pg_current_xact_id()::xid THEN -- for rove.pending: a savepoint's event, and the first ticket that surely has it
        entry := entry || jsonb_build_object('revocable', substring(array_to_string(flow, ' ') || ' ' FROM ' ([^ +:]+)[ :]'));
    END IF;

    -- A local setting rolls back with a savepoint, and reading it takes no predicate lock.
    -- The list is cut into pages, since each addition copies one.
    PERFORM set_config(page, concat(current_setting(page, true), ',', entry), true),
        set_config('rove.written', (earlier + 1)::text, true);

    -- Else the relay could send an event that a crash then takes back.
    IF current_setting('synchronous_commit') = 'off' THEN
        PERFORM set_config('synchronous_commit', 'local', true);
    END IF;
    RETURN latest;
END $$;

CREATE OR REPLACE FUNCTION rove.varint(n bigint) RETURNS bytea LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF n < 128 THEN
        RETURN set_byte(decode('00', 'hex'), 0, n::int);
    END IF;
    RETURN set_byte(decode('00', 'hex'), 0, (n & 127)::int + 128) || rove.varint(n >> 7);
END $$;

-- The four bytes of a CRC-32, lowest first.
CREATE OR REPLACE FUNCTION rove.crc32(data bytea) RETURNS bytea LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    nibbles constant bigint[] := '[0:15]={0, 498536548, 997073096, 651767980, 1994146192, 1802195444, 1303535960, 1342533948,
        3988292384, 4027552580, 3604390888, 3412177804, 2607071920, 2262029012, 2685067896, 3183342108}';
    crc bigint := 4294967295;
BEGIN
    FOR n IN 0 .. length(data) - 1 LOOP
        crc := (crc >> 4) # nibbles[(crc # get_byte(data, n)) & 15];
        crc := (crc >> 4) # nibbles[(crc # (get_byte(data, n) >> 4)) & 15];
    END LOOP;
    data := int8send(crc # 4294967295);
    RETURN substr(data, 8, 1) || substr(data, 7, 1) || substr(data, 6, 1) || substr(data, 5, 1);
END $$;

-- The token that follows one event. Its flags are 1 if it is lossy, and otherwise 0.
CREATE OR REPLACE FUNCTION rove.token_of(entity text, key text, source text, seq bigint, flags int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    e     bytea := convert_to(entity, 'UTF8');
    k     bytea := convert_to(key, 'UTF8');
    s     bytea := convert_to(source, 'UTF8');
    token bytea := rove.varint(flags) || rove.varint(2 * length(e)) || e || rove.varint(length(k)) || k
        || decode('0001', 'hex') || rove.varint(2 * length(s)) || s || rove.varint(seq);
BEGIN
    RETURN 'r1.' || translate(encode(token || rove.crc32(token), 'base64'), E'+/=\n', '-_');
END $$;

-- Writes one event as rove.append does, and returns the token that follows it and the given token. Of that it drops the key's last event,
-- for which this one stands. Past 128 KiB, a lossy token takes its place. A flow that has yet to seal makes it lossy too.
CREATE OR REPLACE FUNCTION rove.write(entity text, key text, type text, attrs json DEFAULT NULL, after json DEFAULT NULL)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    latest rove.keys := rove.append(entity, key, type, attrs, after);
    past   text := nullif(concat_ws(',', CASE json_typeof(after) WHEN 'string' THEN after #>> '{}' END, (rove.flow())[1]), '');
    flags  int := (concat(rove.latest_entry(), current_setting('rove.tickets', true)) <> '')::int;
BEGIN
    IF past IS NOT NULL THEN
        SELECT string_agg(DISTINCT part, ',') INTO past
        FROM unnest(array_remove(string_to_array(past, ','), rove.token_of(entity, key, latest.source, latest.seq - 1, flags))) part;
    END IF;
    RETURN concat_ws(',', CASE WHEN length(past) > 131072 THEN 'r1.ARvfBaU' ELSE past END, rove.token_of(entity, key, latest.source, latest.seq, flags));
END $$;

-- rove.emit is rove.write. Where an earlier release made it, it still returns nothing, since a new type would fail the prepared statements of running programs.
IF pg_get_function_result(to_regprocedure('rove.emit(text, text, text, json, json)')) = 'void' THEN
    CREATE OR REPLACE FUNCTION rove.emit(entity text, key text, type text, attrs json DEFAULT NULL, after json DEFAULT NULL)
    RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM rove.append(entity, key, type, attrs, after); END';
ELSE
    CREATE OR REPLACE FUNCTION rove.emit(entity text, key text, type text, attrs json DEFAULT NULL, after json DEFAULT NULL)
    RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN rove.write(entity, key, type, attrs, after); END';
END IF;

-- The client libraries call the functions below. Each takes and returns JSON as text, which every driver can pass.

-- Writes events, locking their keys in a fixed order. It returns the transaction's id. An event that says `entered` needs a ticket.
CREATE OR REPLACE FUNCTION rove.emit_all(events text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    e record;
BEGIN
    FOR e IN
        SELECT * FROM json_to_recordset(rove.utf8(events)::json) AS list(entity text, key text, type text, attrs text, after json, entered boolean)
        ORDER BY list.entity COLLATE "C", list.key COLLATE "C"
    LOOP
        IF e.entered AND coalesce(current_setting('rove.flow', true), '') = '' THEN
            RAISE invalid_transaction_state USING MESSAGE = 'rove: an event is written in another transaction than the one that was begun for it, or in none';
        END IF;
        PERFORM rove.append(e.entity, e.key, e.type, nullif(e.attrs, '')::json, e.after);
    END LOOP;
    RETURN to_json(pg_current_xact_id()::text);
END $$;

-- The id of the open savepoint, or null outside any. It shows only in a row that the savepoint wrote.
CREATE OR REPLACE FUNCTION rove.savepoint() RETURNS text LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    probe record;
BEGIN
    INSERT INTO rove.probe DEFAULT VALUES RETURNING ctid AS place, xmin::text AS id INTO probe;
    DELETE FROM rove.probe WHERE ctid = probe.place;
    RETURN nullif(probe.id, pg_current_xact_id()::xid::text);
END $$;

-- The first number that this transaction has taken from a source, or null. It scans the outbox, so it is only for what RESET ALL has cleared from rove.uncommitted.
CREATE OR REPLACE FUNCTION rove.first_taken(of_source text) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    top bigint := pg_current_xact_id_if_assigned()::text;
BEGIN
    IF top IS NULL THEN
        RETURN NULL;
    END IF;
    -- A row that shows while its writer is in progress is this transaction's, or a savepoint's, whose id is higher.
    RETURN (SELECT min(seq) FROM (SELECT seq, (xmin::text::bigint - top) & 4294967295 AS later FROM rove.outbox WHERE source = of_source OFFSET 0) own
        WHERE CASE WHEN later < 2147483648 THEN pg_xact_status((top + later)::text::xid8) = 'in progress' END);
END $$;

-- The latest committed event of each of some keys.
CREATE OR REPLACE FUNCTION rove.latest(wanted text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(json_agg(committed), '[]') FROM (
            SELECT w.entity, w.key, coalesce(earlier.previous ->> 'source', own.source, k.source) AS source,
                coalesce((earlier.previous ->> 'seq')::bigint, unlisted.seq - 1, own.seq - 1, k.seq) AS seq
            FROM json_to_recordset(rove.utf8(wanted)::json) AS w(entity text, key text)
            CROSS JOIN LATERAL (SELECT * FROM rove.keys WHERE entity = rove.indexed(w.entity) AND key = rove.indexed(w.key) LIMIT 1) k
            LEFT JOIN (
                SELECT DISTINCT ON (entity, key) *
                FROM ROWS FROM (json_to_recordset(rove.uncommitted()) AS (entity text, key text, source text, seq bigint, previous jsonb, again boolean)) WITH ORDINALITY
                ORDER BY entity, key, ordinality
            ) own ON own.entity = w.entity AND own.key = w.key
            CROSS JOIN LATERAL (SELECT CASE WHEN own.again OR own.seq IS NULL AND k.written = now() THEN rove.first_taken(k.source) END AS seq OFFSET 0) unlisted
            CROSS JOIN LATERAL (SELECT CASE unlisted.seq WHEN 1 THEN k.ended -> -1 ELSE own.previous END AS previous) earlier
        ) committed WHERE seq > 0);
END $$;
