#include "launch/agreement/rivals.hpp"

#include <algorithm>

namespace spikemux::launch {
namespace {

template <class Each, class Visit>
void for_each_number(Each& standing, Visit visit) {
  const auto each = [&](auto&... field) { (visit(field), ...); };
  each(standing.listed, standing.disk, standing.epoch, standing.joined, standing.joined_itself,
       standing.missed, standing.disks, standing.saved, standing.stored, standing.is_at_rest,
       standing.is_copy, standing.is_gathered);
}

/// The folders that lack nothing that another one knows to have happened. A copy in a machine's place says
/// nothing of that machine, unless the whole run was copied.
std::vector<Standing> those_up_to_date(Epoch epoch, std::span<const Standing> folders) {
  Step saved = 0;
  for (const Standing& each : folders) {
    if (each.epoch == epoch) saved = std::max(saved, each.saved);
  }
  const auto is_current = [&](const Standing& each) {
    return each.epoch == epoch ? each.stored >= saved : each.has_reached(epoch);
  };
  const bool is_moved_whole =
      std::ranges::all_of(folders, [&](const Standing& each) { return each.is_gathered || each.is_copy; });
  std::vector<Standing> found;
  std::ranges::copy_if(folders, std::back_inserter(found), [&](const Standing& each) {
    return is_current(each) && (is_moved_whole || each.is_gathered || !each.is_copy_in(epoch));
  });
  return found;
}

}  // namespace

void put_traces(ByteWriter& writer, const SecretTraces& traces) {
  writer.array(std::vector(traces.begin(), traces.end()));
}

SecretTraces get_traces(ByteReader& reader) {
  const std::vector<Digest> traces = reader.array<Digest>();
  return {traces.begin(), traces.end()};
}

void Standing::put(ByteWriter& writer) const {
  for_each_number(*this, [&](std::uint64_t field) { writer.varint(field); });
  put_machines(writer, places);
  put_machines(writer, evicted);
  put_traces(writer, secret);
  writer.varint(tried.size());
  for (const MachineSet& each : tried) put_machines(writer, each);
}

Standing Standing::get(ByteReader& reader) {
  Standing standing;
  for_each_number(standing, [&]<class Field>(Field& field) { field = static_cast<Field>(reader.varint()); });
  standing.places = get_machines(reader, standing.listed);
  standing.evicted = get_machines(reader, standing.listed);
  standing.secret = get_traces(reader);
  for (std::uint64_t left = reader.varint(); left > 0; --left)
    standing.tried.insert(get_machines(reader, standing.listed));
  return standing;
}

Absence find_absence(std::span<const Standing> folders) {
  if (folders.empty()) return {};
  const Standing& newest = *std::ranges::max_element(folders, {}, [](const Standing& each) {
    return std::tuple(each.epoch, each.listed != 0, each.joined, each.evicted.size());
  });
  MachineSet away = all_machines(newest.listed);
  std::set<MachineSet> evictions{newest.evicted};
  std::set<Digest> here, staying;
  Machine marked_disks = 0;
  bool is_at_rest = false;
  auto newcomers = std::ranges::count(folders, false, &Standing::is_gathered);
  for (const Standing& folder : those_up_to_date(newest.epoch, folders)) {
    here.insert(folder.disk);
    if (!folder.is_gathered) staying.insert(folder.disk);
    if (!folder.is_gathered) --newcomers;
    if (folder.listed != newest.listed) continue;
    away = without(away, folder.places);
    evictions.insert(folder.tried.begin(), folder.tried.end());
  }
  for (const Standing& folder : folders) {
    if (folder.epoch != newest.epoch) continue;
    marked_disks = std::max(marked_disks, folder.disks);
    is_at_rest |= folder.is_at_rest;
  }

  const std::size_t disks = marked_disks != 0 ? marked_disks : newest.listed - newest.evicted.size();
  const auto leaves_majority_away = [&](const MachineSet& evicted) {
    return newest.listed == 0 || 2 * without(away, evicted).size() > newest.listed - evicted.size();
  };
  const Epoch missed = std::ranges::max_element(folders, {}, &Standing::missed)->missed;
  // A run on one disk needs no secret yet: it cannot take in another without a new one.
  return {.listed = newest.listed,
          .machines = without(away, newest.evicted),
          .disks = disks,
          .staying = staying.size(),
          .may_have_gone_on =
              !is_at_rest && disks > here.size() + 1 && std::ranges::any_of(evictions, leaves_majority_away),
          .have_gone_on =
              std::ranges::none_of(folders, [&](const Standing& each) { return each.has_reached(missed); }),
          .has_newcomers = newcomers > 0,
          .needs_new_secret = leaves_rivals(staying.size(), disks) ||
                              (newcomers > 0 && !are_enough_to_stay(staying.size(), disks)),
          .leaves_one_witness = marked_disks > 1 && here.size() == 1};
}

}  // namespace spikemux::launch
