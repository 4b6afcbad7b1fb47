#include "checkpoint/recovery/fresh_survey.hpp"

#include <numeric>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/part.hpp"
#include "checkpoint/recovery/part_transfer.hpp"

namespace spikemux::checkpoint {

namespace {

/// Collective. How many of the oldest `fresh` links must go, for each disk to take what a recovery after a
/// loss or on a new list may bring it.
std::size_t count_in_the_way(const Context& context, const PartSurvey& checkpoint,
                             std::span<const PartSurvey> sent, std::span<const PartSurvey> fresh) {
  const Machine sites = context.sites.count();
  std::vector<std::uint64_t> bytes(sites);  // each site's in the links, and then one file's of each state
  for (const PartSurvey& link : sent) {
    bytes[context.site()] += bytes_of_files(context.disk, link.unchecked);
    bytes.push_back(bytes_of_files(context.disk, link.supplied));
  }
  bytes.push_back(bytes_of_files(context.disk, checkpoint.supplied));
  bytes = all_reduce(context.communicator, Channel::main, bytes, Reduction::sum);
  const std::span links = std::span(bytes).subspan(sites, sent.size());
  // The shorter half of the list holds one file of everything.
  const std::uint64_t all = std::reduce(links.begin(), links.end());
  const std::uint64_t share = sites > 1 ? all / (sites / 2) : 2 * all;
  // Items pass through scratch files, and the checkpoint is stored anew.
  const std::uint64_t passing = (2 * std::ranges::max(links) + 3 * bytes.back()) / sites;
  const std::uint64_t needed = share - std::min(share, bytes[context.site()]) + passing;

  // The ranks of a site have equally large files, as far as this estimate goes.
  const std::uint64_t ranks = context.sites.ranks_on(context.site()).size();
  std::size_t count = 0;
  if (context.leads()) {
    for (std::uint64_t free = context.disk.free_bytes(context.folder); free < needed && count < fresh.size();
         ++count)
      free += ranks * bytes_of_files(context.disk, fresh[count].unchecked);
  }
  return all_reduce(context.communicator, Channel::main, {count}, Reduction::max)[0];
}

}  // namespace

std::vector<Stop> FreshSurvey::stops(Chain chain) const {
  chain.fresh = links;
  std::erase_if(chain.fresh, [&](const Link& link) { return !parts_of(link).missing.empty(); });
  return chain.stops();
}

const PartSurvey& FreshSurvey::parts_of(const Link& link) const {
  return parts.at(std::ranges::find(links, link) - links.begin());
}

FreshSurvey find_fresh_links(const Context& context, const SearchPath& folders, const PartSurvey& checkpoint,
                             std::span<const PartSurvey> sent, const std::set<Path>& distrusted,
                             RunObserver& observer) {
  Bytes own;
  if (!checkpoint.supplied.empty())
    own = to_bytes(PartReader(context.disk, checkpoint.supplied[0]).chain().fresh);
  const Bytes any = any_of_all(context.communicator, std::move(own));
  const std::vector<Link> named = ByteReader(any).array<Link>();
  if (named.empty()) return {};
  // Each damaged one would cost the recovery another attempt.
  const bool has_met_damage = holds_anywhere(context.communicator, Channel::main, !distrusted.empty());
  FreshSurvey found;
  for (const Link& link : named) {
    if (!has_met_damage && link.id.step > context.origin_step()) {  // A branch takes none from its origin.
      PartSurvey parts = survey_headers(context, folders, link.id, StateKind::base, observer);
      if (parts.anchor) {
        found.links.push_back(link);
        found.parts.push_back(std::move(parts));
        continue;
      }
    }
    found.unused.push_back(link);
  }
  const bool has_loss = std::ranges::any_of(sent, [](const PartSurvey& link) { return !link.lone.empty(); });
  const bool has_other_ranks = std::ranges::any_of(
      named, [&](const Link& link) { return link.id.parts != context.communicator.size(); });
  if (!has_loss && (checkpoint.in_place || !has_other_ranks)) return found;
  const auto count = static_cast<std::ptrdiff_t>(count_in_the_way(context, checkpoint, sent, found.parts));
  found.unused.insert(found.unused.end(), found.links.begin(), found.links.begin() + count);
  found.links.erase(found.links.begin(), found.links.begin() + count);
  found.parts.erase(found.parts.begin(), found.parts.begin() + count);
  return found;
}

}  // namespace spikemux::checkpoint
