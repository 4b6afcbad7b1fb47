#include "simulator/engine/rows/network.hpp"

#include <algorithm>
#include <cmath>

#include "simulator/engine/rows/row_sorter.hpp"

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

ExchangeOptions exchange_options(const Model& model, const Placement& placement, Worker workers,
                                 const RowTypes& row_types, const EngineOptions& options) {
  double connections = 0;
  double delay_steps = 0;  // summed over connections
  for (const Projection& projection : model.projections) {
    const double own = bounds_of(model, projection).expected_connections;
    connections += own;
    if (own > 0) delay_steps += own * mean_delay_steps(model, projection);
  }
  const InputGeometry::Process process = {Share::largest(placement.largest_count(), options.threads, workers),
                                          workers, model.interval_steps, delay_bound(model)};
  const bool may_share =
      process.may_share_rows() && process.affords_shared_queues(connections / placement.processes(),
                                                                delay_steps / std::max(1.0, connections));
  // The processes must name the same sharing, whatever their cores, so the cost of a hand-over steers it.
  // Where no ring fits, every delivery is queued anyway, and among a few queues any is as cheap as another.
  const InputGrid grid(model);
  const bool is_free =
      !process.ring_fits(grid, options.delivery) && process.has_few_queues(grid, options.delivery);
  const double handover_cost = !may_share ? 1e9 : is_free ? 0 : 1;
  return {.placement = placement,
          .threads = options.threads,
          .synapse_types = row_types.size(),
          .compression = options.compression,
          .sharing = options.sharing,
          .expected_connections = static_cast<std::uint64_t>(connections / placement.processes()),
          .fewest_early_deliveries = options.fewest_early_deliveries,
          .handover_cost = handover_cost,
          .hubs = options.hubs};
}

double mean_delay_steps(const Model& model, const Projection& projection) {
  const Distribution& delay = projection.delay_ms;
  const ProjectionBounds bounds = bounds_of(model, projection);
  if (projection.rule == Rule::from_file || delay.kind == Distribution::Kind::uniform) {
    return (bounds.min_delay + bounds.max_delay) / 2.0;
  }
  const double ms = delay.kind == Distribution::Kind::lognormal
                        ? std::exp(delay.mean + delay.std * delay.std / 2)
                        : delay.mean;
  return std::clamp<double>(ms * delay.scale / model.step_ms, bounds.min_delay, bounds.max_delay);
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
      row_types_(model, options, communicator.machines().count() > 1, communicator.size(), workers.size()),
      bounds_(bounds_by_type(model, row_types_)),
      exchange_(communicator, workers,
                exchange_options(model, placement_, workers.size(), row_types_, options)),
      learning_onto_(share_.neurons().size()) {
  const Step longest_delay = count_connections(workers);
  exchange_.assign_slots();
  geometry_.emplace(
      InputGeometry::Process{share_.largest(), workers.size(), model.interval_steps, longest_delay},
      exchange_.sharing(), grid_, options.delivery);
  for (SynapseType type = 0; type < row_types_.size(); ++type) {
    const SynapseType model_type = row_types_.model_type(type);
    const SynapseTypeSpec& spec = model.synapse_types[model_type];
    stores_.emplace_back(spec, RecordFormat(spec, bounds_[type], grid_, *geometry_),
                         exchange_.slot_count(type), exchange_.row_count(type),
                         options.audit && row_types_.is_mixed(type), grid_.has_doubles(model_type));
  }

  if (geometry_->shares_work) {
    workers.run([&](Worker worker) {
      for (SynapseStore& store : stores_) store.touch(worker, workers.size());
    });
  }
  std::atomic<Digest> digest = 0;
  workers.run([&](Worker worker) {
    RowFiler filer = make_filer(options.audit);
    for (Thread thread = worker; thread < share_.threads(); thread += share_.workers()) {
      digest += place_connections(thread, filer);
    }
  });
  digest_ = digest;
  exchange_.finish();
  if (!options.audit && !geometry_->is_direct) sort_long_rows(workers, options.delivery);
}

void Network::connect(Communicator& communicator) {
  exchange_.connect();
  longest_delay_ =
      static_cast<Step>(all_reduce(communicator, Channel::main, {geometry_->max_delay}, Reduction::max)[0]);
}

RowFiler Network::make_filer(bool keeps_types) const {
  const double share = static_cast<double>(share_.size()) / static_cast<double>(model_.neurons());
  return {model_, grid_, row_types_, bounds_, share, keeps_types};
}

Step Network::count_connections(Workers& workers) {
  const Step bound = delay_bound(model_);
  const bool measure = bound > trusted_delay_bound;
  const Detail detail = measure || row_types_.has_late_parts() ? Detail::sources_and_delays : Detail::sources;
  std::vector<Step> longest(workers.size(), measure ? 0 : bound);
  workers.run([&](Worker worker) {
    RowFiler filer = make_filer(false);
    for (Thread thread = worker; thread < share_.threads(); thread += share_.workers()) {
      const RowFiler::Take count = [&](SynapseType row_type, const ConnectionBatch& batch) {
        exchange_.count(thread, row_type, batch.sources);
      };
      wiring_.draw(share_.of_thread(thread), detail, [&](const ConnectionBatch& batch) {
        filer.file(batch, count);
        if (measure && !batch.delays.empty())
          longest[worker] = std::max(longest[worker], std::ranges::max(batch.delays));
      });
      filer.finish(count);
    }
  });
  return std::ranges::max(longest);
}

Digest Network::place_connections(Thread thread, RowFiler& filer) {
  const std::vector<SourceId> neurons = share_.of_thread(thread);
  const Worker worker = thread % share_.workers();
  const auto position_of = [stride = share_.threads_of(worker),
                            first = share_.first_position(worker) + thread / share_.workers()](
                               std::uint32_t nth) { return nth * stride + first; };
  const std::uint32_t first_target = geometry_->first_target(worker);
  std::vector<Slot> slots;
  std::vector<std::uint32_t> addresses;
  std::vector<float> rounded;
  std::vector<std::uint32_t> codes;

  const RowFiler::Take place = [&](SynapseType row_type, const ConnectionBatch& batch) {
    const std::size_t size = batch.sources.size();
    SynapseStore& store = stores_[row_type];
    slots.resize(size);
    exchange_.place(thread, row_type, batch.sources, slots);

    addresses.resize(size);
    const AddressFormat format = store.format();  // a copy that the stores below cannot alias
    for (std::size_t i = 0; i < size; ++i)
      addresses[i] = format.address(batch.delays[i], position_of(batch.targets[i]) - first_target);
    std::span<const float> weights = batch.weights;
    if (!has_trace(store.type())) {
      rounded.resize(size);
      grid_.round(weights, 1.0, rounded.data());
      weights = rounded;
    }
    store.put(slots, addresses, weights, batch.type, codes);
    store.put_doubles(slots, batch.doubles);
    if (!learns(store.type())) return;
    for (const std::uint32_t nth : batch.targets) ++learning_onto_[position_of(nth)];
  };

  Digest digest = 0;
  wiring_.draw(neurons, Detail::all, [&](const ConnectionBatch& batch) {
    filer.file(batch, place);
    digest += digest_of(batch, neurons);
  });
  filer.finish(place);
  return digest;
}

bool Network::has_plain_weights(SynapseType type) const {
  return !has_trace(stores_[type].type()) && stores_[type].doubles().empty() &&
         !bounds_[type].reaches_parrots;
}

void Network::sort_long_rows(Workers& workers, const DeliveryLimits& limits) {
  for (SynapseType type = 0; type < stores_.size(); ++type) {
    const double row_length =
        static_cast<double>(exchange_.slot_count(type)) / std::max(1U, exchange_.row_count(type));
    const double stretch = RowSorter::stretch_length(stores_[type].format(), *geometry_, row_length);
    if (!has_plain_weights(type) || stretch <= limits.shortest_stretch) continue;
    workers.run([&](Worker worker) {
      RowSorter sorter(stores_[type], *geometry_);
      for_own_rows(worker, type, [&](const Row& row) { sorter.sort(row); });
    });
    stores_[type].set_sorted();
  }
}

void Network::for_own_rows(Worker worker, SynapseType type,
                           const std::function<void(const Row&)>& visit) const {
  if (!geometry_->shares_work) return exchange_.for_each_row(worker, type, visit);
  // Every worker is shown all rows. It takes some neighbours at a time, whose state shares cache lines.
  constexpr unsigned neighbour_bits = 8;
  exchange_.for_each_row(worker, type, [&](const Row& row) {
    if ((row.id >> neighbour_bits) % share_.workers() == worker) visit(row);
  });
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
