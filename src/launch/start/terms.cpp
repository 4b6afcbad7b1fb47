#include "launch/start/terms.hpp"

#include "launch/folder/earlier_releases.hpp"
#include "launch/folder/identity.hpp"

namespace spikemux::launch {
namespace {

void put_manifest(ByteWriter& writer, const std::optional<Manifest>& manifest) {
  writer.array(manifest ? to_text(*manifest) : std::string());
}

std::optional<Manifest> get_manifest(ByteReader& reader) {
  const std::string text = reader.text();
  return text.empty() ? std::optional<Manifest>() : manifest_from(text);
}

/// A run that has begun comes before one that has not, and then the later revision. Two commands give
/// the same one if the first never ran; the other has then left a later epoch. Of different runs, the earlier
/// machine's counts.
bool supersedes(const FolderState& one, const FolderState& other) {
  const auto precedence = [](const FolderState& state) {
    return std::tuple(state.manifest->run != 0, state.manifest->revision, state.doubt.empty(),
                      state.newest_epoch);
  };
  if (other.manifest->run != 0 && one.manifest->run != other.manifest->run) return false;
  if (one.manifest->run == 0 && !other_identity(*other.manifest, *one.manifest).empty()) return false;
  return precedence(one) > precedence(other);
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
  writer.array(cannot_begin);
  return bytes;
}

FolderState FolderState::of(const MemberState& state) {
  ByteReader reader(state.folder_state);
  return {get_manifest(reader), reader.get<std::uint64_t>(),
          reader.get<Epoch>(),  reader.get<Step>(),
          reader.text(),        reader.text()};
}

RunTerms RunTerms::draft(const std::map<Machine, const MemberState*>& states, Machine machine_count,
                         bool is_duration_given) {
  RunTerms terms{.manifest = {}, .launchers = Launchers(machine_count)};
  std::vector<FolderState> folders;
  std::optional<std::size_t> newest;
  for (const auto& [machine, state] : states) {
    const FolderState& folder = folders.emplace_back(FolderState::of(*state));
    terms.launchers[machine] = folder.launcher;
    terms.newest_epoch = std::max(terms.newest_epoch, folder.newest_epoch);
    if (!folder.manifest || (newest && !supersedes(folder, folders[*newest]))) continue;
    newest = folders.size() - 1;
    terms.origin = machine;
  }
  Manifest manifest = newest ? folders[*newest].manifest.value() : Manifest();
  std::size_t witnesses = 0;
  for (const FolderState& folder : folders) {
    if (manifest.run == 0 && terms.refusal.empty()) terms.refusal = folder.cannot_begin;
    if (manifest.run == 0 || (folder.manifest && folder.manifest->run != manifest.run)) continue;
    terms.saved = std::max(terms.saved, folder.saved);  // also beside a damaged copy of the model
    if (!folder.manifest) continue;
    add_earlier_work(manifest, *folder.manifest);
    witnesses += folder.manifest->options.at("duration") == manifest.options.at("duration") ? 1 : 0;
  }
  if (witnesses == 1 && !is_duration_given) terms.refusal = folders[newest.value()].doubt;
  if (!newest || !terms.refusal.empty()) return terms;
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
  writer.array(refusal);
  return terms;
}

RunTerms RunTerms::of(const Terms& terms) {
  ByteReader reader(terms.body);
  return {get_manifest(reader), reader.get<Machine>(), reader.array<std::uint64_t>(),
          reader.get<Epoch>(),  reader.get<Step>(),    reader.text()};
}

}  // namespace spikemux::launch
