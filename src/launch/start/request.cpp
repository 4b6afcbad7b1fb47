#include "launch/start/request.hpp"

#include "launch/folder/manifest.hpp"

namespace spikemux::launch {

Settings early_timeouts(const Request& request) {
  Options options = request.options;
  options.merge(readable_manifest(request.folder).value_or(Manifest()).options);
  std::erase_if(options, [](const auto& option) { return !option.first.ends_with("timeout"); });
  return settings_from(options);
}

}  // namespace spikemux::launch
