#include "masked_rows.hpp"

#include <array>
#include <bit>

namespace spikemux::bench {

MaskedRows::MaskedRows(const Exchange& exchange, std::vector<LargeArray<Synapse>>& synapses)
    : entries_(exchange.options().placement.sources()), synapses_(synapses) {
  const Worker workers = exchange.workers().size();
  if (workers > 64 || synapses.size() > 2)
    throw UsageError("masked rows take 64 workers and 2 types at most");
  exchange.workers().run([&](Worker worker) {
    for (SynapseType type = 0; type < synapses.size(); ++type) {
      exchange.for_each_row(worker, type, [&](const Row& row) {
        if (row.source / 64 % workers != worker) return;
        const std::span part(synapses[type].data() + row.first, row.count);
        std::sort(part.begin(), part.end(), [](Synapse a, Synapse b) { return a.owner < b.owner; });
        std::uint64_t mask = 0;
        for (const Synapse synapse : part) mask |= std::uint64_t{1} << synapse.owner;
        entries_[row.source] = {mask, static_cast<std::uint32_t>(row.first), row.count, type};
      });
    }
  });
}

void MaskedRows::deliver(Worker worker, std::span<const Spike> spikes, Ring ring) const {
  struct Guess {
    const Synapse* first;
    const Synapse* at;
    const Synapse* end;
    Step step;
  };
  std::array<Guess, 64> guesses;
  for (; !spikes.empty(); spikes = spikes.subspan(std::min(guesses.size(), spikes.size()))) {
    const std::span<const Spike> group = spikes.first(std::min(guesses.size(), spikes.size()));
    for (const Spike spike : group) prefetch(&entries_[spike.source]);
    std::size_t count = 0;
    for (const Spike spike : group) {
      const Entry entry = entries_[spike.source];
      if ((entry.workers >> worker & 1) == 0) continue;
      // The workers' parts are about equally long, so this lands near the worker's own.
      const std::uint32_t before = std::popcount(entry.workers & ((std::uint64_t{1} << worker) - 1));
      const Synapse* first = synapses_[entry.type].data() + entry.first;
      const Synapse* at = first + before * entry.count / std::popcount(entry.workers);
      prefetch(at - 4);
      prefetch(at + 4);
      guesses[count++] = {first, at, first + entry.count, spike.step};
    }
    for (const Guess& guess : std::span(guesses).first(count)) {
      const Synapse* at = guess.at;
      while (at != guess.first && at[-1].owner >= worker) --at;
      while (at->owner < worker) ++at;
      for (; at != guess.end && at->owner == worker; ++at) ring.add(ring.input_of(*at, guess.step));
    }
  }
}

}  // namespace spikemux::bench
