#include "checkpoint/recovery/fresh_survey.hpp"

#include <numeric>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/files/part.hpp"

namespace spikemux::checkpoint {

namespace {

std::uint64_t bytes_of_files(Disk& disk, std::span<const Path> paths) {
  std::uint64_t bytes = 0;
  for (const Path& path : paths) {
    bytes += damage_if_broken(path, [&] {
      const std::unique_ptr<File> file = disk.open(path);
      return file ? file->size() : 0;
    });
  }
  return bytes;
}

/// Collective. Whether each disk could take what a recovery after a loss or a new list may bring it.
bool has_room_to_recover(const Context& context, const PartSurvey& checkpoint,
                         std::span<const PartSurvey> sent) {
  const Machine sites = context.sites.count();
  std::vector<std::uint64_t> bytes(2 * std::size_t{sites});  // by site: free, and in links
  if (context.leads()) bytes[context.site()] = context.disk.free_bytes(context.folder);
  for (const PartSurvey& link : sent) {
    bytes[sites + context.site()] += bytes_of_files(context.disk, link.unchecked);
    bytes.push_back(bytes_of_files(context.disk, link.supplied));
  }
  bytes.push_back(bytes_of_files(context.disk, checkpoint.supplied));
  bytes = all_reduce(context.communicator, Channel::main, bytes, Reduction::sum);
  const std::span links = std::span(bytes).subspan(2 * std::size_t{sites}, sent.size());
  // The shorter half of the list holds one file of everything.
  const std::uint64_t all = std::reduce(links.begin(), links.end());
  const std::uint64_t share = sites > 1 ? all / (sites / 2) : 2 * all;
  // Items pass through scratch files, and the checkpoint is stored anew.
  const std::uint64_t passing = (2 * std::ranges::max(links) + 3 * bytes.back()) / sites;
  for (Machine site = 0; site < sites; ++site) {
    if (bytes[site] < share - std::min(share, bytes[sites + site]) + passing) return false;
  }
  return true;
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
  // After a loss, or on another number of processes, the recovery may need their room.
  const bool has_loss = std::ranges::any_of(sent, [](const PartSurvey& link) { return !link.lone.empty(); });
  const bool has_room = (checkpoint.in_place && !has_loss) || has_room_to_recover(context, checkpoint, sent);
  FreshSurvey found;
  for (const Link& link : named) {
    if (!has_met_damage && link.id.step > context.origin_step()) {  // A branch takes none from its origin.
      PartSurvey parts = survey_headers(context, folders, link.id, StateKind::base, observer);
      const bool is_as_written = parts.missing.empty() && link.id.parts == context.communicator.size();
      if (parts.anchor && (is_as_written || has_room)) {
        found.links.push_back(link);
        found.parts.push_back(std::move(parts));
        continue;
      }
    }
    found.unused.push_back(link);
  }
  return found;
}

}  // namespace spikemux::checkpoint
