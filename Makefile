# Every target installs what it needs, under bin/ and .venv/ (but see chromium). It takes Go, Python 3.10 or later, and a C compiler for the race detector.
PYTHON ?= python3
PROMTOOL ?= promtool
VENV := $(CURDIR)/.venv/bin
STATICCHECK_VERSION := v0.8.2
STATICCHECK := bin/staticcheck-$(STATICCHECK_VERSION)
GO_BUILD := CGO_ENABLED=0 go build -trimpath
FLOODS := CanStopTheOthers|CannotStopTheOthers|TestAStrangerCannotKeepThePort|TestANodeWithAnEmptyDiskRefusesEverySite|TestRevokingASiteEndsItsOpen|TestALargeImportOnModestLinks
NARROW := TestReceiptsGoOnThroughARebootBeside|TestANodeReturnsInTimeBeside|TestLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs|TestAFollowerWhoseLargePacketsMissTheLeader
HELD_UP := TestNothingOfALongListOutlivesAStateThatIsReplaced|TestCrowdedShardsKeepTheirMeaning|TestOneReaderOfEarlierVersions
OPEN_STALLS := TestOpenStall
COMPUTING := ./internal/consensus/blend ./internal/exchange ./internal/node/quality ./test/lab/check ./test/simulation
CLUSTERS_AT_ONCE := $(shell echo $$(( $$(nproc) / 6 + 2 )))
# Only the tests of the examples need PyTorch. It takes 5 GB, so all clones share one copy.
TORCH ?= $(or $(XDG_CACHE_HOME),$(HOME)/.cache)/logitx/torch

.PHONY: build demo study test set-up-tests lint-go test-go test-go-timed test-go-computing test-floods test-narrow test-open-stalls lint-python test-python test-examples chromium fuzz-api planted-bugs check-fence check-alerts dist wheel clean bin/logitx

build: bin/logitx .venv/installed

demo:
	@$(MAKE) --no-print-directory --jobs 2 bin/logitx .venv/installed-examples
	PYTHONPATH=examples $(VENV)/python -m network.demo

# The tables of journal/learning-study.md.
study: bin/logitx .venv/installed-examples
	PYTHONPATH=examples $(VENV)/python -m network.study

# The two suites in Python mostly wait for clusters, so they run side by side.
test: set-up-tests
	@$(MAKE) --no-print-directory --jobs 1 lint-go lint-python test-go test-floods test-narrow test-open-stalls
	@$(MAKE) --no-print-directory --jobs 2 test-python test-examples

# An install writes gigabytes, and a node's syncs would wait behind them. So all of it is on the disk before any test starts.
set-up-tests: bin/logitx $(STATICCHECK) .venv/installed-test .venv/installed-examples $(TORCH)/installed-opacus chromium
	go test -race -run '^$$' -exec true ./... >/dev/null
	sync

lint-go: $(STATICCHECK)
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' ./... | sort -u)); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	go vet ./...
	$(STATICCHECK) ./...

test-go:
	@$(MAKE) --no-print-directory --jobs 2 test-go-timed test-go-computing

# Most of these tests run several nodes each, and wait for them in real time. One test for each core would starve the nodes.
test-go-timed:
	go test -race -timeout 14m -parallel $(CLUSTERS_AT_ONCE) -skip '$(FLOODS)|$(NARROW)|$(HELD_UP)|$(OPEN_STALLS)' $(filter-out $(shell go list $(COMPUTING)),$(shell go list ./...))

# These only compute, so they take whatever processor time the others leave.
test-go-computing:
	nice -n 19 go test -race -timeout 40m $(COMPUTING)

# This test times a flooded node's answers, so no other test may compete with the node for processors.
# The nodes are built without the race detector in any case, so it would only slow the floods down.
test-floods:
	go test -timeout 14m -run '$(FLOODS)' ./cmd/logitx

# These time reads and receipts on bad links, so they too run alone. So does one that must be done within 3 s of holding up its node,
# and one whose reads give way to uploads and must then be done within 15 s.
test-narrow:
	go test -timeout 14m -p 1 -run '$(NARROW)' ./internal/ledger/health ./test/lab/torture
	go test -race -p 1 -run '$(HELD_UP)' ./internal/node ./test/lab/bench

# These show the open breaches of time limits, and must still break no rule of safety. Some overload the machine on purpose.
test-open-stalls:
	go test -timeout 25m -parallel $(CLUSTERS_AT_ONCE) -run '$(OPEN_STALLS)' ./test/lab/torture

lint-python: .venv/installed-test
	cd python && $(VENV)/ruff format --check . && $(VENV)/ruff check . && $(VENV)/mypy

test-python: bin/logitx .venv/installed-test chromium
	cd python && $(VENV)/pytest --numprocesses 4 --dist worksteal

test-examples: bin/logitx .venv/installed-test .venv/installed-examples $(TORCH)/installed-opacus
	cd examples && $(VENV)/ruff format --check . && $(VENV)/ruff check . && $(VENV)/mypy
	cd examples && TORCH_PYTHON=$(TORCH)/bin/python $(VENV)/pytest --numprocesses 2 --dist loadfile

# Some minutes of random requests drawn from docs/openapi.yaml. It is apart from test because no two runs are alike.
fuzz-api: .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check schemathesis==4.32.5
	SCHEMATHESIS=$(VENV)/schemathesis go test -count=1 -timeout 30m -v -run TestSchemathesis ./cmd/logitx

# Plants each of a list of known bugs in turn, and requires a test to catch it. It takes a few minutes.
planted-bugs:
	go run ./test/lab/planted

# Over a quarter of an hour, and up to 6 GB of memory: every order of events in a small model of the fence, then a long simulation of the real code.
check-fence:
	command -v spin >/dev/null || { apt-get update -q && apt-get install -qy spin; }
	internal/ledger/fence/check-model.sh
	go test -count=1 -timeout 2h ./test/simulation -seeds 5000

# Loads the alerting rules and runs their unit tests. It is apart from test because it needs Prometheus's promtool.
check-alerts:
	@command -v $(PROMTOOL) >/dev/null || { echo "Install promtool, which Debian's prometheus package has, or set PROMTOOL to its path."; exit 1; }
	$(PROMTOOL) check rules deploy/alerts.yaml
	$(PROMTOOL) test rules deploy/alerts_test.yaml

# Static binaries for the machines that nodes run on.
dist:
	GOOS=linux GOARCH=amd64 $(GO_BUILD) -o out/logitx-linux-amd64 ./cmd/logitx
	GOOS=linux GOARCH=arm64 $(GO_BUILD) -o out/logitx-linux-arm64 ./cmd/logitx
	GOOS=linux GOARCH=amd64 $(GO_BUILD) -o out/logitx-lab-linux-amd64 ./cmd/logitx-lab
	GOOS=linux GOARCH=arm64 $(GO_BUILD) -o out/logitx-lab-linux-arm64 ./cmd/logitx-lab
	cd out && sha256sum logitx-linux-* logitx-lab-linux-* > SHA256SUMS

# The Python package as one file, to hand to sites.
wheel: .venv/installed
	$(VENV)/pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir out ./python

clean:
	rm -rf bin out .venv

# Go knows best whether the binaries are out of date.
bin/logitx:
	$(GO_BUILD) -o bin/ ./cmd/logitx ./cmd/logitx-lab

# For the dashboard's tests. It comes from the system's packages, so only root can install it.
chromium:
	@command -v "$${CHROMIUM:-chromium}" >/dev/null \
		|| { test "$$(id -u)" = 0 && apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends chromium fonts-dejavu-core >/dev/null; } \
		|| { echo "Install Chromium, or set CHROMIUM to the path of it or of Chrome."; exit 1; }

$(STATICCHECK):
	GOBIN=$(CURDIR)/bin go install honnef.co/go/tools/cmd/staticcheck@$(STATICCHECK_VERSION)
	mv bin/staticcheck $@

.venv/installed: python/pyproject.toml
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
