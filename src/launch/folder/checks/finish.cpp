#include "launch/folder/checks/finish.hpp"

#include <fmt/format.h>

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/spares.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {

std::string find_damage_in_record(const Path& folder, Step last_step) try {
  const Step held = verify_record(*make_system_disk(), folder);
  if (held >= last_step) return {};
  return fmt::format("{} has lost the record after step {}", folder.string(), held);
} catch (const FormatError& error) {
  return error.what();
} catch (const BrokenFile& error) {
  return error.what();
}

void check_beside_record(const Path& folder, const Manifest& manifest) {
  write_manifest(folder, readable_manifest(folder).value_or(manifest));
  const std::string damage = find_unusable(model_folder(folder), manifest.files);
  if (!damage.empty())
    throw Fault(damage + "; all is saved, but cannot be read without that file" + how_to_mend(folder));
}

}  // namespace spikemux::launch
