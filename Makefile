# Every target installs what it needs, under bin/ and .venv/. It takes Go, Python 3.10 or later, and a C compiler for the race detector.
PYTHON ?= python3
VENV := $(CURDIR)/.venv/bin
STATICCHECK_VERSION := v0.8.2
STATICCHECK := bin/staticcheck-$(STATICCHECK_VERSION)
GO_BUILD := CGO_ENABLED=0 go build -trimpath

.PHONY: build demo test lint-go test-go lint-python test-python fuzz-api dist clean bin/logitx

build: bin/logitx .venv/installed

demo: bin/logitx
	bin/logitx bench workloads/headline.toml --scale 0.02 --duration 10s

test: lint-go lint-python test-go test-python

lint-go: $(STATICCHECK)
	@unformatted=$$(gofmt -l $$(go list -f '{{.Dir}}' ./... | sort -u)); test -z "$$unformatted" || { echo "not formatted: $$unformatted"; exit 1; }
	go vet ./...
	$(STATICCHECK) ./...

test-go:
	go test -race -timeout 14m ./...

lint-python: .venv/installed-test
	cd python && $(VENV)/ruff format --check . && $(VENV)/ruff check . && $(VENV)/mypy

test-python: bin/logitx .venv/installed-test
	cd python && $(VENV)/pytest --numprocesses 3 --dist worksteal

# Some minutes of random requests drawn from docs/openapi.yaml. It is apart from test because no two runs are alike.
fuzz-api: .venv/installed
	$(VENV)/pip install --quiet --disable-pip-version-check schemathesis==4.32.5
	SCHEMATHESIS=$(VENV)/schemathesis go test -count=1 -timeout 30m -v -run TestSchemathesis ./cmd/logitx

# Static binaries for the machines that nodes run on.
dist:
	GOOS=linux GOARCH=amd64 $(GO_BUILD) -o out/logitx-linux-amd64 ./cmd/logitx
	GOOS=linux GOARCH=arm64 $(GO_BUILD) -o out/logitx-linux-arm64 ./cmd/logitx
	cd out && sha256sum logitx-linux-* > SHA256SUMS

clean:
	rm -rf bin out .venv

# Go knows best whether the binary is out of date.
bin/logitx:
	$(GO_BUILD) -o $@ ./cmd/logitx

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
