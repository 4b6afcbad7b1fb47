// Says which values an expression of a model file can have.
#include <fmt/format.h>

#include "cli/commands.hpp"
#include "cli/printing.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/model/values/expression_parser.hpp"

namespace spikemux::cli {

int bounds(const Arguments& arguments) {
  const sim::ValueRange range = sim::parse_expression(arguments.expression)->whole().values.range();
  fmt::print(answers(), "[{}, {}]\n", range.low, range.high);
  return launch::exit_finished;
}

}  // namespace spikemux::cli
