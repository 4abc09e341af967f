# docs/design/development.md describes these targets.

PACKAGES ?= ./...
TEST_FLAGS ?=
# The seed of the property tests. 0 draws a new one, as plain `go test` does.
export RAPID_SEED ?= 1
# Tests start PostgreSQL servers, so few run at once: 2 packages with 2 tests each on
# 2 cores, 5 with 9 on 32. Each test in test/ has a whole cluster and real deadlines,
# so that package runs alone, with one test for every 4 cores.
TEST_PACKAGE_CONCURRENCY ?= $(shell echo $$((($$(nproc) + 15) / 8)))
TEST_CONCURRENCY ?= $(shell echo $$((($$(nproc) + 7) / 4)))
TEST_CLUSTER_CONCURRENCY ?= $(shell echo $$((($$(nproc) + 3) / 4)))
GO_TEST = go test -p $(TEST_PACKAGE_CONCURRENCY) -parallel $(TEST_CONCURRENCY) -timeout 60m $(TEST_FLAGS)
GOLANGCI_LINT_VERSION := v2.15.0
GOLANGCI_LINT := .tools/golangci-lint-$(GOLANGCI_LINT_VERSION)/golangci-lint
NFPM_VERSION := v2.48.0
NFPM := .tools/nfpm-$(NFPM_VERSION)/nfpm

.PHONY: build archive dist test differential faults open-bugs demo lint format prerequisites clean

build: prerequisites
	go build -o bin/ ./cmd/pgland ./cmd/pgland-bench

test: prerequisites
	@scripts/install-packages.sh patroni etcd chromium
	@scripts/install-test-servers.sh || echo "The tests with Exim and Glewlwyd are skipped." >&2
	go build ./...
ifeq ($(PACKAGES),./...)
	$(GO_TEST) $$(go list ./... | grep -v '/test$$\|/differential$$')
	scripts/test-differential.sh $(TEST_FLAGS)
	scripts/test-extensions.sh $(TEST_FLAGS)
	$(GO_TEST) -parallel $(TEST_CLUSTER_CONCURRENCY) ./test
else
	$(GO_TEST) $(PACKAGES)
endif

# The long differential run. Example: make differential DIFFERENTIAL_FLAGS=-differential.plan=shadow
differential: prerequisites
	go test -count 1 -v -timeout 12h ./internal/testing/differential -differential.cases=20000 -differential.seed=$$(date +%s)000 \
		-differential.workers=$$((($$(nproc) * 3 + 3) / 4)) $(DIFFERENTIAL_FLAGS)

# The long fault run, about half an hour. Example: make faults FAULT_FLAGS="--seed 2 --patroni"
faults: build
	@scripts/install-packages.sh patroni etcd
	go build -tags failpoints -o bin/pgland-failpoints ./cmd/pgland
	bin/pgland-bench faults $(FAULT_FLAGS)

# The scripts of the open bugs. Each must still fail.
open-bugs: build
	go test -count 1 -v -timeout 2h -parallel $(TEST_CLUSTER_CONCURRENCY) ./test/openbugs -executable "$$PWD/bin/pgland" $(TEST_FLAGS)

demo: build
	@scripts/demo.sh

archive:
	@scripts/dist.sh

dist: $(NFPM)
	@scripts/dist.sh $(NFPM)

lint: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) run $(PACKAGES)
	$(GOLANGCI_LINT) run --build-tags failpoints $(PACKAGES)

format: $(GOLANGCI_LINT)
	$(GOLANGCI_LINT) fmt $(PACKAGES)

prerequisites:
	@scripts/install-postgres.sh
	@scripts/install-packages.sh btrfs

clean:
	rm -rf bin dist .tools

$(GOLANGCI_LINT):
	GOBIN="$$PWD/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

$(NFPM):
	GOBIN="$$PWD/$(@D)" go install github.com/goreleaser/nfpm/v2/cmd/nfpm@$(NFPM_VERSION)
