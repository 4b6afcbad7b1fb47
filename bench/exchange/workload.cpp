#include "workload.hpp"

#include <algorithm>

namespace spikemux::bench {
namespace {

constexpr double interval_s = interval_steps * 1e-4;
constexpr std::size_t batch_length = 4096;

std::uint32_t below(std::uint64_t bits, std::uint64_t end) {
  return static_cast<std::uint32_t>((bits >> 32) * end >> 32);
}

/// The part of `whole` that falls to the types before `type`.
std::uint64_t share_before(SynapseType types, SynapseType type, std::uint64_t whole) {
  return types == 2 && type == 1 ? whole * 4 / 5 : whole * type / types;
}

}  // namespace

std::vector<FanOut> Workload::fan_outs() const {
  std::vector<FanOut> result;
  for (SynapseType type = 0; type < types; ++type) {
    const auto share = [&](std::uint64_t whole) {
      return static_cast<double>(share_before(types, type + 1, whole) - share_before(types, type, whole));
    };
    result.push_back({types == 2 ? share(sources) : sources, share(connections())});
  }
  return result;
}

void Workload::for_each_batch(Thread thread, const std::function<void(const Batch&)>& take) const {
  const std::uint64_t base = thread * connections_per_thread();
  std::vector<SourceId> batch;
  for (SynapseType type = 0; type < types; ++type) {
    const std::uint64_t lowest = types == 2 ? share_before(types, type, sources) : 0;
    const std::uint64_t range = types == 2 ? share_before(types, type + 1, sources) - lowest : sources;
    const std::uint64_t end = base + share_before(types, type + 1, connections_per_thread());
    for (std::uint64_t first = base + share_before(types, type, connections_per_thread()); first < end;
         first += batch_length) {
      batch.resize(std::min(batch_length, end - first));
      for (std::size_t i = 0; i < batch.size(); ++i)
        batch[i] = lowest + below(mix((seed << 40) + first + i), range);
      take({thread, type, first, batch});
    }
  }
}

std::vector<Spike> Workload::spikes(std::uint32_t interval_index) const {
  const auto hubs = static_cast<std::uint64_t>(sources * hub_share);
  std::vector<Spike> result;
  const auto fire = [&](double count, std::uint64_t among, std::uint64_t stride) {
    for (auto left = static_cast<std::uint64_t>(count); left > 0; --left) {
      const std::uint64_t bits = mix(mix((seed << 32) + interval_index) + result.size());
      result.push_back({static_cast<Step>(interval(interval_index).first + (bits & 0xffff) % interval_steps),
                        static_cast<SourceId>(below(bits, among) * stride)});
    }
  };
  fire(std::max(1.0, sources * rate_hz * interval_s), sources, 1);
  if (hubs > 0) fire(hubs * hub_rate_hz * interval_s, hubs, (sources / hubs - 1) | 1);
  return result;
}

std::uint64_t step_factor(Step step) {
  std::uint64_t power = 1;
  for (std::uint64_t base = 0x9e3779b97f4a7c15; step > 0; step /= 2, base *= base)
    power *= step % 2 == 1 ? base : 1;
  return power;
}

}  // namespace spikemux::bench
