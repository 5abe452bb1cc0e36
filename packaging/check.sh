#!/bin/sh
# Builds this machine's archives and Debian packages, and checks them as someone without the source gets them.
# It weighs the small programs of every target. It installs and starts nothing, and needs Linux, dpkg-deb, systemd's tools and promtool.
set -eu
cd "$(dirname "$0")/.."

small_limit=16000000
DIST=$(mktemp -d)
export DIST
trap 'rm -rf "$DIST"' EXIT
machine=$(go env GOARCH)
packaging/release.sh check "linux/$machine"
(cd "$DIST" && sha256sum --check ./*.sha256)
promtool check rules --lint-fatal packaging/alerts.yml
promtool test rules packaging/alerts_test.yml

# Each check prints its faults. Those of a program run in its archive's folder, with its package unpacked in $root.
check_archive() {
	for built in "$root"/usr/bin/*; do
		name=${built##*/}
		cmp "$name" "$built" 2>&1 || true
		"./$name" version | grep -q "^$name check " || echo "$name does not know its name and version"
		go version -m "$name" | awk '$1 == "dep" { print $2, $3 }' >>"$root.linked"
	done
	sort -u -o "$root.linked" "$root.linked"
	sed -n '/^======== Go /d; s/^======== \([^:]*\): .*/\1/p' THIRD-PARTY-NOTICES.txt | sort -u | diff "$root.linked" - |
		sed -n 's/^</no licence notice for/p; s/^>/a needless licence notice for/p'
	[ -x "$program" ] || echo "the archive lacks the program"
	[ ! -e journal ] || echo "the archive holds the journal"
	[ -s docs/known-issues.md ] || echo "the archive has no known issues"
	find . "$root/usr/share/doc" -name '*.md' | while read -r page; do
		grep -o '](\([^)#:]*\)[)#]' "$page" | sed 's/^](//; s/.$//' | while read -r link; do
			[ -e "${page%/*}/$link" ] || echo "$page links to $link, which is not shipped"
		done
	done
}

check_package() {
	[ "$(dpkg-deb --field "$package" Architecture)" = "$(dpkg --print-architecture)" ] || echo "the package is for another architecture"
	dpkg-deb --contents "$package" | awk '$2 != "root/root" || $1 !~ /^.rw.r-.r-.$/ { print "the package has a wrong owner or mode:", $0 }'
}

check_units() {
	for role; do
		unit=lanternpost-$role.service
		cmp "$unit" "$root/lib/systemd/system/$unit" 2>&1 || true
		sed "s|^Exec[A-Za-z]*=|&$root/usr/bin/|" "$unit" >"$DIST/$unit"
		systemd-analyze verify --man=no "$DIST/$unit" 2>&1 || echo "$unit fails verification"
		user=$(sed -n 's/^User=//p' "$unit") folder=$(sed -n 's/^WorkingDirectory=//p' "$unit")
		systemd-sysusers --dry-run --root "$root" 2>&1 | grep -qF "Creating user '$user'" || echo "the package makes no user $user"
		grep -q "^d $folder 0700 $user " "$root/usr/lib/tmpfiles.d/$program.conf" || echo "the package makes no private $folder"
		for script in postinst prerm; do
			sh -n "$root/DEBIAN/$script" && grep -qF " $unit" "$root/DEBIAN/$script" || echo "$script does not see to $unit"
		done
	done
	cmp alerts.yml "$root/usr/share/lanternpost/alerts.yml" 2>&1 || true
}

check_sizes() {
	while read -r target; do
		GOOS=${target%/*} GOARCH=${target#*/} packaging/build.sh "$program" check "$DIST/sizes/$target"
		size=$(stat -c %s "$DIST/sizes/$target/$program"*)
		echo "$program for $target has $size bytes" >&2
		[ "$size" -lt $small_limit ] || echo "it is not under $small_limit bytes for $target"
	done <packaging/targets.txt
}

for program in lanternpost lanternpost-source lanternpost-relay; do
	root=$DIST/$program.root package=$(echo "$DIST/$program"_*.deb) archive=$DIST/$program-check-linux-$machine
	tar -C "$DIST" -xzf "$archive.tar.gz"
	dpkg-deb --raw-extract "$package" "$root"
	(
		[ $program = lanternpost ] || check_sizes
		cd "$archive"
		check_archive
		check_package
		case $program in
		lanternpost) check_units relay bridge inbox authority ;;
		lanternpost-relay) check_units relay bridge ;;
		esac
	) >"$DIST/$program.faults"
done
cd "$DIST"
! grep . ./*.faults
