#!/bin/sh
# Builds each program's archive, its Debian package for each Linux target, and their checksums into dist/, or into $DIST.
# It needs Go, perl and dpkg-deb. $MAINTAINER names the packages' maintainer.
# Usage: packaging/release.sh VERSION [OS/ARCH ...]
set -eu
cd "$(dirname "$0")/.."

version=${1:?usage: packaging/release.sh VERSION [OS/ARCH ...]}
shift
# shellcheck disable=SC2046
[ $# -gt 0 ] || set -- $(cat packaging/targets.txt)
dist=${DIST:-dist}
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$dist"

# fill FOLDER PROGRAM gathers what an archive holds. Links to the folders that it leaves out become plain text.
fill() {
	mkdir "$1"
	packaging/build.sh "$2" "$version" "$1"
	packaging/notices.sh "$2" >"$1/THIRD-PARTY-NOTICES.txt"
	cp -R CHANGELOG.md docs "$1"
	cp "packaging/readmes/$2.md" "$1/README.md"
	left_out='journal|examples|lab|bench'
	case $2 in
	lanternpost)
		packaging/build.sh lanternpost-relay "$version" "$1" # which two of the units run
		cp packaging/*.service packaging/alerts.yml "$1"
		tar -cf - examples lab/sim/specs bench/referee/*.md bench/scenarios/*/ | tar -C "$1" -xf -
		left_out=journal
		;;
	lanternpost-relay) cp packaging/lanternpost-relay.service packaging/lanternpost-bridge.service packaging/alerts.yml "$1" ;;
	esac
	find "$1" -name '*.md' -exec perl -pi -e 's{\[([^][]*)\]\((?:\.\./)*(?:'"$left_out"')(?:/[^)]*)?\)}{$1}g' {} +
}

# pack NAME makes the kind of archive that its system opens with a click, and prints its path.
pack() {
	if [ "$GOOS" = windows ]; then
		(cd "$stage" && find "$1" -type f | perl -MIO::Compress::Zip=zip -e 'chomp(@files = <STDIN>); zip(\@files => "-") or die') >"$dist/$1.zip"
		echo "$dist/$1.zip"
	else
		tar -C "$stage" -czf "$dist/$1.tar.gz" "$1"
		echo "$dist/$1.tar.gz"
	fi
}

for target; do
	export GOOS="${target%/*}" GOARCH="${target#*/}"
	for program in lanternpost lanternpost-source lanternpost-relay; do
		name=$program-$version-$GOOS-$GOARCH
		fill "$stage/$name" "$program"
		pack "$name"
		[ "$GOOS" != linux ] || packaging/deb.sh "$program" "$stage/$name" "$version" "$GOARCH" "$dist"
	done
done >"$stage/made"
cat "$stage/made"
cd "$dist"
sed 's|.*/||' "$stage/made" | xargs sha256sum >"lanternpost-$version.sha256"
