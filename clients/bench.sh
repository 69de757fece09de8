#!/usr/bin/env bash
# Times `emit` in Python, Node.js and Java at once, each with a local cluster and four cores of its own.
# Run it from the repository's root, on twelve quiet cores from FIRST_CORE on, after `npm ci` in clients/node.
# With ROVE_SPOOL=off no node drains the rings. ROVE_PYTHON may name an interpreter that has `cryptography`.
set -euo pipefail
out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
go build -o "$out/rove" ./cmd/rove
clients/node/node_modules/.bin/tsc -p clients/node
javac -encoding UTF-8 -d "$out/classes" -sourcepath clients/java/src/main/java clients/java/src/test/java/rove/client/Benchmark.java
echo '{entity: parcel, rules: [{name: paid-first, when: released, require: paid}]}' >"$out/rules.yaml"

# measure NAME CORE COMMAND...
measure() {
	local first=$((${FIRST_CORE:-0} + $2)) url
	exec 3< <(exec taskset -c "$((first + 2)),$((first + 3))" "$out/rove" up --port 0 --rules "$out/rules.yaml" 2>/dev/null)
	url=$(head -1 <&3 | grep -o 'http://[0-9.:]*' | paste -sd,)
	ROVE_URL=$url taskset -c "$first,$((first + 1))" "${@:3}" | sed "s/^/$1: /" >"$out/$1.txt" || true
	kill $! && wait $!
}

PYTHONPATH=clients/python/src measure Python 0 "${ROVE_PYTHON:-python3}" clients/python/bench.py &
measure Node.js 4 node clients/node/dist/test/bench.js &
measure Java 8 java -cp "$out/classes" rove.client.Benchmark &
wait
cat "$out"/*.txt
