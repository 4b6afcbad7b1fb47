// Lines that must neither be lost nor hold their thread up while the console takes no output.
#pragma once

#include <deque>
#include <mutex>
#include <string>

namespace spikemux::launch {

/// Safe from any thread.
class Outbox {
 public:
  /// Says `line` now if it can, and otherwise keeps it.
  void post(std::string line);
  /// Says what is kept, as far as the console takes it.
  void try_again();
  /// Waits for the console.
  void flush();

 private:
  std::mutex mutex_;
  std::deque<std::string> lines_;
};

}  // namespace spikemux::launch
