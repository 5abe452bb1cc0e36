#!/bin/sh
# Builds release archives, a Debian package for each Linux target, and their checksums into dist/, or into $DIST.
# It needs Go, perl and dpkg-deb. $MAINTAINER names the packages' maintainer.
# Usage: packaging/release.sh VERSION [OS/ARCH ...]
set -eu
cd "$(dirname "$0")/.."

version=${1:?usage: packaging/release.sh VERSION [OS/ARCH ...]}
shift
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/arm64 windows/amd64
dist=${DIST:-dist}
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$dist"

# The manual, the known issues, and all that they link to or run. Links to the journal become plain text.
manual=$stage/manual
mkdir "$manual"
beside_code=$(find bench inbox internal lab mobile -name '*.md' ! -path '*/testdata/*')
# shellcheck disable=SC2086
tar -cf - CHANGELOG.md docs examples bench/scenarios/*/ $beside_code | tar -C "$manual" -xf -
{
	cat packaging/archive-readme.md
	awk '/^## / { wanted = $0 == "## Known issues" } wanted && /^#/ { print "\n" $0 "\n"; listing = /^###/; next } wanted && NF && (listing || /^- /)' README.md
} >"$manual/README.md"
find "$manual" -name '*.md' -exec perl -pi -e 's{\[([^][]*)\]\((?:\.\./)*journal\b[^)]*\)}{$1}g' {} +

linking="-s -w -X lanternpost/internal/cli.release=$version"
build() { CGO_ENABLED=0 go build -trimpath -ldflags "$linking" -o "$stage/$name/" "$@"; }

# To stay under 16 MB, a source's program leaves out HTTP/2, which it never speaks, packs its functions closely,
# and inlines calls only in the code that each packet passes through.
lean="-tags=nethttpomithttp2 -gcflags=all=-l"
for busy in runtime internal/... sync/... time math/bits encoding/binary crypto/internal/... golang.org/x/crypto/... \
	lanternpost/internal/base/... lanternpost/internal/transport/... lanternpost/internal/circuit/...; do
	lean="$lean -gcflags=$busy="
done

for target; do
	name=lanternpost-$version-${target%/*}-${target#*/}
	mkdir "$stage/$name"
	export GOOS="${target%/*}" GOARCH="${target#*/}"
	build ./cmd/lanternpost ./cmd/lanternpost-relay
	# shellcheck disable=SC2086
	build $lean -ldflags "$linking -funcalign=16" ./cmd/lanternpost-source
	packaging/notices.sh >"$stage/$name/THIRD-PARTY-NOTICES.txt"
	cp -R "$manual/." "$stage/$name"
	cp packaging/*.service packaging/alerts.yml "$stage/$name"
	tar -C "$stage" -czf "$dist/$name.tar.gz" "$name"
	echo "$dist/$name.tar.gz"
	if [ "$GOOS" = linux ]; then
		package=$(packaging/deb.sh "$stage/$name" "$version" "$GOARCH" "$dist")
		echo "$package"
	fi
done
cd "$dist"
set -- lanternpost-"$version"-*.tar.gz
[ -z "${package:-}" ] || set -- "$@" "$(basename "${package%_*}")"_*.deb
sha256sum "$@" >"lanternpost-$version.sha256"
