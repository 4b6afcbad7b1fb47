#include "launch/start/session/request.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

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

Options options_for_only(const MachineSet& rest, Machine count, const Settings& settings) {
  Options options;
  if (settings.racks.size() == count) {
    std::vector<std::string> racks;
    for (const Machine machine : rest) racks.push_back(settings.racks[machine]);
    options["racks"] = fmt::to_string(fmt::join(racks, ","));
  }
  if (const Machine spares = settings.spares)
    options["spares"] = std::to_string(spares - std::min<std::size_t>(spares, count - rest.size()));
  return options;
}

Settings early_timeouts(const Request& request) {
  Options options = request.options;
  options.merge(readable_manifest(request.folder).value_or(Manifest()).options);
  std::erase_if(options, [](const auto& option) { return !option.first.ends_with("timeout"); });
  return settings_from(options);
}

}  // namespace spikemux::launch
