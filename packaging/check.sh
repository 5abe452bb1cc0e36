#!/bin/sh
# Builds this machine's archive, and checks it as someone without the source gets it.
set -eu
cd "$(dirname "$0")/.."

DIST=$(mktemp -d)
export DIST
trap 'rm -rf "$DIST"' EXIT
archive=$(packaging/release.sh check "$(go env GOOS)/$(go env GOARCH)")
tar -C "$DIST" -xzf "$archive"
cd "$DIST"/lanternpost-check-*/
./lanternpost version

faults=$(
	go version -m lanternpost | awk '$1 == "dep" { print $2, $3 }' | while read -r module; do
		grep -qF "======== $module: " THIRD-PARTY-NOTICES.txt || echo "no licence notice for $module"
	done
	find . -name '*.md' | while read -r page; do
		grep -o '](\([^)#:]*\)[)#]' "$page" | sed 's/^](//; s/.$//' | while read -r link; do
			[ -e "$(dirname "$page")/$link" ] || echo "$page links to $link, which is not in the archive"
		done
	done
)
[ -z "$faults" ] || { echo "$faults"; exit 1; }
