// Answers the other launchers while this one checks its command, which reads the model and may take minutes.
// They then wait for it instead of evicting it, and a stop reaches all.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <set>

#include "launch/agreement/member_state.hpp"
#include "spikemux/transport.hpp"

namespace spikemux::launch {

class Doorman final : private Receiver {
 public:
  explicit Doorman(std::function<std::unique_ptr<Transport>()> connect) : connect_(std::move(connect)) {}

  /// For the Deputy, ten times a second. Another's stop becomes a signal to this process.
  void turn();
  /// Frees the port for good. Safe from another thread.
  void leave();

 private:
  void on_message(Rank from, ByteView message) override;
  void on_link(Rank /*peer*/) override {}
  void tell_of_stop();
  void tell(Machine machine);

  std::mutex mutex_;
  std::function<std::unique_ptr<Transport>()> connect_;  // until it is used
  std::unique_ptr<Transport> transport_;
  TimePoint began_ = std::chrono::steady_clock::now();
  std::set<Machine> callers_;
  Stop stop_ = Stop::none;
};

}  // namespace spikemux::launch
