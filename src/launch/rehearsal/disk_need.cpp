#include "launch/rehearsal/disk_need.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/reading.hpp"
#include "launch/status/vitals_file.hpp"
#include "simulator/engine/plan/recording_bytes.hpp"
#include "simulator/model/edges/edge_file.hpp"
#include "simulator/replay/slices.hpp"
#include "simulator/wiring/wiring.hpp"

namespace spikemux::launch {
namespace {

using Replayable = CheckpointPolicy::Replayable;

/// For what the forecast of a checkpoint misses.
constexpr double margin = 1.1;
/// Reports, status files, marks and folders.
constexpr double small_files_bytes = 1e6;
/// A stored file's frame and its last block, and a process's share of the small files.
constexpr double file_bytes = 8e3;
constexpr double process_bytes = 200e3;
/// A neuron's entry in a file's index, and a spike in the log that a replay takes.
constexpr double index_bytes = 12;
constexpr double logged_spike_bytes = 2;
/// No plan knows the model time between two automatic saves. This is their longest gap, in real time.
constexpr double automatic_gap_ms = 30'000;
constexpr double edge_row_bytes = 24;
/// Small segments are merged beside themselves, and a process's checkpoint holds what has not reached the
/// record.
constexpr double most_merged_bytes = 36e6;
constexpr double most_tail_bytes = 8e6;

// What FormChoice goes by with `--weights-every auto`.
constexpr double least_sliced_bytes = 16 << 20;
constexpr double most_cheap_bytes = 135e6;
constexpr double least_link = 4.0 / slice_count;
constexpr double usual_link = 12.0 / slice_count;

/// In percent of an equal share. Any disk allows states of the first: among many machines, that much more on
/// each takes all of a slow one's neurons.
constexpr int least_percent = 103;
constexpr int most_percent = 190;

/// The largest part of the learned weights that lies in one slice.
double widest_slice(const sim::Model& model) {
  std::array<double, slice_count> synapses{};
  double total = 0;
  for (const sim::Projection& projection : model.projections) {
    const double all = sim::bounds_of(model, projection).expected_connections;
    if (!learns(model.synapse_types[projection.type]) || all == 0) continue;
    total += all;
    const std::uint64_t end = std::uint64_t{projection.sources.first} + projection.sources.size;
    for (std::uint64_t at = projection.sources.first, next = 0; at < end; at = next) {
      const auto source = static_cast<SourceId>(at);
      next = std::min(end, (at | (sim::slice_run_at(source) - 1)) + 1);
      synapses[sim::slice_of(source)] += all * static_cast<double>(next - at) / projection.sources.size;
    }
  }
  return std::ranges::max(synapses) / total;
}

/// What a replay needs of one neuron's rounds of normalization in so long a time.
double factor_bytes(const sim::Model& model, double gap_ms) {
  double rounds = 0;
  for (const auto& type : model.synapse_types) {
    if (type.normalization) rounds += std::ceil(gap_ms / model.step_ms / type.normalization->interval);
  }
  return rounds * sizeof(double);
}

/// The sizes are of one disk's own processes, without copies.
struct State {
  double weights = 0;
  double rest = 0;   ///< What a link holds beside its slices.
  double input = 0;  ///< At most, in a checkpoint. A brief one has far less, except after a burst or a start.
  double whole_files = 1;
  double sliced_files = 2;

  double whole() const { return weights + rest + input; }
  /// Two are kept while a third is written.
  double whole_checkpoints() const { return 3 * whole_files * whole(); }
  /// One that is kept, or that something builds on, is stored twice even on one disk.
  double anchor() const { return std::max(whole_files, 2.0) * whole(); }
  /// All slices, the link that only the older checkpoint needs, the new one, and three brief checkpoints.
  double chain(double links, double widest_link) const {
    return sliced_files * (weights * (1 + 2 * widest_link) + (links + 2 + 3) * rest + 3 * input);
  }
};

/// With so many checkpoints of --keep-every, which each hold on to all that they build on.
double state_bytes(const sim::Model& model, const Settings& settings, const sim::Plan& plan,
                   const State& state, const DiskUse& use, double kept, double gap_ms) {
  const bool is_automatic = settings.weights == Replayable::automatic;
  const bool are_all_whole = state.weights == 0 || !sim::can_replay(model) ||
                             settings.weights == Replayable::copied || settings.checkpoints_per_cycle == 1 ||
                             settings.checkpoint_when == CheckpointPolicy::When::never ||
                             (is_automatic && plan.weight_bytes < least_sliced_bytes / margin);
  const double kept_whole = kept * state.anchor();
  if (are_all_whole) return state.whole_checkpoints() + kept_whole;

  const double cycle = settings.weights_every_ms > 0
                           ? std::clamp(settings.weights_every_ms / gap_ms, 1.0, 1 / least_link)
                           : settings.checkpoints_per_cycle;
  const double widest = widest_slice(model);  // A link has whole slices.
  const double chain = is_automatic ? state.chain(1 / least_link, std::max(usual_link, widest))
                                    : state.chain(cycle, std::min(1.0, 1 / cycle + widest));
  // A whole checkpoint stays until all slices are stored again. A branch's second one may be whole.
  const bool has_cheap_wholes = is_automatic && plan.weight_bytes <= most_cheap_bytes * margin;
  const bool has_anchors = has_cheap_wholes || use.is_script;
  // A script's changes may force two whole ones in a row, and the old chain stays until both are saved.
  const double forced = use.is_script ? 2 * state.whole_files * state.whole() : 0;
  const double with_anchor = chain + (has_anchors || use.is_branch ? state.anchor() : 0) + forced;
  const double kept_chains = kept * (chain + (has_anchors ? state.anchor() : 0));
  return std::max(with_anchor, has_cheap_wholes ? state.whole_checkpoints() : 0) + kept_chains;
}

/// Of what a disk holds after one of so many is evicted. Of an even number, the opposite one can then take
/// no copies.
double growth_by_eviction(Machine disks) { return 1 + 2.0 / (disks % 2 == 0 ? disks - 2 : disks - 1); }

/// A run stores the text as given and as it runs, and a branch those of its origin too.
double text_bytes(const sim::Model& model, bool is_branch) {
  const auto size = static_cast<double>(size_of_file(model.file).value_or(0));
  return std::max(model.parsed_bytes / 4, (is_branch ? 4 : 2) * size);
}

/// Between two saves.
double gap_ms_of(const sim::Model& model, const Settings& settings) {
  const bool is_periodic = settings.checkpoint_when == CheckpointPolicy::When::periodic;
  return std::min(model.last_step * model.step_ms,
                  is_periodic ? settings.checkpoint_every_ms : automatic_gap_ms);
}

/// All states on the fullest disk, while the shares are those of the `settings`. The checkpoints of all
/// processes also hold so many bytes of the record's `tail`.
double room_of_states(const sim::Model& model, const Settings& settings, const sim::Plan& plan,
                      const DiskUse& use, double tail) {
  const double processes = std::ceil(1.0 * settings.processes / use.disks);
  const double neurons = settings.engine.placement(model, settings.processes).largest_count();
  const double gap_ms = gap_ms_of(model, settings);
  const double logged = plan.weight_bytes > 0
                            ? use.rate_hz * gap_ms / 1000 * logged_spike_bytes + factor_bytes(model, gap_ms)
                            : 0;
  const bool may_evict = settings.evict_after && use.disks > 2;

  const double rest = plan.link_bytes() + neurons * (index_bytes + logged);
  const State state{
      .weights = processes * plan.weight_bytes,
      .rest = processes * (rest + file_bytes),
      .input = processes * std::max(plan.input_bytes, plan.weight_bytes > 0 ? plan.brief_input_bytes : 0),
      .whole_files = use.disks > 3 || may_evict ? 3.0 : std::min<double>(use.disks, 2)};
  const double kept =
      settings.keep_every_ms > 0 ? std::floor(model.last_step * model.step_ms / settings.keep_every_ms) : 0;
  const double states = state_bytes(model, settings, plan, state, use, kept, gap_ms) +
                        (use.is_branch ? state.anchor() : 0) +
                        (3 * state.whole_files + kept * std::max(state.whole_files, 2.0)) * tail / use.disks;
  return margin * states * (may_evict ? growth_by_eviction(use.disks) : 1);
}

/// Of a disk's states, if machines have such shares. Each state is on two disks at least, so with few of
/// them, the copies of the small shares make up for the large ones.
double growth_by_share(int percent, Machine disks) {
  return std::clamp(percent / 100.0, 1.0, std::max(1.0, disks / 2.0));
}

double rounded_up(double bytes) {
  const double unit = std::pow(10, std::floor(std::log10(bytes)) - 2);
  return std::ceil(bytes / unit) * unit;
}

}  // namespace

double stored_edge_bytes(const sim::Model& model) {
  double rows = 0;
  for (const sim::RowCount& count : sim::count_edge_rows(model)) rows += static_cast<double>(count.rows);
  return rows * edge_row_bytes;
}

ShareLimit::ShareLimit(const sim::Model& model, const Settings& settings, Machine machines, bool is_branch)
    : machines_(machines) {
  const DiskUse use{machines, machines, is_branch, typical_rate_hz};
  // What is saved does not depend on the workers.
  const sim::Plan plan = sim::plan(model, settings.processes, 1, settings.engine, typical_rate_hz);
  equal_bytes_ = room_of_states(model, settings, plan, use, 0);
}

int ShareLimit::percent_in(double room) const {
  const double for_states = (room + equal_bytes_) / 2;
  const int percent =
      static_cast<int>(std::clamp<double>(100 * for_states / equal_bytes_, least_percent, most_percent));
  return growth_by_share(percent, machines_) < growth_by_share(most_percent, machines_) ? percent
                                                                                        : most_percent;
}

double disk_need(const sim::Model& model, const Settings& settings, const sim::Plan& plan,
                 const DiskUse& use) {
  const double processes = std::ceil(1.0 * settings.processes / use.disks);
  const double duration_ms = model.last_step * model.step_ms;
  const double record = sim::stored_record_bytes(model, use.rate_hz);
  // On one machine, each save waits for the record.
  const double uncollected =
      use.machines > 1 || duration_ms == 0 ? record : record * gap_ms_of(model, settings) / duration_ms;
  const double states =
      room_of_states(model, settings, plan, use, std::min(settings.processes * most_tail_bytes, uncollected));
  const double records = (use.disks == 1 ? 2 : 1) * (record + std::min(record, most_merged_bytes));
  const double model_copy = 2 * (text_bytes(model, use.is_branch) + stored_edge_bytes(model));  // and a spare
  const double others =
      margin * records + model_copy + vitals_bytes(model) + small_files_bytes + processes * process_bytes;
  const auto need_with = [&](int percent) {
    return rounded_up(states * growth_by_share(percent, use.disks) + others);
  };
  if (!settings.balances || use.disks == 1) return need_with(100);

  // More room allows larger shares, which need more room. This is the least that holds what it allows.
  const ShareLimit limit(model, settings, use.machines, use.is_branch);
  int percent = least_percent;
  while (limit.percent_in(need_with(percent)) > percent) ++percent;
  return need_with(percent);
}

}  // namespace spikemux::launch
