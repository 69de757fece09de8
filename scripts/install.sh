#!/bin/sh
# Installs rove from any git URL or path, into GOBIN (by default ~/go/bin).
#   install.sh GIT_URL [BRANCH, TAG OR COMMIT]
set -eu
[ $# -ge 1 ] || { echo "usage: $0 GIT_URL [BRANCH, TAG OR COMMIT]" >&2; exit 2; }

clone=$(mktemp -d)
trap 'rm -rf "$clone"' EXIT
git clone --quiet -- "$1" "$clone"
cd "$clone"
[ $# -lt 2 ] || git checkout --quiet "$2" --
version=$(git describe --tags --match 'v[0-9]*' --always)
CGO_ENABLED=0 go install -trimpath -ldflags "-X rove.example/rove/internal/cli.release=$version" ./cmd/rove
echo "installed $(go list -f '{{.Target}}' ./cmd/rove)"
