#include "simulator/engine/state/learned_weights.hpp"

#include <algorithm>
#include <utility>

#include "simulator/engine/state/block_lists.hpp"
#include "simulator/engine/state/learning_runs.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "simulator/engine/state/learned_weights.cpp"
#include <hwy/foreach_target.h>

#include "simulator/dynamics/lanes-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

/// Sets bit i of `chosen` if position i has one of `width` indices from `first` on. Reads into a batch's
/// slack.
void choose_by_index(std::span<const std::uint32_t> positions, unsigned index_bits, std::uint32_t first,
                     std::uint32_t width, std::uint64_t* chosen) {
  const hn::CappedTag<std::uint32_t, 16> d;
  const auto index_mask = hn::Set(d, (1U << index_bits) - 1);
  for (std::size_t start = 0; start < positions.size(); start += 64) {
    std::uint64_t bits = 0;
    for (std::size_t i = 0; i < 64; i += hn::Lanes(d)) {
      const auto index = hn::And(hn::LoadU(d, positions.data() + start + i), index_mask);
      const auto within = hn::Lt(hn::Sub(index, hn::Set(d, first)), hn::Set(d, width));
      bits |= std::uint64_t{bits_of(d, within, hn::Lanes(d))} << i;
    }
    *chosen++ = bits & ~std::uint64_t{0} >> (64 - std::min<std::size_t>(64, positions.size() - start));
  }
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace spikemux::sim {
namespace {

HWY_EXPORT(choose_by_index);

/// More passes over the rows would take longer, and fewer would raise the peak memory.
constexpr double passes = 8;
constexpr double always_in_one_pass = 1 << 17;

/// The lists of the neurons with some consecutive indices, on all workers.
class WeightLists {
 public:
  WeightLists(Network& network, Workers& workers, Slices slices)
      : network_(network),
        share_(network.share()),
        workers_(workers),
        runs_(network, synapses_onto(0, share_.largest()), slices) {
    const auto synapses = static_cast<double>(synapses_onto(0, share_.largest()));
    if (synapses > 0) count(slices != all_slices);
    std::uint64_t longest = 0;
    for (std::uint32_t index = 0; index < share_.largest(); ++index)
      longest = std::max(longest, synapses_onto(index, index + 1));
    const double budget = workers.size() * weight_list_bytes(synapses / workers.size()) / sizeof(double);
    weights_ = LargeArray<double>(static_cast<std::size_t>(budget) + longest);
  }

  /// Moves on to the next indices. False after the last.
  bool next() {
    first_ += std::exchange(width_, 0);
    for (used_ = 0; first_ + width_ < share_.largest(); ++width_) {
      const std::uint64_t more = synapses_onto(first_ + width_, first_ + width_ + 1);
      if (used_ + more > weights_.size()) break;
      used_ += more;
    }
    starts_.assign(workers_.size(), weights_.data());
    for (Worker worker = 1; worker < workers_.size(); ++worker) {
      starts_[worker] = for_own_lists(worker - 1, [](std::uint32_t, std::span<double>) {});
    }
    return width_ > 0;
  }

  void for_each_list(const WeightList& visit) {
    workers_.run([&](Worker worker) {
      for_own_lists(worker, [&](std::uint32_t index, std::span<double> list) { visit(worker, index, list); });
    });
  }

  /// Calls pair(in_store, in_list) for every weight of these neurons.
  template <class Pair>
  void for_each_weight(Pair pair) {
    if (used_ == 0) return;
    workers_.run([&](Worker reader) {
      if (reader >= runs_.readers()) return;
      std::vector<double*> cursors = cursors_of(reader);
      std::vector<std::uint64_t> chosen;
      std::vector<std::uint32_t> order;
      runs_.read(reader, [&, geometry = network_.geometry(), first = first_, width = width_](
                             std::span<const std::uint32_t> positions, LearnedWeights weights) {
        chosen.resize((positions.size() + 63) / 64);
        HWY_DYNAMIC_DISPATCH(choose_by_index)(positions, geometry.index_bits, first, width, chosen.data());
        const auto for_each_chosen = [&](auto visit) {
          for (std::size_t word = 0; word < chosen.size(); ++word) {
            for (std::uint64_t bits = chosen[word]; bits != 0; bits &= bits - 1)
              visit(64 * word + std::countr_zero(bits));
          }
        };
        // Nearly every weight and every eighth place in a list is a cache miss, so ask for both ahead.
        order.resize(positions.size());
        std::uint32_t* end = order.data();
        for_each_chosen([&](std::uint32_t i) {
          prefetch(&weights[i]);
          *end++ = i;
        });
        for (const std::uint32_t i : std::span(order.data(), end)) {
          const Worker owner = positions[i] >> geometry.index_bits;
          double*& cursor = cursors[owner * width + positions[i] - (owner << geometry.index_bits) - first];
          prefetch(cursor + 8);
          pair(weights[i], *cursor++);
        }
      });
    });
  }

 private:
  std::uint64_t synapses_onto(std::uint32_t first_index, std::uint32_t end_index) const {
    std::uint64_t synapses = 0;
    for (Worker worker = 0; worker < share_.workers(); ++worker) {
      const std::size_t end = std::min<std::size_t>(end_index, share_.of_worker(worker).size());
      for (std::uint32_t index = first_index; index < end; ++index)
        synapses += length_at(share_.first_position(worker) + index);
    }
    return synapses;
  }

  std::uint32_t length_at(std::uint32_t position) const {
    return lengths_.empty() ? network_.learning_onto(position) : lengths_[position];
  }

  /// Finds what the network does not know: where the readers of shared rows begin, and the lengths of slices.
  void count(bool is_sliced) {
    const bool shared = network_.geometry().shares_rows;
    const Worker lists = (shared ? runs_.readers() : 1) + (is_sliced ? 1 : 0);
    earlier_.assign(lists, std::vector<std::uint32_t>(share_.neurons().size()));
    workers_.run([&](Worker reader) {
      const Worker list = shared ? reader + 1 : 1;
      if (list >= lists) return;
      std::uint32_t* counts = earlier_[list].data();
      runs_.read(reader, [&](std::span<const std::uint32_t> positions, LearnedWeights /*weights*/) {
        for (const std::uint32_t position : positions) ++counts[position];
      });
    });
    for (Worker reader = 1; reader < lists; ++reader) {
      std::ranges::transform(earlier_[reader], earlier_[reader - 1], earlier_[reader].begin(), std::plus());
    }
    if (is_sliced) lengths_ = earlier_.back();
  }

  /// Calls visit(index, list), and returns where the lists end.
  template <class Visit>
  double* for_own_lists(Worker worker, Visit visit) const {
    double* start = starts_[worker];
    const std::size_t end = std::min<std::size_t>(first_ + width_, share_.of_worker(worker).size());
    for (std::uint32_t index = first_; index < end; ++index) {
      const std::span list(start, length_at(share_.first_position(worker) + index));
      if (share_.has_neuron(index)) visit(index, list);
      start += list.size();
    }
    return start;
  }

  /// Where the reader's part of each list starts, by worker and then by index.
  std::vector<double*> cursors_of(Worker reader) const {
    const bool shared = network_.geometry().shares_rows;
    std::vector<double*> cursors(std::size_t{workers_.size()} * width_);
    for (Worker owner = shared ? 0 : reader; owner < (shared ? workers_.size() : reader + 1); ++owner) {
      for_own_lists(owner, [&](std::uint32_t index, std::span<double> list) {
        const std::size_t skipped = shared ? earlier_[reader][share_.first_position(owner) + index] : 0;
        cursors[owner * width_ + index - first_] = list.data() + skipped;
      });
    }
    return cursors;
  }

  Network& network_;
  const Share& share_;
  Workers& workers_;
  std::span<const std::uint32_t> lengths_;  // by position, unless the lists have all slices
  LearningRuns runs_;
  std::vector<std::vector<std::uint32_t>> earlier_;  // by reader and position: the earlier readers' synapses
  LargeArray<double> weights_;

  std::uint32_t first_ = 0;
  std::uint32_t width_ = 0;
  std::size_t used_ = 0;
  std::vector<double*> starts_;  // by worker
};

/// Calls turn(lists) for one part of the neurons after another, or else `visit` with empty lists.
template <class Turn>
void in_turns(Network& network, Workers& workers, Slices slices, const WeightList& visit, const Turn& turn) {
  if (slices == 0) return skip_learned_weights(network, workers, visit);
  if (BlockLists::suit(network, slices)) {
    return workers.run([&](Worker worker) {
      for (BlockLists lists(network, worker, slices); lists.next();) turn(lists);
    });
  }
  for (WeightLists lists(network, workers, slices); lists.next();) turn(lists);
}

}  // namespace

double weight_list_bytes(double synapses) {
  return sizeof(double) * std::max(synapses / passes, std::min(synapses, always_in_one_pass));
}

void read_weight_list(ByteReader& in, std::span<double> weights) {
  if (in.varint() != weights.size()) throw FormatError("a neuron's stored weights do not fit its synapses");
  const ByteView bytes = in.raw(weights.size_bytes());
  std::copy(bytes.begin(), bytes.end(), std::as_writable_bytes(weights).begin());
}

void read_learned_weights(Network& network, Workers& workers, const WeightList& take, Slices slices) {
  in_turns(network, workers, slices, take, [&](auto& lists) {
    lists.for_each_weight([](WeightInRecord in_store, double& in_list) { in_list = in_store.value; });
    lists.for_each_list(take);
  });
}

void skip_learned_weights(Network& network, Workers& workers, const WeightList& visit) {
  workers.run([&](Worker worker) {
    for (std::uint32_t index = 0; index < network.share().of_worker(worker).size(); ++index) {
      if (network.share().has_neuron(index)) visit(worker, index, {});
    }
  });
}

std::uint64_t learned_weight_bytes(const Network& network) {
  std::uint64_t synapses = 0;
  for (std::uint32_t position = 0; position < network.share().neurons().size(); ++position)
    synapses += network.learning_onto(position);
  return synapses * sizeof(double);
}

void write_learned_weights(Network& network, Workers& workers, const WeightList& fill, Slices slices) {
  in_turns(network, workers, slices, fill, [&](auto& lists) {
    lists.for_each_list(fill);
    lists.for_each_weight([](WeightInRecord& in_store, double in_list) { in_store.value = in_list; });
  });
}

}  // namespace spikemux::sim
#endif
