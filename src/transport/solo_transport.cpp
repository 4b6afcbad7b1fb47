#include <unistd.h>

#include <array>

#include "spikemux/scheduler.hpp"
#include "spikemux/transport.hpp"

namespace spikemux {
namespace {

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

class SoloTransport final : public Transport {
 public:
  Rank rank() const override { return 0; }
  const Machines& machines() const override { return machines_; }
  const char* name() const override { return "none"; }
  void send(Rank, std::span<const ByteView>) override { throw UsageError("a lone process has no peer"); }
  std::size_t backlog(Rank) const override { return 0; }
  void poll(Receiver&) override {}
  void wait(Duration limit, bool) override { woken_->wait(std::min<Duration>(limit, std::chrono::hours(1))); }
  void wake() override { woken_->notify(); }

 private:
  Machines machines_{{host_name()}, {0}};
  std::unique_ptr<Signal> woken_ = make_system_scheduler()->make_signal();
};

}  // namespace

std::unique_ptr<Transport> make_solo_transport() { return std::make_unique<SoloTransport>(); }

}  // namespace spikemux
