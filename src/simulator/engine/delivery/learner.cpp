#include "simulator/engine/delivery/learner.hpp"

#include <algorithm>
#include <bitset>

#include "simulator/dynamics/spike_history.hpp"
#include "simulator/dynamics/subgroup_values.hpp"

namespace spikemux::sim {
namespace {

/// Enough to fill the vectors of the STDP rule, and few enough to stay in the second-level cache.
constexpr std::size_t batch_synapses = 2048;
/// Few enough for a DeliveryBatch to stay in the first-level cache.
constexpr std::size_t piece_synapses = 512;
/// At least so many cache lines past the piece that is being looked up have been asked for.
constexpr std::size_t lead_lines = 48;
/// Asked for before each of the three steps that a piece goes through: with those that potentiate() asks for,
/// a little more than the lines of a piece in the next batch.
constexpr std::size_t lines_between_steps = 32;
/// Sharing pays from so many synapses of one step for each possible target.
constexpr std::size_t synapses_per_shared_target = 2;

std::vector<std::uint32_t> learning_targets(const Network& network) {
  std::vector<std::uint32_t> positions;
  for (std::uint32_t position = 0; position < network.share().neurons().size(); ++position) {
    if (network.learning_onto(position) > 0) positions.push_back(position);
  }
  return positions;
}

}  // namespace

Learner::Learner(Network& network, Worker worker, const SpikeHistory& history)
    : network_(network),
      worker_(worker),
      common_(network.stores().size()),
      rule_(network.model().step_ms, history),
      traces_(network.model().step_ms) {
  if (network.geometry().shares_work) {
    const std::vector<std::uint32_t> targets = learning_targets(network);
    if (targets.size() * sizeof(RecentSpikes) > 2 * half_of_second_level_cache()) rule_.expect_many(targets);
    return;
  }
  const std::span<const SourceId> neurons = network.share().of_worker(worker);
  const auto position_from = [&](SourceId neuron) {
    return network.share().first_position(worker) +
           static_cast<std::uint32_t>(std::ranges::lower_bound(neurons, neuron) - neurons.begin());
  };
  for (const Projection& projection : network.model().projections) {
    if (!learns(network.model().synapse_types[projection.type])) continue;
    const std::uint32_t first = position_from(projection.targets.first);
    const std::uint32_t end = position_from(projection.targets.first + projection.targets.size);
    if (first == end) continue;
    const auto bounds = bounds_of(network.model(), projection);
    auto& [delay, targets] = common_[network.row_types().of(projection)];
    if (targets.size == 0) delay = bounds.max_delay, targets.first = first;
    if (bounds.min_delay != delay || bounds.max_delay != delay) delay = 0;
    const std::uint32_t lowest = std::min(first, targets.first);
    targets = {lowest, std::max(end, targets.first + targets.size) - lowest};
  }
}

void Learner::transmit(SynapseType type, std::span<const RowSpike> rows, const Take& take) {
  SynapseStore& store = network_.stores()[type];
  rows = sort_if_sharing_pays(common_[type], rows);
  rule_.forget_shared();
  LinePrefetcher& prefetcher = rule_.prefetcher();
  for (plan_batch(store, rows, pieces_); !pieces_.empty(); pieces_.swap(next_pieces_)) {
    prefetcher.fetch_until(pieces_.front().lines_end);
    plan_batch(store, rows, next_pieces_);
    start_batch(store);
    batches_.resize(std::max(batches_.size(), pieces_.size()));
    for (std::size_t i = 0; i < pieces_.size(); ++i) look_up(type, pieces_[i], batches_[i]);
    rule_.potentiate();
    for (std::size_t i = 0; i < pieces_.size(); ++i) {
      DeliveryBatch& batch = batches_[i];
      prefetcher.fetch(lines_between_steps);
      rule_.depress(pieces_[i].rows.size(), batch.weights.data());
      network_.grid().round_plastic({batch.weights.data(), batch.size});
      prefetcher.fetch(lines_between_steps);
      take(pieces_[i].rows, batch);
    }
  }
}

std::span<const RowSpike> Learner::sort_if_sharing_pays(const Common& common,
                                                        std::span<const RowSpike> rows) {
  shares_.clear();
  if (common.delay == 0 || rows.empty()) return rows;
  const std::size_t enough = synapses_per_shared_target * common.targets.size;
  const auto [earliest, latest] = std::ranges::minmax(rows, {}, &RowSpike::step);
  const Interval interval{earliest.step, latest.step};
  steps_.assign(interval.steps(), {});
  for (const RowSpike& row : rows) {
    ++steps_[row.step - interval.first].rows;
    steps_[row.step - interval.first].synapses += row.count;
  }
  if (std::ranges::none_of(steps_, [&](OfStep step) { return step.synapses >= enough; })) return rows;

  for (OfStep& step : steps_) {
    step.next_place = shares_.size();
    shares_.resize(step.next_place + step.rows, step.synapses >= enough ? 1 : 0);
  }
  sorted_.resize(rows.size());
  for (const RowSpike& row : rows) sorted_[steps_[row.step - interval.first].next_place++] = row;
  return sorted_;
}

void Learner::plan_batch(SynapseStore& store, std::span<const RowSpike>& rows, std::vector<Piece>& pieces) {
  pieces.clear();
  if (rows.empty()) return;
  const RowSpike* first = rows.data();
  LinePrefetcher& prefetcher = rule_.prefetcher();
  prefetcher.drop_fetched();
  // A synapse may be in a batch only once. One bit for each remainder of the ids may end a batch too early,
  // but never too late.
  std::bitset<16384> seen;
  const auto is_new = [&](const RowSpike& row) { return !seen[row.id % seen.size()]; };
  for (std::size_t in_batch = 0; in_batch < batch_synapses && !rows.empty() && is_new(rows.front());) {
    const bool shares = !shares_.empty() && shares_[shares_.size() - rows.size()] != 0;
    std::size_t taken = 0;
    std::size_t synapses = 0;
    for (const RowSpike& row : rows) {
      if (synapses >= piece_synapses || !is_new(row) || (shares && row.step != rows.front().step)) break;
      seen[row.id % seen.size()] = true;
      prefetcher.add(store.record(row.first), row.count * store.record_bytes());
      // A masked load waits for all lines of its vector.
      prefetcher.add(store.learned(row.first), padded(row.count) * sizeof(double));
      synapses += row.count;
      ++taken;
    }
    pieces.push_back({rows.first(taken), shares, prefetcher.listed()});
    rows = rows.subspan(taken);
    in_batch += synapses;
  }
  // Each row lies on other pages, and even a prefetch waits for its address to be translated. The processor
  // translates several at once only if they come back to back.
  for (const RowSpike& row : std::span(first, rows.data())) {
    prefetch(&store.traces()[row.id]);
    prefetch(store.record(row.first));
    prefetch(store.learned(row.first));
    prefetch(store.learned(row.first + row.count - 1));
  }
}

void Learner::start_batch(SynapseStore& store) {
  const std::span rows(pieces_.front().rows.data(), &pieces_.back().rows.back() + 1);
  rows_.resize(rows.size());
  StdpRow* out = rows_.data();
  for (const RowSpike& row : rows) {
    SourceTrace& trace = store.traces()[row.id];
    *out++ = {trace, row.step, {store.learned(row.first), row.count}};
    traces_.add(store.type(), row.step, trace);
  }
  traces_.advance_all();
  rule_.start(std::get<StdpSynapse>(store.type().model), rows_);
}

void Learner::look_up(SynapseType type, const Piece& piece, DeliveryBatch& batch) {
  rule_.prefetcher().fetch(lines_between_steps);
  rule_.prefetcher().fetch_until(piece.lines_end + lead_lines);
  network_.unpack(worker_, type, piece.rows, batch);
  static_assert(StdpRule::slack <= DeliveryBatch::slack);
  std::fill_n(&batch.positions[batch.size], StdpRule::slack, batch.positions.front());
  if (piece.shares) {
    rule_.look_up_shared(piece.rows.size(), batch.positions.data(), common_[type].delay,
                         common_[type].targets);
  } else {
    rule_.look_up(piece.rows.size(), batch.positions.data(), batch.delays.data());
  }
}

}  // namespace spikemux::sim
