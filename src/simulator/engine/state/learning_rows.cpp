#include "simulator/engine/state/learning_rows.hpp"

#include "simulator/engine/rows/packed_record.hpp"
#include "simulator/replay/slices.hpp"

namespace spikemux::sim {
namespace {

constexpr SourceId window_size = replay_window;
constexpr double synapses_a_claim = 64.0 * window_size;
constexpr std::size_t sources_at_once = 64;

SourceRange within_window(SourceRange sources, SourceId window) {
  const SourceId first = window * window_size;
  return {std::max(sources.first, first), first + std::min(sources.end - first, window_size)};
}

}  // namespace

LearningRows::LearningRows(Network& network, Slices slices, std::optional<SynapseType> only)
    : network_(network), slices_(slices) {
  for (SynapseType type = 0; type < network.stores().size(); ++type) {
    if (!learns(network.stores()[type].type()) || (only && network.row_types().model_type(type) != only))
      continue;
    network.blocks() != nullptr ? add_claims(type) : types_.push_back(type);
  }
}

void LearningRows::add_claims(SynapseType type) {
  std::vector<Claim> open(network_.model().neurons() / window_size + 1);
  for (Worker worker = 0; worker < network_.share().workers(); ++worker) {
    network_.blocks()->for_own_indices(worker, type, [&](const RowIndex& index) {
      const auto [first, end] = index.sources();
      for (SourceId window = first / window_size; window <= (end - 1) / window_size; ++window) {
        const SourceRange part = within_window(index.sources(), window);
        Claim& claim = open[window];
        claim.type = type;
        claim.window = window;
        claim.indices.push_back(&index);
        claim.synapses += static_cast<double>(index.synapses()) * (part.end - part.first) / (end - first);
        if (claim.synapses >= synapses_a_claim) claims_.push_back(std::exchange(claim, {}));
      }
    });
  }
  for (Claim& claim : open) {
    if (!claim.indices.empty()) claims_.push_back(std::move(claim));
  }
}

void LearningRows::pass(Worker worker, const Visit& visit, const Filter& filter, const Unwanted& unwanted) {
  const Slices slices = unwanted ? slices_ & ~unwanted({}) : slices_;
  if (slices == 0) return;
  DeliveryBatch batch;
  std::array<Spike, sources_at_once> sources;
  std::array<RowSpike, sources_at_once> rows;
  for (const SynapseType type : types_) {
    network_.for_own_rows(worker, type, [&](const Row& row) {
      rows[0] = {row};
      if (is_in(slices, row.source))
        visit_rows(worker, type, {rows.data(), 1}, &network_.trace_of(type, row), batch, visit, filter);
    });
  }
  for (std::size_t nth = next_claim_++; nth < claims_.size(); nth = next_claim_++) {
    const Claim& claim = claims_[nth];
    for (const RowIndex* index : claim.indices) {
      Slices own = slices;
      if (unwanted && !network_.row_types().is_pooled(claim.type))
        own &= ~unwanted(network_.blocks()->first_position(claim.type, index->first_slot()));
      const SourceRange part = within_window(index->sources(), claim.window);
      const SourceTrace* traces = &network_.trace_of(claim.type, {.source = part.first});
      for_each_stretch(own, part, [&](SourceRange rest) {
        while (rest.first < rest.end) {
          const std::span some(sources.data(), std::min<std::size_t>(sources_at_once, rest.end - rest.first));
          for (Spike& spike : some) spike.source = rest.first++;
          const std::span found(rows.data(), index->look_up(some, 0, rows.data()));
          if (!found.empty())
            visit_rows(worker, claim.type, found, traces + (found.front().source - part.first), batch, visit,
                       filter);
        }
      });
    }
  }
}

void LearningRows::visit_rows(Worker worker, SynapseType type, std::span<const RowSpike> rows,
                              const SourceTrace* traces, DeliveryBatch& batch, const Visit& visit,
                              const Filter& filter) {
  SynapseStore& store = network_.stores()[type];
  const SynapseType model_type = network_.row_types().model_type(type);
  const AddressFormat format = store.format();
  const std::uint32_t first_target = network_.first_target(worker, type, rows);
  const std::size_t stride = store.record_bytes();
  for (const RowSpike row : rows) {
    const SourceTrace& trace = traces[row.source - rows.front().source];
    if (filter && !filter(model_type, row, trace)) continue;
    if (row.count > batch.size) batch.resize(row.count);
    const std::span positions(batch.positions.data(), row.count);
    const std::span delays(batch.delays.data(), row.count);
    const std::byte* record = store.record(row.first);
    for (std::size_t i = 0; i < row.count; ++i, record += stride) {
      prefetch(record + page_bytes);
      const auto address = load_unaligned<std::uint32_t>(record);
      positions[i] = first_target + format.target_of(address);
      delays[i] = format.delay_of(address);
    }
    visit({model_type, row.source, positions, delays, store.learned(row.first), &trace});
  }
}

}  // namespace spikemux::sim
