#include "simulator/engine/delivery/late_rows.hpp"

#include <utility>

namespace spikemux::sim {
namespace {

/// About 100 microseconds, after which a worker relays the frames that have come.
constexpr std::size_t synapses_per_piece = 32768;

}  // namespace

bool LateRows::keep(Worker worker, SynapseType type, std::span<const RowSpike> rows) {
  auto& [kept, pieces] = workers_[worker].kept;
  if (kept.size() + rows.size() > most_rows_) return false;
  std::size_t at = kept.size();
  kept.insert(kept.end(), rows.begin(), rows.end());
  while (at < kept.size()) {
    if (pieces.empty() || pieces.back().type != type || pieces.back().synapses >= synapses_per_piece)
      pieces.push_back({type, at, at, 0});
    std::size_t synapses = pieces.back().synapses;
    while (at < kept.size() && synapses < synapses_per_piece) synapses += kept[at++].count;
    pieces.back().end = at;
    pieces.back().synapses = synapses;
  }
  return true;
}

void LateRows::offer(Worker worker) {
  auto& [kept, due] = workers_[worker];
  std::swap(kept, due);
  kept.rows.clear();
  kept.pieces.clear();
  claims_.offer(worker, static_cast<std::uint32_t>(due.pieces.size()));
}

LateRows::Due LateRows::claim(Worker worker) {
  const std::optional<Claims::Claim> claim = claims_.claim(worker);
  if (!claim) return {};
  const List& due = workers_[claim->owner].due;
  const Cut cut = due.pieces[claim->piece];
  return {cut.type, std::span(due.rows).subspan(cut.first, cut.end - cut.first)};
}

void LateRows::clear(Worker worker) {
  workers_[worker] = {};
  claims_.offer(worker, 0);
}

std::size_t LateRows::bytes() const {
  std::size_t rows = 0;
  for (const auto& [kept, due] : workers_) rows += kept.rows.capacity() + due.rows.capacity();
  return rows * sizeof(RowSpike);
}

}  // namespace spikemux::sim
