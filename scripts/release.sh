#!/bin/sh
# Builds a release archive in dist/ for each OS/ARCH given, or for this machine.
#   scripts/release.sh [linux/amd64 darwin/arm64 ...]
# VERSION overrides the name that git gives, and DIST the output directory.
set -eu
cd "$(dirname "$0")/.."

version=${VERSION:-$(git describe --tags --match 'v[0-9]*' --always --dirty)}
dist=${DIST:-dist}
[ $# -gt 0 ] || set -- "$(go env GOOS)/$(go env GOARCH)"
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$dist"

# Copies the licence files of everything that is linked in.
copy_licences() {
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/rove >"$stage/modules"
	echo "go $(go env GOROOT)" >>"$stage/modules"
	sort -u "$stage/modules" | while read -r module dir; do
		mkdir -p "$1/$module"
		find "$dir/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) \
			-exec cp {} "$1/$module/" \;
	done
}

for platform; do
	export GOOS="${platform%/*}" GOARCH="${platform#*/}" CGO_ENABLED=0
	name=rove-$version-$GOOS-$GOARCH
	go build -trimpath -ldflags "-s -w -X rove.example/rove/internal/cli.release=$version" -o "$stage/$name/rove" ./cmd/rove
	cp -R LICENSE README.md docs deploy "$stage/$name/"
	copy_licences "$stage/$name/licences"
	tar -czf "$dist/$name.tar.gz" -C "$stage" "$name"
	echo "$dist/$name.tar.gz"
done

cd "$dist"
if command -v sha256sum >/dev/null; then sha256sum rove-*.tar.gz; else shasum -a 256 rove-*.tar.gz; fi >SHA256SUMS
