#!/bin/sh
# From the repository's root, after "make dist": deploy/debian/build.sh VERSION ARCHITECTURE
set -eu
version=$1 architecture=$2
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
umask 022
chmod 755 "$root"

install -D "out/logitx-linux-$architecture" "$root/usr/bin/logitx"
install -D -m 644 LICENSE "$root/usr/share/doc/logitx/copyright"
install -D -m 644 deploy/alerts.yaml "$root/usr/share/logitx/alerts.yaml"
mkdir -p "$root/usr/lib/systemd/system" "$root/DEBIAN"
for unit in deploy/logitx.service deploy/logitx-log-backup.service deploy/logitx-backup.* deploy/logitx-revocations.*; do
    sed 's|/usr/local/bin/|/usr/bin/|' "$unit" >"$root/usr/lib/systemd/system/${unit#deploy/}"
done

install deploy/debian/postinst deploy/debian/prerm "$root/DEBIAN/"
sed "s/VERSION/$version/; s/ARCHITECTURE/$architecture/" deploy/debian/control >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "out/logitx_${version}_$architecture.deb"
