// What a run tells its user. All of it goes to standard error.
#pragma once

#include <span>
#include <string>
#include <utility>

#include "spikemux/machines.hpp"

namespace spikemux::launch {

/// One line in one write, so that those of several processes never mix. It replaces the progress line.
void say(std::string_view text);

/// For what can be done without, from a thread that must not be held up. Says nothing while the console takes
/// no output, as after Ctrl-S.
void mention(std::string_view text);

bool console_takes_output();
bool console_is_terminal();

/// On a terminal: a line that the next one replaces. Like mention(), it never waits.
void show_in_place(std::string_view text);

/// Such as "0-7" and "12". They must ascend.
std::vector<std::string> ranges_of(std::span<const Rank> ranks);

/// Such as "rank 3" or "ranks 0-7, 12". They must ascend.
std::string name_ranks(std::span<const Rank> ranks);

std::string name_machines(std::span<const Rank> ranks, const Machines& machines);

/// Such as "rank 3 on cn04".
std::string name_ranks(std::span<const Rank> ranks, const Machines& machines);

void tell_of_objection(const Machines& machines, Rank member, const std::string& objection);

/// Such as "12 s", "4 min 10 s" or "2 h 05 min".
std::string time_text(Duration duration);

/// Such as "1.52 GB".
std::string size_text(double bytes);

/// Spaces out a message about a lasting state: the pause doubles after each, up to a minute.
class Reminder {
 public:
  explicit Reminder(Duration first) : first_(first), next_(first) {}
  /// `lasted` is how long the state has held.
  bool due(Duration lasted);
  /// Whether it was ever due, since the last reset.
  bool reset() { return std::exchange(next_, first_) != first_; }

 private:
  Duration first_;
  Duration next_;
};

}  // namespace spikemux::launch
