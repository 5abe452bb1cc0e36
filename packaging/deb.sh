#!/bin/sh
# Makes a Debian package of what a release archive holds, and prints its path. release.sh calls it.
# Usage: packaging/deb.sh PROGRAM FOLDER VERSION GOARCH DIST
set -eu
umask 022
program=$1
shift
sources=$(dirname "$0")/debian
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT

# A Debian version starts with a digit, and sorts a pre-release first only if a tilde sets it off.
version=$(printf %s "$2" | sed 's/^v\([0-9]\)/\1/; s/^[^0-9]/0~&/; s/-/~/g')
case $3 in
386) architecture=i386 ;;
arm) architecture=armhf ;;
ppc64le) architecture=ppc64el ;;
*) architecture=$3 ;;
esac

doc=$root/usr/share/doc/$program
mkdir -p "$doc" "$root/DEBIAN" "$root/usr/bin"
cp -R "$1/." "$doc"
units=$(cd "$doc" && find . -name '*.service' | sed 's|^\./||' | sort | xargs)
if [ -n "$units" ]; then
	mkdir -p "$root/usr/share/lanternpost" "$root/lib/systemd/system" "$root/usr/lib/sysusers.d" "$root/usr/lib/tmpfiles.d"
	for unit in "$doc"/*.service; do
		user=$(sed -n 's/^User=//p' "$unit") folder=$(sed -n 's/^WorkingDirectory=//p' "$unit")
		echo "u $user - \"$(sed -n 's/^Description=//p' "$unit")\" $folder" >>"$root/usr/lib/sysusers.d/$program.conf"
		echo "d $folder 0700 $user $user" >>"$root/usr/lib/tmpfiles.d/$program.conf" # `init` needs it before the unit has ever run
		mv "$unit" "$root/lib/systemd/system"
	done
	mv "$doc/alerts.yml" "$root/usr/share/lanternpost"
	for script in postinst prerm; do
		sed "s/@PACKAGE@/$program/; s/@UNITS@/$units/" "$sources/$script" >"$root/DEBIAN/$script"
		chmod +x "$root/DEBIAN/$script"
	done
fi
mv "$doc"/lanternpost* "$root/usr/bin"
{
	cat "$sources/$program.control"
	printf 'Version: %s\nArchitecture: %s\nMaintainer: %s\nInstalled-Size: %s\n' \
		"$version" "$architecture" "${MAINTAINER:-The Lanternpost project}" "$(du -sk "$root" | cut -f 1)"
} >"$root/DEBIAN/control"
chmod -R u=rwX,go=rX "$root"

package=$4/${program}_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zgzip --build "$root" "$package" >/dev/null
echo "$package"
