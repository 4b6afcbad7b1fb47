#include "simulator/engine/neurons/source_traces.hpp"

#include <algorithm>
#include <compare>
#include <utility>

namespace spikemux::sim {

double SourceTraces::predict_count(const Model& model) {
  double count = 0;
  for (const auto& [type, sources] : traced_sources(model)) count += sources.size;
  return count;
}

SourceTraces::SourceTraces(Network& network) : network_(network) {
  for (const auto& [type, sources] : traced_sources(network.model())) {
    types_.push_back({type, sources});
    for (const SynapseType row_type : network.row_types().all_of(type)) row_types_.insert(row_type);
  }
  if (any()) entries_.resize(network.share().neurons().size());
}

void SourceTraces::add(std::uint32_t position, Step step, TraceBatch& batch) {
  const Model& model = network_.model();
  std::vector<Entry>& entries = entries_[position];
  if (entries.empty()) {
    for (const auto& [type, sources] : types_) {
      if (!sources.contains(network_.share().neurons()[position])) continue;
      entries.push_back({type, initial_trace(model.synapse_types[type])});
    }
    entries.shrink_to_fit();
  }
  for (Entry& entry : entries) batch.add(model.synapse_types[entry.type], step, entry.trace);
  batch.advance_all();
}

SourceTrace SourceTraces::of(std::uint32_t position, SynapseType type) const {
  if (!any()) return {};
  const auto entry = std::ranges::find(entries_[position], type, &Entry::type);
  return entry == entries_[position].end() ? SourceTrace() : entry->trace;
}

void SourceTraces::save(std::uint32_t position, ByteWriter& out) const {
  if (!any()) return;
  out.varint(entries_[position].size());
  for (const Entry& entry : entries_[position]) write_trace(entry.type, entry.trace, out);
}

void SourceTraces::load(std::uint32_t position, ByteReader& in) {
  if (!any()) return;
  entries_[position].resize(in.count(2 * sizeof(double)));
  for (Entry& entry : entries_[position]) entry.type = read_trace(network_.model(), in, entry.trace);
}

void SourceTraces::clear() {
  for (std::vector<Entry>& entries : entries_) entries.clear();
}

void SourceTraces::for_own_rows(Worker worker,
                                const std::function<void(SynapseType, const Row&)>& visit) const {
  for (const SynapseType type : row_types_) {
    if (network_.blocks() == nullptr) {
      network_.for_own_rows(worker, type, [&](const Row& row) { visit(type, row); });
      continue;
    }
    const Worker workers = network_.share().workers();
    for (std::uint32_t first_id = 0; const SourceRange range : network_.blocks()->sources(type)) {
      const std::uint64_t size = range.end - range.first;
      for (std::uint32_t nth = size * worker / workers; nth < size * (worker + 1) / workers; ++nth)
        visit(type, {.id = first_id + nth, .source = range.first + nth});
      first_id += size;
    }
  }
}

void SourceTraces::reset_rows(Workers& workers) {
  if (!any()) return;
  workers.run([&](Worker worker) {
    for_own_rows(worker, [&](SynapseType type, const Row& row) {
      SynapseStore& store = network_.stores()[type];
      store.traces()[row.id] = initial_trace(store.type());
    });
  });
}

Bytes SourceTraces::list_by_type(Rank rank) const {
  std::vector<Bytes> lists(network_.stores().size());
  for (std::uint32_t nth = 0; nth < network_.share().size(); ++nth) {
    const SourceId source = network_.placement().source_at(rank, nth);
    for (const Entry& entry : entries_[network_.share().position_of(source)]) {
      // Equal types have equal traces.
      for (const SynapseType row_type : network_.row_types().all_of(entry.type)) {
        ByteWriter out(lists[row_type]);
        out.varint(row_type);
        out.put(source);
        write_trace(entry.type, entry.trace, out);
      }
    }
  }
  Bytes all;
  for (Bytes& list : lists) ByteWriter(all).raw(std::exchange(list, {}));
  return all;
}

void SourceTraces::restore_rows(Communicator& communicator, Workers& workers) {
  if (!any()) return;
  const std::vector<Bytes> all = communicator.all_gather(Channel::main, list_by_type(communicator.rank()));

  reset_rows(workers);
  // Rows come in the lists' order, so they only move a cursor on.
  workers.run([&](Worker worker) {
    std::vector<ByteReader> cursors(all.begin(), all.end());
    for_own_rows(worker, [&](SynapseType type, const Row& row) {
      ByteReader& cursor = cursors[network_.placement().rank_of(row.source)];
      for (ByteReader in = cursor; !in.empty(); cursor = in) {
        const auto row_type = static_cast<SynapseType>(in.varint());
        const auto source = in.get<SourceId>();
        SourceTrace trace;
        read_trace(network_.model(), in, trace);
        const auto order = std::pair(row_type, source) <=> std::pair(type, row.source);
        if (std::is_eq(order)) network_.stores()[type].traces()[row.id] = trace;
        if (std::is_gteq(order)) break;
      }
    });
  });
}

}  // namespace spikemux::sim
