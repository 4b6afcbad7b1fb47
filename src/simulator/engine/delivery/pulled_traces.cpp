#include "simulator/engine/delivery/pulled_traces.hpp"

#include <algorithm>

namespace spikemux::sim {
namespace {

/// At a cortex's rates, these take a few microseconds.
constexpr SourceId sources_per_section = 1 << 15;

}  // namespace

PulledTraces::PulledTraces(Network& network)
    : network_(network), workers_(network.share().workers(), {TraceBatch(network.model().step_ms)}) {
  for (SynapseType type = 0; type < network.stores().size(); ++type) {
    if (!has_trace(network.stores()[type].type())) continue;
    SourceTrace* traces = network.stores()[type].traces().data();
    for (SourceRange rest : network.blocks()->sources(type)) {
      for (SourceId size = 0; rest.first < rest.end; rest.first += size, traces += size) {
        size = std::min(sources_per_section, rest.end - rest.first);
        sections_.push_back({type, {rest.first, rest.first + size}, traces});
      }
    }
  }
  passed_.resize(PulledSpikes::most_parts * sections_.size());
}

void PulledTraces::pass_own(Worker worker, const NumberedSpikes& spikes) {
  for (std::size_t section = worker; section < sections_.size(); section += workers_.size())
    pass_once(worker, section, spikes);
}

void PulledTraces::append(Worker worker, SynapseType type, const NumberedSpikes& spikes,
                          std::span<const Spike> some, std::vector<Arrival>& arrivals) {
  const auto end_of = [](const Section& each) { return std::pair(each.type, each.sources.end); };
  const std::size_t turn = spikes.exchange % 2;
  while (!some.empty()) {
    const std::size_t section =
        std::ranges::upper_bound(sections_, std::pair(type, some.front().source), {}, end_of) -
        sections_.begin();
    pass_once(worker, section, spikes);
    const Passed& passed = passed_of(spikes.part, section);
    std::span found = std::span(passed.arrivals[turn]).subspan(some.data() - passed.first_spikes[turn]);
    found = found.first(std::min(found.size(), some.size()));
    // Mostly another core has written them.
    for (std::size_t i = 0; i < found.size(); i += line_bytes / sizeof(Arrival)) prefetch_once(&found[i]);
    arrivals.insert(arrivals.end(), found.begin(), found.end());
    some = some.subspan(found.size());
  }
}

void PulledTraces::clear(Worker worker) {
  for (std::size_t nth = worker; nth < passed_.size(); nth += workers_.size()) passed_[nth].exchange = 0;
}

void PulledTraces::pass_once(Worker worker, std::size_t section, const NumberedSpikes& spikes) {
  Passed& passed = passed_of(spikes.part, section);
  // A mutex would sleep for far longer than it is held.
  for (;;) {
    if (passed.exchange >= spikes.exchange) return;
    const std::uint32_t unlocks = passed.unlocked.value();
    if (!passed.is_locked.exchange(true)) break;
    passed.unlocked.wait_while(unlocks);
  }
  const auto unlock = [](Passed* locked) {
    locked->is_locked = false;
    locked->unlocked.advance();
  };
  const std::unique_ptr<Passed, decltype(unlock)> lock(&passed, unlock);
  if (passed.exchange >= spikes.exchange) return;

  const auto [type, sources, traces] = sections_[section];
  const std::span<const Spike> own = spikes.of(sources);
  const SynapseTypeSpec& model = network_.stores()[type].type();
  TraceBatch& batch = workers_[worker].batch;
  for (const Spike spike : own) prefetch_trace(traces[spike.source - sources.first]);
  for (const Spike spike : own) batch.add(model, spike.step, traces[spike.source - sources.first]);
  const std::span<const Arrival> arrivals = batch.advance_all(passed.befores[spikes.exchange % 2]);
  passed.arrivals[spikes.exchange % 2].assign(arrivals.begin(), arrivals.end());
  passed.first_spikes[spikes.exchange % 2] = own.data();
  passed.exchange = spikes.exchange;
}

}  // namespace spikemux::sim
