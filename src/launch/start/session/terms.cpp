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

/// Why the duration that only `newest` has cannot be trusted, if so. A folder that ran last, but has not come
/// as far as another, may be a backup that was tried.
std::string doubt_of(const FolderState& newest, const std::vector<FolderState>& folders) {
  const Manifest& manifest = newest.manifest.value();
  if (!newest.doubt.empty() || manifest.run == 0 || manifest.has_changes()) return newest.doubt;
  for (const FolderState& other : folders) {
    if (!other.manifest || other.manifest->run != manifest.run) continue;
    if (other.saved <= newest.saved || other.newest_epoch >= newest.newest_epoch) continue;
    return fmt::format(
        "the folder that was resumed last has a duration of {} ms, but one that has come further has {} ms; "
        "give the one that you want as --duration",
        manifest.options.at("duration"), other.manifest->options.at("duration"));
  }
  return {};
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
  folder.origin = {reader.varint(), reader.varint() != 0, get_standings(reader)};
  return folder;
}

std::vector<FolderState> folders_of(const std::map<Machine, const MemberState*>& states) {
  std::vector<FolderState> folders;
  folders.reserve(states.size());
  for (const auto& [machine, state] : states) folders.push_back(FolderState::of(*state));
  return folders;
}

bool share_one_record(const std::map<Machine, const MemberState*>& states) {
  std::set<Digest> records;
  for (const auto& [machine, state] : states) records.insert(FolderState::of(*state).record);
  return records.size() == 1;
}

RunTerms RunTerms::draft(const std::map<Machine, const MemberState*>& states, Machine machine_count,
                         bool is_duration_given) {
  RunTerms terms{.manifest = {}, .launchers = Launchers(machine_count)};
  const std::vector<FolderState> folders = folders_of(states);
  const std::uint64_t run = prevailing_run(folders);
  const LastUses uses = last_uses(folders, run);
  const FolderState* newest = nullptr;
  for (auto next = folders.begin(); const auto& [machine, state] : states) {
    const FolderState& folder = *next++;
    terms.launchers[machine] = folder.launcher;
    terms.newest_epoch = std::max(terms.newest_epoch, folder.newest_epoch);
    if (!folder.manifest || folder.manifest->run != run) continue;
    if (newest != nullptr && !supersedes(folder, *newest, uses)) continue;
    newest = &folder;
    terms.origin = machine;
  }
  Manifest manifest = newest != nullptr ? newest->manifest.value() : Manifest();
  const Step first_step = manifest.origin.value_or(Origin()).step;
  std::size_t witnesses = 0;
  for (const FolderState& folder : folders) {
    if (manifest.run == 0 && terms.refusal.empty() && first_step <= folder.cannot_begin.through)
      terms.refusal = folder.cannot_begin.reason;
    if (manifest.run == 0 || (folder.manifest && folder.manifest->run != manifest.run)) continue;
    terms.saved = std::max(terms.saved, folder.saved);  // also beside a damaged copy of the model
    terms.logged = std::max(terms.logged, folder.course.logged.step);
    if (!folder.manifest) continue;
    witnesses += folder.manifest->options.at("duration") == manifest.options.at("duration") ? 1 : 0;
  }
  if (newest == nullptr) return terms;
  if (witnesses == 1 && !is_duration_given) terms.refusal = doubt_of(*newest, folders);
  if (!terms.refusal.empty()) return terms;
  // A member would take terms below its own revision for an earlier command's.
  if (const std::uint64_t highest = uses.rbegin()->first; highest > manifest.revision)
    manifest.revision = highest + 1;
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
  return terms;
}

RunTerms RunTerms::of(const Terms& terms) {
  ByteReader reader(terms.body);
  return {get_manifest(reader), reader.get<Machine>(), reader.array<std::uint64_t>(),
          reader.get<Epoch>(),  reader.get<Step>(),    reader.get<Step>(),
          reader.text(),        reader.varint() != 0,  reader.get<Epoch>()};
}

}  // namespace spikemux::launch
