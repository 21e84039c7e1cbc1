# A front for CMake. `make` builds the programs into build/bin/.
BUILD ?= build
JOBS ?= $(shell tools/jobs)
SOURCES = $(shell find $(wildcard src lab tests bench fuzz) -name '*.cpp' -o -name '*.h')

.PHONY: all packages test sanitize bench demo format format-check clean

all: $(BUILD)/build.ninja
	cmake --build $(BUILD) -j $(JOBS)

$(BUILD)/build.ninja: | packages
	cmake -B $(BUILD) -G Ninja $(CMAKE_FLAGS)

packages:
	@tools/install-packages build

test: all
	@tools/install-packages test
	cmake --build $(BUILD) -j $(JOBS) --target tests
	ctest --test-dir $(BUILD) -j $(JOBS) --output-on-failure --no-tests=error

sanitize:
	$(MAKE) test BUILD=$(BUILD)-sanitize CMAKE_FLAGS=-DMIXCAST_SANITIZE=ON

bench: all
	cmake --build $(BUILD) -j $(JOBS) --target benchmarks
	set -e; for program in $(basename $(wildcard bench/*.cpp)); do $(BUILD)/$$program; done
	$(BUILD)/bin/mixcast-lab run scenarios/finals.toml --out out/bench

demo: all
	@tools/install-packages demo
	$(BUILD)/bin/mixcast-lab sim scenarios/quick.toml --out out/demo

format:
	@tools/install-packages format
	@clang-format -i $(SOURCES)

format-check:
	@tools/install-packages format
	@clang-format --dry-run --Werror $(SOURCES)

clean:
	rm -rf $(BUILD) $(BUILD)-sanitize
