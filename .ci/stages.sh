# The stages of .ci/run. None depends on another.
# shellcheck shell=bash

tools=${XDG_CACHE_HOME:-$HOME/.cache}/rove-ci
lint_version=v2.15.0
lint=$tools/$lint_version/golangci-lint
modules=$(git ls-files '*go.mod' | xargs -n1 dirname)
packages=$(git ls-files '*package-lock.json' | xargs -n1 dirname)
releases="fd5eef8 160ee38 bb9736ec 4e200e32 5a0151f3 13add524"
# The oldest release line that the Node.js client supports, and the newest, whose fetch speaks HTTP/2.
node_versions="20 26"

# The oldest Python that its client supports.
old_python=$tools/python-3.11

# runs_client DIR says whether an environment, perhaps from an earlier run, has what the Python client needs.
runs_client() { "$1/bin/python" -c 'import cryptography' 2>/dev/null; }

# install_python DIR PACKAGE... makes an environment for the Python client's checks and tests.
install_python() { runs_client "$1" || micromamba create -q -y -p "$1" -f clients/python/environment.yml "${@:2}"; }

install_tools() {
	[ -x "$lint" ] || GOBIN=$(dirname "$lint") go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$lint_version"

	# The tests of `rove forward`, the alert rules, the outbox and the web page skip without these.
	local missing=()
	command -v prometheus-alertmanager >/dev/null || missing+=(prometheus-alertmanager)
	command -v promtool >/dev/null || missing+=(prometheus)
	command -v kcat >/dev/null || missing+=(kcat)
	command -v chromium >/dev/null || missing+=(chromium)
	command -v uwsgi_python3 >/dev/null || missing+=(uwsgi-plugin-python3)
	dpkg -s python3-cryptography >/dev/null 2>&1 || missing+=(python3-cryptography)
	command -v npm >/dev/null || missing+=(npm)
	ls /usr/lib/postgresql/*/bin/initdb >/dev/null 2>&1 || command -v initdb >/dev/null || missing+=(postgresql)
	[ -x /usr/sbin/pgbouncer ] || command -v pgbouncer >/dev/null || missing+=(pgbouncer)
	for package in $(clients/java/build.sh packages); do
		dpkg -s "$package" >/dev/null 2>&1 || missing+=("$package")
	done
	if [ ${#missing[@]} -gt 0 ]; then
		apt-get update -qq
		DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}" >/dev/null
	fi
	for package in $packages; do
		(cd "$package" && npm ci --no-audit --no-fund)
	done
	install_python "$old_python" python=3.11
}

# build_release COMMIT builds it as this repository's history has it.
build_release() {
	[ ! -x "$tools/rove-$1" ] || return 0
	local source
	source=$(mktemp -d)
	git archive "$1" | tar -x -C "$source"
	go build -C "$source" -o "$tools/rove-$1" ./cmd/rove
	rm -r "$source"
}

collector=$tools/collector-v0.165.0

build_collector() {
	[ ! -x "$collector/build/otelcol" ] || return 0
	GOBIN=$collector go install go.opentelemetry.io/collector/cmd/builder@v0.165.0
	env -C "$collector" ./builder --config "$PWD/.ci/collector.yaml"
}

# What the stages on real nodes would compile beside each other's nodes.
stage_builds() {
	local builds=()
	for release in $releases; do build_release "$release"; done &
	builds+=($!)
	build_collector &
	builds+=($!)
	for module in $modules; do go list -C "$module" -export -test ./...; done >/dev/null
	go list -export -test -race "${racing[@]}" ./cmd/rove >/dev/null
	for module in contrib/*/; do go list -C "$module" -export -test -race ./...; done >/dev/null
	for build in "${builds[@]}"; do wait "$build"; done
}

stage_lint() {
	"$old_python/bin/ruff" check
	"$old_python/bin/ruff" format --check
	(cd clients/python && "$old_python/bin/mypy" --strict)
	"$old_python/bin/mypy" --strict bench/fleet
	for package in $packages; do
		(cd "$package" && npm run check)
	done
	for module in $modules; do
		(cd "$module" && "$lint" run --allow-parallel-runners ./...)
	done
}

stage_quick() { .ci/quick; }

# The next stages together run `go test` on every package. The cache does not see changes to a binary that a test builds, and the linter vets.
all_tests=(-count=1 -timeout 80m -vet=off)
computing=(./internal/{base,engine,model,protocol,verify/logmodel,verify/votermodel}/...)

# on_real_nodes runs such tests a few at a time.
on_real_nodes() { ROVE_PYTHON=${newest_python:-$old_python}/bin/python go test "${all_tests[@]}" -p $(($(nproc) / 4 + 1)) -parallel $(($(nproc) / 3 + 2)) "$@"; }

stage_computing() { go test "${all_tests[@]}" "${computing[@]}"; }
stage_simulator() { go test "${all_tests[@]}" ./internal/verify/sim; }
stage_scenarios() { go test "${all_tests[@]}" ./internal/verify/audit/scenario; }
stage_e2e() { on_real_nodes ./internal/verify/e2e; }
stage_clients() { on_real_nodes ./clients; }
stage_kit() { on_real_nodes ./clients/kit; }

stage_packages() {
	local others
	mapfile -t others < <(go list ./... | grep -vxFf <(go list "${computing[@]}" ./internal/verify/{sim,audit/scenario,e2e} ./clients ./clients/kit))
	on_real_nodes "${others[@]}"
}

# Those under contrib run with the race detector.
stage_modules() {
	for module in $modules; do
		[[ $module = . || $module = contrib/* ]] || (cd "$module" && on_real_nodes ./...)
	done
}

# The simulator's short scripts under a second random stream. To a random test, that would be only more seeds.
stage_stream() { go test "${all_tests[@]}" -short ./internal/verify/sim -skip '^TestRandom' -stream 1; }

# kit_of LANGUAGES runs the client kit's cases of some languages, and its random programs between those and Go.
kit_of() {
	KIT_LANGUAGES=$1 on_real_nodes ./clients/kit -skip TheirTrueOrder &&
		KIT_LANGUAGES=Go,$1 on_real_nodes ./clients/kit -run TheirTrueOrder
}

stage_nodejs() {
	for version in $node_versions; do
		local node=$tools/node-$version
		[ -x "$node/bin/node" ] || micromamba create -q -y -p "$node" -c conda-forge "nodejs=$version"
		(export PATH=$node/bin:$PATH && npm test --prefix clients/node && kit_of Node.js)
	done
}

# Other stages run the Python client on the oldest Python, against every other language. This is the newest.
stage_python() {
	local newest_python=$tools/python-3.14
	install_python "$newest_python" python=3.14
	on_real_nodes ./clients -run ThePythonClient
	kit_of Python,asyncio
}

stage_java() { clients/java/build.sh check; }

# The tests of `rove connect` that need a real SDK, Collector or consumer, and the example in four languages.
stage_connect() {
	local python=$tools/connect-python
	runs_client "$python" || micromamba create -q -y -p "$python" -c conda-forge python=3.12 \
		cryptography opentelemetry-sdk opentelemetry-exporter-otlp-proto-http psycopg python-confluent-kafka
	build_collector
	export ROVE_CONNECT_PYTHON=$python/bin/python ROVE_COLLECTOR=$collector/build/otelcol
	go test "${all_tests[@]}" ./internal/tools/connect -run Collector
	go test "${all_tests[@]}" ./examples/checkout
}

# Other stages run the PostgreSQL source on the machine's server. This is the newest, which runs as nobody and so can't live under $HOME.
stage_postgres() {
	local server=${TMPDIR:-/tmp}/rove-ci-postgresql-18
	[ -x "$server/bin/initdb" ] || micromamba create -q -y -p "$server" -c conda-forge postgresql=18
	ROVE_POSTGRES_BIN=$server/bin on_real_nodes ./internal/tools/connect/postgres
}

# The Helm chart on a real control plane. Its pods run as processes under chroot, which needs root.
stage_kubernetes() {
	export ROVE_KUBERNETES=$tools/kubernetes/bin
	[ -x "$ROVE_KUBERNETES/helm" ] ||
		micromamba create -q -y -p "$tools/kubernetes" -c conda-forge kubernetes-server=1.34 kubernetes-client=1.34 kubernetes-helm=4 etcd
	go test "${all_tests[@]}" ./internal/verify/kubetest
}

# The packages that start goroutines. The protocol and the engine's other packages have none.
racing=(./client ./internal/{server,sys,storage,tools}/... ./internal/engine/check ./internal/cli)

stage_races() {
	for module in contrib/*/; do
		(cd "$module" && on_real_nodes -race ./...)
	done
	on_real_nodes -race -short "${racing[@]}"
	# Package node has its goroutines only in a running cluster, where a node that meets a race exits and fails the test.
	go build -race -o "$tools/rove-race" ./cmd/rove
	ROVE_BINARY=$tools/rove-race GORACE=halt_on_error=1 go test "${all_tests[@]}" ./internal/verify/e2e -run 'SecretsChange|HearsNoPeer|Handover|Crowd|TokenTLS'
}

# Upgrades under load from each release, and from a cluster of the last one whose own upgrade was never finalized.
stage_upgrades() {
	local status=0
	for release in $releases; do
		build_release "$release"
		on_real_nodes ./internal/verify/e2e -run 'Upgrade|DoNotMix|Finaliz' -released-binary "$tools/rove-$release" || status=1
	done
	on_real_nodes ./internal/verify/e2e -run 'Finaliz' -released-binary "$tools/rove-13add524" -founding-binary "$tools/rove-5a0151f3" || status=1
	return $status
}

# The binary and the libraries, installed outside the checkout.
stage_installed() { for way in git package; do .ci/installed/run $way "$old_python/bin/python"; done; }

# The checkers must find bugs that are planted: the models in their mutants, and the audit in real nodes.
stage_mutants() { go test "${all_tests[@]}" ./internal/verify/logmodel ./internal/verify/votermodel -run Mutants -mutate; }
stage_audit() { go test "${all_tests[@]}" -parallel 2 ./internal/verify/sim -run AuditFinds -audit; }
