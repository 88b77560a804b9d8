# Every target installs the Debian packages that it needs.

PYTHON := /usr/bin/python3
CORE_COUNT := $(shell nproc)
# A test with a live cluster needs up to two cores, and mostly waits for calls to be sealed.
# At most 16 clusters can be up, and two tests have five between them.
LIVE_JOB_COUNT := $(shell echo $$(( $(CORE_COUNT) < 26 ? ($(CORE_COUNT) + 1) / 2 : 13 )))
CTEST := scripts/run-as-root ctest --output-on-failure --parallel $(CORE_COUNT) --test-dir
PYTEST_INTEGRATION := scripts/run-as-root $(PYTHON) -m pytest tests/integration --dist loadfile --durations 20
# The other modules' unit tests have one thread. A live cluster runs their code under ThreadSanitizer.
THREADED_MODULES := api capture client runtime split
# These modules' unit tests assert deadlines on the real clock.
REAL_TIME_TESTS := '^(api|capture|runtime)[.]'
RUN_IN_PARALLEL := --no-print-directory --jobs --keep-going --output-sync=target

# $(call build_targets,PRESET,DIRECTORY,TARGETS)
build_targets = cmake --preset $(1) --log-level WARNING >/dev/null && $(NICE) cmake --build $(2) --target $(3)

.PHONY: build demo bench package test test-packages test-build build-asan build-tsan build-releases lint test-unit \
	test-asan test-tsan test-fuzz test-simulation test-files test-real-time test-live clean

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

# The stages of the first line only compute. Those that assert deadlines have the machine to themselves.
test:
	@$(MAKE) $(RUN_IN_PARALLEL) lint test-unit test-asan test-tsan test-fuzz test-simulation test-files build-releases
	@$(MAKE) --no-print-directory test-real-time test-live

test-packages:
	@scripts/install-packages build demo package test

test-build: test-packages
	$(call build_targets,release,build,all unit_tests benchmarks callcap-simulate)

# Most stages wait for test-build, so the other builds yield to it.
build-asan build-tsan build-releases test-fuzz: NICE := nice

build-asan: test-packages
	$(call build_targets,asan,build-asan,unit_tests)

build-tsan: test-packages
	$(call build_targets,tsan,build-tsan,$(THREADED_MODULES:=_test) callcap)

build-releases: test-packages
	$(NICE) scripts/build-releases

lint: test-build
	nice scripts/lint

test-unit: test-build
	$(CTEST) build --exclude-regex $(REAL_TIME_TESTS)

test-asan: build-asan
	$(CTEST) build-asan --exclude-regex $(REAL_TIME_TESTS)

test-tsan: build-tsan
	$(CTEST) build-tsan --tests-regex '^($(subst $() ,|,$(THREADED_MODULES)))[.]' --exclude-regex $(REAL_TIME_TESTS)

test-fuzz: test-packages
	$(call build_targets,fuzz,build-fuzz,fuzzers)
	$(PYTHON) -m pytest tests/fuzz --numprocesses $(CORE_COUNT)

test-simulation: test-build
	nice $(PYTHON) -m pytest tests/simulation --numprocesses $(CORE_COUNT)

test-files: test-build
	$(PYTEST_INTEGRATION) --numprocesses $(CORE_COUNT) -m 'not live'

test-real-time: test-build build-asan build-tsan
	$(CTEST) build --tests-regex $(REAL_TIME_TESTS)
	$(CTEST) build-asan --tests-regex $(REAL_TIME_TESTS)
	$(CTEST) build-tsan --tests-regex $(REAL_TIME_TESTS)

test-live: test-build build-tsan build-releases
	$(PYTEST_INTEGRATION) --numprocesses $(LIVE_JOB_COUNT) -m live

clean:
	rm -rf build build-asan build-tsan build-fuzz build-releases
