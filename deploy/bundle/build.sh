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
# The wheels stay in out/wheels for the next release, in a folder for each list.
folder_of() { echo "out/wheels/$architecture-$1-$(sha256sum "$here/python$1.txt" | cut -c 1-12)"; }
downloads=
for python in "$@"; do
    "$here/download.sh" "$architecture" "$python" "$(folder_of "$python")" "$here/python$python.txt" &
    downloads="$downloads $!"
done
failures=0
for download in $downloads; do wait "$download" || failures=$((failures + 1)); done
[ "$failures" = 0 ] || exit 1
for python in "$@"; do
    ln -f "$(folder_of "$python")"/*.whl "$work/$name/wheels"
    {
        cat "$here/python$python.txt"
        echo "logitx==$version --hash=sha256:$(sha256sum "$wheel" | cut -d ' ' -f 1)"
    } >"$work/$name/python$python.txt"
done
tar --create --hard-dereference --file "$work/$name.tar" --directory "$work" --sort name --owner 0 --group 0 --mode go=rX --mtime 2026-01-01Z "$name"
mv "$work/$name.tar" out/
