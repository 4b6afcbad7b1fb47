// A stack that runs on its caller's thread, until it suspends itself.
#pragma once

#include <ucontext.h>

#include <functional>
#include <span>
#include <vector>

namespace spikemux::simulation {

class StackPool {
 public:
  StackPool() = default;
  StackPool(const StackPool&) = delete;
  ~StackPool();

  std::span<std::byte> take();
  void give_back(std::span<std::byte> stack) { free_.push_back(stack); }

 private:
  std::vector<std::span<std::byte>> free_;
};

/// Destroying one that has not finished runs no destructor on its stack, as with a killed process.
class Fiber {
 public:
  Fiber(StackPool& pool, std::function<void()> body);
  ~Fiber();
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  bool has_finished() const { return stack_.empty(); }
  void resume();
  void suspend();

 private:
  /// The C++ runtime keeps this for each thread, but a task may block in a handler or while unwinding.
  struct ExceptionState {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  static void enter(unsigned high, unsigned low);
  void swap_exception_state();

  StackPool& pool_;
  std::span<std::byte> stack_;
  std::function<void()> body_;
  ucontext_t context_{};
  ucontext_t caller_{};
  const void* caller_stack_ = nullptr;
  std::size_t caller_stack_bytes_ = 0;
  ExceptionState exceptions_;
};

}  // namespace spikemux::simulation
