#!/bin/sh
# build.sh VERSION ARCHITECTURE PYTHON_VERSION...: packs the wheel in out/, and the locked packages, for a site with no network.
set -eu
here=$(dirname "$0")
version=$1 architecture=$2
shift 2
name=logitx-site-$version-linux-$architecture
wheel=out/logitx-$version-py3-none-any.whl
work=$(mktemp -d out/bundle.XXXXXX)
trap 'rm -rf "$work"' EXIT
mkdir -p "$work/$name/wheels"
cp "$wheel" "$work/$name/wheels"
cp "$here/install.sh" "$work/$name"
echo "$architecture" >"$work/$name/architecture"
for python in "$@"; do
    "$here/download.sh" "$architecture" "$python" "$work/$name/wheels" "$here/python$python.txt"
    {
        cat "$here/python$python.txt"
        echo "logitx==$version --hash=sha256:$(sha256sum "$wheel" | cut -d ' ' -f 1)"
    } >"$work/$name/python$python.txt"
done
tar --create --file "$work/$name.tar" --directory "$work" --sort name --owner 0 --group 0 --mode go=rX --mtime 2026-01-01Z "$name"
mv "$work/$name.tar" out/
