#!/bin/sh
# Installs a release outside the checkout, and has it count an upload. It does so from the wheel in out/, from the bundle,
# and from this repository's git URL, which has only what is committed. pip needs its index, or PIP_FIND_LINKS.
set -eu
repository=$PWD
work=$(mktemp -d)
node=
stop_node() { [ -z "$node" ] || { kill "$node" && wait "$node"; } || true; node=; }
trap 'stop_node; rm -rf "$work"' EXIT
trap 'exit 1' INT TERM

offline() {
    if unshare --net --map-root-user true 2>/dev/null; then
        unshare --net --map-root-user "$@"
    else
        echo "This user cannot make a network namespace, so the bundle is installed with the network in reach." >&2
        "$@"
    fi
}

# count_an_upload FOLDER PROGRAM PYTHON_PACKAGE_OR_BUNDLE
count_an_upload() {
    mkdir "$work/$1"
    cd "$work/$1"
    case $3 in
    *.tar)
        tar -xf "$3"
        offline sh logitx-site-*/install.sh python
        rm -r logitx-site-*
        python/bin/pip check
        python/bin/python -c 'import imagecodecs, onnx, onnxruntime, PIL, pydicom, wfdb'
        ;;
    *)
        "${PYTHON:-python3}" -m venv python
        python/bin/pip install --quiet --disable-pip-version-check "$3"
        ;;
    esac
    "$2" init --dir setup --data-dir "$PWD/data" --trust-disk 127.0.0.1:17443,127.0.0.1:17444 >/dev/null
    "$2" create --config setup/node1.json >/dev/null
    "$2" serve --config setup/node1.json --log-level warn &
    node=$!
    export LOGITX_CREDENTIALS="$PWD/setup/admin.json"
    "$2" exchange create xray --classes a,b --shards 1 --items-per-shard 4 >/dev/null
    printf 'name,kind,region\nann,clinic,north\n' >sites.csv
    "$2" site import sites.csv --exchange xray --out-dir codes --invite 1d >/dev/null
    python/bin/logitx-site join codes/ann.txt >/dev/null
    python/bin/python - "$1" <<'PYTHON'
import sys, logitx, numpy
with logitx.Site("ann.json") as site:
    site.submit(site.new_model(site.generation()), 0, logits=numpy.full((4, 2), 2.0))
    (receipt,) = site.flush(timeout_s=60)
    assert isinstance(receipt, logitx.Receipt) and len(site.version(0).receipts) == 1, receipt
    print(f"Release {logitx.__version__}, from {sys.argv[1]}, has counted {receipt.id}")
PYTHON
    stop_node
}

(cd out && sha256sum --check --quiet SHA256SUMS)
dpkg-deb --extract out/logitx_*_"$(dpkg --print-architecture)".deb "$work/package"
count_an_upload files "$work/package/usr/bin/logitx" "$repository"/out/logitx-*.whl
count_an_upload bundle "$work/package/usr/bin/logitx" "$repository"/out/logitx-site-*-"$(dpkg --print-architecture)".tar

commit=$(git -C "$repository" rev-parse HEAD)
git clone --quiet "file://$repository" "$work/clone"
CGO_ENABLED=0 GOBIN="$work/bin" go -C "$work/clone" install -trimpath ./cmd/logitx
rm -rf "$work/clone"
count_an_upload git "$work/bin/logitx" "git+file://$repository@$commit#subdirectory=python"
