// Says which keys the samples of multimeters would get, so that a script can give them names that differ in
// it.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/model/sections/sample_key.hpp"

namespace spikemux::cli {

int sample_keys(const Arguments& arguments) {
  for (const nlohmann::json& meter : nlohmann::json::parse(arguments.recorder)) {
    const std::string meaning = sim::meaning_of(meter.at(1).get<std::vector<std::string>>());
    fmt::print(answers(), "{}\n",
               sim::sample_key(meter.at(0).get<std::string>(), sim::Multimeter::name, meaning));
  }
  return launch::exit_finished;
}

}  // namespace spikemux::cli
