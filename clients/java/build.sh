#!/usr/bin/env bash
# Builds and checks the Java client with Debian's packages. Its users need only pom.xml.
#
#   build.sh packages        names those packages
#   build.sh compile DIR     compiles the client and its tests into DIR, and prints the class path
#   build.sh check [ARGS]    also runs Checkstyle and JUnit, with any arguments for that, and builds the POM
#   build.sh bench           times emit against a node at ROVE_URL
set -euo pipefail
cd "$(dirname "$0")"

packages=(openjdk-17-jdk-headless checkstyle junit5 libgoogle-gson-java libjakarta-annotation-api-java libjakarta-servlet-api-java
	libjsr305-java libokhttp-java libpostgresql-jdbc-java libtomcat10-embed-java
	maven libmaven-{compiler,jar,resources}-plugin-java libsurefire-java)

class_path() {
	for name in "$@"; do
		# Exit status 3 tells a Go test to skip.
		[ -e "/usr/share/java/$name.jar" ] || { echo "$name.jar is missing: apt-get install ${packages[*]}" >&2 && exit 3; }
		printf '/usr/share/java/%s.jar:' "$name"
	done
}

compile() {
	local main tests flags=(--release 17 -encoding UTF-8 -Xlint:all -Werror -proc:none -d "$1" -J-XX:TieredStopAtLevel=1)
	main=$(class_path jakarta-servlet-api okhttp okio jsr305) || exit
	tests=$(class_path tomcat10-embed-core jakarta-annotation-api okhttp okio jsr305 gson postgresql apiguardian-api opentest4j \
		junit-jupiter-{api,params} junit-platform-commons)$1 || exit
	javac "${flags[@]}" -Xdoclint:all,-missing -cp "${main%:}" src/main/java/rove/client/*.java >&2 || exit
	# The manifests of these jars name optional others, of which "path" would warn.
	javac "${flags[@]}" -Xlint:-path -cp "$tests" src/test/java/rove/client/*.java >&2 || exit
	echo "$tests"
}

case ${1:-} in
packages) echo "${packages[*]}" && exit ;;
compile) compile "$2" && exit ;;
check | bench) ;;
*) sed -n '4,7s/^# *//p' build.sh >&2 && exit 2 ;;
esac

out=$(mktemp -d)
trap 'rm -r "$out"' EXIT
classes=$(compile "$out")
if [ "$1" = bench ]; then
	java -cp "$classes" rove.client.Benchmark
	exit
fi
checkstyle -c checkstyle.xml src
runner=$(class_path junit-jupiter-engine junit-platform-{console,engine,launcher,reporting} opentest4j-reporting-{events,schema} picocli univocity-parsers)
java -ea -cp "$runner$classes" org.junit.platform.console.ConsoleLauncher --scan-class-path "$out" --fail-if-no-tests \
	--disable-banner --disable-ansi-colors --config junit.jupiter.execution.timeout.default=120s "${@:2}"

cp -r pom.xml src "$out"
mvn -q -B --offline -f "$out/pom.xml" -Dmaven.repo.local=/usr/share/maven-repo package
