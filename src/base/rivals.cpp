#include "base/rivals.hpp"

#include <algorithm>
#include <map>

namespace spikemux {
namespace {

template <class Each, class Visit>
void for_each_number(Each& standing, Visit visit) {
  const auto each = [&](auto&... field) { (visit(field), ...); };
  each(standing.listed, standing.disk, standing.epoch, standing.joined, standing.joined_itself,
       standing.missed, standing.disks, standing.saved, standing.stored, standing.is_at_rest,
       standing.is_copy, standing.is_gathered, standing.of_machine.meeting, standing.of_machine.disk,
       standing.of_machine.saved);
}

template <class Each, class Visit>
void for_each_number_of_meeting(Each& meeting, Visit visit) {
  const auto each = [&](auto&... field) { (visit(field), ...); };
  each(meeting.id, meeting.epoch, meeting.disk, meeting.disks, meeting.is_inherited);
}

bool was_in(const Standing& folder, const Meeting& meeting, bool or_its_original) {
  const auto found = std::ranges::find(folder.meetings, meeting.id, &Meeting::id);
  return found != folder.meetings.end() && (or_its_original || !found->is_inherited);
}

/// A copy in a machine's place says nothing of that machine, unless the whole run was copied.
bool is_moved_whole(std::span<const Standing> folders) {
  return std::ranges::all_of(folders, [](const Standing& each) { return each.is_gathered || each.is_copy; });
}

/// What the folders with a mark of that epoch know of it.
struct MarkedEpoch {
  Epoch epoch = 0;
  Step saved = 0;
  Machine disks = 0;
  bool is_at_rest = false;
  const Meeting* meeting = nullptr;  ///< Null if none has noted it.
};

MarkedEpoch marked_epoch(Epoch epoch, std::span<const Standing> folders) {
  MarkedEpoch marked{epoch};
  for (const Standing& folder : folders) {
    if (folder.epoch != epoch) continue;
    marked.saved = std::max(marked.saved, folder.saved);
    marked.disks = std::max(marked.disks, folder.disks);
    marked.is_at_rest |= folder.is_at_rest;
    for (const Meeting& meeting : folder.meetings) {
      if (meeting.epoch == epoch) marked.meeting = &meeting;
    }
  }
  // A machine's memory stands in for its lost mark. One whose folder is back may have been restored on
  // purpose.
  for (const Standing& folder : folders) {
    if (folder.epoch == 0 && marked.meeting != nullptr &&
        std::ranges::count(folder.of_machine.before_save, marked.meeting->id) > 0)
      marked.saved = std::max(marked.saved, folder.of_machine.saved);
  }
  return marked;
}

/// The folders that have themselves taken part in that epoch, and lack nothing that another has marked in it.
std::vector<Standing> those_up_to_date(const MarkedEpoch& marked, std::span<const Standing> folders) {
  const bool copies_count = is_moved_whole(folders);
  // A folder that has lost its notes may have lost those of a later meeting. But a job keeps none, and on two
  // disks one lost file must not need a person.
  const bool needs_notes = marked.disks > 2 && std::ranges::any_of(folders, [](const Standing& each) {
                             return !each.is_gathered && (each.listed != 0 || each.epoch == 0);
                           });
  std::vector<Standing> found;
  std::ranges::copy_if(folders, std::back_inserter(found), [&](const Standing& each) {
    const bool may_be_copy = copies_count || each.is_gathered;
    const bool has_joined = each.epoch == marked.epoch ||
                            (each.has_reached(marked.epoch) &&
                             (marked.meeting == nullptr || was_in(each, *marked.meeting, may_be_copy)));
    const bool is_original = !each.is_copy && (each.listed != 0 || !needs_notes);
    return has_joined && each.stored >= marked.saved &&
           (is_original || each.has_joined_itself(marked.epoch) || may_be_copy);
  });
  return found;
}

/// Whether each disk of that meeting is here, or else its machine, which has joined nothing since. Most of
/// them would not do: a disk that was moved would count both here and where it went.
bool has_replaced_none(const Meeting& meeting, std::span<const Standing> current,
                       std::span<const Standing> folders) {
  std::set<Machine> disks;
  for (const Standing& each : current) {
    const auto noted = std::ranges::find(each.meetings, meeting.id, &Meeting::id);
    if (noted != each.meetings.end() && !each.is_gathered) disks.insert(noted->disk);
  }
  for (const Standing& each : folders) {
    if (each.of_machine.meeting == meeting.id) disks.insert(each.of_machine.disk);
  }
  return meeting.disks > 1 && disks.size() == meeting.disks;
}

/// Whether that holds for the marked meeting, or for a later one that broke off before its marks. If that one
/// has needed no new secret, it is as good as if it had got them.
bool has_same_machines(const MarkedEpoch& marked, std::span<const Standing> current,
                       std::span<const Standing> folders) {
  if (marked.meeting == nullptr) return false;
  if (has_replaced_none(*marked.meeting, current, folders)) return true;
  const auto is_old = [&](Digest trace) { return marked.meeting->secret.contains(trace); };
  std::map<std::uint64_t, Meeting> later;
  std::vector<Standing> trusted(current.begin(), current.end());
  for (const Standing& folder : folders) {
    for (const Meeting& each : folder.meetings) {
      if (each.epoch > marked.epoch && each.disks != 0 && std::ranges::any_of(each.secret, is_old))
        later.emplace(each.id, each);
    }
    // The crash may have come before the machine noted the meeting. Then it has joined nothing since.
    const Meeting remembered{.id = folder.of_machine.meeting};
    if (remembered.id == marked.meeting->id || was_in(folder, remembered, false)) trusted.push_back(folder);
  }
  return std::ranges::any_of(later, [&](const auto& entry) {
    std::vector<Standing> members = trusted;
    std::erase_if(members, [&](const Standing& each) { return !was_in(each, entry.second, false); });
    return has_replaced_none(entry.second, members, folders);
  });
}

/// The meetings after that epoch whose absent disks may have marks of them, and would be enough to go on.
/// If no mark is left, the last meeting says which disks the run had.
std::vector<Meeting> meetings_with_rivals(Epoch marked, std::span<const Standing> folders) {
  const bool copies_count = is_moved_whole(folders);
  std::map<std::uint64_t, Meeting> complete;
  std::map<std::uint64_t, std::set<Machine>> present;
  Epoch last = 0;
  for (const Standing& folder : folders) {
    for (const Meeting& each : folder.meetings) {
      if (each.epoch <= marked) continue;
      if (each.disks != 0) complete.emplace(each.id, each);
      if (each.disks != 0) last = std::max(last, each.epoch);
      if (!folder.is_gathered && (copies_count || !each.is_inherited)) present[each.id].insert(each.disk);
    }
  }
  std::vector<Meeting> found;
  for (const auto& [id, meeting] : complete) {
    const bool stands_for_marks = marked == 0 && meeting.epoch == last && present[id].size() < meeting.disks;
    if (stands_for_marks || are_absent_ones_enough(present[id].size(), meeting.disks))
      found.push_back(meeting);
  }
  std::ranges::sort(found, {}, &Meeting::epoch);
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
  const auto put_number = [&](std::uint64_t field) { writer.varint(field); };
  for_each_number(*this, put_number);
  put_machines(writer, places);
  put_machines(writer, evicted);
  put_traces(writer, secret);
  writer.array(of_machine.before_save);
  writer.varint(tried.size());
  for (const MachineSet& each : tried) put_machines(writer, each);
  writer.varint(meetings.size());
  for (const Meeting& each : meetings) {
    for_each_number_of_meeting(each, put_number);
    put_traces(writer, each.secret);
  }
}

Standing Standing::get(ByteReader& reader) {
  Standing standing;
  const auto get_number = [&]<class Field>(Field& field) { field = static_cast<Field>(reader.varint()); };
  for_each_number(standing, get_number);
  standing.places = get_machines(reader, standing.listed);
  standing.evicted = get_machines(reader, standing.listed);
  standing.secret = get_traces(reader);
  standing.of_machine.before_save = reader.array<std::uint64_t>();
  for (std::uint64_t left = reader.varint(); left > 0; --left)
    standing.tried.insert(get_machines(reader, standing.listed));
  standing.meetings.resize(reader.count());
  for (Meeting& each : standing.meetings) {
    for_each_number_of_meeting(each, get_number);
    each.secret = get_traces(reader);
  }
  return standing;
}

Absence find_absence(std::span<const Standing> folders) {
  if (folders.empty()) return {};
  const Standing& newest = *std::ranges::max_element(folders, {}, [](const Standing& each) {
    return std::tuple(each.epoch, each.listed != 0, each.joined, each.evicted.size());
  });
  const MarkedEpoch marked = marked_epoch(newest.epoch, folders);
  std::vector<Standing> current = those_up_to_date(marked, folders);
  std::size_t disks = marked.disks != 0 ? marked.disks : newest.listed - newest.evicted.size();
  const bool copies_count = is_moved_whole(folders);
  SecretTraces secrets;
  bool is_none_replaced = has_same_machines(marked, current, folders);
  for (const Meeting& meeting : meetings_with_rivals(marked.epoch, folders)) {
    std::erase_if(current, [&](const Standing& each) {
      return !was_in(each, meeting, copies_count || each.is_gathered);
    });
    disks = meeting.disks;
    is_none_replaced = false;
    secrets.insert(meeting.secret.begin(), meeting.secret.end());
  }

  MachineSet away = all_machines(newest.listed);
  std::set<MachineSet> evictions{newest.evicted};
  std::set<Digest> here, staying;
  auto newcomers = std::ranges::count(folders, false, &Standing::is_gathered);
  for (const Standing& folder : current) {
    here.insert(folder.disk);
    if (!folder.is_gathered) staying.insert(folder.disk);
    if (!folder.is_gathered) --newcomers;
    if (folder.listed != newest.listed) continue;
    away = without(away, folder.places);
    evictions.insert(folder.tried.begin(), folder.tried.end());
  }

  const auto leaves_majority_away = [&](const MachineSet& evicted) {
    return newest.listed == 0 || 2 * without(away, evicted).size() > newest.listed - evicted.size();
  };
  const Epoch missed = std::ranges::max_element(folders, {}, &Standing::missed)->missed;
  // A run on one disk needs no secret yet: it cannot take in another without a new one.
  return {.meeting = marked.meeting != nullptr ? marked.meeting->id : 0,
          .listed = newest.listed,
          .machines = without(away, newest.evicted),
          .disks = disks,
          .staying = staying.size(),
          .may_have_gone_on = !marked.is_at_rest && disks > here.size() + 1 &&
                              std::ranges::any_of(evictions, leaves_majority_away),
          .have_gone_on =
              std::ranges::none_of(folders, [&](const Standing& each) { return each.has_reached(missed); }),
          .has_newcomers = newcomers > 0,
          .needs_new_secret = !is_none_replaced && needs_new_secret(staying.size(), disks, newcomers > 0),
          .leaves_one_witness = marked.disks > 1 && here.size() == 1,
          .secrets = std::move(secrets)};
}

}  // namespace spikemux
