#include "simulator/wiring/kept_edges.hpp"

#include <deque>
#include <unordered_map>
#include <utility>

#include "simulator/model/edge_file.hpp"

namespace spikemux::sim {

static_assert(max_delay_steps <= std::numeric_limits<std::uint16_t>::max());

KeptEdges::KeptEdges(const Model& model, const Projection& projection,
                     const std::function<bool(SourceId)>& wanted)
    : type_(projection.type) {
  std::deque<Edge> kept;
  std::unordered_map<SourceId, std::size_t> rows_of;  // First a target's count, then its next free row.
  read_edges(model, projection, [&](std::span<const Edge> edges) {
    for (const Edge& edge : edges) {
      if (!wanted(edge.target)) continue;
      kept.push_back(edge);
      if (rows_of[edge.target]++ == 0) targets_.push_back(edge.target);
    }
  });

  std::sort(targets_.begin(), targets_.end());
  first_rows_.reserve(targets_.size() + 1);
  first_rows_.push_back(0);
  for (const SourceId target : targets_) {
    const std::size_t first = first_rows_.back();
    first_rows_.push_back(first + std::exchange(rows_of[target], first));
  }

  sources_.resize(kept.size());
  weights_.resize(kept.size());
  delays_.resize(kept.size());
  for (const Edge& edge : kept) {
    const std::size_t row = rows_of[edge.target]++;
    sources_[row] = edge.source;
    weights_[row] = edge.weight;
    delays_[row] = static_cast<std::uint16_t>(edge.delay);
  }
}

void KeptEdges::write(const TargetSlice& slice, BatchWriter& out) const {
  auto found = targets_.begin();
  for (std::uint32_t i = 0; i < slice.neurons.size(); ++i) {
    found = std::lower_bound(found, targets_.end(), slice.neurons[i]);
    if (found == targets_.end()) return;
    if (*found != slice.neurons[i]) continue;
    const auto index = static_cast<std::size_t>(found - targets_.begin());
    write_rows(first_rows_[index], first_rows_[index + 1], slice.first_position + i, out);
  }
}

void KeptEdges::write_rows(std::size_t first, std::size_t end, std::uint32_t position,
                           BatchWriter& out) const {
  for (; first < end; first += column_capacity) {
    const std::size_t count = std::min(column_capacity, end - first);
    const BatchWriter::Room room = out.append(type_, count);
    std::copy_n(&sources_[first], count, room.sources);
    std::fill_n(room.targets, count, position);
    if (room.weights != nullptr) std::copy_n(&weights_[first], count, room.weights);
    if (room.delays != nullptr) std::copy_n(&delays_[first], count, room.delays);
  }
}

}  // namespace spikemux::sim
