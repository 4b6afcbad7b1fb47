#include "launch/rank/witness_watch.hpp"

#include <future>
#include <thread>

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// By then, run() has said that it waits.
constexpr Duration time_for_a_call = 5s;
constexpr Duration look_period = 100ms;

class WatchedWitness final : public Witness {
 public:
  WatchedWitness(const WitnessWatch& watch, std::unique_ptr<Witness> witness, std::string address)
      : watch_(watch), witness_(std::move(witness)), address_(std::move(address)) {}

  std::optional<Entry> read() override {
    return call([](Witness& witness) { return witness.read(); });
  }

  std::optional<Entry> look() override {
    return call([](Witness& witness) { return witness.look(); });
  }

  std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) override {
    return call([from, bytes = Bytes(content.begin(), content.end())](Witness& witness) {
      return witness.swap(from, bytes);
    });
  }

 private:
  /// The thread owns all that it uses.
  template <class Function>
  std::invoke_result_t<Function, Witness&> call(Function function) {
    await_last_call();
    std::packaged_task<std::invoke_result_t<Function, Witness&>(Witness&)> task(std::move(function));
    auto result = task.get_future();
    std::packaged_task<void()> whole(
        [task = std::move(task), witness = witness_]() mutable { task(*witness); });
    last_call_ = whole.get_future();
    std::thread(std::move(whole)).detach();
    await_last_call();
    return result.get();
  }

  void await_last_call() const {
    const TimePoint began = Clock::now();
    while (last_call_.valid() && last_call_.wait_for(look_period) == std::future_status::timeout) {
      if (Clock::now() - began > time_for_a_call && watch_.wait().why.empty())
        throw WitnessAway(address_ + " does not answer");
    }
  }

  const WitnessWatch& watch_;
  std::shared_ptr<Witness> witness_;
  std::string address_;
  std::future<void> last_call_;
};

}  // namespace

void WitnessWatch::note(const std::string& why) {
  const std::lock_guard lock(mutex_);
  if (wait_.why.empty()) wait_.began = Clock::now();
  wait_.why = why;
}

WitnessWatch::Wait WitnessWatch::wait() const {
  const std::lock_guard lock(mutex_);
  return wait_;
}

std::unique_ptr<Witness> WitnessWatch::watch(std::unique_ptr<Witness> witness, std::string address) const {
  return std::make_unique<WatchedWitness>(*this, std::move(witness), std::move(address));
}

}  // namespace spikemux::launch
