# Every target installs what it needs, under bin/ and .venv/ (but see chromium). It takes Go, Python 3.10 or later, and a C compiler for the race detector.
PYTHON ?= python3
PROMTOOL ?= promtool
VENV := $(CURDIR)/.venv/bin
STATICCHECK_VERSION := v0.8.2
STATICCHECK := bin/staticcheck-$(STATICCHECK_VERSION)
GO_BUILD := CGO_ENABLED=0 go build -trimpath
# On the machines that nodes run on, logitx begins by holding back SIGUSR2 (internal/base/goingdown).
NODE_ENTRY := -ldflags=-E=goingdown.entry
# The Pythons that the agent's bundles serve. Each adds about 130 MB to each bundle.
BUNDLE_PYTHONS ?= 3.10 3.11 3.12 3.13 3.14
CORES ?= $(shell nproc)
# Each of the tests' many processes would otherwise spin a BLAS thread on every core, which triples their time.
PYTEST := cd python && OPENBLAS_NUM_THREADS=1 $(VENV)/pytest
# A site in these must make progress between kills, so they have cores of their own.
PYTHON_KILLS := tests/test_agent_network.py tests/test_satellite.py
PYTHON_QUICK := $(addprefix tests/test_,$(addsuffix .py,agent_age agent_cases agent_stated formats reader scores set_up site))
# Only the tests of the examples need PyTorch. It takes 5 GB, so all clones share one copy.
TORCH ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/logitx/torch

.PHONY: build demo study test quick set-up-tests lint lint-go lint-python lint-examples quick-go quick-python test-python test-python-kills test-examples chromium fuzz-api planted-bugs check-fence check-upgrade check-alerts dist wheel release lock-bundle check-release clean bin/logitx

build: bin/logitx .venv/installed

demo:
	@$(MAKE) --no-print-directory --jobs 2 bin/logitx .venv/installed-examples
	PYTHONPATH=examples $(VENV)/python -m network.demo

# The tables of journal/learning-study.md.
study: bin/logitx .venv/installed-examples
	PYTHONPATH=examples $(VENV)/python -m network.study

# Every check, in lanes that share out the cores (test/suite/lanes.go). LANES="floods python" runs only those.
test: set-up-tests
	go run ./test/suite $(LANES)

quick: bin/logitx $(STATICCHECK) .venv/installed-test
	@$(MAKE) --no-print-directory --keep-going --jobs --output-sync lint-go lint-python quick-go quick-python

# An install writes gigabytes, and a node's syncs would wait behind them. So all of it is on the disk before any test starts.
set-up-tests: bin/logitx $(STATICCHECK) .venv/installed-test .venv/installed-examples $(TORCH)/installed-opacus chromium
	go build ./...
	go test -json -race -list . ./... >/dev/null
	$(VENV)/python -m compileall -q python/src python/lab
	sync

lint: lint-go lint-python lint-examples

lint-go: $(STATICCHECK)
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' ./... | sort -u)); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	go vet ./...
	$(STATICCHECK) ./...

lint-python: .venv/installed-test
	$(VENV)/ruff format --check .
	$(VENV)/ruff check .
	cd python && $(VENV)/mypy

lint-examples: .venv/installed-test .venv/installed-examples
	cd examples && $(VENV)/mypy

quick-go:
	go test -short ./...

quick-python: bin/logitx .venv/installed-test
	$(PYTEST) --quiet --numprocesses 2 $(PYTHON_QUICK)

test-python: bin/logitx .venv/installed-test chromium
	$(PYTEST) --durations 0 --numprocesses $$(( $(CORES) * 3 / 2 )) --dist worksteal $(addprefix --ignore=,$(PYTHON_KILLS))

test-python-kills: bin/logitx .venv/installed-test
	$(PYTEST) --durations 0 --numprocesses 2 --dist loadfile $(PYTHON_KILLS)

test-examples: bin/logitx .venv/installed-test .venv/installed-examples $(TORCH)/installed-opacus
	cd examples && TORCH_PYTHON=$(TORCH)/bin/python $(VENV)/pytest --numprocesses 2 --dist loadfile --durations 0

# Some minutes of random requests drawn from docs/openapi.yaml. It is apart from test because no two runs are alike.
fuzz-api: .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check schemathesis==4.32.5
	SCHEMATHESIS=$(VENV)/schemathesis go test -count=1 -timeout 30m -v -run TestSchemathesis ./cmd/logitx

# Plants each of a list of known bugs in turn, and requires a test to catch it. It takes about an hour of processor time.
planted-bugs:
	go run ./test/lab/planted

# Over a quarter of an hour, and up to 6 GB of memory: every order of events in a small model of the fence, then a long simulation of the real code.
check-fence:
	command -v spin >/dev/null || { apt-get update -q && apt-get install -qy spin; }
	internal/ledger/fence/check-model.sh
	go test -count=1 -timeout 2h ./test/simulation -seeds 5000

# Some minutes: the last release fills clusters, which are upgraded, taken back and finalized under load.
check-upgrade: .venv/installed-test
	go test -count=1 -timeout 30m -v -run TestAFilledCluster ./test/compat -drill

# Loads the alerting rules and runs their unit tests. It is apart from test because it needs Prometheus's promtool.
check-alerts:
	@command -v $(PROMTOOL) >/dev/null || { echo "Install promtool, which Debian's prometheus package has, or set PROMTOOL to its path."; exit 1; }
	$(PROMTOOL) check rules deploy/alerts.yaml
	$(PROMTOOL) test rules deploy/alerts_test.yaml deploy/alerts_drift_test.yaml

# Static binaries for the machines that nodes run on.
dist:
	GOOS=linux GOARCH=amd64 $(GO_BUILD) $(NODE_ENTRY) -o out/logitx-linux-amd64 ./cmd/logitx
	GOOS=linux GOARCH=arm64 $(GO_BUILD) $(NODE_ENTRY) -o out/logitx-linux-arm64 ./cmd/logitx
	GOOS=linux GOARCH=amd64 $(GO_BUILD) -o out/logitx-lab-linux-amd64 ./cmd/logitx-lab
	GOOS=linux GOARCH=arm64 $(GO_BUILD) -o out/logitx-lab-linux-arm64 ./cmd/logitx-lab
	cd out && sha256sum logitx-linux-* logitx-lab-linux-* > SHA256SUMS

# The Python package as one file, to hand to sites.
wheel: .venv/installed
	$(VENV)/pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir out ./python

# All that a release has, in out/: the binaries, the Debian packages, the wheel, the agent's bundles, and the checksums. It also takes dpkg-deb.
release: VERSION = $(shell sed -n 's/^const ReleaseNumber = "\(.*\)"/\1/p' internal/wire/level.go)
release:
	rm -f out/logitx_*.deb out/logitx-*.whl out/logitx-site-*.tar
	@$(MAKE) --no-print-directory dist wheel
	deploy/debian/build.sh $(VERSION) amd64
	deploy/debian/build.sh $(VERSION) arm64
	PIP=$(VENV)/pip deploy/bundle/build.sh $(VERSION) amd64 $(BUNDLE_PYTHONS)
	PIP=$(VENV)/pip deploy/bundle/build.sh $(VERSION) arm64 $(BUNDLE_PYTHONS)
	cd out && sha256sum logitx-linux-* logitx-lab-linux-* logitx_*.deb logitx-$(VERSION)-*.whl logitx-site-*.tar > SHA256SUMS

# Chooses the versions of the bundles' packages anew.
lock-bundle: .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check uv
	PIP=$(VENV)/pip UV=$(VENV)/uv deploy/bundle/lock.sh $(BUNDLE_PYTHONS)

# It is apart from test because it compiles for two machines, and installs from a package index.
check-release: release
	PYTHON=$(PYTHON) deploy/check-release.sh

clean:
	rm -rf bin out .venv

# Go knows best whether the binaries are out of date.
bin/logitx:
	$(GO_BUILD) $$(go list -f '{{if .SFiles}}$(NODE_ENTRY){{end}}' ./internal/base/goingdown) -o bin/ ./cmd/logitx
	$(GO_BUILD) -o bin/ ./cmd/logitx-lab

# For the dashboard's tests. It comes from the system's packages, so only root can install it.
chromium:
	@command -v "$${CHROMIUM:-chromium}" >/dev/null \
		|| { test "$$(id -u)" = 0 && apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends chromium fonts-dejavu-core >/dev/null; } \
		|| { echo "Install Chromium, or set CHROMIUM to the path of it or of Chrome."; exit 1; }

$(STATICCHECK):
	GOBIN=$(CURDIR)/bin go install honnef.co/go/tools/cmd/staticcheck@$(STATICCHECK_VERSION)
	mv bin/staticcheck $@

.venv/installed: python/pyproject.toml python/src/logitx/_release.py
	$(PYTHON) -m venv .venv
	$(VENV)/pip install --quiet --disable-pip-version-check --editable python
	touch $@

.venv/installed-test: .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check --editable 'python[dev]'
	touch $@

.venv/installed-examples: .venv/installed examples/requirements.txt
	$(VENV)/pip install --quiet --disable-pip-version-check --no-compile --requirement examples/requirements.txt
	touch $@

$(TORCH)/installed:
	$(PYTHON) -m venv $(TORCH)
	$(TORCH)/bin/pip install --quiet --disable-pip-version-check --no-compile --no-cache-dir 'torch>=2.2' numpy 'httpx<1'
	touch $@

$(TORCH)/installed-opacus: $(TORCH)/installed
	$(TORCH)/bin/pip install --quiet --disable-pip-version-check --no-compile --no-cache-dir 'opacus>=1.5' pillow
	touch $@
