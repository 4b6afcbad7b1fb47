#include "launch/start/launcher/successors.hpp"

#include <fmt/format.h>

#include "launch/agreement/rivals.hpp"
#include "launch/status/progress.hpp"

namespace spikemux::launch {

void stop_beside_rivals(Communicator& communicator, const Arrival& own) {
  const bool speaks = speaks_for_machine(communicator.rank(), communicator.machines(), {});
  const auto count = [&](bool holds) { return speaks && holds ? 1U : 0U; };
  const std::vector<std::uint64_t> sums =
      all_reduce(communicator, Channel::main,
                 {count(own.knows_run), count(own.is_successor), count(own.is_successor && own.leads_folder)},
                 Reduction::sum);
  const Machine machines = communicator.machines().count();
  if (sums[0] == 0 || !can_go_on_alone(sums[1], sums[2], machines)) return;
  throw Fault(fmt::format(
      "{} of the {} machines have come back with empty folders. If the machines that they replace were only "
      "cut off, those may have evicted the rest and gone on",
      sums[1], machines));
}

}  // namespace spikemux::launch
