# Every target installs the Debian packages that it needs.

PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# A test with a live cluster needs about two cores, and mostly waits for calls to be sealed.
INTEGRATION_JOB_COUNT := $(shell echo $$(( ($(CORE_COUNT) + 2) / 3 )))
CTEST := scripts/run-as-root ctest --output-on-failure --parallel $(CORE_COUNT) --test-dir
# The other modules' unit tests have one thread. A live cluster runs their code under ThreadSanitizer.
THREADED_MODULES := api capture client correlate runtime split

# $(call build_targets,PRESET,DIRECTORY,TARGETS)
build_targets = cmake --preset $(1) --log-level WARNING >/dev/null && cmake --build $(2) --target $(3)

.PHONY: build demo bench package test test-packages test-build lint test-unit test-sanitizers test-simulation \
	test-fuzz test-integration clean
.NOTPARALLEL:

build:
	@scripts/install-packages build
	$(call build_targets,release,build,callcap callcap-traffic)

demo: build
	@scripts/install-packages demo
	@scripts/run-as-root $(PYTHON) -m tools.harness.demo

bench: build test-packages
	scripts/run-as-root $(PYTHON) -m bench.system $(BENCH_OPTIONS)

package: build
	@scripts/install-packages package
	cmake --build build --target package

test: lint test-unit test-sanitizers test-fuzz test-simulation test-integration

test-packages:
	@scripts/install-packages build demo package test

test-build: test-packages
	$(call build_targets,release,build,all unit_tests benchmarks callcap-simulate)

lint: test-build
	scripts/lint

test-unit: test-build
	$(CTEST) build

test-sanitizers: test-packages
	$(call build_targets,asan,build-asan,unit_tests)
	$(CTEST) build-asan
	$(call build_targets,tsan,build-tsan,$(THREADED_MODULES:=_test) callcap)
	$(CTEST) build-tsan --tests-regex '^($(subst $() ,|,$(THREADED_MODULES)))[.]'

test-fuzz: test-packages
	$(call build_targets,fuzz,build-fuzz,fuzzers)
	$(PYTHON) -m pytest tests/fuzz --numprocesses $(CORE_COUNT)

test-simulation: test-build
	$(PYTHON) -m pytest tests/simulation --numprocesses $(CORE_COUNT)

test-integration: test-build
	scripts/build-previous-release
	scripts/run-as-root $(PYTHON) -m pytest tests/integration --numprocesses $(INTEGRATION_JOB_COUNT) --dist loadfile

clean:
	rm -rf build build-asan build-tsan build-fuzz build-previous-release
