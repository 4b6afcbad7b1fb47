#include "simulation/script.hpp"

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::simulation {

void Script::connect(Communicator& communicator) {
  if (seed_ == 0) return;
  // Logs that have parted give an empty one.
  const auto merge = [](std::vector<Digest>& total, const std::vector<Digest>& other) {
    const std::size_t common = std::min(total.size(), other.size());
    if (common == 0 || total[common - 1] != other[common - 1]) return total.clear();
    if (other.size() > common) total = other;
  };
  std::vector<Digest> longest = checkpoint::reduce_lists(communicator, Channel::main, volume_.changes, merge);
  if (longest.empty()) throw InputError("the logs of changes have parted");
  log_ = volume_.changes = std::move(longest);
  seed_ = all_reduce(communicator, Channel::main, {seed_}, Reduction::max)[0];
}

void Script::reach(Step last) {
  if (seed_ == 0) return;
  while (log_.size() <= last) {
    const std::uint64_t change = mix(seed_ + log_.size());
    log_.push_back(change % 3 == 0 ? mix(log_.back() + change) : log_.back());
  }
  if (volume_.changes.size() < log_.size()) volume_.changes = log_;
}

}  // namespace spikemux::simulation
