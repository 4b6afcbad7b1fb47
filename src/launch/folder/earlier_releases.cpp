#include "launch/folder/earlier_releases.hpp"

#include <fmt/format.h>

#include "launch/folder/past_flaws.hpp"
#include "simulator/model/lineage.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {

using sim::Release;

void infer_releases(const Path& folder, Manifest& manifest) {
  constexpr std::uint32_t format_of_0_4 = 3;
  const auto lists = [&](std::string_view name) {
    return std::ranges::find(manifest.files, name, &StoredFile::name) != manifest.files.end();
  };
  // Release 0.4.0 was the first to store these files, and a resume never adds them.
  const bool is_branch_of_0_4 = lists(sim::origin_name);
  manifest.edition = is_branch_of_0_4 || lists(sim::given_name) ? Release::v0_4 : Release::up_to_0_3;
  manifest.begun_by = manifest.edition;
  manifest.simulated_by = {manifest.edition};
  if (is_branch_of_0_4 && !lists(sim::origin_given_name)) manifest.simulated_by.insert(Release::up_to_0_3);
  if (manifest.edition == Release::up_to_0_3 && format_of_mark(*make_system_disk(), folder) >= format_of_0_4)
    manifest.simulated_by.insert(Release::v0_4);
}

void refuse_flawed_run(const Path& folder, const Manifest& manifest, const sim::Model& model,
                       Step saved_elsewhere) {
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  const std::string flaw = sim::past_flaw(model, manifest.simulated_by,
                                          std::max({stored.saved, stored.recorded, saved_elsewhere}));
  if (flaw.empty()) return;
  throw InputError(
      fmt::format("{} holds a run whose results may be wrong: {}. It can be read, but neither resumed nor "
                  "branched from; run its model anew in another folder",
                  folder.string(), flaw));
}

}  // namespace spikemux::launch
