#include "launch/status/facts.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <mutex>
#include <set>
#include <system_error>

#include "launch/status/console.hpp"
#include "launch/status/outcome.hpp"

namespace spikemux::launch {
namespace {

/// srun keeps a line whole only up to 1024 bytes.
constexpr std::size_t most_ranges = 64;

class Facts {
 public:
  explicit Facts(std::string task) : task_(std::move(task)) {}

  void state_once(const std::string& fact) {
    const std::lock_guard lock(mutex_);
    if (stated_.insert(fact).second) unwritten_ += line(fact);
    if (!unwritten_.empty() && console_takes_output()) print(std::exchange(unwritten_, {}));
  }

  void state_wait(const std::string& awaited) {
    const std::lock_guard lock(mutex_);
    const TimePoint now = std::chrono::steady_clock::now();
    if (!is_going_on() || now < next_wait_ || !console_takes_output()) return;
    next_wait_ = now + std::chrono::seconds(1);
    print(std::exchange(unwritten_, {}) + line("waits " + awaited));
  }

  void state_end(const std::string& how) {
    std::unique_lock lock(mutex_);
    if (!is_going_on()) return;
    has_ended_ = true;
    const std::string rest = std::exchange(unwritten_, {}) + line("ended " + how);
    lock.unlock();
    print(rest);
  }

 private:
  static void print(const std::string& text) { std::fwrite(text.data(), 1, text.size(), stderr); }
  std::string line(const std::string& fact) const {
    return fmt::format("spikemux-fact {} {}\n", task_, fact);
  }
  bool is_going_on() const { return !has_ended_ && getpid() == pid_; }

  const std::string task_;
  const pid_t pid_ = getpid();
  std::mutex mutex_;
  std::set<std::string> stated_;
  std::string unwritten_;
  TimePoint next_wait_;
  bool has_ended_ = false;
};

/// Never destroyed, since other threads may outlive main().
Facts* facts = nullptr;

/// By the system's words, which outlast any wrapping of the error and its way from another process.
bool is_for_lack_of_room(const Outcome& outcome) {
  return std::ranges::any_of(std::array{ENOSPC, EDQUOT}, [&](int error) {
    return outcome.message.find(std::generic_category().message(error)) != std::string::npos;
  });
}

const char* word_for(const Outcome& outcome) {
  if (outcome.exit_status == exit_finished) return "finished";
  if (outcome.exit_status == exit_bad_input) return "refused";
  if (outcome.state == State::stopped) return "stopped";
  if (outcome.timed_out) return "timed-out";
  if (is_for_lack_of_room(outcome)) return "disk-full";
  return outcome.exit_status == exit_other && outcome.first_hand ? "crashed" : "failed";
}

}  // namespace

void state_beginning() {
  if (facts != nullptr || std::getenv("SPIKEMUX_FACTS") == nullptr) return;
  const char* task = std::getenv("SLURM_PROCID");
  facts = new Facts(task != nullptr ? task : "0");
  facts->state_once("began");
}

bool states_facts() { return facts != nullptr; }

void state_meeting() {
  if (states_facts()) facts->state_once("met");
}

void state_start(Step step) {
  if (states_facts()) facts->state_once(fmt::format("simulates {}", step));
}

void state_save() {
  if (states_facts()) facts->state_once("saved");
}

void state_request_to_stop() {
  if (states_facts()) facts->state_once("asked-to-stop");
}

void state_runaway() {
  if (states_facts()) facts->state_once("ran-away");
}

void state_wait(std::span<const Rank> awaited) {
  if (!states_facts()) return;
  std::vector<std::string> ranges = ranges_of(awaited);
  ranges.resize(std::min(ranges.size(), most_ranges));
  facts->state_wait(fmt::to_string(fmt::join(ranges, " ")));
}

void state_wait_for_any_rank() {
  if (states_facts()) facts->state_wait("any");
}

void state_end(const Outcome& outcome) {
  if (states_facts()) facts->state_end(word_for(outcome));
}

}  // namespace spikemux::launch
