#include "simulator/engine/state/individual_synapses.hpp"

#include <unordered_map>

#include "simulator/engine/state/chosen_synapses.hpp"
#include "simulator/model/synapse_values.hpp"
#include "simulator/synapses/individual.hpp"

namespace spikemux::sim {
namespace {

bool has_traces(const Model& model) {
  return std::ranges::any_of(model.projections, [&](const Projection& each) {
    return has_own_traces(model.synapse_types[each.type]);
  });
}

}  // namespace

IndividualSynapses::IndividualSynapses(Network& network, Workers& workers)
    : network_(network), workers_(workers) {
  follow_model();
}

void IndividualSynapses::follow_model() {
  const Model& model = network_.model();
  decltype(applied_) wanted(model.synapse_types.size());
  for (const auto& section : model.synapse_values) wanted[section->choice.type].push_back(section);
  applied_.resize(wanted.size());
  for (SynapseType type = 0; type < wanted.size(); ++type) {
    if (std::ranges::mismatch(applied_[type], wanted[type]).in1 != applied_[type].end()) applied_[type] = {};
  }
  for (SynapseType row_type = 0; row_type < network_.stores().size(); ++row_type) {
    SynapseStore& store = network_.stores()[row_type];
    IndividualStore& own = store.individual();
    const Slot slots = network_.slot_count(row_type);
    if (applied_[network_.row_types().model_type(row_type)].empty()) own.values.clear();
    for (const IndividualParameter& each : store.type().individual)
      own.values.try_emplace(each.position, slots);
    if (!has_own_traces(store.type())) {
      own.traces = {};
    } else if (own.traces.size() == 0) {
      own.traces = LargeArray<SourceTrace>(slots, RaggedEnd::small_pages);
    }
  }
  for (SynapseType type = 0; type < wanted.size(); ++type) {
    for (const auto& section : std::span(wanted[type]).subspan(applied_[type].size())) apply(*section);
  }
  applied_ = std::move(wanted);
}

void IndividualSynapses::apply(const SynapseValues& section) {
  ValueFinder finder(network_.model(), section);
  for_each_chosen(network_, workers_, section.choice, [&](Worker, const ChosenSynapse& each) {
    const std::optional<std::size_t> row = finder.row_of(each.row.source, each.target, each.port);
    if (!row) return;
    for (const SynapseValues::Column& column : section.columns)
      network_.stores()[each.row_type]
          .individual()
          .values.at(column.position)
          .set(each.slot, column.at(*row));
  });
}

template <class Visit>
void IndividualSynapses::for_each_trace(Visit visit) {
  /// The synapses of one pair and port lie in one row.
  struct alignas(64) Turns {
    std::pair<SynapseType, Slot> row = {max_synapse_types, 0};
    std::unordered_map<std::uint32_t, std::uint32_t> by_position;
  };
  const Model& model = network_.model();
  const NeuronSet all = {{0, static_cast<std::uint32_t>(model.neurons())}};
  for (SynapseType type = 0; type < model.synapse_types.size(); ++type) {
    if (!has_own_traces(model.synapse_types[type])) continue;
    std::vector<Turns> turns(workers_.size());
    for_each_chosen(network_, workers_, {type, all, all}, [&](Worker worker, const ChosenSynapse& each) {
      if (const std::pair row(each.row_type, each.row.first); row != turns[worker].row)
        turns[worker] = {row, {}};
      const Kept synapse = {type, each.port, each.row.source, turns[worker].by_position[each.position]++, {}};
      visit(worker, each.position, synapse, network_.stores()[each.row_type].individual().traces[each.slot]);
    });
  }
}

std::uint64_t IndividualSynapses::saved_bytes() const {
  std::uint64_t traces = 0;
  for (SynapseStore& store : network_.stores()) traces += store.individual().traces.size();
  return traces * sizeof(SourceTrace);
}

void IndividualSynapses::gather_traces() {
  by_target_.clear();
  if (!has_traces(network_.model())) return;
  struct alignas(64) Found : std::vector<std::pair<std::uint32_t, Kept>> {};
  std::vector<Found> found(workers_.size());
  for_each_trace([&](Worker worker, std::uint32_t position, Kept synapse, const SourceTrace& trace) {
    synapse.trace = trace;
    if (trace.last_step != 0) found[worker].emplace_back(position, synapse);
  });
  by_target_.resize(network_.share().neurons().size());
  for (Found& some : found) {
    for (const auto& [position, synapse] : std::exchange(some, {})) by_target_[position].push_back(synapse);
  }
}

void IndividualSynapses::save(std::uint32_t position, ByteWriter& out) {
  if (by_target_.empty() || by_target_[position].empty()) return;
  std::vector<Kept> list = std::exchange(by_target_[position], {});
  std::ranges::sort(list, {}, &Kept::key);
  out.varint(list.size());
  for (const Kept& each : list) {
    for (const std::uint32_t number : {std::uint32_t{each.port}, each.source, each.turn}) out.varint(number);
    write_trace(each.type, each.trace, out);
  }
}

void IndividualSynapses::forget_traces() {
  by_target_.clear();
  if (!has_traces(network_.model())) return;
  by_target_.resize(network_.share().neurons().size());
  for (SynapseStore& store : network_.stores()) {
    LargeArray<SourceTrace>& traces = store.individual().traces;
    if (traces.size() > 0) traces = LargeArray<SourceTrace>(traces.size(), RaggedEnd::small_pages);
  }
}

void IndividualSynapses::load(std::uint32_t position, ByteReader& in) {
  if (by_target_.empty() || in.empty()) return;
  by_target_[position].resize(in.count(2 * sizeof(double)));
  for (Kept& each : by_target_[position]) {
    each.port = static_cast<Port>(in.varint());
    each.source = static_cast<SourceId>(in.varint());
    each.turn = static_cast<std::uint32_t>(in.varint());
    each.type = read_trace(network_.model(), in, each.trace);
  }
}

void IndividualSynapses::scatter_traces() {
  if (by_target_.empty()) return;
  for_each_trace([&](Worker, std::uint32_t position, const Kept& synapse, SourceTrace& trace) {
    const auto found = std::ranges::lower_bound(by_target_[position], synapse.key(), {}, &Kept::key);
    if (found != by_target_[position].end() && found->key() == synapse.key()) trace = found->trace;
  });
  by_target_.clear();
}

}  // namespace spikemux::sim
