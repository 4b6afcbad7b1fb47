#include "simulator/engine/rows/source_bins.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>
#include <utility>

#include "simulator/wiring/wiring.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

/// So many fit a core's second-level cache twice.
constexpr double synapses_per_bin = 8e4;
constexpr double fewest_bins = 16;
/// A processor remembers the places of about twice so many pages.
constexpr double most_bins = 2048;
constexpr unsigned most_source_bits = 16;  // see copy_bytes()
/// What the bins may take beside the synapses: the larger of these.
constexpr double negligible_bytes = 32e6;
constexpr double affordable_share = 1.0 / 12;

/// From a type's lowest source to its highest.
struct SourceSpan {
  SourceId lowest = max_sources;
  SourceId highest = 0;

  std::uint32_t bins(unsigned bits) const {
    return lowest > highest ? 0 : (highest >> bits) - (lowest >> bits) + 1;
  }
};

std::vector<SourceSpan> spans_by_type(const Model& model, const RowTypes& row_types) {
  std::vector<SourceSpan> spans(row_types.size());
  for (const Projection& projection : model.projections) {
    const SynapseType type = row_types.of(projection);
    const NeuronRange sources = projection.sources;
    if (sources.size == 0) continue;
    spans[type] = {std::min(spans[type].lowest, sources.first),
                   std::max(spans[type].highest, sources.first + sources.size - 1)};
    if (const std::optional<SynapseType> late = row_types.late_part_of(type)) spans[*late] = spans[type];
  }
  return spans;
}

unsigned choose_source_bits(const Model& model, const Share& share, std::span<const SourceSpan> spans) {
  double synapses = 0;
  for (const Projection& projection : model.projections)
    synapses += bounds_of(model, projection).expected_connections;
  synapses *= static_cast<double>(share.size()) / static_cast<double>(model.neurons());
  const auto bits_for = [&](double wanted) {
    const auto bins_beyond_one_a_type = [&](unsigned bits) {
      double bins = 0;
      for (const SourceSpan span : spans) bins += std::max(1U, span.bins(bits)) - 1;
      return bins;
    };
    unsigned bits = 0;
    while (bins_beyond_one_a_type(bits) > wanted) ++bits;
    return bits;
  };
  // A source must fit the bits of a target, which more bins than usual may bring about.
  const auto room = static_cast<unsigned>(std::bit_width(std::max(share.size(), 1U) - 1));
  return std::min(bits_for(std::clamp(synapses / synapses_per_bin, fewest_bins, most_bins)),
                  std::max(room, bits_for(2 * most_bins)));
}

}  // namespace

bool SourceBins::Slots::add(const Row& row) {
  if (row.count > UINT32_MAX - size()) return false;
  for (std::size_t run = 0; run < sizes.size(); ++run) {
    if (sizes[run] == 0) firsts[run] = row.first;
    if (firsts[run] + sizes[run] != row.first) continue;
    sizes[run] += row.count;
    return true;
  }
  return false;
}

SourceBins::SourceBins(const Model& model, const RowTypes& row_types, const Share& share)
    : share_(share), writers_(share.workers()) {
  const std::vector<SourceSpan> spans = spans_by_type(model, row_types);
  source_bits_ = choose_source_bits(model, share, spans);
  for (const SourceSpan span : spans) {
    first_bins_.push_back(bins_);
    offsets_.push_back(bins_ - (span.lowest >> source_bits_));
    bins_ += span.bins(source_bits_);
  }
  first_bins_.push_back(bins_);
  bins_ = (bins_ + bins_per_line - 1) / bins_per_line * bins_per_line;
  for (Writer& writer : writers_) writer.places.resize(bins_);
}

void SourceBins::count(Worker worker, SynapseType type, std::span<const SourceId> sources) {
  std::uint32_t* counts = writers_[worker].places.data();
  for (const std::uint32_t offset = offsets_[type], bits = source_bits_; const SourceId source : sources)
    ++counts[(source >> bits) + offset];
}

bool SourceBins::lay_out(const Exchange& exchange, const InputGeometry& geometry,
                         std::span<const SynapseStore> stores, Workers& workers) {
  // Compression::off has a row for each thread, and the doubles have no place to wait.
  if (source_bits_ > std::min(geometry.target_bits, most_source_bits) ||
      exchange.options().compression == Compression::off ||
      std::ranges::any_of(stores, [](const SynapseStore& store) { return !store.doubles().empty(); }))
    return false;
  group_bits_ = std::min(geometry.target_bits - source_bits_, geometry.tile_bits);
  for (Worker worker = 0; worker < writers_.size(); ++worker) {
    const std::size_t neurons = share_.of_worker(worker).size();
    writers_[worker].groups = neurons > 0 ? static_cast<std::uint32_t>((neurons - 1) >> group_bits_) + 1 : 0;
  }
  tables_.assign(geometry.shares_work ? 1 : writers_.size(), std::vector<Slots>(bins_));
  if (!find_slots(exchange, workers) || !is_affordable(stores)) return false;

  std::vector<std::uint32_t> taken(bins_);
  for (Writer& writer : writers_) {
    if (!geometry.shares_work) std::ranges::fill(taken, 0);
    for (std::uint32_t bin = 0; bin < bins_; ++bin)
      taken[bin] += std::exchange(writer.places[bin], taken[bin]);
    writer.group_ends = LargeArray<std::uint32_t>(std::size_t{writer.groups} * bins_, RaggedEnd::thrifty);
  }
  return true;
}

bool SourceBins::find_slots(const Exchange& exchange, Workers& workers) {
  std::atomic<bool> all_fit = true;
  workers.run([&](Worker worker) {
    std::vector<Slots>& table = tables_[table_of(worker)];
    for (SynapseType type = 0; type < offsets_.size(); ++type) {
      if (tables_.size() == 1 && type % workers.size() != worker) continue;
      exchange.for_each_row(worker, type, [&](const Row& row) {
        if (!table[bin_of(type, row.source)].add(row)) all_fit = false;
      });
    }
  });
  return all_fit;
}

bool SourceBins::is_affordable(std::span<const SynapseStore> stores) const {
  double all_bytes = 0;
  std::vector<double> copies;
  for (SynapseType type = 0; type < stores.size(); ++type) {
    all_bytes += static_cast<double>(stores[type].bytes());
    const std::size_t bytes =
        copy_bytes(stores[type].format().bytes) + (learns(stores[type].type()) ? sizeof(Slot) : 0);
    for (const std::vector<Slots>& table : tables_) {
      for (std::uint32_t bin = first_bins_[type]; bin < first_bins_[type + 1]; ++bin)
        copies.push_back(static_cast<double>(table[bin].size() * bytes));
    }
  }
  copies.resize(std::max(copies.size(), writers_.size()));
  const auto last = copies.begin() + static_cast<std::ptrdiff_t>(writers_.size());
  std::partial_sort(copies.begin(), last, copies.end(), std::greater());
  double bytes = std::accumulate(copies.begin(), last, 0.0);
  for (const Writer& writer : writers_) bytes += static_cast<double>(writer.groups) * bins_ * sizeof bins_;
  return bytes <= std::max(negligible_bytes, affordable_share * all_bytes);
}

void SourceBins::append(Worker worker, SynapseType type, const SynapseStore& store,
                        std::span<const SourceId> sources, std::span<const std::uint32_t> targets_in_group,
                        Slot* slots, std::uint32_t* target_bits) {
  const std::uint32_t bits = source_bits_;  // copies that the stores below cannot alias
  const std::uint32_t offset = offsets_[type];
  for (std::size_t i = 0, shift = group_bits_; i < sources.size(); ++i)
    target_bits[i] = (sources[i] & ((1U << bits) - 1)) << shift | targets_in_group[i];

  std::uint32_t* places = writers_[worker].places.data();
  const Slots* table = tables_[table_of(worker)].data();
  const std::byte* records = store.record(0);
  const std::size_t bytes = store.record_bytes();
  for (std::size_t i = 0; i < sources.size(); ++i) {
    const std::uint32_t bin = (sources[i] >> bits) + offset;
    const Slot slot = table[bin].at(places[bin]++);
    slots[i] = slot;
    prefetch_to_write(records + (slot + 2) * bytes);
  }
}

void SourceBins::end_group(Worker worker, std::uint32_t group) {
  Writer& writer = writers_[worker];
  for (std::uint32_t bin = 0; bin < bins_; bin += bins_per_line)
    std::copy_n(&writer.places[bin], bins_per_line, &writer.group_ends[index_of(worker, group, bin)]);
}

}  // namespace spikemux::sim
