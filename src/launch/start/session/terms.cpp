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

/// By revision of the options, the newest epoch that any folder which has them has marked. A start that was
/// refused marks none.
using LastUses = std::map<std::uint64_t, Epoch>;

LastUses last_uses(const std::vector<FolderState>& folders, std::uint64_t run) {
  LastUses uses;
  for (const FolderState& folder : folders) {
    if (!folder.manifest || folder.manifest->run != run) continue;
    Epoch& last = uses[folder.manifest->revision];
    if (run != 0) last = std::max(last, folder.marked_epoch);
  }
  return uses;
}

/// The revision that ran last comes first, since a command that never ran may have left a higher one.
/// Two commands give the same one if the first never ran; the other has then left a later epoch.
/// A branch that has not begun inherits from the newest folder of its origin.
bool supersedes(const FolderState& one, const FolderState& other, const LastUses& uses) {
  const auto precedence = [&](const FolderState& state) {
    const std::uint64_t revision = state.manifest->revision;
    return std::tuple(uses.at(revision), revision, state.origin.epoch, state.origin.revision,
                      state.doubt.empty(), state.newest_epoch);
  };
  if (one.manifest->run == 0 && !other_identity(*other.manifest, *one.manifest).empty()) return false;
  return precedence(one) > precedence(other);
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
  writer.put(marked_epoch);
  for (const bool flag :
       {consent.lost_steps, consent.missing_disks, is_unfilled, is_only_disk, origin.lacks_command,
        origin.is_resumed, origin.is_only_disk, cannot_begin.is_void_if_kept})
    writer.varint(flag ? 1 : 0);
  course.put(writer);
  writer.varint(origin.run);
  writer.varint(origin.saved ? *origin.saved + std::uint64_t{1} : 0);
  writer.put(origin.witnessed);
  writer.array(origin.folder);
  writer.put(origin.epoch);
  writer.put(origin.revision);
  if (disk) writer.put(*disk);
  return bytes;
}

FolderState FolderState::decode(ByteView bytes) {
  if (bytes.empty()) return {};
  ByteReader reader(bytes);
  FolderState folder{
      get_manifest(reader), reader.get<std::uint64_t>(),         reader.get<Epoch>(),  reader.get<Step>(),
      reader.text(),        {reader.text(), reader.get<Step>()}, reader.get<Digest>(), reader.get<Epoch>()};
  for (bool* flag : {&folder.consent.lost_steps, &folder.consent.missing_disks, &folder.is_unfilled,
                     &folder.is_only_disk, &folder.origin.lacks_command, &folder.origin.is_resumed,
                     &folder.origin.is_only_disk, &folder.cannot_begin.is_void_if_kept})
    *flag = reader.varint() != 0;
  folder.course = Course::get(reader);
  folder.origin.run = reader.varint();
  if (const std::uint64_t saved = reader.varint()) folder.origin.saved = static_cast<Step>(saved - 1);
  folder.origin.witnessed = reader.get<Step>();
  folder.origin.folder = reader.text();
  folder.origin.epoch = reader.get<Epoch>();
  folder.origin.revision = reader.get<std::uint64_t>();
  if (!reader.empty()) folder.disk = reader.get<IdleDisk>();
  return folder;
}

std::vector<FolderState> folders_of(const std::map<Machine, const MemberState*>& states) {
  std::vector<FolderState> folders;
  folders.reserve(states.size());
  for (const auto& [machine, state] : states) folders.push_back(FolderState::of(*state));
  return folders;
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
  if (manifest.run == 0 || given.contains("duration")) return {};
  const auto holders = std::ranges::count_if(folders, [&](const FolderState& each) {
    return each.manifest && each.manifest->run == manifest.run &&
           each.manifest->options.at("duration") == manifest.options.at("duration");
  });
  return holders == 1 ? newest.doubt : "";
}

MachineSet choose_spares(const std::vector<FolderState>& folders, Machine count, bool asks_for_more,
                         std::optional<Step> origin_step) {
  const auto progress = [&](Machine each) {
    return std::pair(folders[each].marked_epoch, folders[each].origin.saved);
  };
  const FolderState& newest = *std::ranges::max_element(folders, {}, &FolderState::marked_epoch);
  const auto may_be_needed = [&](Machine each) {
    const FolderState& folder = folders[each];
    if (newest.marked_epoch == 0)
      return origin_step && !folder.origin.is_only_disk && folder.origin.saved >= origin_step;
    // A crash may have come between two disks' marks of an epoch, or of a step.
    return !newest.is_only_disk &&
           (folder.marked_epoch == newest.marked_epoch || (newest.saved > 0 && folder.saved >= newest.saved));
  };
  MachineSet machines = all_machines(static_cast<Machine>(folders.size()));
  std::ranges::stable_sort(machines.begin() + 1, machines.end(), std::greater(), progress);
  machines.erase(machines.begin(), machines.end() - count);
  if (!asks_for_more) std::erase_if(machines, may_be_needed);
  std::ranges::sort(machines);
  return machines;
}

bool share_one_record(const std::map<Machine, const MemberState*>& states) {
  std::set<Digest> records;
  for (const auto& [machine, state] : states) records.insert(FolderState::of(*state).record);
  return records.size() == 1;
}

RunTerms RunTerms::draft(const std::map<Machine, const MemberState*>& states, Machine machine_count,
                         const Options& given) {
  RunTerms terms{.manifest = {}, .launchers = Launchers(machine_count)};
  const std::vector<FolderState> folders = folders_of(states);
  const std::uint64_t run = prevailing_run(folders);
  for (const FolderState& folder : folders)
    terms.newest_epoch = std::max(terms.newest_epoch, folder.newest_epoch);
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
  // A disk that is new or old does not know that the step was kept, so any member's word counts.
  manifest.begins_at_kept_step |=
      manifest.run == 0 && std::ranges::any_of(folders, [&](const FolderState& each) {
        return each.manifest && each.manifest->begins_at_kept_step &&
               each.manifest->origin.value().step == first_step;
      });
  for (const FolderState& folder : folders) {
    const bool binds = !(folder.cannot_begin.is_void_if_kept && manifest.begins_at_kept_step);
    if (manifest.run == 0 && terms.refusal.empty() && binds && first_step <= folder.cannot_begin.through)
      terms.refusal = folder.cannot_begin.reason;
    if (manifest.run == 0 || (folder.manifest && folder.manifest->run != manifest.run)) continue;
    terms.saved = std::max(terms.saved, folder.saved);  // also beside a damaged copy of the model
    terms.logged = std::max(terms.logged, folder.course.logged.step);
  }
  if (newest == nullptr) return terms;
  if (!terms.refusal.empty()) return terms;
  terms.doubt = doubt_of(*newest, folders, given);
  // A member would take terms below its own revision for an earlier command's.
  const std::uint64_t highest = uses.rbegin()->first;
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
  writer.array(named_witness);
  writer.array(idle_disks);
  return terms;
}

RunTerms RunTerms::of(const Terms& terms) {
  ByteReader reader(terms.body);
  return {get_manifest(reader), reader.get<Machine>(), reader.array<std::uint64_t>(),
          reader.get<Epoch>(),  reader.get<Step>(),    reader.get<Step>(),
          reader.text(),        reader.text(),         reader.array<IdleDisk>()};
}

}  // namespace spikemux::launch
