// What the hosts of a PyNEST script must know to wait as their runs do, and to understand a refusal.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "launch/start/request.hpp"
#include "launch/status/outcome.hpp"
#include "spikemux/origin.hpp"

namespace spikemux::cli {

int terms(const Arguments& arguments) {
  const launch::Settings settings = launch::settings_from(arguments.request.options);
  const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
  nlohmann::json json = {{"timeout_s", seconds(settings.timeout)},
                         {"lost_origin", lost_origin_words},
                         {"taken_folder", launch::taken_folder_words}};
  if (settings.evict_after) json["evict_after_s"] = seconds(*settings.evict_after);
  fmt::print("{}\n", json.dump());
  return launch::exit_finished;
}

}  // namespace spikemux::cli
