#include "simulator/engine/learned_weights.hpp"

#include <algorithm>
#include <utility>

#include "simulator/engine/delivery_batch.hpp"

namespace spikemux::sim {
namespace {

/// More passes over the rows would take longer, and fewer would raise the peak memory.
constexpr double passes = 8;
constexpr double always_in_one_pass = 1 << 17;
constexpr std::uint32_t slots_per_run = 2048;
/// A reader of shared rows takes 4 bytes for each neuron, so there is one for so many of a neuron's synapses.
constexpr std::uint64_t synapses_per_reader = 8;

/// The learning synapses in the lists' order, as each worker is to read them. Rows that hold all workers'
/// synapses are cut into consecutive parts, one for each reader.
class Readers {
 public:
  Readers(Network& network, std::uint64_t synapses) : network_(network), synapses_(synapses) {
    const std::uint64_t indegree = synapses / std::max<std::size_t>(1, network.share().neurons().size());
    const Worker workers = network.share().workers();
    size_ =
        network.hands_over() ? std::min<std::uint64_t>(workers, 1 + indegree / synapses_per_reader) : workers;
  }

  Worker size() const { return size_; }

  /// Calls visit(addresses, weights) for runs of neighbouring slots.
  template <class Visit>
  void read(Worker reader, Visit visit) const {
    const bool shared = network_.hands_over();
    const std::uint64_t first = shared ? synapses_ * reader / size_ : 0;
    const std::uint64_t end = shared ? synapses_ * (reader + 1) / size_ : synapses_;
    DeliveryBatch batch;
    std::uint64_t next_type = 0;
    for (SynapseType type = 0; type < network_.stores().size(); ++type) {
      SynapseStore& store = network_.stores()[type];
      if (!learns(store.type())) continue;
      std::uint64_t at = std::exchange(next_type, next_type + network_.exchange().slot_count(type));
      if (next_type <= first || at >= end) continue;
      RowSpike run{};
      const auto flush = [&] {
        batch.unpack(store, {&run, 1});
        visit(std::span<const std::uint32_t>(batch.addresses.data(), batch.size), store.learned(run.first));
      };
      network_.exchange().for_each_row(reader, type, [&](const Row& row) {
        if (std::exchange(at, at + row.count) - first >= end - first) return;
        if (row.first == run.first + run.count && run.count < slots_per_run) {
          run.count += row.count;
        } else {
          flush();
          run = {row};
        }
      });
      flush();
    }
  }

 private:
  Network& network_;
  std::uint64_t synapses_;
  Worker size_;
};

/// The lists of the neurons with some consecutive indices, on all workers.
class Lists {
 public:
  Lists(Network& network, Workers& workers)
      : network_(network),
        share_(network.share()),
        workers_(workers),
        readers_(network, synapses_onto(0, share_.largest())) {
    const auto synapses = static_cast<double>(synapses_onto(0, share_.largest()));
    std::uint64_t longest = 0;
    for (std::uint32_t index = 0; index < share_.largest(); ++index)
      longest = std::max(longest, synapses_onto(index, index + 1));
    const double budget = workers.size() * weight_list_bytes(synapses / workers.size()) / sizeof(double);
    weights_ = LargeArray<double>(static_cast<std::size_t>(budget) + longest);
    if (network.hands_over() && synapses > 0) count_by_reader();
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
      if (reader >= readers_.size()) return;
      std::vector<double*> cursors = cursors_of(reader);
      std::vector<std::uint32_t> chosen;
      readers_.read(reader, [&, geometry = network_.geometry(), first = first_, width = width_](
                                std::span<const std::uint32_t> addresses, double* weights) {
        // Choosing first saves a branch that nothing can predict.
        chosen.resize(std::max(chosen.size(), addresses.size()));
        std::size_t count = 0;
        for (std::uint32_t i = 0; i < addresses.size(); ++i) {
          chosen[count] = i;
          count += geometry.index(addresses[i]) - first < width ? 1 : 0;
        }
        for (const std::uint32_t i : std::span(chosen).first(count)) {
          double*& cursor =
              cursors[geometry.owner(addresses[i]) * width + geometry.index(addresses[i]) - first];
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
        synapses += network_.learning_onto(share_.first_position(worker) + index);
    }
    return synapses;
  }

  void count_by_reader() {
    earlier_.assign(readers_.size(), std::vector<std::uint32_t>(share_.neurons().size()));
    workers_.run([&](Worker reader) {
      if (reader + 1 >= readers_.size()) return;
      const InputGeometry geometry = network_.geometry();
      std::uint32_t* counts = earlier_[reader + 1].data();
      readers_.read(reader, [&](std::span<const std::uint32_t> addresses, double* /*weights*/) {
        for (const std::uint32_t address : addresses)
          ++counts[share_.first_position(geometry.owner(address)) + geometry.index(address)];
      });
    });
    for (Worker reader = 1; reader < readers_.size(); ++reader) {
      std::ranges::transform(earlier_[reader], earlier_[reader - 1], earlier_[reader].begin(), std::plus());
    }
  }

  /// Calls visit(index, list), and returns where the lists end.
  template <class Visit>
  double* for_own_lists(Worker worker, Visit visit) const {
    double* start = starts_[worker];
    const std::size_t end = std::min<std::size_t>(first_ + width_, share_.of_worker(worker).size());
    for (std::uint32_t index = first_; index < end; ++index) {
      const std::span list(start, network_.learning_onto(share_.first_position(worker) + index));
      visit(index, list);
      start += list.size();
    }
    return start;
  }

  /// Where the reader's part of each list starts, by the owner in an address and then by index.
  std::vector<double*> cursors_of(Worker reader) const {
    const bool shared = network_.hands_over();
    const Worker owners = shared ? workers_.size() : 1;
    std::vector<double*> cursors(std::size_t{owners} * width_);
    for (Worker owner = 0; owner < owners; ++owner) {
      for_own_lists(shared ? owner : reader, [&](std::uint32_t index, std::span<double> list) {
        const std::size_t skipped = shared ? earlier_[reader][share_.first_position(owner) + index] : 0;
        cursors[owner * width_ + index - first_] = list.data() + skipped;
      });
    }
    return cursors;
  }

  Network& network_;
  const Share& share_;
  Workers& workers_;
  Readers readers_;
  std::vector<std::vector<std::uint32_t>> earlier_;  // by reader and position: the earlier readers' synapses
  LargeArray<double> weights_;

  std::uint32_t first_ = 0;
  std::uint32_t width_ = 0;
  std::size_t used_ = 0;
  std::vector<double*> starts_;  // by worker
};

}  // namespace

double weight_list_bytes(double synapses) {
  return sizeof(double) * std::max(synapses / passes, std::min(synapses, always_in_one_pass));
}

void read_weight_list(ByteReader& in, std::span<double> weights) {
  if (in.varint() != weights.size()) throw FormatError("a neuron's stored weights do not fit its synapses");
  const ByteView bytes = in.raw(weights.size_bytes());
  std::copy(bytes.begin(), bytes.end(), std::as_writable_bytes(weights).begin());
}

void read_learned_weights(Network& network, Workers& workers, const WeightList& take) {
  for (Lists lists(network, workers); lists.next();) {
    lists.for_each_weight([](double in_store, double& in_list) { in_list = in_store; });
    lists.for_each_list(take);
  }
}

void write_learned_weights(Network& network, Workers& workers, const WeightList& fill) {
  for (Lists lists(network, workers); lists.next();) {
    lists.for_each_list(fill);
    lists.for_each_weight([](double& in_store, double in_list) { in_store = in_list; });
  }
}

}  // namespace spikemux::sim
