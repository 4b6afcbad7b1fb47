#include "simulator/engine/neurons/source_traces.hpp"

#include <algorithm>
#include <bit>
#include <functional>
#include <optional>
#include <utility>

#include "simulator/engine/rows/row_traces.hpp"

namespace spikemux::sim {
namespace {

/// A trace takes about 100 bytes on its way. A round may have a pass over all rows, so it grows with those.
constexpr std::uint64_t least_round = 1 << 14, rows_per_trace_of_round = 32;

/// Most rules have only a first trace, and every process gets these of all sources.
void pack(std::size_t distance, const SourceTrace& trace, ByteWriter& out) {
  const bool is_short =
      std::bit_cast<std::uint64_t>(trace.second) == 0 && std::bit_cast<std::uint32_t>(trace.third) == 0;
  out.varint(2 * distance + (is_short ? 0 : 1));
  if (!is_short) return out.put(trace);
  out.put(trace.first);
  out.put(trace.last_step);
}

/// Moves the `place` on by the distance.
SourceTrace unpack(ByteReader& in, std::uint64_t& place) {
  const std::uint64_t head = in.varint();
  place += head / 2;
  if (head % 2 != 0) return in.get<SourceTrace>();
  return {.first = in.get<double>(), .last_step = in.get<Step>()};
}

}  // namespace

double SourceTraces::predict_count(const Model& model) {
  double count = 0;
  for (const auto& [type, sources] : traced_sources(model)) count += static_cast<double>(sources.size());
  return count;
}

SourceTraces::SourceTraces(Network& network) : network_(network), types_(traced_sources(network.model())) {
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

void SourceTraces::reset_rows(const Model& model, Workers& workers) {
  if (!any()) return;
  workers.run([&](Worker worker) {
    for (SynapseType type = 0; SynapseStore & store : network_.stores()) {
      const SynapseType model_type = network_.row_types().model_type(type++);
      const std::span<SourceTrace> traces = store.traces();
      if (traces.empty() || model_type >= model.synapse_types.size()) continue;
      std::fill(traces.begin() + traces.size() * worker / workers.size(),
                traces.begin() + traces.size() * (worker + 1) / workers.size(),
                initial_trace(model.synapse_types[model_type]));
    }
  });
}

SynapseType SourceTraces::first_equal(SynapseType type) const {
  return network_.row_types().model_type(network_.row_types().all_of(type).front());
}

void SourceTraces::restore_rows(Communicator& communicator, Workers& workers, Slices slices) {
  if (!any()) return;
  std::uint64_t rows = 0;
  for (SynapseStore& store : network_.stores()) rows += store.traces().size();
  const std::uint64_t round_size =
      least_round +
      all_reduce(communicator, Channel::main, {rows}, Reduction::max)[0] / rows_per_trace_of_round;
  std::map<SynapseType, std::vector<SourceRange>> ranges;
  for (const auto& [type, sources] : types_)
    std::ranges::copy(sources.ranges(), std::back_inserter(ranges[first_equal(type)]));

  std::vector<Stretch> round;
  const auto add = [&](SynapseType type, SourceRange rest) {
    while (rest.first < rest.end) {
      const std::size_t used = round.empty() ? 0 : round.back().end_place();
      const auto end =
          static_cast<SourceId>(std::min<std::uint64_t>(rest.end, rest.first + round_size - used));
      round.push_back({type, {std::exchange(rest.first, end), end}, used});
      if (round.back().end_place() == round_size)
        restore_round(communicator, workers, slices, std::exchange(round, {}));
    }
  };
  for (auto& [type, list] : ranges) {
    const SourceRanges sources(std::move(list));
    for (const SourceRange range : sources.ranges())
      for_each_stretch(slices, range, std::bind_front(add, type));
  }
  if (!round.empty()) restore_round(communicator, workers, slices, round);
}

Bytes SourceTraces::list_own(Rank rank, std::span<const Stretch> round) const {
  const Placement& placement = network_.placement();
  Bytes list;
  ByteWriter out(list);
  std::size_t last = 0;
  for (const Stretch& stretch : round) {
    const std::uint32_t end = placement.count_below(rank, stretch.sources.end);
    for (std::uint32_t nth = placement.count_below(rank, stretch.sources.first); nth < end; ++nth) {
      const SourceId source = placement.source_at(rank, nth);
      const std::vector<Entry>& entries = entries_[network_.share().position_of(source)];
      const auto entry = std::ranges::find_if(entries, [&](const Entry& each) {
        return types_.contains(each.type) && first_equal(each.type) == stretch.type;
      });
      if (entry == entries.end()) continue;
      const std::size_t place = stretch.first_place + (source - stretch.sources.first);
      pack(place - std::exchange(last, place), entry->trace, out);
    }
  }
  return list;
}

void SourceTraces::restore_round(Communicator& communicator, Workers& workers, Slices slices,
                                 std::span<const Stretch> round) {
  const std::vector<Bytes> lists =
      communicator.all_gather(Channel::main, list_own(communicator.rank(), round));
  std::vector<std::optional<SourceTrace>> places(round.back().end_place());
  workers.run([&](Worker worker) {
    for (std::size_t rank = worker; rank < lists.size(); rank += workers.size()) {
      std::uint64_t place = 0;
      for (ByteReader in(lists[rank]); !in.empty();) {
        const SourceTrace trace = unpack(in, place);
        places.at(place) = trace;
      }
    }
  });
  workers.run([&](Worker worker) {
    for (std::span rest = round; !rest.empty();) {
      const std::span same(rest.begin(),
                           std::ranges::upper_bound(rest, rest.front().type, {}, &Stretch::type));
      rest = rest.subspan(same.size());
      for (const SynapseType type : network_.row_types().all_of(same.front().type)) {
        auto stretch = same.begin();
        const auto restore = [&](SourceId source, SourceTrace& trace) {
          while (stretch->sources.end <= source) ++stretch;
          if (source < stretch->sources.first) return;
          trace = places[stretch->first_place + (source - stretch->sources.first)].value_or(trace);
        };
        for_own_traces(network_, worker, type, slices, {same.front().sources.first, same.back().sources.end},
                       restore);
      }
    }
  });
}

}  // namespace spikemux::sim
