#include "simulator/engine/rows/network.hpp"

#include <algorithm>

#include "simulator/engine/drawn/drawn_layout.hpp"
#include "simulator/engine/drawn/drawn_synapses.hpp"
#include "simulator/engine/layout/exchange_options.hpp"
#include "simulator/engine/rows/bin_sorter.hpp"
#include "simulator/engine/rows/connection_digest.hpp"
#include "simulator/engine/rows/row_filer.hpp"
#include "simulator/engine/rows/row_sorter.hpp"
#include "simulator/engine/rows/stretch_meter.hpp"
#include "simulator/wiring/learning_targets.hpp"

namespace spikemux::sim {
namespace {

std::vector<bool> targets_of_absent_learning(const Model& model, const Placement& placement, Rank rank,
                                             const Share& share) {
  if (std::ranges::none_of(model.projections,
                           [](const Projection& each) { return each.removed || each.is_dormant; }))
    return {};
  std::vector<SourceId> neurons(placement.count_on(rank));
  for (std::uint32_t nth = 0; nth < neurons.size(); ++nth) neurons[nth] = placement.source_at(rank, nth);
  const std::vector<bool> reached =
      learning_targets(model, neurons, LearningProjections::with_absent_synapses);
  std::vector<bool> by_position(share.neurons().size());
  for (std::size_t nth = 0; nth < reached.size(); ++nth)
    by_position[share.position_of(neurons[nth])] = reached[nth];
  return by_position;
}

}  // namespace

Network::Network(const Model& model, Communicator& communicator, Workers& workers,
                 const EngineOptions& options, std::unique_ptr<Network> former)
    : model_(model),
      placement_(options.placement(model, communicator.size())),
      share_(placement_, communicator.rank(), even_threads(options, workers.size()), workers.size()),
      grid_(model),
      wiring_(
          model, [&](SourceId target) { return placement_.rank_of(target) == communicator.rank(); }, {},
          placement_.block_size() == 1),
      row_types_(model, options, communicator.machines().count() > 1, placement_, workers.size()),
      bounds_(bounds_by_type(model, row_types_)),
      exchange_(communicator, workers,
                exchange_options(model, placement_, workers.size(), row_types_, options)),
      learning_onto_(share_.neurons().size()),
      has_absent_learning_(targets_of_absent_learning(model, placement_, communicator.rank(), share_)),
      owns_onto_(has_own_values(model) ? share_.neurons().size() : 0) {
  std::vector<StretchMeter> stretches(row_types_.size());
  has_carried_ = former && can_carry_from(*former);
  if (!has_carried_) former.reset();
  placement_.block_size() > 1 ? build_blocks(workers, options, stretches, former.get())
                              : build_in_exchange(workers, options, stretches);
  for (SynapseType type = 0; type < stores_.size(); ++type) {
    if (stretches[type].mean_length() > options.delivery.shortest_stretch) stores_[type].set_has_stretches();
  }
  exchange_.finish();
}

InputGeometry::Process Network::process(Step longest_delay) const {
  return {share_.largest(),   share_.workers(),        model_.interval_steps, longest_delay,
          PortCounts(model_), placement_.block_size(), near_delay(model_),    drawn_queue_bytes(model_)};
}

void Network::make_stores(Step longest_delay, const EngineOptions& options) {
  geometry_.emplace(process(longest_delay), exchange_.sharing(), grid_, options.delivery);
  for (SynapseType type = 0; type < row_types_.size(); ++type) {
    const SynapseType model_type = row_types_.model_type(type);
    const SynapseTypeSpec& given = model_.synapse_types[model_type];
    const SynapseTypeSpec& spec =
        given.schedule.empty() ? given : scheduled_.try_emplace(model_type, given).first->second;
    stores_.emplace_back(spec, RecordFormat(spec, bounds_[type], grid_, *geometry_), slot_count(type),
                         blocks_ ? blocks_->source_count(type) : exchange_.row_count(type),
                         options.audit && row_types_.is_mixed(type), grid_.has_doubles(model_type));
  }
}

const SourceTrace& Network::trace_of(SynapseType row_type, const Row& row) {
  if (!blocks_) return stores_[row_type].traces()[row.id];
  const SynapseType whole = row_types_.whole_of(row_type);
  std::size_t before = 0;
  for (const SourceRange range : blocks_->sources(whole)) {
    if (row.source < range.end) return stores_[whole].traces()[before + row.source - range.first];
    before += range.end - range.first;
  }
  throw std::logic_error("a row's source has no trace");
}

void Network::build_in_exchange(Workers& workers, const EngineOptions& options,
                                std::span<StretchMeter> stretches) {
  std::optional<SourceBins> bins(std::in_place, model_, row_types_, share_);
  const Step longest_delay = count_connections(workers, *bins);
  exchange_.assign_slots();
  make_stores(longest_delay, options);
  if (bins->lay_out(exchange_, *geometry_, stores_, workers)) {
    exchange_.skip_placing();
  } else {
    bins.reset();
  }
  if (geometry_->shares_rows) map_pages(workers);
  std::atomic<Digest> digest = 0;
  workers.run([&](Worker worker) { digest += bins ? store_in_bins(worker, *bins) : store_in_rows(worker); });
  digest_ = digest;
  bins ? sort_bins(workers, *bins, options, stretches) : sort_rows(workers, options, stretches);
}

void Network::connect(Communicator& communicator) {
  exchange_.connect();
  longest_delay_ =
      static_cast<Step>(all_reduce(communicator, Channel::main, {geometry_->max_delay}, Reduction::max)[0]);
}

Step Network::count_connections(Workers& workers, SourceBins& bins) {
  const Step bound = delay_bound(model_);
  const bool measure = bound > trusted_delay_bound;
  const Detail detail = measure || row_types_.has_late_parts() ? Detail::sources_and_delays : Detail::sources;
  std::vector<Step> longest(workers.size(), measure ? 0 : bound);
  workers.run([&](Worker worker) {
    RowFiler filer(model_, row_types_);
    for (Thread thread = worker; thread < share_.threads(); thread += share_.workers()) {
      const RowFiler::Take count = [&](SynapseType row_type, const ConnectionBatch& batch) {
        exchange_.count(thread, row_type, batch.sources);
        bins.count(worker, row_type, batch.sources);
      };
      wiring_.draw(share_.of_thread(thread), detail, [&](const ConnectionBatch& batch) {
        filer.file(batch, count);
        if (measure && !batch.delays.empty())
          longest[worker] = std::max(longest[worker], std::ranges::max(batch.delays));
      });
    }
  });
  return std::ranges::max(longest);
}

void Network::map_pages(Workers& workers) {
  // A virtual machine takes many times longer for some pages than for others, so parts are claimed.
  constexpr std::uint64_t part_bytes = 32 << 20;
  const auto parts = static_cast<Worker>(std::max<std::uint64_t>(workers.size(), bytes() / part_bytes));
  std::atomic<Worker> unclaimed = 0;
  workers.run([&](Worker) {
    for (Worker part = unclaimed++; part < parts; part = unclaimed++) {
      for (SynapseType type = 0; type < stores_.size(); ++type) {
        if (geometry_->shares_rows || row_types_.is_pooled(type)) stores_[type].touch(part, parts);
      }
    }
  });
}

Digest Network::store_in_bins(Worker worker, SourceBins& bins) {
  const std::span<const SourceId> neurons = share_.of_worker(worker);
  const std::size_t group_size = std::size_t{1} << bins.group_bits();
  Digest digest = 0;
  for (std::uint32_t group = 0; group < bins.groups(worker); ++group) {
    const std::span<const SourceId> rest = neurons.subspan(group * group_size);
    const Targets targets = {
        .neurons = rest.first(std::min(group_size, rest.size())),
        .first_position = static_cast<std::uint32_t>(share_.first_position(worker) + group * group_size),
        .has_bins = true};
    digest += store_synapses(
        targets, [&](SynapseType type, const ConnectionBatch& batch, Slot* slots, std::uint32_t* bits) {
          bins.append(worker, type, stores_[type], batch.sources, batch.targets, slots, bits);
        });
    bins.end_group(worker, group);
  }
  return digest;
}

Digest Network::store_in_rows(Worker worker) {
  Digest digest = 0;
  for (Thread thread = worker; thread < share_.threads(); thread += share_.workers()) {
    const std::vector<SourceId> neurons = share_.of_thread(thread);
    const Targets targets = {neurons, share_.first_position(worker) + thread / share_.workers(),
                             share_.threads_of(worker)};
    digest += store_synapses(
        targets, [&](SynapseType type, const ConnectionBatch& batch, Slot* slots, std::uint32_t* bits) {
          exchange_.place(thread, type, batch.sources, {slots, batch.sources.size()});
          std::ranges::transform(batch.targets, bits,
                                 [targets, first = geometry_->first_target(worker)](std::uint32_t nth) {
                                   return targets.position(nth) - first;
                                 });
        });
  }
  return digest;
}

Digest Network::store_synapses(const Targets& targets, const Locate& locate) {
  Column<Slot> slots;
  Column<std::uint32_t> addresses;
  Column<float> rounded;
  std::vector<std::uint32_t> codes;

  const RowFiler::Take put = [&](SynapseType row_type, const ConnectionBatch& batch) {
    const std::size_t size = batch.sources.size();
    SynapseStore& store = stores_[row_type];
    locate(row_type, batch, slots.data(), addresses.data());
    const AddressFormat format = store.format();  // a copy that the stores below cannot alias
    for (std::size_t i = 0; i < size; ++i) addresses[i] = format.address(batch.delays[i], addresses[i]);
    std::span<const float> weights = batch.weights;
    if (!has_trace(store.type())) {
      grid_.round(weights, 1.0, rounded.data());
      weights = {rounded.data(), size};
    }
    store.put({slots.data(), size}, {addresses.data(), size}, weights, batch.type, codes, targets.has_bins);
    store.put_doubles({slots.data(), size}, batch.doubles);
    if (!learns(store.type())) return;
    // Raised one by one, a target's counter would make each connection wait for the one before.
    for (auto first = batch.targets.begin(), end = first; first != batch.targets.end(); first = end) {
      end = std::find_if(first, batch.targets.end(),
                         [nth = *first](std::uint32_t next) { return next != nth; });
      const auto count = static_cast<std::uint32_t>(end - first);
      learning_onto_[targets.position(*first)] += count;
      if (store.learned_doubles() > 1) owns_onto_[targets.position(*first)] += count;
    }
  };

  RowFiler filer(model_, row_types_, targets.feeds);
  Digest digest = 0;
  wiring_.draw(targets.neurons, Detail::all, [&](const ConnectionBatch& batch) {
    filer.file(batch, put);
    // Another layout may never list those that can be drawn.
    if (!batch.by_source) digest += digest_of(batch, targets.neurons);
  });
  return digest;
}

bool Network::has_plain_weights(SynapseType type) const {
  return !has_trace(stores_[type].type()) && stores_[type].doubles().empty() &&
         !bounds_[type].reaches_parrots;
}

bool Network::may_have_stretches(SynapseType type, const EngineOptions& options) const {
  return !options.audit && !geometry_->is_direct && has_plain_weights(type);
}

void Network::sort_bins(Workers& workers, const SourceBins& bins, const EngineOptions& options,
                        std::span<StretchMeter> stretches) {
  std::atomic<std::uint32_t> unclaimed = 0;
  workers.run([&](Worker worker) {
    BinSorter bin_sorter(bins, share_, *geometry_, worker);
    std::vector<Row> rows;
    // Workers that share a table pass the same bins in the same order, and claim them by that order.
    std::uint32_t passed = 0;
    std::uint32_t claimed = geometry_->shares_rows ? unclaimed++ : 0;
    for (SynapseType type = 0; type < stores_.size(); ++type) {
      const bool by_delay = may_have_stretches(type, options);
      const auto end_bin = [&] {
        if (passed++ != claimed) return;
        bin_sorter.sort(type, stores_[type], rows, by_delay);
        if (by_delay) stretches[type].add(stores_[type], *geometry_, rows.front());
        rows.clear();
        claimed = geometry_->shares_rows ? unclaimed++ : passed;
      };
      std::optional<std::uint32_t> bin;
      exchange_.for_each_row(worker, type, [&](const Row& row) {
        if (bin && bin != bins.bin_of(type, row.source)) end_bin();
        bin = bins.bin_of(type, row.source);
        if (passed == claimed) rows.push_back(row);
      });
      if (bin) end_bin();
    }
  });
}

void Network::sort_rows(Workers& workers, const EngineOptions& options, std::span<StretchMeter> stretches) {
  workers.run([&](Worker worker) {
    for (SynapseType type = 0; type < stores_.size(); ++type) {
      if (!may_have_stretches(type, options)) continue;
      RowSorter sorter(stores_[type], *geometry_, options.delivery.shortest_stretch);
      std::uint64_t passed = 0;
      for_own_rows(worker, type, [&](const Row& row) {
        sorter.sort(row);
        if (passed++ % rows_per_sample == 0) stretches[type].add(stores_[type], *geometry_, row);
      });
    }
  });
}

void Network::for_own_rows(Worker worker, SynapseType type,
                           const std::function<void(const Row&)>& visit) const {
  if (blocks_) return blocks_->for_own_rows(worker, type, visit);
  if (!geometry_->shares_rows) return exchange_.for_each_row(worker, type, visit);
  // Every worker is shown all rows. It takes some neighbours at a time, whose state shares cache lines.
  constexpr unsigned neighbour_bits = 8;
  exchange_.for_each_row(worker, type, [&](const Row& row) {
    if ((row.id >> neighbour_bits) % share_.workers() == worker) visit(row);
  });
}

std::uint64_t Network::synapses() const {
  std::uint64_t sum = drawn_ ? drawn_->synapses() : 0;
  for (SynapseType type = 0; type < stores_.size(); ++type) sum += slot_count(type);
  return sum;
}

std::vector<double> Network::synapses_by_port() const {
  std::vector<double> sums(ports_of(model_));
  for (SynapseType type = 0; type < stores_.size(); ++type)
    sums[row_types_.port(type)] += static_cast<double>(slot_count(type));
  if (drawn_) drawn_->count_queued(*geometry_, sums);
  return sums;
}

std::uint64_t Network::bytes() const {
  std::uint64_t sum = drawn_ ? drawn_->bytes() : 0;
  for (const SynapseStore& store : stores_) sum += store.bytes();
  return sum;
}

}  // namespace spikemux::sim
