#include "simulator/wiring/kept_edges.hpp"

#include <bit>
#include <deque>
#include <numeric>

#include "simulator/model/edges/edge_file.hpp"
#include "simulator/model/given_weights.hpp"

namespace spikemux::sim {
namespace {

/// Numbers some neurons of a range in ascending order, in two bits for each of the range's.
class Numbering {
 public:
  explicit Numbering(NeuronRange range) : first_(range.first), words_(range.size / word_bits + 1) {}

  void add(SourceId neuron) { words_[(neuron - first_) / word_bits].members |= bit_of(neuron); }

  /// After the last add(). Returns the neurons.
  std::vector<SourceId> finish() {
    std::vector<SourceId> neurons;
    for (std::uint32_t at = 0; at < words_.size(); ++at) {
      words_[at].before = static_cast<std::uint32_t>(neurons.size());
      for (std::uint32_t bits = words_[at].members; bits != 0; bits &= bits - 1)
        neurons.push_back(first_ + at * word_bits + std::countr_zero(bits));
    }
    return neurons;
  }

  std::uint32_t number_of(SourceId neuron) const {
    const Word word = words_[(neuron - first_) / word_bits];
    return word.before + std::popcount(word.members & (bit_of(neuron) - 1));
  }

 private:
  static constexpr std::uint32_t word_bits = 32;
  struct Word {
    std::uint32_t members = 0;
    std::uint32_t before = 0;
  };

  std::uint32_t bit_of(SourceId neuron) const { return 1U << (neuron - first_) % word_bits; }

  SourceId first_;
  std::vector<Word> words_;
};

}  // namespace

static_assert(max_delay_steps <= std::numeric_limits<std::uint16_t>::max());

KeptEdges::KeptEdges(const Model& model, const Projection& projection,
                     const std::function<bool(SourceId)>& wanted)
    : type_(projection.type), port_(port_of(projection.receptor)) {
  struct Kept {
    SourceId target;
    KeptRow row;
  };
  const bool with_doubles = has_doubles(projection);
  std::deque<Kept> kept;
  std::deque<double> doubles;
  read_edges(model, projection, [&](std::span<const Edge> edges) {
    for (const Edge& edge : edges) {
      if (!wanted(edge.target)) continue;
      const auto rounded = static_cast<float>(edge.weight);
      kept.push_back({edge.target, {edge.source, rounded, static_cast<std::uint16_t>(edge.delay)}});
      if (!with_doubles) continue;
      const bool stays = stays_double(model, type_, population_of(model, edge.target), edge.weight);
      doubles.push_back(stays ? listed_double(edge.weight) : 0);
    }
  });

  Numbering numbering(projection.targets);
  for (const Kept& edge : kept) numbering.add(edge.target);
  targets_ = numbering.finish();
  first_rows_.resize(targets_.size() + 1);
  for (const Kept& edge : kept) ++first_rows_[numbering.number_of(edge.target) + 1];
  std::partial_sum(first_rows_.begin(), first_rows_.end(), first_rows_.begin());

  std::vector<std::size_t> next_rows = first_rows_;
  rows_ = LargeArray<KeptRow>(kept.size());
  doubles_ = LargeArray<double>(doubles.size());
  auto weight = doubles.begin();
  for (const Kept& edge : kept) {
    const std::size_t row = next_rows[numbering.number_of(edge.target)]++;
    rows_[row] = edge.row;
    if (with_doubles) doubles_[row] = *weight++;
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
    const BatchWriter::Room room = out.append(type_, port_, count);
    std::fill_n(room.targets, count, position);
    if (room.weights != nullptr && doubles_.size() > 0)
      std::copy_n(&doubles_[first], count, out.doubles_of_last(count));
    for (std::size_t i = 0; i < count; ++i) {
      const KeptRow& row = rows_[first + i];
      room.sources[i] = row.source;
      if (room.weights != nullptr) room.weights[i] = row.weight;
      if (room.delays != nullptr) room.delays[i] = row.delay;
    }
  }
}

}  // namespace spikemux::sim
