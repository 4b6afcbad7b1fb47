#include "launch/start/session/terms.hpp"

#include <fmt/format.h>

#include <set>

#include "launch/folder/checks/identity.hpp"

namespace spikemux::launch {
namespace {

void put_manifest(ByteWriter& writer, const std::optional<Manifest>& manifest) {
  writer.array(manifest ? to_text(*manifest) : std::string());
}

std::optional<Manifest> get_manifest(ByteReader& reader) {
  const std::string text = reader.text();
  return text.empty() ? std::optional<Manifest>() : manifest_from(text);
}

void put_standings(ByteWriter& writer, const std::vector<Standing>& standings) {
  writer.varint(standings.size());
  for (const Standing& standing : standings) standing.put(writer);
}

std::vector<Standing> get_standings(ByteReader& reader) {
  std::vector<Standing> standings(reader.count());
  for (Standing& standing : standings) standing = Standing::get(reader);
  return standings;
}

void put_gathered(ByteWriter& writer, const std::vector<GatheredFolder>& folders) {
  writer.varint(folders.size());
  for (const GatheredFolder& folder : folders) {
    writer.put(folder.run);
    writer.put(folder.epoch);
    writer.put(folder.saved);
    writer.varint(folder.options.size());
    for (const auto& [name, value] : folder.options) {
      writer.array(name);
      writer.array(value);
    }
    writer.put(folder.revision);
  }
}

std::vector<GatheredFolder> get_gathered(ByteReader& reader) {
  std::vector<GatheredFolder> folders(reader.count());
  for (GatheredFolder& folder : folders) {
    folder = {reader.get<std::uint64_t>(), reader.get<Epoch>(), reader.get<Step>()};
    for (auto left = reader.count(); left > 0; --left)
      folder.options.insert(Options::value_type{reader.text(), reader.text()});
    folder.revision = reader.get<std::uint64_t>();
  }
  return folders;
}

/// By revision of the options, the newest epoch of any folder that has them.
using LastUses = std::map<std::uint64_t, Epoch>;

LastUses last_uses(const std::vector<FolderState>& folders, std::uint64_t run) {
  LastUses uses;
  for (const FolderState& folder : folders) {
    if (!folder.manifest || folder.manifest->run != run) continue;
    Epoch& last = uses[folder.manifest->revision];
    if (run != 0) last = std::max(last, folder.newest_epoch);
  }
  return uses;
}

/// The revision that ran last comes first, since a backup that was resumed by itself may have a higher one.
/// Two commands give the same one if the first never ran; the other has then left a later epoch.
bool supersedes(const FolderState& one, const FolderState& other, const LastUses& uses) {
  const auto precedence = [&](const FolderState& state) {
    const std::uint64_t revision = state.manifest->revision;
    return std::tuple(uses.at(revision), revision, state.doubt.empty(), state.newest_epoch);
  };
  if (one.manifest->run == 0 && !other_identity(*other.manifest, *one.manifest).empty()) return false;
  return precedence(one) > precedence(other);
}

bool is_copy(const FolderState& folder) { return !folder.standings.empty() && folder.standings[0].is_copy; }

/// The folders that have a manifest of that run.
std::vector<const FolderState*> holders_of(std::uint64_t run, const std::vector<FolderState>& folders) {
  std::vector<const FolderState*> holders;
  for (const FolderState& folder : folders) {
    if (folder.manifest && folder.manifest->run == run) holders.push_back(&folder);
  }
  return holders;
}

Options common_options(const FolderState& folder) {
  return common_part(completed(folder.manifest.value().options));
}

/// Whether it has saved more than the members that have the options of `newest`, and not in their epoch.
bool has_come_further(const GatheredFolder& gathered, const FolderState& newest,
                      const std::vector<const FolderState*>& holders) {
  if (gathered.run != newest.manifest.value().run) return false;
  return std::ranges::none_of(holders, [&](const FolderState* each) {
    if (each->standings.empty() || common_options(*each) != common_options(newest)) return false;
    return each->standings[0].epoch == gathered.epoch || each->standings[0].saved >= gathered.saved;
  });
}

/// The folder that ran last may be a backup that was tried, unless most disks have its options, and not only
/// as copies. These are the folders that suggest so, since they have come further, or are originals beside a
/// copy.
std::vector<const FolderState*> those_against(const FolderState& newest,
                                              std::vector<const FolderState*> holders) {
  const Options options = common_options(newest);
  std::set<Digest> disks, agreeing;
  Step saved = 0;
  bool are_copies = true;
  for (const FolderState* each : holders) {
    disks.insert(each->record);
    if (common_options(*each) != options) continue;
    agreeing.insert(each->record);
    saved = std::max(saved, each->saved);
    are_copies &= is_copy(*each);
  }
  if (2 * agreeing.size() > disks.size() && !are_copies) return {};
  std::erase_if(holders, [&](const FolderState* each) {
    if (each->newest_epoch == 0 || each->newest_epoch >= newest.newest_epoch) return true;
    return each->saved <= saved && (is_copy(*each) || !is_copy(newest));
  });
  return holders;
}

/// The begun run that most folders hold, and of equals the earliest machine's. 0 if there is none.
std::uint64_t prevailing_run(const std::vector<FolderState>& folders) {
  const auto run_of = [](const FolderState& folder) { return folder.manifest ? folder.manifest->run : 0; };
  std::map<std::uint64_t, std::size_t> holders;
  for (const FolderState& folder : folders) holders[run_of(folder)] += run_of(folder) != 0 ? 1 : 0;
  const auto most = std::ranges::max_element(
      folders, {}, [&](const FolderState& folder) { return holders[run_of(folder)]; });
  return most == folders.end() ? 0 : run_of(*most);
}

}  // namespace

Bytes FolderState::encode() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  put_manifest(writer, manifest);
  writer.put(launcher);
  writer.put(newest_epoch);
  writer.put(saved);
  writer.array(doubt);
  writer.array(cannot_begin.reason);
  writer.put(cannot_begin.through);
  writer.put(record);
  writer.varint(accepts_lost_steps ? 1 : 0);
  course.put(writer);
  put_traces(writer, secret);
  put_standings(writer, standings);
  writer.varint(origin.run);
  writer.varint(origin.evicts ? 1 : 0);
  put_standings(writer, origin.standings);
  writer.array(origin.folder);
  writer.array(origin.error);
  writer.varint(origin.lacks_command ? 1 : 0);
  writer.varint(origin.is_resumed ? 1 : 0);
  put_gathered(writer, further);
  return bytes;
}

FolderState FolderState::decode(ByteView bytes) {
  if (bytes.empty()) return {};
  ByteReader reader(bytes);
  FolderState folder{get_manifest(reader), reader.get<std::uint64_t>(),
                     reader.get<Epoch>(),  reader.get<Step>(),
                     reader.text(),        {reader.text(), reader.get<Step>()},
                     reader.get<Digest>(), reader.varint() != 0,
                     Course::get(reader),  get_traces(reader)};
  folder.standings = get_standings(reader);
  folder.origin = {reader.varint(), reader.varint() != 0, get_standings(reader), reader.text(),
                   reader.text(),   reader.varint() != 0, reader.varint() != 0};
  folder.further = get_gathered(reader);
  return folder;
}

std::vector<FolderState> folders_of(const std::map<Machine, const MemberState*>& states) {
  std::vector<FolderState> folders;
  folders.reserve(states.size());
  for (const auto& [machine, state] : states) folders.push_back(FolderState::of(*state));
  return folders;
}

void set_aside_trials(std::vector<FolderState>& folders, std::uint64_t run) {
  const auto takes_part = [&](const FolderState& folder) {
    const bool is_stranger = folder.manifest && folder.manifest->run != 0 && folder.manifest->run != run;
    return !is_stranger && !folder.standings.empty();
  };
  std::pair<Epoch, Step> reached;  // by the originals
  for (const FolderState& folder : folders) {
    if (takes_part(folder) && !is_copy(folder))
      reached = std::max(reached, {folder.standings[0].epoch, folder.standings[0].saved});
  }
  const auto is_trial = [&](const FolderState& folder) {
    return takes_part(folder) && is_copy(folder) && folder.standings[0].epoch > reached.first &&
           folder.standings[0].stored < reached.second;
  };
  if (std::ranges::none_of(folders, is_trial)) return;
  std::vector<FolderState> others = folders;
  std::vector<Standing> standings;
  for (FolderState& folder : others) {
    if (is_trial(folder)) {
      folder.newest_epoch = 0;
      if (folder.manifest) folder.manifest->used_secrets.merge(folder.standings[0].secret);
      folder.standings = {Standing{.of_machine = folder.standings[0].of_machine}};
    }
    if (takes_part(folder)) std::ranges::copy(folder.standings, std::back_inserter(standings));
  }
  if (!find_absence(standings).needs_new_secret) folders = std::move(others);
}

bool awaits_origins(const std::map<Machine, const MemberState*>& states) {
  if (std::ranges::any_of(states, [](const auto& entry) { return entry.second->run != 0; })) return false;
  const std::vector<FolderState> folders = folders_of(states);
  return std::ranges::any_of(folders,
                             [](const FolderState& each) {
                               return each.origin.lacks_command && each.origin.folder.empty();
                             }) &&
         std::ranges::any_of(folders, [](const FolderState& each) { return !each.origin.folder.empty(); });
}

std::string doubt_of(const FolderState& newest, const std::vector<FolderState>& folders,
                     const Options& given) {
  const Manifest& manifest = newest.manifest.value();
  if (manifest.run == 0) return {};
  const std::vector<const FolderState*> holders = holders_of(manifest.run, folders);
  const auto witnesses = std::ranges::count_if(holders, [&](const FolderState* each) {
    return each->manifest.value().options.at("duration") == manifest.options.at("duration");
  });
  if (witnesses == 1 && !newest.doubt.empty() && !given.contains("duration")) return newest.doubt;
  Options open = common_options(newest);
  for (const auto& [name, value] : given) open.erase(name);
  if (manifest.has_changes()) open.erase("duration");  // Its log tells that.
  std::vector<Options> others;
  for (const FolderState* other : those_against(newest, holders)) others.push_back(common_options(*other));
  for (const FolderState& folder : folders) {
    for (const GatheredFolder& each : folder.further) {
      if (has_come_further(each, newest, holders)) others.push_back(each.options);
    }
  }
  for (const Options& other : others) {
    const std::string difference = disagreement(open, other, "in it", "in another");
    if (difference.empty()) continue;
    return fmt::format(
        "the folder that was resumed last may be a backup that was tried: {}; give the value that you want "
        "for "
        "each of these options",
        difference);
  }
  return {};
}

bool share_one_record(const std::map<Machine, const MemberState*>& states) {
  std::set<Digest> records;
  for (const auto& [machine, state] : states) records.insert(FolderState::of(*state).record);
  return records.size() == 1;
}

RunTerms RunTerms::draft(const std::map<Machine, const MemberState*>& states, Machine machine_count,
                         const Options& given) {
  RunTerms terms{.manifest = {}, .launchers = Launchers(machine_count)};
  std::vector<FolderState> folders = folders_of(states);
  const std::uint64_t run = prevailing_run(folders);
  for (const FolderState& folder : folders)
    terms.newest_epoch = std::max(terms.newest_epoch, folder.newest_epoch);
  set_aside_trials(folders, run);
  const LastUses uses = last_uses(folders, run);
  const FolderState* newest = nullptr;
  for (auto next = folders.begin(); const auto& [machine, state] : states) {
    const FolderState& folder = *next++;
    terms.launchers[machine] = folder.launcher;
    if (!folder.manifest || folder.manifest->run != run) continue;
    if (newest != nullptr && !supersedes(folder, *newest, uses)) continue;
    newest = &folder;
    terms.origin = machine;
  }
  Manifest manifest = newest != nullptr ? newest->manifest.value() : Manifest();
  const Step first_step = manifest.origin.value_or(Origin()).step;
  for (const FolderState& folder : folders) {
    if (manifest.run == 0 && terms.refusal.empty() && first_step <= folder.cannot_begin.through)
      terms.refusal = folder.cannot_begin.reason;
    if (manifest.run == 0 || (folder.manifest && folder.manifest->run != manifest.run)) continue;
    terms.saved = std::max(terms.saved, folder.saved);  // also beside a damaged copy of the model
    terms.logged = std::max(terms.logged, folder.course.logged.step);
  }
  if (newest == nullptr) return terms;
  if (!terms.refusal.empty()) return terms;
  terms.doubt = doubt_of(*newest, folders, given);
  // A member would take terms below its own revision for an earlier command's, and a gathered folder's
  // options for later ones.
  std::uint64_t highest = uses.rbegin()->first;
  for (const FolderState& folder : folders) {
    for (const GatheredFolder& each : folder.further) {
      if (run != 0 && each.run == run) highest = std::max(highest, each.revision);
    }
  }
  if (highest > manifest.revision) manifest.revision = highest + 1;
  terms.manifest = manifest;
  terms.manifest->files.clear();
  return terms;
}

Terms RunTerms::encode() const {
  Terms terms = manifest ? Terms{manifest->run, agreement_digest(*manifest)} : Terms();
  if (manifest) terms.revision = manifest->revision;
  ByteWriter writer(terms.body);
  put_manifest(writer, manifest);
  writer.put(origin);
  writer.array(launchers);
  writer.put(newest_epoch);
  writer.put(saved);
  writer.put(logged);
  writer.array(refusal);
  writer.varint(rests_on_one_disk ? 1 : 0);
  writer.put(marked_epoch);
  writer.put(marked_meeting);
  return terms;
}

RunTerms RunTerms::of(const Terms& terms) {
  ByteReader reader(terms.body);
  return {get_manifest(reader),
          reader.get<Machine>(),
          reader.array<std::uint64_t>(),
          reader.get<Epoch>(),
          reader.get<Step>(),
          reader.get<Step>(),
          reader.text(),
          reader.varint() != 0,
          reader.get<Epoch>(),
          reader.get<std::uint64_t>()};
}

}  // namespace spikemux::launch
