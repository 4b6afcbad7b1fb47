#include "simulator/engine/network.hpp"

#include <algorithm>
#include <mutex>
#include <numeric>

#include "simulator/engine/row_order.hpp"

namespace spikemux::sim {
namespace {

/// A delay bound up to this is used as it is. A larger one may be far too large, so the draws decide.
constexpr Step trusted_delay_bound = 256;

/// One wide multiplication a connection: mix() would show in the time to build.
Digest digest_of(const ConnectionBatch& batch, std::span<const SourceId> targets) {
  Digest sum = 0;
  for (std::size_t i = 0; i < batch.sources.size(); ++i) {
    const std::uint64_t ends = std::uint64_t{batch.sources[i]} << 32 | targets[batch.targets[i]];
    const std::uint64_t values =
        std::uint64_t{batch.delays[i]} << 32 | std::bit_cast<std::uint32_t>(batch.weights[i]);
    const __uint128_t product = __uint128_t{ends ^ mix(1)} * (values ^ mix(2));
    sum += static_cast<Digest>(product) ^ static_cast<Digest>(product >> 64);
  }
  return sum * (mix(batch.type) | 1);
}

}  // namespace

ExchangeOptions exchange_options(const Model& model, const Placement& placement,
                                 const EngineOptions& options) {
  double connections = 0;
  for (const Projection& projection : model.projections) {
    connections += bounds_of(model, projection).expected_connections;
  }
  return {.placement = placement,
          .threads = options.threads,
          .synapse_types = static_cast<SynapseType>(model.synapse_types.size()),
          .compression = options.compression,
          .sharing = options.sharing,
          .expected_connections = static_cast<std::uint64_t>(connections / placement.processes()),
          .fewest_early_deliveries = options.fewest_early_deliveries,
          .hubs = options.hubs};
}

Step delay_bound(const Model& model) {
  Step bound = 0;
  for (const Projection& projection : model.projections)
    bound = std::max(bound, bounds_of(model, projection).max_delay);
  return bound;
}

Network::Network(const Model& model, Communicator& communicator, Workers& workers,
                 const EngineOptions& options)
    : model_(model),
      placement_(options.placement(model, communicator.size())),
      share_(placement_, communicator.rank(), options.threads, workers.size()),
      grid_(model),
      wiring_(model, [&](SourceId target) { return placement_.rank_of(target) == communicator.rank(); }),
      row_types_(model, options.compression),
      bounds_(bounds_by_type(model, row_types_)),
      exchange_(communicator, workers, exchange_options(model, placement_, options)),
      learning_onto_(share_.neurons().size()) {
  const Step longest_delay = count_connections(workers);
  exchange_.assign_slots();
  hands_over_ = exchange_.sharing() == Sharing::by_source;
  geometry_.emplace(share_.largest(), hands_over_ ? workers.size() : 1, model.interval_steps, longest_delay);
  std::vector<TypeSize> sizes;
  for (SynapseType type = 0; type < model.synapse_types.size(); ++type) {
    const SynapseTypeSpec& spec = model.synapse_types[type];
    const Slot slots = exchange_.slot_count(type);
    const std::uint32_t rows = exchange_.row_count(type);
    stores_.emplace_back(spec, RecordFormat(spec, bounds_[type], grid_, *geometry_), slots, rows,
                         options.audit && row_types_.is_mixed(type), grid_.has_doubles(type));
    sizes.push_back({static_cast<double>(slots), static_cast<double>(rows)});
  }
  plan_.emplace(model, grid_, *geometry_, communicator.machines().count() > 1, workers.size(), bounds_, sizes,
                options.delivery);

  std::atomic<Digest> digest = 0;
  workers.run([&](Worker worker) {
    for (Thread thread = worker; thread < share_.threads(); thread += share_.workers()) {
      digest += place_connections(thread);
    }
  });
  digest_ = digest;
  exchange_.finish();
  sort_rows(workers);
}

void Network::connect(Communicator& communicator) {
  exchange_.connect();
  longest_delay_ =
      static_cast<Step>(all_reduce(communicator, Channel::main, {geometry_->max_delay}, Reduction::max)[0]);
}

void Network::sort_rows(Workers& workers) {
  std::vector<std::vector<std::uint64_t>> samples(stores_.size());  // by type and delay
  for (SynapseType type = 0; type < stores_.size(); ++type) {
    if (plan_->by_pieces[type]) samples[type].resize(stores_[type].format().max_delay + 1);
  }
  std::mutex mutex;
  workers.run([&](Worker worker) {
    for (SynapseType type = 0; type < stores_.size(); ++type) {
      if (samples[type].empty()) continue;
      RowSorter sorter(stores_[type], *geometry_);
      exchange_.for_each_row(worker, type, [&](const Row& row) { sorter.sort(row); });
      const std::lock_guard lock(mutex);
      sorter.add_sample(samples[type]);
    }
  });
  for (SynapseType type = 0; type < stores_.size(); ++type)
    stores_[type].set_delays(DelayShares(samples[type]));
}

Step Network::count_connections(Workers& workers) {
  const Step bound = delay_bound(model_);
  const bool measure = bound > trusted_delay_bound;
  std::vector<Step> longest(workers.size(), measure ? 0 : bound);
  workers.run([&](Worker worker) {
    for (Thread thread = worker; thread < share_.threads(); thread += share_.workers()) {
      wiring_.draw(share_.of_thread(thread), measure ? Detail::sources_and_delays : Detail::sources,
                   [&](const ConnectionBatch& batch) {
                     exchange_.count(thread, row_types_.of(batch.type), batch.sources);
                     if (!measure || batch.delays.empty()) return;
                     longest[worker] = std::max(longest[worker],
                                                *std::max_element(batch.delays.begin(), batch.delays.end()));
                   });
    }
  });
  return *std::max_element(longest.begin(), longest.end());
}

Digest Network::place_connections(Thread thread) {
  const std::vector<SourceId> neurons = share_.of_thread(thread);
  const Worker worker = thread % share_.workers();
  const Worker owner = hands_over_ ? worker : 0;
  const auto index_of = [stride = share_.threads_of(worker), first = thread / share_.workers()](
                            std::uint32_t nth) { return nth * stride + first; };
  std::vector<Slot> slots;
  std::vector<std::uint32_t> addresses;
  std::vector<float> rounded;
  std::vector<std::uint32_t> codes;
  Digest digest = 0;

  wiring_.draw(neurons, Detail::all, [&](const ConnectionBatch& batch) {
    const std::size_t size = batch.sources.size();
    const SynapseType row_type = row_types_.of(batch.type);
    SynapseStore& store = stores_[row_type];
    slots.resize(size);
    exchange_.place(thread, row_type, batch.sources, slots);

    addresses.resize(size);
    const InputGeometry geometry = *geometry_;  // a copy that the stores below cannot alias
    for (std::size_t i = 0; i < size; ++i) {
      addresses[i] = geometry.address(owner, batch.delays[i], index_of(batch.targets[i]));
    }
    std::span<const float> weights = batch.weights;
    if (!has_trace(store.type())) {
      rounded.resize(size);
      grid_.round(weights, 1.0, rounded.data());
      weights = rounded;
    }
    store.put(slots, addresses, weights, batch.type, codes);
    store.put_doubles(slots, batch.doubles);

    if (learns(store.type())) {
      std::uint32_t* onto = learning_onto_.data() + share_.first_position(worker);
      for (const std::uint32_t nth : batch.targets) ++onto[index_of(nth)];
    }
    digest += digest_of(batch, neurons);
  });
  return digest;
}

void Network::for_own_rows(Worker worker, bool (*select)(const SynapseTypeSpec&),
                           const std::function<void(SynapseType, const Row&)>& visit) const {
  if (hands_over_ && worker != 0) return;  // every worker would be shown all rows
  for (SynapseType type = 0; type < stores_.size(); ++type) {
    if (!select(stores_[type].type())) continue;
    exchange_.for_each_row(worker, type, [&](const Row& row) { visit(type, row); });
  }
}

std::uint64_t Network::synapses() const {
  std::uint64_t sum = 0;
  for (SynapseType type = 0; type < stores_.size(); ++type) sum += exchange_.slot_count(type);
  return sum;
}

std::uint64_t Network::bytes() const {
  std::uint64_t sum = 0;
  for (const SynapseStore& store : stores_) sum += store.bytes();
  return sum;
}

}  // namespace spikemux::sim
