#!/bin/sh
# Makes a Debian package of what a release archive holds, and prints its path. release.sh calls it.
# Usage: packaging/deb.sh FOLDER VERSION GOARCH DIST
set -eu
umask 022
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

doc=$root/usr/share/doc/lanternpost
mkdir -p "$doc" "$root/DEBIAN" "$root/usr/bin" "$root/usr/share/lanternpost" "$root/lib/systemd/system"
cp -R "$1/." "$doc"
mv "$doc/lanternpost" "$doc/lanternpost-source" "$doc/lanternpost-relay" "$root/usr/bin"
mv "$doc"/*.service "$root/lib/systemd/system"
mv "$doc/alerts.yml" "$root/usr/share/lanternpost"
install -D -m 644 "$sources/sysusers.conf" "$root/usr/lib/sysusers.d/lanternpost.conf"
install -D -m 644 "$sources/tmpfiles.conf" "$root/usr/lib/tmpfiles.d/lanternpost.conf"
install "$sources/postinst" "$sources/prerm" "$root/DEBIAN"
{
	cat "$sources/control"
	printf 'Version: %s\nArchitecture: %s\nMaintainer: %s\nInstalled-Size: %s\n' \
		"$version" "$architecture" "${MAINTAINER:-The Lanternpost project}" "$(du -sk "$root" | cut -f 1)"
} >"$root/DEBIAN/control"
chmod -R u=rwX,go=rX "$root"

package=$4/lanternpost_${version}_$architecture.deb
dpkg-deb --root-owner-group -Zgzip --build "$root" "$package" >/dev/null
echo "$package"
