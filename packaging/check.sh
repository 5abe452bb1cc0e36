#!/bin/sh
# Builds this machine's archive, and checks it as someone without the source gets it.
set -eu
cd "$(dirname "$0")/.."

source=$PWD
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
	[ ! -e journal ] || echo "the archive holds the journal"
	grep -qx '## Known issues' README.md || echo "the archive's README has no known issues"
	grep -o '(journal/bug-[^)]*' "$source/README.md" | sed 's/.*bug-//; s/\.md.*//' | while read -r issue; do
		grep -qF -- "$issue" README.md || echo "the archive's README lacks the known issue $issue"
	done
	for unit in *.service; do
		sed "s|^\(Exec[A-Za-z]*=\)lanternpost |\1$PWD/lanternpost |" "$unit" >"$DIST/$unit"
		systemd-analyze verify --man=no "$DIST/$unit" 2>&1 || echo "$unit fails verification"
	done
	find . -name '*.md' | while read -r page; do
		grep -o '](\([^)#:]*\)[)#]' "$page" | sed 's/^](//; s/.$//' | while read -r link; do
			[ -e "$(dirname "$page")/$link" ] || echo "$page links to $link, which is not in the archive"
		done
	done
)
[ -z "$faults" ] || { echo "$faults"; exit 1; }
