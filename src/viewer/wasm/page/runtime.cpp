// In place of the C library's allocator and printf, which are far larger. Every joiner waits for this module.

#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdio>
#include <cstdlib>

namespace {

// Sizes are powers of two. A block that is freed waits for the next request of its size.
struct alignas(8) Block {
  Block* next;
  std::size_t order;
};

constexpr std::size_t kPageBytes = 65'536;
std::array<Block*, 32> unused;
char* fresh = nullptr;
std::size_t fresh_bytes = 0;

Block* cut_block(std::size_t order) {
  const std::size_t size = std::size_t{1} << order;
  if (size > fresh_bytes) {
    fresh_bytes = std::max(size, kPageBytes);
    fresh = static_cast<char*>(sbrk(fresh_bytes));
  }
  fresh_bytes -= size;
  auto* block = reinterpret_cast<Block*>(fresh + fresh_bytes);
  *block = {nullptr, order};
  return block;
}

}  // namespace

void* operator new(std::size_t size) {
  const std::size_t order = std::bit_width(size + sizeof(Block) - 1);
  Block* block = unused[order] != nullptr ? unused[order] : cut_block(order);
  unused[order] = block->next;
  return block + 1;
}

void operator delete(void* memory) noexcept {
  if (memory == nullptr) return;
  Block* block = static_cast<Block*>(memory) - 1;
  block->next = unused[block->order];
  unused[block->order] = block;
}

void operator delete(void* memory, std::size_t /*size*/) noexcept { operator delete(memory); }

// A failed check traps, and the browser's console shows where.
extern "C" int fprintf(FILE*, const char*, ...) { return 0; }
extern "C" void abort() { __builtin_trap(); }
extern "C" void __cxa_pure_virtual() { abort(); }  // NOLINT(bugprone-reserved-identifier)
#ifdef _LIBCPP_VERSION
void std::__libcpp_verbose_abort(const char*, ...) { abort(); }
#endif
