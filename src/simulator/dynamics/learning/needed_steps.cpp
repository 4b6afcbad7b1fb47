#include "simulator/dynamics/learning/needed_steps.hpp"

#include <algorithm>

namespace spikemux::sim {
namespace {

constexpr Step steps_per_entry = 256;

}  // namespace

void NeededSteps::add(std::span<const SourceTrace> traces, Step horizon) {
  for (const SourceTrace& trace : traces) {
    if (trace.first == 0) continue;
    if (std::uint64_t{trace.last_step} + horizon >= undelivered_) {
      open_from_ = std::min(open_from_, trace.last_step);
    } else if (trace.last_step + horizon > kept_until_) {
      add_window({trace.last_step, trace.last_step + horizon});
    }
  }
}

void NeededSteps::add(const NeededSteps& other) {
  open_from_ = std::min(open_from_, other.open_from_);
  for (const auto& [key, window] : other.windows_) add_window(window);
}

void NeededSteps::add_window(Interval window) {
  Interval& cover = windows_.try_emplace(window.first / steps_per_entry, window).first->second;
  cover = {std::min(cover.first, window.first), std::max(cover.last, window.last)};
}

std::vector<Interval> NeededSteps::ranges() const {
  std::vector<Interval> ranges = {{0, kept_until_}};
  const auto append = [&](Interval window) {
    window.first -= std::min(window.first, longest_delay_);  // a synapse sees its target's spikes late
    if (ranges.back().last < window.first) return ranges.push_back(window);
    ranges.back().last = std::max(ranges.back().last, window.last);
  };
  for (const auto& [key, window] : windows_) {
    if (window.first < open_from_) append(window);
  }
  append({open_from_, max_step});
  return ranges;
}

}  // namespace spikemux::sim
