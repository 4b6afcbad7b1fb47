#include "simulator/engine/state/learned_weights.hpp"

#include <algorithm>
#include <atomic>
#include <utility>

#include "simulator/engine/state/block_lists.hpp"
#include "simulator/engine/state/learning_runs.hpp"

namespace spikemux::sim {
namespace {

/// More passes over the rows would take longer, and fewer would raise the peak memory.
constexpr double passes = 8;
constexpr double always_in_one_pass = 1 << 17;

std::uint64_t learning_synapses(const Network& network) {
  std::uint64_t synapses = 0;
  for (std::uint32_t position = 0; position < network.share().neurons().size(); ++position)
    synapses += network.learning_onto(position);
  return synapses;
}

/// The lists of the neurons with some consecutive indices, on all workers.
class WeightLists {
 public:
  /// `chosen` is by position, and empty for all.
  WeightLists(Network& network, Workers& workers, Slices slices, LargeArray<double>& room,
              std::span<const std::uint8_t> chosen = {})
      : network_(network),
        share_(network.share()),
        workers_(workers),
        chosen_(chosen),
        runs_(network, learning_synapses(network), slices, chosen) {
    const auto doubles = static_cast<double>(doubles_onto(0, share_.largest()));
    if (doubles > 0) count(slices != all_slices);
    std::uint64_t longest = 0;
    for (std::uint32_t index = 0; index < share_.largest(); ++index)
      longest = std::max(longest, doubles_onto(index, index + 1));
    const auto of_all = static_cast<double>(learned_weight_bytes(network)) / sizeof(double);
    const double budget =
        std::min(doubles, workers.size() * weight_list_bytes(of_all / workers.size()) / sizeof(double));
    const std::size_t size = static_cast<std::size_t>(budget) + longest;
    if (room.size() < size) room = LargeArray<double>(size + longest / 2);
    weights_ = std::span(room).first(size);
  }

  /// Moves on to the next indices. False after the last.
  bool next() {
    first_ += std::exchange(width_, 0);
    for (used_ = 0; first_ + width_ < share_.largest(); ++width_) {
      const std::uint64_t more = doubles_onto(first_ + width_, first_ + width_ + 1);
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
    for_each_reader([&](Worker reader) {
      std::vector<double*> own = cursors_of(reader);
      runs_.read(
          reader, first_, width_,
          [&, cursors = own.data(), index_bits = network_.geometry().index_bits, first = first_,
           width = width_, has_all = width_ == share_.largest() && chosen_.empty(),
           is_chosen = chosen_.data()](const LearningRecords piece) {
            const auto nth_of = [=](std::uint32_t position) { return position % (1U << index_bits) - first; };
            const auto cursor_of = [=](std::uint32_t position) -> double*& {
              return cursors[(position >> index_bits) * width + nth_of(position)];
            };
            if (has_all) return pair_with_lists(piece, piece.size, std::identity(), cursor_of, pair);
            std::array<std::size_t, records_per_piece> chosen;
            std::size_t count = 0;
#pragma GCC unroll 8
            for (std::size_t i = 0; i < piece.size; ++i) {
              chosen[count] = i;
              const std::uint32_t position = piece.target(i);
              count += (nth_of(position) < width ? 1 : 0) & (is_chosen != nullptr ? is_chosen[position] : 1);
            }
            pair_with_lists(
                piece, count, [&](std::size_t nth) { return chosen[nth]; }, cursor_of, pair);
          });
    });
  }

 private:
  template <class Read>
  void for_each_reader(const Read& read) {
    std::atomic<Worker> next = workers_.size();  // Parts of the pool take longer than others.
    workers_.run([&](Worker worker) {
      for (Worker reader = worker; reader < runs_.readers(); reader = next++) read(reader);
    });
  }

  std::uint64_t doubles_onto(std::uint32_t first_index, std::uint32_t end_index) const {
    std::uint64_t doubles = 0;
    for (Worker worker = 0; worker < share_.workers(); ++worker) {
      const std::size_t end = std::min<std::size_t>(end_index, share_.of_worker(worker).size());
      for (std::uint32_t index = first_index; index < end; ++index)
        doubles += length_at(share_.first_position(worker) + index);
    }
    return doubles;
  }

  std::uint32_t length_at(std::uint32_t position) const {
    if (!chosen_.empty() && chosen_[position] == 0) return 0;
    return lengths_.empty() ? network_.learned_onto(position) : lengths_[position];
  }

  /// Finds what the network does not know: where the readers of shared rows begin, and the lengths of slices.
  void count(bool is_sliced) {
    const bool shared = runs_.are_shared();
    const Worker lists = (shared ? runs_.readers() : 1) + (is_sliced ? 1 : 0);
    const std::size_t positions = share_.neurons().size();
    earlier_.resize(lists);
    workers_.run([&](Worker worker) {  // Their pages are fresh, and each is a fault.
      for (Worker list = worker; list < lists; list += workers_.size()) earlier_[list].resize(positions);
    });
    for_each_reader([&](Worker reader) {
      const Worker list = shared ? reader + 1 : 1;
      if (list >= lists) return;
      std::uint32_t* counts = earlier_[list].data();
      runs_.read(reader, 0, share_.largest(), [=](const LearningRecords piece) {
        for (std::size_t i = 0; i < piece.size; ++i) counts[piece.target(i)] += piece.doubles;
      });
    });
    workers_.run([&](Worker worker) {
      const std::size_t first = positions * worker / workers_.size(),
                        end = positions * (worker + 1) / workers_.size();
      for (Worker list = 1; list < lists; ++list) {
        for (std::size_t at = first; at < end; ++at) earlier_[list][at] += earlier_[list - 1][at];
      }
    });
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
    const bool shared = runs_.are_shared();
    std::vector<double*> cursors(std::size_t{workers_.size()} * width_);
    for (Worker owner = shared ? 0 : reader; owner < (shared ? workers_.size() : reader + 1); ++owner) {
      for_own_lists(owner, [&](std::uint32_t index, std::span<double> list) {
        const std::size_t skipped = shared ? earlier_[reader][share_.first_position(owner) + index] : 0;
        cursors[owner * width_ + index - first_] = list.data() + (list.empty() ? 0 : skipped);
      });
    }
    return cursors;
  }

  Network& network_;
  const Share& share_;
  Workers& workers_;
  std::span<const std::uint32_t> lengths_;  // by position, unless the lists have all slices
  std::span<const std::uint8_t> chosen_;
  LearningRuns runs_;
  std::vector<std::vector<std::uint32_t>> earlier_;  // by reader and position: the earlier readers' synapses
  std::span<double> weights_;

  std::uint32_t first_ = 0;
  std::uint32_t width_ = 0;
  std::size_t used_ = 0;
  std::vector<double*> starts_;  // by worker
};

constexpr auto into_list = [](WeightInRecord in_store, double& in_list) { in_list = in_store.value; };
constexpr auto into_store = [](WeightInRecord& in_store, double in_list) { in_store.value = in_list; };

/// Calls turn(lists) for one part of the neurons after another, or else `visit` with empty lists.
template <class Turn>
void in_turns(Network& network, Workers& workers, Slices slices, LargeArray<double>& room,
              const WeightList& visit, const Turn& turn) {
  if (slices == 0) return skip_learned_weights(network, workers, visit);
  if (BlockLists::suit(network, slices)) {
    return workers.run([&](Worker worker) {
      for (BlockLists lists(network, worker, slices); lists.next();) turn(lists);
    });
  }
  for (WeightLists lists(network, workers, slices, room); lists.next();) turn(lists);
}

template <class Turn>
void in_turns(Network& network, Workers& workers, const IsChosen& is_chosen, const Turn& turn) {
  std::vector<std::uint8_t> chosen(network.share().neurons().size());
  std::ranges::transform(network.share().neurons(), chosen.begin(), is_chosen);
  LargeArray<double> room;
  for (WeightLists lists(network, workers, all_slices, room, chosen); lists.next();) turn(lists);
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

void read_learned_weights(Network& network, Workers& workers, const WeightList& take, Slices slices,
                          LargeArray<double>* kept_room) {
  LargeArray<double> room;
  in_turns(network, workers, slices, kept_room != nullptr ? *kept_room : room, take, [&](auto& lists) {
    lists.for_each_weight(into_list);
    lists.for_each_list(take);
  });
}

void skip_learned_weights(const Network& network, Workers& workers, const WeightList& visit) {
  workers.run([&](Worker worker) {
    for (std::uint32_t index = 0; index < network.share().of_worker(worker).size(); ++index) {
      if (network.share().has_neuron(index)) visit(worker, index, {});
    }
  });
}

std::uint64_t learned_weight_bytes(const Network& network) {
  std::uint64_t doubles = 0;
  for (std::uint32_t position = 0; position < network.share().neurons().size(); ++position)
    doubles += network.learned_onto(position);
  return doubles * sizeof(double);
}

std::vector<std::uint64_t> learned_bytes_by_slice(Network& network) {
  const std::uint64_t synapses = learning_synapses(network);
  if (synapses == 0) return {};
  std::vector<std::uint64_t> bytes = LearningRuns(network, synapses, all_slices).count_by_slice();
  for (std::uint64_t& each : bytes) each *= sizeof(double);
  return bytes;
}

void write_learned_weights(Network& network, Workers& workers, const WeightList& fill, Slices slices,
                           LargeArray<double>* kept_room) {
  LargeArray<double> room;
  in_turns(network, workers, slices, kept_room != nullptr ? *kept_room : room, fill, [&](auto& lists) {
    lists.for_each_list(fill);
    lists.for_each_weight(into_store);
  });
}

void read_chosen_weights(Network& network, Workers& workers, const IsChosen& is_chosen,
                         const WeightList& take) {
  in_turns(network, workers, is_chosen, [&](WeightLists& lists) {
    lists.for_each_weight(into_list);
    lists.for_each_list(take);
  });
}

void write_chosen_weights(Network& network, Workers& workers, const IsChosen& is_chosen,
                          const WeightList& fill) {
  in_turns(network, workers, is_chosen, [&](WeightLists& lists) {
    lists.for_each_list(fill);
    lists.for_each_weight(into_store);
  });
}

void change_learned_weights(Network& network, Workers& workers, const WeightList& change, Slices slices,
                            LargeArray<double>& room) {
  in_turns(network, workers, slices, room, change, [&](auto& lists) {
    lists.for_each_weight(into_list);
    lists.for_each_list(change);
    lists.for_each_weight(into_store);
  });
}

}  // namespace spikemux::sim
