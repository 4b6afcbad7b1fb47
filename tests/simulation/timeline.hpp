// Virtual time, in which every task of every process runs in turn, in an order that the seed decides.
#pragma once

#include <fmt/format.h>

#include <deque>
#include <optional>
#include <queue>
#include <string>

#include "simulation/chance.hpp"
#include "simulation/fiber.hpp"
#include "spikemux/scheduler.hpp"

namespace spikemux::simulation {

struct Strand;

/// A process, as far as running goes.
struct Actor {
  std::string name;
  bool is_dead = false;
  unsigned pauses = 0;
  std::vector<Strand*> held;  ///< Became due during a pause.

  bool is_running() const { return !is_dead && pauses == 0; }
};

/// One task of an actor.
struct Strand {
  Strand(Actor& its_actor, StackPool& pool, std::function<void()> body)
      : actor(its_actor), fiber(pool, std::move(body)) {}

  Actor& actor;
  Fiber fiber;
  std::uint64_t turn = 0;  ///< Wake-ups that were meant for an earlier one are void.
};

/// Something for one task to wait for.
class Bell {
 public:
  bool has_rung() const { return has_rung_; }

 private:
  friend class Timeline;
  bool has_rung_ = false;
  Strand* waiter_ = nullptr;
};

enum class Detail { none, events, disk, messages };

class Timeline {
 public:
  Timeline(std::uint64_t seed, StackPool& stacks, Detail detail);

  Chance& chance() { return chance_; }
  Duration now() const { return now_; }
  void after(Duration delay, std::function<void()> action);
  /// Until finish or fail is called.
  void run();
  void finish() { is_over_ = true; }
  void fail(const std::string& violation);
  const std::optional<std::string>& violation() const { return violation_; }
  /// Of the order and times of all events: equal digests show that a seed replayed exactly.
  Digest history() const { return history_; }

  bool traces(Detail detail) const { return detail <= detail_; }
  template <class... Values>
  void trace(Detail detail, fmt::format_string<Values...> format, Values&&... values) const {
    if (!traces(detail)) return;
    fmt::print("{:11.6f} {:8} {}\n", to_seconds(now_), current_ != nullptr ? current_->actor.name : "",
               fmt::format(format, std::forward<Values>(values)...));
  }

  void start(Actor& actor, std::function<void()> body);
  void ring(Bell& bell);
  /// Ends one of the actor's pauses. Not for tasks.
  void unpause(Actor& actor);

  // For tasks.
  void sleep(Duration duration);
  /// False if `limit` passed first.
  bool wait(Bell& bell, Duration limit);
  /// Stops right here if the task's actor has just been killed or paused.
  void obey_faults();

 private:
  struct Event {
    Duration time;
    std::uint64_t number;
    Strand* strand;
    std::uint64_t turn;
    std::size_t action;  ///< Without a strand: an index into actions_.

    bool operator>(const Event& other) const {
      return std::tie(time, number) > std::tie(other.time, other.number);
    }
  };

  void wake(Strand& strand, Duration delay);
  void resume(Strand& strand);

  Chance chance_;
  StackPool& stacks_;
  Detail detail_;
  Duration longest_wake_up_;
  Duration now_{};
  std::uint64_t events_made_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<std::function<void()>> actions_;
  std::vector<std::size_t> free_actions_;
  std::deque<Strand> strands_;
  Strand* current_ = nullptr;
  bool is_over_ = false;
  std::optional<std::string> violation_;
  Digest history_ = 0;
};

std::unique_ptr<Scheduler> make_scheduler(Timeline& timeline, Actor& actor);

}  // namespace spikemux::simulation
