#include "launch/start/session/request.hpp"

#include <fmt/format.h>

#include "launch/folder/checks/earlier_results.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {

std::string resume_words(const Request& request) {
  const std::string words = fmt::format("{} resume {}", request.program, shell_word(request.folder));
  // The folder knows of the option only once the run has started.
  return request.accepts_earlier_results ? fmt::format("{} {}", words, accept_earlier_flag) : words;
}

std::string remark_on_other_machines(const Request& request) {
  return request.host_options.hosts.empty() ? "" : "  # and likewise on the other machines";
}

Settings early_timeouts(const Request& request) {
  Options options = request.options;
  options.merge(readable_manifest(request.folder).value_or(Manifest()).options);
  std::erase_if(options, [](const auto& option) { return !option.first.ends_with("timeout"); });
  return settings_from(options);
}

}  // namespace spikemux::launch
