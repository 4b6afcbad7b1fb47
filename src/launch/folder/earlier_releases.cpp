#include "launch/folder/earlier_releases.hpp"

#include <fmt/format.h>

#include "launch/folder/label.hpp"
#include "launch/folder/model_copy.hpp"
#include "launch/folder/past_flaws.hpp"
#include "simulator/model/lineage.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {

using sim::Release;

namespace {

void add_work(Manifest& manifest, Release release, Step step) {
  if (release >= Release::v0_5) return;
  if (manifest.simulated_by.insert(release).second || step > manifest.earlier_step)
    std::erase_if(manifest.simulated_by, [](Release each) { return each >= Release::v0_5; });
  manifest.earlier_step = std::max(manifest.earlier_step, step);
}

struct JudgedOrigin {
  JudgedOrigin(const Path& folder, Manifest found)
      : manifest(std::move(found)),
        stored(folder, manifest),
        flaw(sim::past_flaw(stored.model(), {Release::current}, 0)) {}
  Manifest manifest;
  StoredModel stored;
  std::string flaw;
};

/// Null unless the origin's folder holds that run, with an intact model.
std::unique_ptr<JudgedOrigin> judge_origin(const Origin& origin) try {
  const std::optional<Manifest> manifest = manifest_of(origin);
  if (!manifest || !find_damage(model_folder(origin.folder), manifest->files).empty()) return nullptr;
  return std::make_unique<JudgedOrigin>(origin.folder, *manifest);
} catch (const Error&) {
  return nullptr;
}

/// Whether a branch's own files show that it has an origin whose parameters they lack.
bool lacks_an_origin(const sim::Model& model) {
  if (!model.origin) return true;
  const auto earlier = sim::load_earlier_model(model.origin->model.file.parent_path(), model);
  return earlier && earlier->is_branch;
}

bool is_judged_with_origins(const Manifest& branch) {
  return branch.simulated_by.lower_bound(Release::v0_5_1) != branch.simulated_by.end();
}

/// A branch knows the parameters of two origins at most, and earlier releases judged none. So the origins'
/// folders are asked. Only flaws of the arithmetic depend on what a branch can change.
std::string flaw_of_origins(const Manifest& branch, const sim::Model& model, bool is_judged) {
  const Origin origin = branch.origin.value_or(Origin());
  if (origin.step == 0 || branch.edition >= Release::v0_5 || (model.origin && !model.origin->is_branch))
    return {};
  is_judged = is_judged || is_judged_with_origins(branch);
  if (const auto found = judge_origin(origin))
    return found->flaw.empty() ? flaw_of_origins(found->manifest, found->stored.model(), is_judged)
                               : found->flaw;
  if (is_judged || !lacks_an_origin(model) || !sim::may_be_flawed_by_parameters(model)) return {};
  return fmt::format(
      "releases up to 0.4.0 lost digits under some parameters of plastic synapses, and to rule those out, "
      "the origin must be back at {}",
      origin.folder.string());
}

}  // namespace

Release writer_of(std::uint32_t format) {
  if (format <= 2) return Release::up_to_0_3;
  return format == 3 ? Release::v0_4 : Release::v0_5;
}

void infer_releases(Manifest& manifest) {
  const auto lists = [&](std::string_view name) {
    return std::ranges::find(manifest.files, name, &StoredFile::name) != manifest.files.end();
  };
  // Release 0.4.0 was the first to store these files, and a resume never adds them.
  const bool is_branch_of_0_4 = lists(sim::origin_name);
  manifest.edition = is_branch_of_0_4 || lists(sim::given_name) ? Release::v0_4 : Release::up_to_0_3;
  manifest.begun_by = manifest.edition;
  manifest.simulated_by = {manifest.edition};
  if (is_branch_of_0_4 && !lists(sim::origin_given_name)) manifest.simulated_by.insert(Release::up_to_0_3);
  manifest.earlier_step = manifest.origin.value_or(Origin()).step;
}

void add_earlier_work(Manifest& manifest, const Manifest& other) {
  if (manifest.begun_by >= Release::v0_5) return;  // A branch's origin was judged when it began.
  for (const Release release : other.simulated_by) add_work(manifest, release, other.earlier_step);
}

Manifest with_earlier_work(const Path& folder, Manifest manifest) {
  if (manifest.begun_by >= Release::v0_5) return manifest;
  for (const auto& [format, step] : last_steps_by_format(*make_system_disk(), folder))
    add_work(manifest, writer_of(format), step);
  return manifest;
}

bool clears_origins(const Path& folder, const Manifest& manifest) try {
  if (!manifest.origin || manifest.edition >= Release::v0_5 || is_judged_with_origins(manifest)) return false;
  return flaw_of_origins(manifest, StoredModel(folder, manifest).model(), false).empty();
} catch (const Error&) {
  return false;
}

void refuse_flawed_run(const Path& folder, const Manifest& manifest, const sim::Model& model,
                       bool are_origins_cleared) {
  Step saved = manifest.earlier_step;
  // That release went on with the arithmetic of earlier ones, and did not watch it.
  if (manifest.simulated_by.contains(Release::v0_5))
    saved = std::max(saved, last_saved_step(*make_system_disk(), folder));
  std::string flaw = sim::past_flaw(model, manifest.simulated_by, saved);
  if (flaw.empty()) flaw = flaw_of_origins(manifest, model, are_origins_cleared);
  if (flaw.empty()) return;
  throw InputError(
      fmt::format("{} holds a run whose results may be wrong: {}. It can be read, but neither resumed nor "
                  "branched from; run its model anew in another folder",
                  folder.string(), flaw));
}

}  // namespace spikemux::launch
