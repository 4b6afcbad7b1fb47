#include "simulator/engine/learned_weights.hpp"

#include <algorithm>
#include <tuple>

#include "simulator/engine/delivery_batch.hpp"

namespace spikemux::sim {
namespace {

/// More passes over the rows would take longer, and fewer would raise the peak memory.
constexpr double passes = 8;
constexpr double always_in_one_pass = 1 << 17;

/// The lists of some neighbouring neurons.
class Lists {
 public:
  Lists(Network& network, Worker worker)
      : network_(network),
        worker_(worker),
        first_(network.share().first_position(worker)),
        last_(network.share().first_position(worker + 1)) {
    std::uint64_t synapses = 0;
    std::uint64_t longest = 0;
    for (std::uint32_t position = first_; position < last_; ++position) {
      synapses += network.learning_onto(position);
      longest = std::max<std::uint64_t>(longest, network.learning_onto(position));
    }
    const auto budget =
        static_cast<std::size_t>(weight_list_bytes(static_cast<double>(synapses)) / sizeof(double));
    weights_ = LargeArray<double>(budget + longest);
  }

  /// Moves on to the next neurons. False after the last.
  bool next() {
    first_ += static_cast<std::uint32_t>(starts_.size());
    starts_.clear();
    used_ = 0;
    for (std::uint32_t position = first_; position < last_; ++position) {
      if (used_ + network_.learning_onto(position) > weights_.size()) break;
      starts_.push_back(weights_.data() + used_);
      used_ += network_.learning_onto(position);
    }
    return !starts_.empty();
  }

  void for_each_list(const WeightList& visit) {
    for (std::uint32_t i = 0; i < starts_.size(); ++i) {
      visit(first_ + i, {starts_[i], network_.learning_onto(first_ + i)});
    }
  }

  /// Calls pair(in_store, in_list) for every weight of these neurons.
  template <class Pair>
  void for_each_weight(Pair pair) {
    if (used_ == 0) return;
    std::vector<double*> cursors = starts_;
    DeliveryBatch batch;
    std::vector<std::uint32_t> positions;
    std::vector<Step> delays;
    for (SynapseType type = 0; type < network_.stores().size(); ++type) {
      SynapseStore& store = network_.stores()[type];
      if (!learns(store.type())) continue;
      network_.exchange().for_each_row(worker_, type, [&](const Row& row) {
        const RowSpike only{row};
        batch.unpack(store, {&only, 1}, network_.geometry());
        network_.find_targets(worker_, batch, positions, delays);
        double* weights = store.learned(row.first);
        for (std::uint32_t i = 0; i < row.count; ++i) {
          const std::uint32_t list = positions[i] - first_;
          if (list < cursors.size()) pair(weights[i], *cursors[list]++);
        }
      });
    }
  }

 private:
  Network& network_;
  Worker worker_;
  std::uint32_t first_;
  std::uint32_t last_;
  LargeArray<double> weights_;
  std::size_t used_ = 0;
  std::vector<double*> starts_;
};

}  // namespace

double weight_list_bytes(double synapses) {
  return sizeof(double) * std::max(synapses / passes, std::min(synapses, always_in_one_pass));
}

std::vector<Connection> connections_onto(const Wiring& wiring, SourceId neuron) {
  std::vector<Connection> connections;
  wiring.draw({&neuron, 1}, Detail::all, [&](const ConnectionBatch& batch) {
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      connections.push_back({batch.type, batch.sources[i], batch.delays[i], batch.weights[i]});
    }
  });
  std::stable_sort(connections.begin(), connections.end(), [](const Connection& a, const Connection& b) {
    return std::tie(a.type, a.source) < std::tie(b.type, b.source);
  });
  return connections;
}

void read_weight_list(ByteReader& in, std::span<double> weights) {
  if (in.varint() != weights.size()) throw FormatError("a neuron's stored weights do not fit its synapses");
  const ByteView bytes = in.raw(weights.size_bytes());
  std::copy(bytes.begin(), bytes.end(), std::as_writable_bytes(weights).begin());
}

void read_learned_weights(Network& network, Worker worker, const WeightList& take) {
  for (Lists lists(network, worker); lists.next();) {
    lists.for_each_weight([](double in_store, double& in_list) { in_list = in_store; });
    lists.for_each_list(take);
  }
}

void write_learned_weights(Network& network, Worker worker, const WeightList& fill) {
  for (Lists lists(network, worker); lists.next();) {
    lists.for_each_list(fill);
    lists.for_each_weight([](double& in_store, double in_list) { in_store = in_list; });
  }
}

}  // namespace spikemux::sim
