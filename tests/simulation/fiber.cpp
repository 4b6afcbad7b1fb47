#include "simulation/fiber.hpp"

#include <cxxabi.h>
#include <sys/mman.h>

#include <cstdint>
#include <new>
#include <utility>

// Null unless the address sanitizer is linked, which must be told of every change of stack.
extern "C" {  // NOLINTBEGIN(bugprone-reserved-identifier)
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** saved, const void* bottom, std::size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* saved, const void** bottom, std::size_t* size);
[[gnu::weak]] void __asan_unpoison_memory_region(const volatile void* start, std::size_t size);
}  // NOLINTEND(bugprone-reserved-identifier)

namespace spikemux::simulation {
namespace {

constexpr std::size_t stack_bytes = 256 << 10;
constexpr std::size_t guard_bytes = 64 << 10;

void leaving_for(void** saved, const void* stack, std::size_t bytes) {
  if (__sanitizer_start_switch_fiber != nullptr) __sanitizer_start_switch_fiber(saved, stack, bytes);
}

void arrived_from(void* saved, const void** stack, std::size_t* bytes) {
  if (__sanitizer_finish_switch_fiber != nullptr) __sanitizer_finish_switch_fiber(saved, stack, bytes);
}

}  // namespace

StackPool::~StackPool() {
  for (const std::span<std::byte> stack : free_)
    munmap(stack.data() - guard_bytes, guard_bytes + stack_bytes);
}

std::span<std::byte> StackPool::take() {
  if (free_.empty()) {
    void* start =
        mmap(nullptr, guard_bytes + stack_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED || mprotect(start, guard_bytes, PROT_NONE) != 0) throw std::bad_alloc();
    return {static_cast<std::byte*>(start) + guard_bytes, stack_bytes};
  }
  const std::span<std::byte> stack = free_.back();
  free_.pop_back();
  if (__asan_unpoison_memory_region != nullptr) __asan_unpoison_memory_region(stack.data(), stack.size());
  return stack;
}

Fiber::Fiber(StackPool& pool, std::function<void()> body)
    : pool_(pool), stack_(pool.take()), body_(std::move(body)) {
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.data(), .ss_flags = 0, .ss_size = stack_.size()};
  const auto address = reinterpret_cast<std::uint64_t>(this);  // makecontext passes only ints
  makecontext(&context_, reinterpret_cast<void (*)()>(enter), 2, unsigned(address >> 32), unsigned(address));
}

Fiber::~Fiber() {
  if (!has_finished()) pool_.give_back(stack_);
}

void Fiber::enter(unsigned high, unsigned low) {
  Fiber& fiber = *reinterpret_cast<Fiber*>(std::uint64_t{high} << 32 | low);
  arrived_from(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  std::exchange(fiber.body_, nullptr)();
  fiber.pool_.give_back(std::exchange(fiber.stack_, {}));
  fiber.suspend();
}

void Fiber::resume() {
  void* saved = nullptr;
  swap_exception_state();
  leaving_for(&saved, stack_.data(), stack_.size());
  swapcontext(&caller_, &context_);
  arrived_from(saved, nullptr, nullptr);
  swap_exception_state();
}

void Fiber::suspend() {
  void* saved = nullptr;
  leaving_for(&saved, caller_stack_, caller_stack_bytes_);
  swapcontext(&context_, &caller_);
  arrived_from(saved, &caller_stack_, &caller_stack_bytes_);
}

void Fiber::swap_exception_state() {
  std::swap(exceptions_, *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals()));
}

}  // namespace spikemux::simulation
