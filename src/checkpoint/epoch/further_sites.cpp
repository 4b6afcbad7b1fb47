#include "checkpoint/epoch/further_sites.hpp"

namespace spikemux::checkpoint {

std::optional<std::vector<Machine>> further_sites(std::span<const Machine> held,
                                                  std::vector<Machine> candidates, const SitesRule& rule) {
  const auto suffice = [&](std::vector<Machine> added) {
    added.insert(added.end(), held.begin(), held.end());
    return rule(added);
  };
  if (suffice({})) return std::vector<Machine>();
  if (!suffice(candidates)) return std::nullopt;
  for (const Machine one : candidates) {
    if (suffice({one})) return std::vector{one};
  }
  for (auto one = candidates.begin(); one != candidates.end(); ++one) {
    for (auto other = one + 1; other != candidates.end(); ++other) {
      if (suffice({*one, *other})) return std::vector{*one, *other};
    }
  }
  for (auto nth = std::ssize(candidates); nth-- > 0;) {
    std::vector<Machine> fewer = candidates;
    fewer.erase(fewer.begin() + nth);
    if (suffice(fewer)) candidates = std::move(fewer);
  }
  return candidates;
}

}  // namespace spikemux::checkpoint
