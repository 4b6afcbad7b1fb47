#include "simulator/engine/learner.hpp"

#include <bitset>

namespace spikemux::sim {
namespace {

/// Enough to fill the vectors of the STDP rule, and few enough to stay in the second-level cache.
constexpr std::size_t batch_synapses = 4096;
/// Few enough for a DeliveryBatch to stay in the first-level cache.
constexpr std::size_t piece_synapses = 256;
/// At least so many cache lines past the piece that is being looked up have been asked for.
constexpr std::size_t lead_lines = 64;

/// A synapse may be in a batch only once. One bit for each remainder of the ids may end a batch too early,
/// but never too late.
std::span<const RowSpike> first_batch(std::span<const RowSpike> rows) {
  std::bitset<16384> seen;
  std::size_t taken = 0;
  for (std::size_t synapses = 0;
       taken < rows.size() && synapses < batch_synapses && !seen[rows[taken].id % seen.size()]; ++taken) {
    seen.set(rows[taken].id % seen.size());
    synapses += rows[taken].count;
  }
  return rows.first(taken);
}

template <class Visit>
void for_each_piece(std::span<const RowSpike> rows, Visit visit) {
  while (!rows.empty()) {
    std::size_t taken = 0;
    for (std::size_t synapses = 0; taken < rows.size() && synapses < piece_synapses; ++taken)
      synapses += rows[taken].count;
    visit(rows.first(taken));
    rows = rows.subspan(taken);
  }
}

}  // namespace

Learner::Learner(Network& network, Worker worker, const SpikeHistory& history)
    : network_(network),
      worker_(worker),
      rule_(network.model().step_ms, history),
      traces_(network.model().step_ms) {}

void Learner::transmit(SynapseStore& store, std::span<const RowSpike> rows, const Take& take) {
  for (const RowSpike& row : rows) prefetch(&store.traces()[row.id]);
  first_ = rows.data();
  lines_before_.clear();
  lines_listed_ = 0;
  std::span<const RowSpike> batch = first_batch(rows);
  list_lines(store, batch);
  while (!batch.empty()) {
    rows = rows.subspan(batch.size());
    const std::span<const RowSpike> next = first_batch(rows);
    list_lines(store, next);
    learn(store, batch, take);
    batch = next;
  }
}

void Learner::list_lines(SynapseStore& store, std::span<const RowSpike> rows) {
  LinePrefetcher& prefetcher = rule_.prefetcher();
  std::size_t synapses = 0;
  for (const RowSpike& row : rows) synapses += row.count;
  prefetcher.reserve(
      LinePrefetcher::most_lines(2 * rows.size(), synapses * (store.record_bytes() + sizeof(double))));
  const std::size_t fetched = lines_listed_ - prefetcher.waiting();
  for (const RowSpike& row : rows) {
    prefetcher.add(store.record(row.first), row.count * store.record_bytes());
    prefetcher.add(store.learned(row.first), row.count * sizeof(double));
    lines_listed_ = fetched + prefetcher.waiting();
    lines_before_.push_back(lines_listed_);
  }
}

void Learner::learn(SynapseStore& store, std::span<const RowSpike> batch, const Take& take) {
  rows_.clear();
  for (const RowSpike& row : batch) {
    SourceTrace& trace = store.traces()[row.id];
    rows_.push_back({trace, row.step, {store.learned(row.first), row.count}});
    traces_.add(store.type(), row.step, trace);
  }
  traces_.advance_all();

  rule_.start(std::get<StdpSynapse>(store.type().model), rows_);
  for_each_piece(batch, [&](std::span<const RowSpike> piece) {
    const std::size_t needed = std::min(lines_listed_, lines_before_[&piece.back() - first_] + lead_lines);
    rule_.prefetcher().leave(lines_listed_ - needed);
    batch_.unpack(store, piece);
    positions_.resize(std::max(positions_.size(), batch_.size + StdpRule::slack));
    network_.find_targets(worker_, batch_, positions_, delays_);
    rule_.look_up(piece.size(), positions_.data(), delays_.data());
  });
  rule_.potentiate();
  for_each_piece(batch, [&](std::span<const RowSpike> piece) {
    batch_.unpack(store, piece);
    network_.grid().round(rule_.depress(piece.size()), batch_.weights.data());
    take(piece, batch_);
  });
}

}  // namespace spikemux::sim
