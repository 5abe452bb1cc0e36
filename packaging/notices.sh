#!/bin/sh
# Prints the licence notices of all that is linked into the program for $GOOS and $GOARCH.
# It fails if a module has none.
set -eu
cd "$(dirname "$0")/.."

# notices_in DIR... lists the notices that lie directly in those folders.
notices_in() {
	find "$@" -maxdepth 1 -type f ! -name '*.go' \( -iname 'licen[cs]e*' -o -iname '*.licen[cs]e' \
		-o -iname 'copying*' -o -iname 'copyright*' -o -iname 'notice*' -o -iname 'patents*' \) | LC_ALL=C sort
}

# show TITLE ROOT PACKAGE_DIR... prints those of the packages, and of every folder above them up to ROOT.
show() {
	title=$1 root=$2
	[ -n "$(notices_in "$root")" ] || { echo "$title has no licence file" >&2; exit 1; }
	shift
	for dir; do
		while [ "${#dir}" -ge "${#root}" ]; do
			notices_in "$dir"
			dir=${dir%/*}
		done
	done | LC_ALL=C sort -u | while IFS= read -r file; do
		printf '\n======== %s: %s ========\n\n' "$title" "${file#"$root"/}"
		cat "$file"
	done
}

tab=$(printf '\t')
packages=$(CGO_ENABLED=0 go list -deps \
	-f "{{with .Module}}{{if not .Main}}{{.Path}} {{.Version}}$tab{{.Dir}}$tab{{\$.Dir}}{{end}}{{end}}" ./cmd/lanternpost)

echo "The lanternpost program includes the following software, unchanged, under these terms. The two smaller programs include part of it."
echo "The source of each is the Go module of that name and version: go mod download NAME@VERSION."
show "The list of words for codenames" "$PWD/internal/codename"
show "Go $(go env GOVERSION)" "$(go env GOROOT)"
printf '%s\n' "$packages" | LC_ALL=C sort |
	awk -F "$tab" 'NF { if ($1 != module) printf "%s%s\t%s", (module ? "\n" : ""), $1, $2; module = $1; printf "\t%s", $3 } END { print "" }' |
	while IFS= read -r module; do
		# shellcheck disable=SC2086
		(IFS=$tab && set -f && show $module)
	done
