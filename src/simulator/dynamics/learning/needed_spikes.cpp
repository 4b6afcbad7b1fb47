#include "simulator/dynamics/learning/needed_spikes.hpp"

#include <algorithm>
#include <atomic>

namespace spikemux::sim {
namespace {

std::span<const std::int32_t> without_traces(const PastSpikes& past) {
  return std::span(past.steps).first(past.steps.size() - past.traces.size());
}

/// So many searches go in step, so that their cache misses overlap.
constexpr std::size_t searches_at_once = 16;

/// std::lower_bound without branches, one halving at a time.
struct Search {
  void halve(std::int64_t step) {
    if (size <= 1) return;
    first += first[size / 2] < step ? size / 2 : 0;
    size -= size / 2;
    prefetch(first + size / 2);
  }
  const std::int32_t* result(std::int64_t step) const { return first + (size > 0 && *first < step ? 1 : 0); }

  const std::int32_t* first = nullptr;
  std::size_t size = 0;
};

}  // namespace

NeededSpikes::NeededSpikes(const SpikeHistory& history, Step silent_before)
    : history_(history.impl()), silent_before_(silent_before) {
  first_words_.reserve(history_.past.size());
  std::size_t words = 0;
  for (const PastSpikes& past : history_.past) {
    const std::size_t spikes = without_traces(past).size();
    first_words_.push_back(words);
    words += (spikes + word_bits - 1) / word_bits;
    candidates_ += spikes;
  }
  words_.resize(words);
}

Step NeededSpikes::usually_silent_before(const Model& model, Step now) {
  std::uint64_t horizon = 0;
  for (const SynapseTypeSpec& type : model.synapse_types) {
    if (learns(type)) horizon = std::max<std::uint64_t>(horizon, kept_horizon(model, type));
  }
  return now - std::min<std::uint64_t>(now, 2 * (horizon + model.interval_steps) + model.held_steps);
}

void NeededSpikes::add(const SourceTrace& trace, Step horizon, std::span<const std::uint32_t> targets) {
  // A synapse sees its target's spikes late.
  const std::int64_t first = trace.last_step - history_.reach, last = std::int64_t{trace.last_step} + horizon;
  std::array<Search, searches_at_once> searches;
  while (!targets.empty()) {
    const std::span some = targets.first(std::min(targets.size(), searches.size()));
    targets = targets.subspan(some.size());
    std::size_t longest = 0;
    for (std::size_t i = 0; i < some.size(); ++i) {
      const std::span steps = without_traces(history_.past[some[i]]);
      searches[i] = {steps.data(), steps.size()};
      longest = std::max(longest, steps.size());
    }
    for (; longest > 1; longest -= longest / 2) {
      for (std::size_t i = 0; i < some.size(); ++i) searches[i].halve(first);
    }
    for (std::size_t i = 0; i < some.size(); ++i) {
      const std::span steps = without_traces(history_.past[some[i]]);
      const std::size_t begin = searches[i].result(first) - steps.data();
      std::size_t end = begin;
      while (end < steps.size() && steps[end] <= last) ++end;
      mark(some[i], begin, end);
    }
  }
}

void NeededSpikes::mark(std::uint32_t position, std::size_t first, std::size_t end) {
  while (first < end) {
    const std::size_t size = std::min(end - first, word_bits - first % word_bits);
    const Word bits = ~Word{0} >> (word_bits - size) << first % word_bits;
    const std::atomic_ref word(words_[first_words_[position] + first / word_bits]);
    if ((word.load(std::memory_order_relaxed) & bits) != bits) word.fetch_or(bits, std::memory_order_relaxed);
    first += size;
  }
}

std::size_t NeededSpikes::count_old(std::uint32_t position) const {
  const std::span steps = without_traces(history_.past[position]);
  return first_after(steps.data(), steps.data() + steps.size(), silent_before_ - history_.reach - 1) -
         steps.data();
}

std::size_t NeededSpikes::count(std::uint32_t position) const {
  std::size_t count = 0;
  for_each(position, [&](std::size_t /*nth*/) { ++count; });
  return count;
}

}  // namespace spikemux::sim
