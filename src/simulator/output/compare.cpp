#include <fmt/format.h>

#include <algorithm>

#include "simulator/output/compare_names.hpp"
#include "simulator/output/compare_samples.hpp"
#include "simulator/output/neuron_ids.hpp"

namespace spikemux::sim {
namespace {

/// One record, read up to a step. Its spikes have the ids that users see as their sources.
class ComparedRecord {
 public:
  explicit ComparedRecord(const RunFolder& run) : name(run.path.string()), selection(run, {}) {}

  /// What has not been consumed of the current batch. Empty at the end.
  std::span<const Spike> peek(Step last_step) {
    if (rest_.empty()) {
      const NeuronIds ids(selection.model());
      batch_.clear();
      for (const Spike spike : selection.next()) batch_.push_back({spike.step, ids(spike.source)});
      rest_ = batch_;
    }
    return {rest_.begin(), std::ranges::upper_bound(rest_, last_step, {}, &Spike::step)};
  }
  void consume(std::size_t spikes) { rest_ = rest_.subspan(spikes); }

  std::string name;
  Selection selection;

 private:
  std::vector<Spike> batch_;
  std::span<const Spike> rest_;
};

std::string describe_surplus(Spike spike, std::uint64_t line, const ComparedRecord& with,
                             const ComparedRecord& without) {
  return fmt::format(
      "the records differ at spike {}: neuron {} fires at step {} ({} ms) in {}, but not in {}", line,
      spike.source, spike.step, with.selection.time().milliseconds(spike.step), with.name, without.name);
}

}  // namespace

Comparison compare_runs(const RunFolder& first, const RunFolder& second) {
  ComparedRecord a(first);
  ComparedRecord b(second);
  if (a.selection.model().step_ms != b.selection.model().step_ms) {
    return {false, fmt::format("the records differ: a step is {} ms in {} and {} ms in {}",
                               a.selection.model().step_ms, a.name, b.selection.model().step_ms, b.name)};
  }
  const Step shared = std::min(a.selection.last_step(), b.selection.last_step());
  std::uint64_t equal = 0;
  while (true) {
    const auto from_a = a.peek(shared);
    const auto from_b = b.peek(shared);
    if (from_a.empty() && from_b.empty()) break;
    const std::size_t same = std::ranges::mismatch(from_a, from_b).in1 - from_a.begin();
    if (same == 0) {
      const bool in_a = from_b.empty() || (!from_a.empty() && from_a.front() < from_b.front());
      return {false, in_a ? describe_surplus(from_a.front(), equal + 1, a, b)
                          : describe_surplus(from_b.front(), equal + 1, b, a)};
    }
    a.consume(same);
    b.consume(same);
    equal += same;
  }
  const SampleComparison samples = compare_samples(a.selection, b.selection, shared);
  if (!samples.agree) return {false, "the spikes agree, but " + samples.remark};
  if (a.selection.last_step() == b.selection.last_step()) {
    if (const auto difference = misplaced_name(a.selection, b.selection)) return {false, *difference};
    return {true,
            fmt::format("the records are equal: {} spikes in {} steps{}{}", equal, shared,
                        note_on_recorders(a.selection.model(), b.selection.model()),
                        samples.remark.empty() ? "" : "; " + samples.remark),
            shared};
  }
  const bool a_is_longer = a.selection.last_step() > shared;
  ComparedRecord& longer = a_is_longer ? a : b;
  std::string summary = fmt::format(
      "the records differ in length: {} ends at step {} and {} at step {}; up to there all {} spikes are "
      "equal",
      longer.name, longer.selection.last_step(), (a_is_longer ? b : a).name, shared, equal);
  if (const auto more = longer.peek(max_step); !more.empty()) {
    summary += fmt::format(", and then neuron {} fires at step {}", more.front().source, more.front().step);
  }
  return {false, summary};
}

}  // namespace spikemux::sim
