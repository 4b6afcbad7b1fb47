#include "checkpoint/record/copy_places.hpp"

#include <algorithm>
#include <numeric>

#include "checkpoint/epoch/further_sites.hpp"

namespace spikemux::checkpoint {
namespace {

/// Stripes grow with the run until each site has had so many, so their number grows only with the logarithm
/// of its age.
constexpr std::uint64_t stripes_for_a_site = 8;
/// A burst after a long silence is spread too.
constexpr std::uint64_t most_least_sizes = 64;

}  // namespace

bool can_do_without_first(const Context& context) {
  std::vector<Machine> others(context.sites.count() - 1);
  std::iota(others.begin(), others.end(), 1);
  return spreads_record(context) && context.ring.are_apart(others);
}

std::pair<std::uint64_t, Digest> SiteChoice::rank_of(Machine site, std::uint64_t seed) const {
  return {loads_[site], checksum(bytes_of(site), seed)};
}

Machine SiteChoice::least_loaded(std::span<const Machine> sites, std::uint64_t seed) const {
  return std::ranges::min(sites, {}, [&](Machine site) { return rank_of(site, seed); });
}

std::vector<Machine> SiteChoice::candidates_beside(std::span<const Machine> holders,
                                                   std::uint64_t seed) const {
  std::vector<std::pair<std::pair<std::uint64_t, Digest>, Machine>> ranked;
  for (Machine site = 1; site < loads_.size(); ++site) {
    if (std::ranges::count(holders, site) == 0) ranked.emplace_back(rank_of(site, seed), site);
  }
  std::ranges::sort(ranked);
  std::vector<Machine> sites;
  sites.reserve(ranked.size());
  for (const auto& each : ranked) sites.push_back(each.second);
  return sites;
}

std::vector<Machine> SiteChoice::to_be_enough(std::vector<Machine> holders, std::uint64_t seed) const {
  std::erase(holders, 0U);
  const auto suffice = [&](std::span<const Machine> others) {
    std::vector<Machine> all(others.begin(), others.end());
    if (!does_without_first_) all.push_back(0);
    return ring_.are_enough(all);
  };
  return further_sites(holders, candidates_beside(holders, seed), suffice).value();
}

const std::vector<Machine>& Stripes::holders_after(Step step) {
  if (step < head_end_ || !spreads_record(context_)) return context_.keepers;
  if (holders_.empty()) {
    holders_ = choice_.to_be_enough({}, step);
    holders_.insert(holders_.begin(), 0);
    stripe_after_ = step;
    stripe_bytes_ = 0;
  }
  return holders_;
}

void Stripes::on_stored(StepRange range, std::uint64_t bytes) {
  const RecordPolicy& policy = context_.record_policy;
  if (head_end_ == max_step && (head_bytes_ += bytes) >= policy.head_bytes) head_end_ = range.last;
  if (holders_.empty()) return;
  for (const Machine site : holders_) choice_.add_load(site, bytes);
  stripe_bytes_ += bytes;
  const bool is_long =
      (range.last - stripe_after_) * stripes_for_a_site * context_.sites.count() >= range.last;
  if (stripe_bytes_ >= policy.stripe_bytes * (is_long ? 1 : most_least_sizes)) holders_.clear();
}

}  // namespace spikemux::checkpoint
