#include "launch/start/terms.hpp"

namespace spikemux::launch {
namespace {

void put_manifest(ByteWriter& writer, const std::optional<Manifest>& manifest) {
  writer.array(manifest ? to_text(*manifest) : std::string());
}

std::optional<Manifest> get_manifest(ByteReader& reader) {
  const std::string text = reader.text();
  return text.empty() ? std::optional<Manifest>() : manifest_from(text);
}

/// A run that has started comes before one that has not, and then the later revision.
auto precedence(const Manifest& manifest) { return std::pair(manifest.run != 0, manifest.revision); }

}  // namespace

Bytes FolderState::encode() const {
  Bytes bytes;
  ByteWriter writer(bytes);
  put_manifest(writer, manifest);
  writer.put(launcher);
  writer.put(newest_epoch);
  return bytes;
}

FolderState FolderState::of(const MemberState& state) {
  ByteReader reader(state.folder_state);
  return {get_manifest(reader), reader.get<std::uint64_t>(), reader.get<Epoch>()};
}

RunTerms RunTerms::draft(const std::map<Machine, const MemberState*>& states, Machine machine_count) {
  RunTerms terms{.manifest = {}, .launchers = Launchers(machine_count)};
  for (const auto& [machine, state] : states) {
    FolderState folder_state = FolderState::of(*state);
    terms.launchers[machine] = folder_state.launcher;
    terms.newest_epoch = std::max(terms.newest_epoch, folder_state.newest_epoch);
    if (!folder_state.manifest ||
        (terms.manifest && precedence(*folder_state.manifest) <= precedence(*terms.manifest)))
      continue;
    terms.manifest = std::move(folder_state.manifest);
    terms.manifest->files.clear();
    terms.origin = machine;
  }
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
  return terms;
}

RunTerms RunTerms::of(const Terms& terms) {
  ByteReader reader(terms.body);
  return {get_manifest(reader), reader.get<Machine>(), reader.array<std::uint64_t>(), reader.get<Epoch>()};
}

}  // namespace spikemux::launch
