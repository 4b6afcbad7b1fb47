#include "launch/status/console.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <set>

namespace spikemux::launch {
namespace {

constexpr std::string_view clear_line = "\r\033[K";

void print(const std::string& text) { std::fwrite(text.data(), 1, text.size(), stderr); }

std::string name_some(const std::vector<std::string>& names) {
  const std::size_t shown = std::min<std::size_t>(names.size(), 12);
  std::string text = fmt::to_string(fmt::join(std::span(names).first(shown), ", "));
  if (shown < names.size()) text += fmt::format(" and {} more", names.size() - shown);
  return text;
}

}  // namespace

void say(std::string_view text) {
  print(fmt::format("{}spikemux: {}\n", console_is_terminal() ? clear_line : "", text));
}

bool console_takes_output() {
  pollfd console{STDERR_FILENO, POLLOUT, 0};
  return poll(&console, 1, 10) != 0;
}

void mention(std::string_view text) {
  if (console_takes_output()) say(text);
}

bool console_is_terminal() { return isatty(STDERR_FILENO) == 1; }

void show_in_place(std::string_view text) {
  if (!console_takes_output()) return;
  winsize window{};
  if (ioctl(STDERR_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col > 0) {
    text = text.substr(0, window.ws_col - 1);  // a line that wraps cannot be replaced
  }
  print(fmt::format("{}{}", clear_line, text));
}

std::vector<std::string> ranges_of(std::span<const Rank> ranks) {
  std::vector<std::string> runs;
  for (std::size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    runs.push_back(first == last ? fmt::to_string(ranks[first])
                                 : fmt::format("{}-{}", ranks[first], ranks[last]));
  }
  return runs;
}

std::string name_ranks(std::span<const Rank> ranks) {
  return fmt::format("{} {}", ranks.size() == 1 ? "rank" : "ranks", name_some(ranges_of(ranks)));
}

std::string name_machines(std::span<const Rank> ranks, const Machines& machines) {
  std::set<Machine> seen;
  std::vector<std::string> names;
  for (const Rank rank : ranks) {
    if (seen.insert(machines.of(rank)).second) names.push_back(machines.name(machines.of(rank)));
  }
  return name_some(names);
}

std::string name_ranks(std::span<const Rank> ranks, const Machines& machines) {
  return fmt::format("{} on {}", name_ranks(ranks), name_machines(ranks, machines));
}

void tell_of_objection(const Machines& machines, Rank member, const std::string& objection) {
  mention(fmt::format("{} will not take part, and says: {}", machines.name(machines.of(member)), objection));
}

std::string time_text(Duration duration) {
  const auto seconds = std::chrono::round<std::chrono::seconds>(duration).count();
  if (seconds < 120) return fmt::format("{} s", seconds);
  if (seconds < 3600) return fmt::format("{} min {:02} s", seconds / 60, seconds % 60);
  return fmt::format("{} h {:02} min", seconds / 3600, seconds / 60 % 60);
}

std::string size_text(double bytes) {
  for (const char* unit : {"B", "kB", "MB", "GB"}) {
    if (bytes < 999.5) return fmt::format("{:.3g} {}", bytes, unit);
    bytes /= 1000;
  }
  return fmt::format("{:.1f} TB", bytes);
}

bool Reminder::due(Duration lasted) {
  if (lasted < next_) return false;
  next_ = lasted + std::clamp<Duration>(lasted, std::chrono::seconds(5), std::chrono::minutes(1));
  return true;
}

}  // namespace spikemux::launch
