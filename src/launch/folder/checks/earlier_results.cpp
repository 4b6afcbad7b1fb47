#include "launch/folder/checks/earlier_results.hpp"

#include <fmt/format.h>

#include "launch/conversion/conversion.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/status/console.hpp"

namespace spikemux::launch {
namespace {

std::string describe(const Path& folder, const Manifest& manifest) {
  return fmt::format("{} holds results of an earlier release that may be wrong: {}", folder.string(),
                     manifest.earlier_results);
}

}  // namespace

void mention_earlier_results(const Path& folder, const Manifest& manifest) {
  if (!manifest.earlier_results.empty()) say(describe(folder, manifest));
}

std::string mention_earlier_results(const Path& folder) {
  Manifest manifest;
  try {
    std::optional<Manifest> found = readable_manifest(folder);
    if (!found) found = spare_manifest(folder);
    if (!found) found = read_manifest(folder);  // to tell the damage
    if (found) manifest = conversion::judged(folder, *found);
  } catch (const LaterFormat&) {  // for the reader to refuse
  } catch (const DiskError&) {
    throw;
  } catch (const Error& error) {  // Most readers can do without the file at fault.
    std::string doubt = fmt::format("nothing shows that they are right, since {}", error.what());
    say(fmt::format("the results in {} may be an earlier release's, and {}", folder.string(), doubt));
    return doubt;
  }
  mention_earlier_results(folder, manifest);
  return manifest.earlier_results;
}

void refuse_earlier_results(const Path& folder, const Manifest& manifest) {
  if (!manifest.awaits_acceptance) return;
  throw InputError(fmt::format("{}; run its model anew in another folder, or give {} to build on them",
                               describe(folder, manifest), accept_earlier_flag));
}

}  // namespace spikemux::launch
