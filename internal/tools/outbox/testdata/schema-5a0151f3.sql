-- rove's outbox, for PostgreSQL 13 or later. Running this again changes nothing, and running it over an earlier release's keeps the rows.
DO $outbox$ BEGIN

PERFORM pg_advisory_xact_lock(x'726f7665ffffffff'::bigint); -- one run at a time
PERFORM FROM pg_catalog.pg_am LIMIT 0; -- a table's lock renews the cached catalog, which an advisory lock does not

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
-- server or its xmin then differs from what it recorded, and the key goes on under a new source.
CREATE OR REPLACE FUNCTION rove.next_number(entity text, key text) RETURNS rove.keys LANGUAGE plpgsql AS $$
DECLARE
    here   text := concat(extract(epoch FROM pg_postmaster_start_time()), '/', (SELECT oid FROM pg_database WHERE datname = current_database()));
    taken  record;
BEGIN
    INSERT INTO rove.keys AS k (entity, key, server, writer)
    VALUES (rove.indexed(next_number.entity), rove.indexed(next_number.key), here, pg_current_xact_id()::xid)
    ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET server = here, writer = excluded.writer, written = now(), written_before = k.written,
        source = CASE WHEN k.server = here AND k.writer = k.xmin THEN k.source ELSE excluded.source END,
        seq    = CASE WHEN k.server = here AND k.writer = k.xmin THEN k.seq + 1 ELSE 1 END,
        ended  = CASE WHEN k.server = here AND k.writer = k.xmin THEN k.ended ELSE k.ended || jsonb_build_object('source', k.source, 'seq', k.seq) END
    RETURNING k AS latest, k.writer = k.xmin AS stamped INTO taken;
    IF NOT taken.stamped THEN -- a savepoint has an id of its own, which shows only in a row that it wrote
        INSERT INTO rove.keys AS k SELECT (taken.latest).* ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET writer = k.xmin
        RETURNING k AS latest, true AS stamped INTO taken;
        PERFORM set_config('rove.nested', 'true', true); -- for rove.pending and rove.hand_over
    END IF;
    -- The first release's rove.latest finds a long name only in a spare row, which an index may have no room for. That release took no such name.
    IF ((taken.latest).entity, (taken.latest).key) <> (entity, key) AND now() < rove.spares_until() THEN
        BEGIN
            INSERT INTO rove.keys (entity, key, source, seq, writer)
            VALUES (next_number.entity, next_number.key, (taken.latest).source, (taken.latest).seq, '0')
            ON CONFLICT ON CONSTRAINT keys_pkey DO UPDATE SET seq = excluded.seq;
        EXCEPTION WHEN program_limit_exceeded THEN
        END;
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

-- The names whose transactions are all here: this run's, and those of the last few that ended cleanly. It records this run.
CREATE OR REPLACE FUNCTION rove.names() RETURNS text[] LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('transaction_read_only')::boolean THEN -- as on a standby
        RETURN ARRAY[rove.database()];
    END IF;
    INSERT INTO rove.runs (started) SELECT pg_postmaster_start_time() EXCEPT SELECT started FROM rove.runs WHERE writer = xmin;
    RETURN ARRAY(SELECT rove.name_of(started) FROM (
        SELECT started FROM rove.runs WHERE writer = xmin GROUP BY 1 ORDER BY started <> pg_postmaster_start_time(), started DESC LIMIT 8) latest);
END $$;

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

-- The advisory lock that shows a relay that a ticket's transaction is open. A transaction's later tickets name one that they share.
CREATE OR REPLACE FUNCTION rove.lock_of(ticket text) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
    SELECT x'726f766500000000'::bigint + coalesce(substring(ticket FROM '@([0-9]+)')::int, hashtext(ticket) & 2147483647)
$$;

-- Whether a client library has marked the running statement, so that its events have a flow even where no ticket names it.
-- A statement may be long and have many events, so it is searched once.
CREATE OR REPLACE FUNCTION rove.is_wrapped() RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    began text := encode(timestamptz_send(statement_timestamp()), 'hex');
    known text := current_setting('rove.wrapped', true);
    mark  text := '/*' || 'rove*/'; -- in parts, or a migration that has this text would be marked
BEGIN
    IF substr(known, 2) IS DISTINCT FROM began THEN
        known := set_config('rove.wrapped', concat(strpos(current_query(), mark) > 0 IS TRUE, began), true);
    END IF;
    RETURN left(known, 1);
END $$;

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
    given    boolean := after IS NOT NULL;
    -- A client library's `after` is an object, and has its flow already.
    of_sql   boolean := NOT given OR json_typeof(after) = 'string' OR pg_trigger_depth() > 0;
    flow     text[] := rove.flow();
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
            CASE WHEN after #>> '{}' ~ 'r2[.]|r1[.]A.AFAHJlZnMA' THEN substring(flow[2] FROM '^[^/]+/') END), 1);
    ELSIF of_sql AND flow IS NOT NULL THEN
        after := rove.joined(after, jsonb_build_object('token ' || flow[1], 1));
    ELSIF NOT given AND rove.is_wrapped() THEN
        after := '{"token unticketed": 1}'; -- which makes it unsure, unless rove.link gives it its flow
    END IF;

    latest := rove.next_number(entity, key);
    entry := jsonb_build_object('entity', entity, 'key', key, 'source', latest.source, 'seq', latest.seq);
    IF concat(current_setting('rove.closed', true), current_setting('rove.ticket', true)) <> '' THEN
        after := rove.during_commit(entry, earlier, after);
    END IF;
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
    INSERT INTO rove.outbox (entity, key, source, seq, event)
    VALUES (append.entity, append.key, latest.source, latest.seq, translate(line, E'\r\n', '  '))
    RETURNING ctid INTO place;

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

-- The token that follows one event.
CREATE OR REPLACE FUNCTION rove.token_of(entity text, key text, source text, seq bigint) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    e     bytea := convert_to(entity, 'UTF8');
    k     bytea := convert_to(key, 'UTF8');
    s     bytea := convert_to(source, 'UTF8');
    token bytea := decode('00', 'hex') || rove.varint(2 * length(e)) || e || rove.varint(length(k)) || k
        || decode('0001', 'hex') || rove.varint(2 * length(s)) || s || rove.varint(seq);
BEGIN
    RETURN 'r1.' || translate(encode(token || rove.crc32(token), 'base64'), E'+/=\n', '-_');
END $$;

-- Writes one event as rove.append does, and returns the token that follows it, the given token and the transaction's flow.
-- Of those it drops the key's last event, for which this one stands. Past 128 KiB, a lossy token takes their place.
CREATE OR REPLACE FUNCTION rove.write(entity text, key text, type text, attrs json DEFAULT NULL, after json DEFAULT NULL)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    latest rove.keys := rove.append(entity, key, type, attrs, after);
    past   text := nullif(concat_ws(',', CASE json_typeof(after) WHEN 'string' THEN after #>> '{}' END, (rove.flow())[1]), '');
BEGIN
    IF past IS NOT NULL THEN
        SELECT string_agg(DISTINCT part, ',') INTO past
        FROM unnest(array_remove(string_to_array(past, ','), rove.token_of(entity, key, latest.source, latest.seq - 1))) part;
    END IF;
    RETURN concat_ws(',', CASE WHEN length(past) > 131072 THEN 'r1.ARvfBaU' ELSE past END, rove.token_of(entity, key, latest.source, latest.seq));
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
    PERFORM set_config('rove.closed', '', true); -- see rove.is_closed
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

-- Gives an `after` to events of this transaction that SQL wrote with none, and returns how many.
-- It finds them by their place, since any scan would take predicate locks on other transactions' rows.
CREATE OR REPLACE FUNCTION rove.link(links text) RETURNS text LANGUAGE plpgsql SET enable_seqscan = off AS $$
DECLARE
    l record;
BEGIN
    FOR l IN SELECT * FROM json_to_recordset(rove.utf8(links)::json) AS list(place tid, after jsonb) LOOP
        -- No name can hold these quotes, and such an `after` names at most the key's earlier source, and the lack of a flow.
        UPDATE rove.outbox SET event = (
            SELECT overlay(event PLACING '"after" : ' || rove.joined((nullif(own[1], 'null')::jsonb - 'token unticketed')::json, l.after)::text
                FROM strpos(event, '"after" : ' || own[1]) FOR length('"after" : ' || own[1]))
            FROM regexp_match(event, '"after" : (null|[{][^}]*[}])') own)
        WHERE ctid = l.place;
        IF NOT FOUND THEN
            RAISE invalid_transaction_state USING MESSAGE = 'rove: a row of rove.outbox was changed before its commit';
        END IF;
    END LOOP;
    RETURN json_array_length(links::json);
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
    RETURN rove.utf8(json_build_object('transaction', id, 'events', events, 'tickets', tickets,
        'deleted', current_setting('rove.deleted', true) IS NOT DISTINCT FROM 'true')::text);
END $$;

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

END $outbox$;
