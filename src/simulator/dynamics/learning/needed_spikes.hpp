// The spikes of a SpikeHistory that some synapses can still ask about.
//
// All *young* spikes count as needed. An older one is needed only if a synapse onto its neuron has a *silent*
// source, and it lies within the horizon after that source's last spike. So each synapse holds on to a few
// spikes at most, however long its source is silent. journal/silent-sources.md has the reasons.
#pragma once

#include <bit>
#include <span>
#include <vector>

#include "simulator/dynamics/learning/spike_history.hpp"

namespace spikemux::sim {

class NeededSpikes {
 public:
  /// Sources are silent if their last spike is before that step. Keeps the reference. It says nothing of a
  /// neuron whose spikes have changed since.
  NeededSpikes(const SpikeHistory& history, Step silent_before);

  /// That step, such that few sources of a network with even rates are silent. No spike has been held back
  /// before it, when the neurons are at step `now`.
  static Step usually_silent_before(const Model& model, Step now);

  /// How many spikes could be left out, at most.
  std::uint64_t candidates() const { return candidates_; }
  /// Whether the source's synapses must be added.
  bool is_silent(const SourceTrace& trace) const {
    return trace.first != 0 && trace.last_step < silent_before_;
  }
  /// Some synapses of a silent source, with their type's kept_horizon(). From any threads at once.
  void add(const SourceTrace& trace, Step horizon, std::span<const std::uint32_t> targets);

  /// Calls visit(nth) for each needed spike of the neuron at a position, oldest first. The visitor may move
  /// the spike to an earlier place.
  template <class Visit>
  void for_each(std::uint32_t position, Visit visit) const {
    const std::size_t old = count_old(position);
    for (std::size_t first = 0; first < old; first += word_bits) {
      for (Word bits = words_[first_words_[position] + first / word_bits]; bits != 0; bits &= bits - 1) {
        if (const std::size_t nth = first + std::countr_zero(bits); nth < old) visit(nth);
      }
    }
    for (std::size_t nth = old, end = history_.past[position].steps.size(); nth < end; ++nth) visit(nth);
  }
  std::size_t count(std::uint32_t position) const;

 private:
  using Word = std::uint64_t;
  static constexpr std::size_t word_bits = 64;

  /// A spike that still has its trace is never old.
  std::size_t count_old(std::uint32_t position) const;
  void mark(std::uint32_t position, std::size_t first, std::size_t end);

  const SpikeHistory::Impl& history_;
  Step silent_before_;
  std::uint64_t candidates_ = 0;
  std::vector<std::size_t> first_words_;  // by position
  std::vector<Word> words_;               // a bit for each spike without a trace
};

}  // namespace spikemux::sim
