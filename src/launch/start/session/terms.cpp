#include "launch/start/session/terms.hpp"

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

/// The later revision of a run comes first. Two commands give the same one if the first never ran; the other
/// has then left a later epoch.
bool supersedes(const FolderState& one, const FolderState& other) {
  const auto precedence = [](const FolderState& state) {
    return std::tuple(state.manifest->revision, state.doubt.empty(), state.newest_epoch);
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
  writer.varint(accepts_lost_steps ? 1 : 0);
  course.put(writer);
  put_traces(writer, secret);
  for (const Standing& standing : standings) standing.put(writer);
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
  while (!reader.rest().empty()) folder.standings.push_back(Standing::get(reader));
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
  const FolderState* newest = nullptr;
  for (auto next = folders.begin(); const auto& [machine, state] : states) {
    const FolderState& folder = *next++;
    terms.launchers[machine] = folder.launcher;
    terms.newest_epoch = std::max(terms.newest_epoch, folder.newest_epoch);
    if (!folder.manifest || folder.manifest->run != run) continue;
    if (newest != nullptr && !supersedes(folder, *newest)) continue;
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
  if (witnesses == 1 && !is_duration_given) terms.refusal = newest->doubt;
  if (!terms.refusal.empty()) return terms;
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
