# A front for CMake. `make` builds the programs into build/bin/.
BUILD ?= build
SCENARIO ?= scenarios/finals.toml
SEED ?= 1
SEEDS ?= 1 2 3
MODE ?= sim
JOBS ?= $(shell tools/jobs)
FUZZ_SECONDS ?= 60
CTEST = ctest -j $(JOBS) --output-on-failure --no-tests=error --test-dir
REALTIME = tests/ctest/pools > $(1)/pools.json && $(CTEST) $(1) --resource-spec-file $(abspath $(1))/pools.json -L realtime
TESTED = $(BUILD) $(if $(FULL),$(BUILD)-sanitize)
SOURCES = $(shell find $(wildcard src lab tests bench fuzz) -name '*.cpp' -o -name '*.h')

.PHONY: virtual-stage realtime-stage fuzz-check fuzz-corpus simulate-bad-days
.PHONY: check virtual-tests sanitized-tests sanitized-virtual-tests simulate-large simulate-arena simulate-saved simulate-known
.PHONY: all wasm packages tests test simulate sanitize audit siege fuzzers fuzz bench compare demo package test-package format format-check lint tidy clean

all: $(BUILD)/build.ninja wasm
	cmake --build $(BUILD) -j $(JOBS)

$(BUILD)/build.ninja: | packages
	cmake -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

# The viewer for browsers. All other builds share it, and take it in if it is there.
wasm: | packages
	@tools/install-packages wasm
	@test -e build-wasm/build.ninja || cmake -S web/peer -B build-wasm -G Ninja
	cmake --build build-wasm -j $(JOBS)

packages:
	@tools/install-packages build

tests: all
	@tools/install-packages test
	nice cmake --build $(BUILD) -j $(JOBS) --target tests

# Every test. FULL=1 adds the format, lint, the saved simulations, the sanitizers and the fuzzers.
# A stage runs even if an earlier one has failed, so that one run shows every fault.
test:
	@tools/install-packages build wasm test package $(if $(FULL),format fuzz tidy)
	$(MAKE) -k -j1 $(if $(FULL),format-check) virtual-stage $(if $(FULL),fuzz-check) realtime-stage

# Tests on virtual time share the machine with each other and with the compilers.
# The large simulation's threads wait for each other, so all that runs beside it is `nice`.
virtual-stage:
	$(MAKE) -k -j -O virtual-tests $(if $(FULL),sanitized-virtual-tests simulate fuzzers lint)

# Real-time tests have the machine to themselves (tests/ctest).
# An origin publishes only what it has synced, so the compilers' output is flushed first.
realtime-stage:
	@for build in $(TESTED); do tools/npm-install tests/product $$build/product > /dev/null; done
	@mkdir -p $(BUILD)/realtime
	@echo 'subdirs($(foreach build,$(TESTED),"$(abspath $(build))"))' > $(BUILD)/realtime/CTestTestfile.cmake
	sync
	$(call REALTIME,$(BUILD)/realtime) -LE long

# A quick answer: the format, and the tests on virtual time.
check: format-check virtual-tests

virtual-tests: tests
	nice $(CTEST) $(BUILD) -LE realtime

sanitized-virtual-tests: sanitized-tests
	nice $(CTEST) $(BUILD)-sanitize -LE 'realtime|long'

sanitized-tests: wasm
	nice $(MAKE) tests BUILD=$(BUILD)-sanitize CMAKE_FLAGS="$(CMAKE_FLAGS) -DMIXCAST_SANITIZE=ON"

# Every test under the sanitizers, the long ones too. Run it before a release.
sanitize: sanitized-tests
	@tools/npm-install tests/product $(BUILD)-sanitize/product > /dev/null
	$(CTEST) $(BUILD)-sanitize -LE realtime
	$(call REALTIME,$(BUILD)-sanitize)

# The same scenarios each time, so that a failure is the change's. Those in scenarios/hard once broke a promise
# (journal/last-five.md, journal/unseen-seeds.md), and those in scenarios/hard/open still may. Those in
# scenarios/own-delays show a bug of journal/bugs, unless it stays mended.
SAVED = $(wildcard scenarios/sweep/*.toml scenarios/hard/*.toml)
OPEN = $(wildcard scenarios/hard/open/*.toml)
STILL_BROKEN = scenarios/hard/open/seed-2618.toml
SIMULATE = nice tools/simulate-all $(BUILD)/bin/mixcast-lab $(JOBS)
SHUFFLES = nice tools/simulate-shuffles $(BUILD)/bin/mixcast-lab $(JOBS)
simulate: simulate-large simulate-arena simulate-saved simulate-known simulate-bad-days

simulate-saved: all
	$(SIMULATE) "--delay-ms 1800" $(SAVED)
	$(SIMULATE) "" scenarios/browser-crowd.toml $(SAVED) $(OPEN) $(wildcard scenarios/own-delays/*.toml)
	$(SHUFFLES) "--delay-ms 1800" scenarios/hard/seed-3085.toml 24 0
	$(SIMULATE) "--viewers 200" $(patsubst %,scenarios/%.toml,homes jitter corners scarce hd)

simulate-known: all
	KNOWN_ISSUE=1 $(SIMULATE) "--delay-ms 1800" $(STILL_BROKEN)
	$(SHUFFLES) "--delay-ms 1800" scenarios/hard/open/seed-2618.toml 16 80
	KNOWN_ISSUE=sometimes $(SHUFFLES) "" scenarios/own-delays/narrow-downlinks.toml 24 6
	KNOWN_ISSUE=sometimes $(SIMULATE) "--delay-ms 1800" $(filter-out $(STILL_BROKEN),$(OPEN))
	KNOWN_ISSUE=1 $(SIMULATE) "" $(wildcard scenarios/known/*.toml)

simulate-arena: all
	KNOWN_ISSUE=sometimes MOST_PERCENT=3 $(SIMULATE) "--viewers 200" scenarios/arena.toml

# The bounds are the damage that docs/open-bugs.md lists.
simulate-bad-days: all
	KNOWN_ISSUE=sometimes MOST_PERCENT=46 $(SIMULATE) "" scenarios/bad-days/edge-dies-in-a-crowd.toml
	KNOWN_ISSUE=sometimes MOST_PERCENT=10 $(SIMULATE) "--viewers 120" $(patsubst %,scenarios/bad-days/%.toml,half-the-upload region-returns)

simulate-large: all
	@if [ "$$(nproc)" -ge 16 ]; then \
	  $(BUILD)/bin/mixcast-lab sim scenarios/finals.toml --viewers 10000 --threads 12 --delay-ms 1800 --out out/finals-10000; \
	else echo "Skipped: finals with 10,000 viewers wants 16 cores, and this machine has $$(nproc)."; fi

# Needs root, and about ten minutes. STORIES picks some by name.
audit: all
	@tools/install-packages audit
	audit/audit.py $(BUILD)/bin out/audit $(STORIES)

# Attacks every open port of a running event, each attack for half a minute. ATTACKS picks some by name.
siege: all
	@tools/install-packages test
	cmake --build $(BUILD) -j $(JOBS) --target delay_line insider
	SIEGE="$(or $(ATTACKS),all)" tests/product/run $(BUILD) tests/product/strangers_test.mjs

# Debian's default clang, 14, cannot compile libstdc++'s ranges.
fuzzers: | packages
	@tools/install-packages fuzz
	cmake -B $(BUILD)-fuzz -G Ninja -DCMAKE_CXX_COMPILER=clang++-16 -DMIXCAST_FUZZ=ON $(CMAKE_FLAGS)
	nice cmake --build $(BUILD)-fuzz -j $(JOBS) --target fuzzers

fuzz: fuzzers
	fuzz/run $(BUILD)-fuzz $(JOBS) $(FUZZ_SECONDS)

# The search that CI makes. The same src and fuzz give the same one.
fuzz-check: fuzzers
	fuzz/run $(BUILD)-fuzz $(JOBS)

# Adds to fuzz/corpus what the searches have found.
fuzz-corpus: fuzzers
	fuzz/keep $(BUILD)-fuzz $(JOBS)

bench: all
	cmake --build $(BUILD) -j $(JOBS) --target benchmarks
	set -e; for program in $(basename $(wildcard bench/*.cpp)); do $(BUILD)/$$program; done
	@tools/install-packages test
	tests/product/run $(BUILD) bench/source_to_screen.mjs
	$(BUILD)/bin/mixcast-lab run $(SCENARIO) --seed $(SEED) --out out/bench
	@tools/figures out/bench/report.json

# MODE=run compares them as real processes.
compare: all
	@tools/compare $(BUILD)/bin/mixcast-lab $(MODE) $(SCENARIO) "$(SEEDS)" $(JOBS) $(BUILD)/strategies.svg

demo: all
	@tools/install-packages demo
	@STANDBY=$(STANDBY) tools/demo $(BUILD)/bin/mixcast $(DURATION)

package: all
	@tools/install-packages package
	packaging/build-deb $(BUILD)

# Needs root, and downloads a Debian system.
test-package: package
	@tools/install-packages test-package
	packaging/test-in-clean-root $(BUILD)/mixcast_*.deb

format:
	@tools/install-packages format
	@clang-format -i $(SOURCES)

format-check:
	@tools/install-packages format
	@clang-format --dry-run --Werror $(SOURCES)

# FILES picks some.
lint: | packages
	@tools/install-packages tidy
	nice tools/lint/run $(BUILD)-lint $(JOBS) $(FILES)

# Runs clang-tidy on the exempt files of src and lab too. They do not all pass.
tidy: lint
	find src lab -name '*.cpp' -not -path 'src/viewer/wasm/*' | xargs -P $(JOBS) -n 1 clang-tidy-16 -p $(BUILD)-lint --quiet --header-filter='/(src|lab)/.*\.h$$'

clean:
	rm -rf build-wasm $(BUILD) $(BUILD)-sanitize $(BUILD)-fuzz $(BUILD)-lint
