#!/bin/sh
# Builds this machine's archive and Debian package, and checks them as someone without the source gets them.
# It installs and starts nothing. It needs Linux, dpkg-deb, systemd's tools and promtool.
set -eu
cd "$(dirname "$0")/.."

source=$PWD
DIST=$(mktemp -d)
export DIST
trap 'rm -rf "$DIST"' EXIT
packaging/release.sh check "linux/$(go env GOARCH)"
(cd "$DIST" && sha256sum --check ./*.sha256)
tar -C "$DIST" -xzf "$DIST"/*.tar.gz
root=$DIST/root
dpkg-deb --raw-extract "$DIST"/*.deb "$root"
"$root/usr/bin/lanternpost" version
promtool check rules --lint-fatal "$root/usr/share/lanternpost/alerts.yml"
promtool test rules packaging/alerts_test.yml
cd "$DIST"/lanternpost-check-*/
./lanternpost version

faults=$(
	for small in lanternpost-source lanternpost-relay; do
		"$root/usr/bin/$small" version | grep -q "^$small check " || echo "the package's $small does not run"
		[ "$(wc -c <$small)" -lt 16000000 ] || echo "$small has 16 MB or more"
	done
	go version -m lanternpost | awk '$1 == "dep" { print $2, $3 }' | while read -r module; do
		grep -qF "======== $module: " THIRD-PARTY-NOTICES.txt || echo "no licence notice for $module"
	done
	[ ! -e journal ] || echo "the archive holds the journal"
	grep -qx '## Known issues' README.md || echo "the archive's README has no known issues"
	grep -o '(journal/bugs/[^)]*' "$source/README.md" | sed 's|.*/||; s/\.md.*//' | while read -r issue; do
		grep -qF -- "$issue" README.md || echo "the archive's README lacks the known issue $issue"
	done
	for role in relay inbox authority bridge; do
		unit=lanternpost-$role.service
		cmp "$unit" "$root/lib/systemd/system/$unit" 2>&1 || true
		sed "s|^\(Exec[A-Za-z]*=\)lanternpost |\1$root/usr/bin/lanternpost |" "$unit" >"$DIST/$unit"
		systemd-analyze verify --man=no "$DIST/$unit" 2>&1 || echo "$unit fails verification"
		user=$(sed -n 's/^User=//p' "$unit") folder=$(sed -n 's/^WorkingDirectory=//p' "$unit")
		systemd-sysusers --dry-run --root "$root" 2>&1 | grep -qF "Creating user '$user'" || echo "the package makes no user $user"
		grep -q "^d $folder  *0700 $user " "$root/usr/lib/tmpfiles.d/lanternpost.conf" || echo "the package makes no private $folder"
	done
	for script in postinst prerm; do
		sh -n "$root/DEBIAN/$script" 2>&1 || true
	done
	[ "$(dpkg-deb --field "$DIST"/*.deb Architecture)" = "$(dpkg --print-architecture)" ] || echo "the package is for another architecture"
	dpkg-deb --contents "$DIST"/*.deb | awk '$2 != "root/root" || $1 !~ /^.rw.r-.r-.$/ { print "the package has a wrong owner or mode:", $0 }'
	find . "$root/usr/share/doc" -name '*.md' | while read -r page; do
		grep -o '](\([^)#:]*\)[)#]' "$page" | sed 's/^](//; s/.$//' | while read -r link; do
			[ -e "$(dirname "$page")/$link" ] || echo "$page links to $link, which is not shipped"
		done
	done
)
[ -z "$faults" ] || { echo "$faults"; exit 1; }
