#!/bin/sh
# lock.sh PYTHON_VERSION...: chooses the newest packages for each Python, and writes them with their wheels' hashes.
# uv chooses them, because pip would go by the Python that it runs in.
set -eu
here=$(dirname "$0")
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
echo pip >"$work/installer.in"
for python in "$@"; do
    for machine in x86_64 aarch64; do
        "${UV:-uv}" pip compile --quiet --no-header --no-annotate --only-binary :all: --extra site \
            --python-version "$python" --python-platform "$machine-manylinux_2_28" \
            "$here/../../python/pyproject.toml" "$work/installer.in" >"$work/$machine.txt"
    done
    diff "$work/x86_64.txt" "$work/aarch64.txt" || { echo "The two machines differ for Python $python." >&2; exit 1; }
    for architecture in amd64 arm64; do
        "$here/download.sh" "$architecture" "$python" "$work/wheels" "$work/x86_64.txt"
    done
    {
        echo "# The agent's packages for Python $python, with the hashes of their wheels. make lock-bundle writes this file."
        while read -r package; do
            name=$(echo "$package" | sed 's/-/_/g; s/==/-/')
            hashes=$(find "$work/wheels" -iname "$name-*.whl" -exec sha256sum {} + | sed 's/ .*//; s/^/ --hash=sha256:/' | sort | tr -d '\n')
            echo "$package$hashes"
        done <"$work/x86_64.txt"
    } >"$here/python$python.txt"
    rm -r "$work/wheels"
done
